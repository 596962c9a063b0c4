#include "server/client_access.h"

#include <boost/asio/ip/address.hpp>
#include <filesystem>

#include "base/certificate.h"
#include "base/file_system.h"
#include "base/socket.h"
#include "server/node_directory.h"

namespace tallydb {
namespace {

Status GenerateCertificateFiles(const NodeConfig& config, const std::string& certificate_path,
                                const std::string& key_path) {
  ASSIGN_OR_RETURN(const HostAndPort address, HostAndPort::Parse(config.sql_address));
  boost::system::error_code is_host_name;
  boost::asio::ip::make_address(address.host, is_host_name);
  // A distinct subject lets a client trust the certificates of several nodes in one file.
  ASSIGN_OR_RETURN(const GeneratedCertificate generated,
                   GenerateSelfSignedCertificate(
                       fmt::format("TallyDB node {}", GenerateNodeId()),
                       fmt::format("{}:{}", is_host_name ? "DNS" : "IP", address.host)));
  RETURN_IF_ERROR(ReplaceFileAtomically(GetPosixFileSystem(), key_path, generated.key_pem));
  return ReplaceFileAtomically(GetPosixFileSystem(), certificate_path, generated.certificate_pem);
}

// Returns nullptr if `config` offers no TLS on the SQL port.
Result<std::shared_ptr<TlsContext>> LoadClientTlsContext(const NodeConfig& config,
                                                         const std::string& data_directory,
                                                         bool listens_on_loopback) {
  const std::filesystem::path directory = data_directory;
  const bool has_certificate = !config.tls_certificate_file.empty();
  if (config.tls_mode == "off" || (config.tls_mode == "auto" && listens_on_loopback &&
                                   !has_certificate && config.tls_client_ca_file.empty())) {
    return nullptr;
  }
  if (has_certificate) {
    const std::string& key_file =
        config.tls_key_file.empty() ? config.tls_certificate_file : config.tls_key_file;
    return TlsContext::CreateForServer(directory / config.tls_certificate_file,
                                       directory / key_file, config.tls_groups);
  }
  if (!config.tls_key_file.empty()) {
    return MakeError(StatusCode::kConfigFileError, "tls_key_file needs tls_certificate_file");
  }
  const std::string certificate_path = directory / "server.crt";
  const std::string key_path = directory / "server.key";
  ASSIGN_OR_RETURN(const bool exists, GetPosixFileSystem().HasPath(certificate_path));
  if (!exists) RETURN_IF_ERROR(GenerateCertificateFiles(config, certificate_path, key_path));
  return TlsContext::CreateForServer(certificate_path, key_path, config.tls_groups);
}

}  // namespace

Status LoadClientAccessFiles(const NodeConfig& config, const std::string& data_directory,
                             bool listens_on_loopback, pgwire::WireOptions& options) {
  const auto resolve_path = [&](const std::string& name) {
    return name.empty() ? name : (std::filesystem::path(data_directory) / name).string();
  };
  if (!config.tls_client_crl_file.empty() && config.tls_client_ca_file.empty())
    return MakeError(StatusCode::kConfigFileError, "tls_client_crl_file needs tls_client_ca_file");
  ASSIGN_OR_RETURN(options.tls_context,
                   LoadClientTlsContext(config, data_directory, listens_on_loopback));
  const bool verifies_certificates = options.tls_context && !config.tls_client_ca_file.empty();
  if (verifies_certificates) {
    RETURN_IF_ERROR(options.tls_context->VerifyClientCertificates(
        resolve_path(config.tls_client_ca_file), resolve_path(config.tls_client_crl_file)));
  }
  if (config.hba_file.empty()) return MakeOkStatus();
  const std::string path = resolve_path(config.hba_file);
  const Result<std::string> text = ReadWholeFile(GetPosixFileSystem(), path);
  if (!text.IsOk()) {
    return MakeError(StatusCode::kConfigFileError, "cannot load hba_file: {}",
                     text.GetStatus().GetMessage());
  }
  ASSIGN_OR_RETURN(options.access_rules,
                   pgwire::ParseAccessRules(*text, path, verifies_certificates));
  return MakeOkStatus();
}

}  // namespace tallydb
