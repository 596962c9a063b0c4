tallydb_add_component(backup DEPENDS tallydb_commit absl::time nlohmann_json::nlohmann_json zstd
  TEST_DEPENDS tallydb_base_testing)
