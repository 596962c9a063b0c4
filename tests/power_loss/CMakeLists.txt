pkg_check_modules(FUSE REQUIRED IMPORTED_TARGET fuse3)

tallydb_add_component(power_loss DEPENDS tallydb_base nlohmann_json::nlohmann_json PkgConfig::FUSE)
target_include_directories(tallydb_power_loss PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(tallydb_power_loss PUBLIC FUSE_USE_VERSION=34)

add_executable(power_loss_file_system main.cc)
target_link_libraries(power_loss_file_system PRIVATE tallydb_power_loss)
