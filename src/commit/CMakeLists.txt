tallydb_add_component(commit DEPENDS tallydb_engine tallydb_log tallydb_replication spdlog::spdlog absl::flat_hash_map absl::strings lz4
                      TEST_DEPENDS tallydb_engine_testing tallydb_replication_testing)
