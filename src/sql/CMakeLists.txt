find_library(PG_QUERY_LIBRARY pg_query REQUIRED)
find_library(GMP_LIBRARY gmp REQUIRED)
find_library(RE2_LIBRARY re2 REQUIRED)

# A layer uses only the layers that precede it.
tallydb_add_component(sql
  LAYERS types parser regex copy catalog functions names tree evaluator analyzer planner deparser
         executor publication subscription routines plpgsql system ddl migration session
  DEPENDS tallydb_transaction tallydb_client ${PG_QUERY_LIBRARY} ${GMP_LIBRARY} ${RE2_LIBRARY}
          absl::random_random absl::hash absl::node_hash_map
          nlohmann_json::nlohmann_json OpenSSL::Crypto crypt ICU::i18n z
  TEST_DEPENDS tallydb_transaction_testing tallydb_base_testing)
