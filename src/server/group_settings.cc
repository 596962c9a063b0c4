#include "server/group_settings.h"

#include "base/certificate.h"
#include "base/file_system.h"
#include "server/node_directory.h"
#include "server/toml_file.h"

namespace tallydb {
namespace {

Result<SettingTexts> LoadSettingTexts(const std::string& data_directory) {
  const std::string path = JoinPath(data_directory, kConfigFileName);
  ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(GetPosixFileSystem(), path));
  ASSIGN_OR_RETURN(const toml::table table, ParseToml(text, path));
  return ParseSettingTable(table);
}

bool IsPlainFileName(const std::string& path) {
  return !path.empty() && path.find('/') == std::string::npos;
}

}  // namespace

Result<GroupSettings> CollectGroupSettings(const NodeComponents& node, const std::string& host) {
  const std::string& directory = node.config_reloader.GetDataDirectory();
  GroupSettings group;
  ASSIGN_OR_RETURN(group.settings, LoadSettingTexts(directory));
  std::erase_if(group.settings, [](const auto& setting) {
    return setting.first.find("_address") != std::string::npos || setting.first == "is_voter" ||
           setting.first == "zone" || setting.first == "is_log_only";
  });
  const auto tls_context = node.wire_server.GetTlsContext();
  const auto config = node.config_reloader.GetConfig();
  std::vector<std::string> file_names = {config->hba_file, config->tls_client_ca_file,
                                         config->tls_client_crl_file};
  if (tls_context && IsValidForHost(tls_context->GetCertificate(), host))
    file_names.insert(file_names.end(), {config->tls_certificate_file, config->tls_key_file});
  for (const std::string& name : file_names) {
    if (!IsPlainFileName(name)) continue;
    ASSIGN_OR_RETURN(group.files[name],
                     ReadWholeFile(GetPosixFileSystem(), JoinPath(directory, name)));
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
  ASSIGN_OR_RETURN(SettingTexts settings, LoadSettingTexts(data_directory));
  // The key of another certificate would not match.
  if (settings.contains("tls_certificate_file")) settings.try_emplace("tls_key_file");
  settings.insert(group.settings.begin(), group.settings.end());
  return UpdateNodeConfig(data_directory, settings);
}

}  // namespace tallydb
