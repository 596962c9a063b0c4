# Each *_fuzzer.cc file is one executable. With TALLYDB_USES_LIBFUZZER=ON it runs under
# libFuzzer (scripts/fuzz.sh); otherwise it mutates its seed inputs without coverage feedback.
if(TALLYDB_USES_LIBFUZZER)
  add_library(fuzz_driver OBJECT libfuzzer_driver.cc)
  target_link_options(fuzz_driver INTERFACE -fsanitize=fuzzer)
else()
  add_library(fuzz_driver OBJECT mutation_driver.cc)
endif()
target_link_libraries(fuzz_driver PUBLIC tallydb_base)

file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source ${fuzzer_sources})
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE fuzz_driver)
  if(NOT TALLYDB_USES_LIBFUZZER)
    add_test(NAME ${name} COMMAND ${name})
  endif()
endforeach()

target_link_libraries(log_fuzzer PRIVATE tallydb_commit tallydb_engine_testing)
target_link_libraries(peer_message_fuzzer PRIVATE tallydb_replication)
target_link_libraries(wire_fuzzer PRIVATE tallydb_pgwire_testing tallydb_transaction_testing)
