find_package(CLI11 REQUIRED)
tallydb_add_component(cli DEPENDS tallydb_server tallydb_bench tallydb_proxy CLI11::CLI11)

add_executable(tallydb main.cc)
target_link_libraries(tallydb PRIVATE tallydb_cli)
tallydb_check_layers(tallydb)
# A sanitizer brings its own allocator.
if(NOT TALLYDB_SANITIZER)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(tallydb PRIVATE -Wl,--no-as-needed PkgConfig::jemalloc -Wl,--as-needed)
  target_link_options(tallydb PRIVATE -Wl,--undefined=malloc_conf)
endif()
