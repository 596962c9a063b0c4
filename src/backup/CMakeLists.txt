tallydb_add_component(backup DEPENDS tallydb_commit absl::time zstd TEST_DEPENDS tallydb_base_testing)
