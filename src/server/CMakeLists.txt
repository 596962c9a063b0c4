find_package(prometheus-cpp REQUIRED)
find_package(tomlplusplus REQUIRED)
tallydb_add_component(server DEPENDS
  tallydb_pgwire tallydb_backup tallydb_commit nlohmann_json::nlohmann_json prometheus-cpp::core
  tomlplusplus::tomlplusplus)
