find_library(PG_QUERY_LIBRARY pg_query REQUIRED)

tallydb_add_component(sql
  DEPENDS tallydb_transaction ${PG_QUERY_LIBRARY} absl::hash absl::node_hash_map
          nlohmann_json::nlohmann_json OpenSSL::Crypto
  TEST_DEPENDS tallydb_transaction_testing tallydb_base_testing)
