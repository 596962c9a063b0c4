file(GLOB transaction_simulator_sources CONFIGURE_DEPENDS *.cc)
add_executable(transaction_simulator ${transaction_simulator_sources})
target_link_libraries(transaction_simulator PRIVATE
  seed_runner tallydb_transaction tallydb_replication_testing tallydb_engine_testing)

add_test(NAME transaction_simulator
  COMMAND transaction_simulator --seed-count 500 --job-count 2 --require-coverage)
add_test(NAME transaction_simulator_determinism
  COMMAND transaction_simulator --seed-count 30 --job-count 1 --run-twice)
add_test(NAME transaction_simulator_long
  COMMAND transaction_simulator --seed-count 100000 --require-coverage)
add_test(NAME transaction_simulator_bug_patterns
  COMMAND ${PROJECT_SOURCE_DIR}/tests/simulator/run_planted_bugs.py --simulator transaction_simulator
    --check-only)
add_test(NAME transaction_simulator_planted_bugs
  COMMAND ${PROJECT_SOURCE_DIR}/tests/simulator/run_planted_bugs.py --simulator transaction_simulator)
set_tests_properties(transaction_simulator_long transaction_simulator_planted_bugs PROPERTIES
  LABELS long RUN_SERIAL ON TIMEOUT 43200)
