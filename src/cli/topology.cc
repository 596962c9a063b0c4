#include "cli/topology.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "base/file_system.h"
#include "replication/membership/failure_tolerance.h"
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

Status CheckGroupLayout(const toml::node& node, const GroupSpec& group) {
  const auto setting = group.settings.find("accept_reduced_tolerance");
  bool is_accepted = false;
  if (setting != group.settings.end() && absl::SimpleAtob(setting->second, &is_accepted) &&
      is_accepted)
    return MakeOkStatus();
  Membership membership;
  for (const NodeSpec& spec : group.nodes)
    membership.members.push_back({.id = NodeId{membership.members.size() + 1},
                                  .zone = spec.zone,
                                  .is_log_only = spec.is_log_only});
  const Status status = CheckZoneLayout(membership);
  if (status.IsOk()) return MakeOkStatus();
  return MakeTomlError(node, fmt::format("{}: {}", group.name, status.GetMessage()))
      .WithHint("To use this layout, add accept_reduced_tolerance = true to the group's settings.");
}

class TopologyParser {
 public:
  TopologyParser(const toml::table& root, const std::string& machine_name)
      : root_(root), machine_name_(machine_name) {}

  Result<Topology> Parse(const std::filesystem::path& base_directory) {
    RETURN_IF_ERROR(CheckTomlKeys(
        root_, {"data_directory", "secrets_directory", "settings", "machines", "zones", "groups"}));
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
    if (const toml::node* zones = root_.get("zones")) RETURN_IF_ERROR(ParseZones(*zones));
    for (const auto& [name, node] : *groups) RETURN_IF_ERROR(AddGroup(std::string(name), node));
    if (topology_.has_zones) AssignPreferredPrimaries(*groups);
    return std::move(topology_);
  }

 private:
  Status ParseZones(const toml::node& zones) {
    if (!zones.is_table()) return MakeTomlError(zones, "[zones] must be a table");
    topology_.has_zones = true;
    for (const auto& [zone, machines] : *zones.as_table()) {
      if (const Status status = CheckZoneName(zone.str()); !status.IsOk())
        return MakeTomlError(machines, status.GetMessage());
      if (zone.str().empty() || !machines.is_array())
        return MakeTomlError(machines, "a zone needs a name and a list of machines");
      for (const toml::node& machine : *machines.as_array()) {
        ASSIGN_OR_RETURN(const std::string name, ParseMachineName(machine));
        if (!zones_by_machine_.emplace(name, zone.str()).second)
          return MakeTomlError(machine, fmt::format("machine \"{}\" is in [zones] twice", name));
      }
    }
    return MakeOkStatus();
  }

  // Gives each group without preferred_primaries the zone, and in it the machine, with the fewest
  // primaries. The order is that of the file, so an appended group moves no other primary.
  void AssignPreferredPrimaries(const toml::table& group_tables) {
    std::map<toml::source_position, GroupSpec*> groups;
    for (GroupSpec& group : topology_.groups)
      groups[group_tables.get(group.name)->source().begin] = &group;
    std::map<std::string, int> zone_counts;
    std::map<std::string, int> machine_counts;
    const auto get_counts = [&](const NodeSpec& node) {
      return std::tie(node.is_log_only, zone_counts[node.zone],
                      machine_counts[node.name.substr(node.name.find('@'))]);
    };
    for (const auto& [position, group] : groups) {
      const NodeSpec& node = *std::ranges::min_element(group->nodes, {}, get_counts);
      if (!group->settings.emplace("preferred_primaries", node.GetPeerAddress()).second) continue;
      const auto [is_log_only, zone_count, machine_count] = get_counts(node);
      ++zone_count;
      ++machine_count;
    }
  }

  Result<std::string> ParseMachineName(const toml::node& machine) const {
    std::string name = machine.value_or("");
    RETURN_IF_ERROR(CheckName(machine, name));
    if (machines_->contains(name)) return name;
    return MakeTomlError(machine, fmt::format("machine \"{}\" is not in [machines]", name));
  }

  Status AddGroup(const std::string& name, const toml::node& node) {
    RETURN_IF_ERROR(CheckName(node, name));
    const toml::table* table = node.as_table();
    const toml::array* machines = table ? (*table)["machines"].as_array() : nullptr;
    if (machines == nullptr || machines->empty() || machines->size() > kMaximumMemberCount) {
      return MakeTomlError(node, fmt::format("group \"{}\" needs a list of 1 to {} machines", name,
                                             kMaximumMemberCount));
    }
    RETURN_IF_ERROR(CheckTomlKeys(*table, {"machines", "log_only_machines", "port", "settings"}));
    ASSIGN_OR_RETURN(const int port, GetTomlInteger(*table, "port", 1, kMaximumBasePort));
    GroupSpec group{.name = name,
                    .credentials_path = JoinPath(topology_.secrets_directory, name + ".pem"),
                    .password_path = JoinPath(topology_.secrets_directory, name + ".password")};
    ASSIGN_OR_RETURN(group.settings, GetTomlSettings(*table));
    group.settings.insert(shared_settings_.begin(), shared_settings_.end());
    for (const toml::node& machine : *machines) RETURN_IF_ERROR(AddNode(machine, port, group));
    if (const toml::node* list = table->get("log_only_machines")) {
      if (!list->is_array() || machines->size() < kMinimumFullVoterCount ||
          machines->size() + list->as_array()->size() > kMaximumMemberCount) {
        return MakeTomlError(*list, fmt::format("log_only_machines must be a list beside at least "
                                                "{} machines, and at most {} in all",
                                                kMinimumFullVoterCount, kMaximumMemberCount));
      }
      for (const toml::node& machine : *list->as_array()) {
        RETURN_IF_ERROR(AddNode(machine, port, group));
        group.nodes.back().is_log_only = true;
      }
    }
    if (group.settings.contains("is_log_only"))
      return MakeTomlError(node,
                           "the setting is_log_only differs between nodes: use log_only_machines");
    if (group.settings.contains("zone"))
      return MakeTomlError(node, "the setting zone differs between nodes: use the table [zones]");
    RETURN_IF_ERROR(CheckGroupLayout(node, group));
    topology_.groups.push_back(std::move(group));
    return MakeOkStatus();
  }

  Status AddNode(const toml::node& machine, int port, GroupSpec& group) {
    ASSIGN_OR_RETURN(const std::string name, ParseMachineName(machine));
    if (topology_.has_zones && !zones_by_machine_.contains(name)) {
      return MakeTomlError(machine, fmt::format("machine \"{}\" is not in [zones]", name));
    }
    ASSIGN_OR_RETURN(const std::string host, GetTomlString(*machines_, name));
    NodeSpec node{.name = fmt::format("{}@{}", group.name, name),
                  .addresses = MakeAddressSettings(host, port)};
    if (topology_.has_zones) node.zone = zones_by_machine_.at(name);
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
  std::map<std::string, std::string> zones_by_machine_;
  Topology topology_;
};

}  // namespace

Result<Topology> ParseTopology(std::string_view text, const std::string& path,
                               const std::string& machine_name) {
  ASSIGN_OR_RETURN(const toml::table root, ParseToml(text, path));
  return TopologyParser(root, machine_name).Parse(GetParentDirectory(path));
}

}  // namespace tallydb::cli
