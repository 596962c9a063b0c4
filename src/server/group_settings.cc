#include "server/group_settings.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "base/certificate.h"
#include "base/file_system.h"
#include "server/node_directory.h"
#include "server/toml_file.h"

namespace tallydb {
namespace {

struct ConfigFile {
  std::string path;
  std::string text;
  SettingTexts settings;
};

Result<ConfigFile> ParseConfigFile(const std::string& data_directory, std::string text) {
  ConfigFile file{JoinPath(data_directory, kConfigFileName), std::move(text)};
  ASSIGN_OR_RETURN(const toml::table table, ParseToml(file.text, file.path));
  ASSIGN_OR_RETURN(file.settings, ParseSettingTable(table));
  return file;
}

std::vector<std::string> SplitConfigLines(const std::string& text) {
  return absl::StrSplit(text, '\n');
}

std::string GetSettingName(const std::string& line) { return line.substr(0, line.find(' ')); }

bool IsPlainFileName(const std::string& path) {
  return !path.empty() && path.find('/') == std::string::npos;
}

}  // namespace

Result<GroupSettings> CollectGroupSettings(const NodeComponents& node, const std::string& host) {
  const ConfigReloader& reloader = node.config_reloader;
  ASSIGN_OR_RETURN(std::string text, reloader.ReadValidFile(std::string(kConfigFileName)));
  ASSIGN_OR_RETURN(const ConfigFile file,
                   ParseConfigFile(reloader.GetDataDirectory(), std::move(text)));
  GroupSettings group{.settings = file.settings};
  for (const std::string& line : SplitConfigLines(file.text)) {
    if (line.ends_with(kGroupSettingComment)) group.topology_names.push_back(GetSettingName(line));
  }
  std::erase_if(group.settings, [](const auto& setting) {
    return setting.first.find("_address") != std::string::npos || setting.first == "is_voter" ||
           setting.first == "zone" || setting.first == "is_log_only";
  });
  const auto tls_context = node.wire_server.GetTlsContext();
  const auto config = reloader.GetConfig();
  std::vector<std::string> file_names = {config->hba_file, config->tls_client_ca_file,
                                         config->tls_client_crl_file};
  if (tls_context && IsValidForHost(tls_context->GetCertificate(), host))
    file_names.insert(file_names.end(), {config->tls_certificate_file, config->tls_key_file});
  for (const std::string& name : file_names) {
    if (!IsPlainFileName(name)) continue;
    ASSIGN_OR_RETURN(group.files[name], reloader.ReadValidFile(name));
  }
  return group;
}

Status InstallGroupSettings(const std::string& data_directory, const GroupSettings& group) {
  for (const auto& [name, content] : group.files) {
    const std::string path = JoinPath(data_directory, name);
    ASSIGN_OR_RETURN(const bool exists, GetPosixFileSystem().HasPath(path));
    if (!exists && IsPlainFileName(name))
      RETURN_IF_ERROR(ReplaceFileAtomically(GetPosixFileSystem(), path, content));
  }
  ASSIGN_OR_RETURN(std::string old_text,
                   ReadWholeFile(GetPosixFileSystem(), JoinPath(data_directory, kConfigFileName)));
  ASSIGN_OR_RETURN(const ConfigFile file, ParseConfigFile(data_directory, std::move(old_text)));
  SettingTexts settings = file.settings;
  // The key of another certificate would not match.
  if (settings.contains("tls_certificate_file")) settings.try_emplace("tls_key_file");
  settings.insert(group.settings.begin(), group.settings.end());
  ASSIGN_OR_RETURN(const std::string text, UpdateConfigText(file.text, file.path, settings));
  std::vector<std::string> lines = SplitConfigLines(text);
  for (std::string& line : lines) {
    const std::string name = GetSettingName(line);
    if (!file.settings.contains(name) && std::ranges::count(group.topology_names, name) > 0)
      line += kGroupSettingComment;
  }
  return ReplaceFileAtomically(GetPosixFileSystem(), file.path, absl::StrJoin(lines, "\n"));
}

}  // namespace tallydb
