#include "cli/topology.h"

#include <algorithm>
#include <filesystem>
#include <set>

#include "base/file_system.h"
#include "replication/membership/membership.h"
#include "server/toml_file.h"

namespace tallydb::cli {
namespace {

// Group and machine names become file names.
Status CheckName(const toml::node& node, std::string_view name) {
  const auto is_allowed = [](unsigned char byte) {
    return std::isalnum(byte) != 0 || byte == '-' || byte == '_' || byte == '.';
  };
  if (!name.empty() && !name.starts_with('.') && std::ranges::all_of(name, is_allowed)) {
    return MakeOkStatus();
  }
  return MakeTomlError(node,
                       fmt::format("invalid name \"{}\": use letters, digits, - _ and .", name));
}

class TopologyParser {
 public:
  TopologyParser(const toml::table& root, const std::string& machine_name)
      : root_(root), machine_name_(machine_name) {}

  Result<Topology> Parse(const std::filesystem::path& base_directory) {
    RETURN_IF_ERROR(CheckTomlKeys(
        root_, {"data_directory", "secrets_directory", "settings", "machines", "groups"}));
    ASSIGN_OR_RETURN(const std::string data_directory, GetTomlString(root_, "data_directory"));
    ASSIGN_OR_RETURN(const std::string secrets_directory,
                     GetTomlString(root_, "secrets_directory"));
    ASSIGN_OR_RETURN(shared_settings_, GetTomlSettings(root_));
    data_directory_ = (base_directory / data_directory).lexically_normal();
    topology_.secrets_directory = (base_directory / secrets_directory).lexically_normal();
    machines_ = root_["machines"].as_table();
    const toml::table* groups = root_["groups"].as_table();
    if (machines_ == nullptr || groups == nullptr) {
      return MakeTomlError(root_, "the tables [machines] and [groups] are required");
    }
    if (!machine_name_.empty() && !machines_->contains(machine_name_)) {
      return MakeTomlError(*machines_, fmt::format("no machine is named \"{}\"", machine_name_))
          .WithHint("Pass this machine's name with --machine.");
    }
    for (const auto& [name, node] : *groups) RETURN_IF_ERROR(AddGroup(std::string(name), node));
    return std::move(topology_);
  }

 private:
  Status AddGroup(const std::string& name, const toml::node& node) {
    RETURN_IF_ERROR(CheckName(node, name));
    const toml::table* table = node.as_table();
    const toml::array* machines = table ? (*table)["machines"].as_array() : nullptr;
    if (machines == nullptr || machines->empty() || machines->size() > kMaximumMemberCount) {
      return MakeTomlError(node, fmt::format("group \"{}\" needs a list of 1 to {} machines", name,
                                             kMaximumMemberCount));
    }
    RETURN_IF_ERROR(CheckTomlKeys(*table, {"machines", "port", "settings"}));
    ASSIGN_OR_RETURN(const int port, GetTomlInteger(*table, "port", 1, kMaximumBasePort));
    GroupSpec group{.name = name,
                    .credentials_path = JoinPath(topology_.secrets_directory, name + ".pem"),
                    .password_path = JoinPath(topology_.secrets_directory, name + ".password")};
    ASSIGN_OR_RETURN(group.settings, GetTomlSettings(*table));
    group.settings.insert(shared_settings_.begin(), shared_settings_.end());
    for (const toml::node& machine : *machines) RETURN_IF_ERROR(AddNode(machine, port, group));
    topology_.groups.push_back(std::move(group));
    return MakeOkStatus();
  }

  Status AddNode(const toml::node& machine, int port, GroupSpec& group) {
    const std::string name = machine.value_or("");
    RETURN_IF_ERROR(CheckName(machine, name));
    if (!machines_->contains(name)) {
      return MakeTomlError(machine, fmt::format("machine \"{}\" is not in [machines]", name));
    }
    ASSIGN_OR_RETURN(const std::string host, GetTomlString(*machines_, name));
    NodeSpec node{.name = fmt::format("{}@{}", group.name, name),
                  .addresses = MakeAddressSettings(host, port)};
    for (const auto& [setting, address] : node.addresses) {
      if (used_addresses_.insert(address).second) continue;
      return MakeTomlError(
          machine, fmt::format("{} of {} is already in use: {}", setting, node.name, address));
    }
    if (name == machine_name_) node.data_directory = JoinPath(data_directory_, node.name);
    group.nodes.push_back(std::move(node));
    return MakeOkStatus();
  }

  const toml::table& root_;
  const std::string& machine_name_;
  const toml::table* machines_ = nullptr;
  std::string data_directory_;
  SettingTexts shared_settings_;
  std::set<std::string> used_addresses_;
  Topology topology_;
};

}  // namespace

Result<Topology> ParseTopology(std::string_view text, const std::string& path,
                               const std::string& machine_name) {
  ASSIGN_OR_RETURN(const toml::table root, ParseToml(text, path));
  return TopologyParser(root, machine_name).Parse(GetParentDirectory(path));
}

}  // namespace tallydb::cli
