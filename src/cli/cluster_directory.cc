#include "cli/cluster_directory.h"

#include "base/file_system.h"
#include "server/node_directory.h"
#include "server/toml_file.h"

namespace tallydb::cli {
namespace {

constexpr std::string_view kClusterFileName = "cluster.toml";

}  // namespace

Result<ClusterConfig> ReadClusterConfig(const std::string& directory) {
  const std::string path = JoinPath(directory, kClusterFileName);
  const Result<std::string> text = ReadWholeFile(GetPosixFileSystem(), path);
  if (text.GetStatus().GetCode() == StatusCode::kUndefinedFile) {
    return MakeError(StatusCode::kUndefinedFile, "\"{}\" holds no group: {} is missing", directory,
                     kClusterFileName);
  }
  RETURN_IF_ERROR(text.GetStatus());
  ASSIGN_OR_RETURN(const toml::table table, ParseToml(*text, path));
  RETURN_IF_ERROR(CheckTomlKeys(table, {"node_count", "zone_count", "base_port", "settings"}));
  ClusterConfig config;
  ASSIGN_OR_RETURN(config.node_count,
                   GetTomlInteger(table, "node_count", 1, kMaximumClusterNodeCount));
  if (table.contains("zone_count")) {
    ASSIGN_OR_RETURN(config.zone_count,
                     GetTomlInteger(table, "zone_count", kClusterZoneCount, kClusterZoneCount));
  }
  ASSIGN_OR_RETURN(config.base_port, GetTomlInteger(table, "base_port", 1, kMaximumBasePort));
  ASSIGN_OR_RETURN(config.settings, GetTomlSettings(table));
  return config;
}

Status WriteClusterConfig(const std::string& directory, const ClusterConfig& config) {
  const std::string path = JoinPath(directory, kClusterFileName);
  ASSIGN_OR_RETURN(const std::string settings_text, UpdateConfigText("", path, config.settings));
  const std::string zones_text =
      config.zone_count == 0 ? "" : fmt::format("zone_count = {}\n", config.zone_count);
  return ReplaceFileAtomically(
      GetPosixFileSystem(), path,
      fmt::format("node_count = {}\n{}base_port = {}\n\n[settings]\n{}", config.node_count,
                  zones_text, config.base_port, settings_text));
}

GroupSpec MakeClusterSpec(const std::string& directory, const ClusterConfig& config) {
  GroupSpec group{.name = directory,
                  .credentials_path = JoinPath(directory, kCredentialsFileName),
                  .password_path = JoinPath(directory, "password"),
                  .settings = config.settings};
  for (int index = 0; index < config.node_count; ++index) {
    const std::string name = fmt::format("node{}", index);
    group.nodes.push_back(
        {.name = name,
         .data_directory = JoinPath(directory, name),
         .addresses = MakeAddressSettings("127.0.0.1", config.base_port + index)});
    if (config.zone_count == 0) continue;
    group.nodes.back().zone = std::string(1, static_cast<char>('a' + index % config.zone_count));
    group.nodes.back().is_log_only = index == 4 || index == 5;
  }
  return group;
}

Result<GroupSpec> LoadCluster(const std::string& directory) {
  ASSIGN_OR_RETURN(const ClusterConfig config, ReadClusterConfig(directory));
  return MakeClusterSpec(directory, config);
}

}  // namespace tallydb::cli
