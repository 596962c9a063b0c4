find_package(CLI11 REQUIRED)

add_library(seed_runner STATIC seed_runner.cc)
target_link_libraries(seed_runner PRIVATE tallydb_commit CLI11::CLI11)

file(GLOB simulator_sources CONFIGURE_DEPENDS *.cc)
list(FILTER simulator_sources EXCLUDE REGEX "seed_runner\\.cc$")
add_executable(simulator ${simulator_sources})
target_link_libraries(simulator PRIVATE
  tallydb_commit tallydb_replication_testing tallydb_engine_testing seed_runner)

add_test(NAME simulator COMMAND simulator --seed-count 500 --job-count 2 --require-coverage)
add_test(NAME simulator_determinism COMMAND simulator --seed-count 20 --job-count 1 --run-twice)
add_test(NAME simulator_long COMMAND simulator --seed-count 100000 --require-coverage)
add_test(NAME simulator_bug_patterns
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_planted_bugs.py --check-only)
add_test(NAME simulator_planted_bugs COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_planted_bugs.py)
set_tests_properties(simulator_long simulator_planted_bugs PROPERTIES
  LABELS long RUN_SERIAL ON TIMEOUT 43200)

foreach(suite logical_replication faults)
  add_test(NAME ${suite}_bug_patterns
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_planted_bugs.py --simulator ${suite} --check-only)
  add_test(NAME ${suite}_planted_bugs
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_planted_bugs.py --simulator ${suite})
  set_tests_properties(${suite}_planted_bugs PROPERTIES LABELS long RUN_SERIAL ON TIMEOUT 43200)
endforeach()
