tallydb_add_component(backup DEPENDS tallydb_commit absl::time TEST_DEPENDS tallydb_base_testing)
