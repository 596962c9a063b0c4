#include "base/tls_context.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <gnutls/gnutls.h>

#include <algorithm>

#include "base/certificate.h"
#include "base/file_system.h"

namespace tallydb {
namespace {

// The profile requires kMinimumSecurityBitCount of each key in a verified chain. As in OpenSSL, a
// server's key usage does not select the key exchange, which would lose forward secrecy.
constexpr std::string_view kBasePriorities =
    "NORMAL:-VERS-ALL:+VERS-TLS1.3:+VERS-TLS1.2:"
    "%PROFILE_MEDIUM:%DEBUG_ALLOW_KEY_USAGE_VIOLATIONS";
constexpr int kMinimumSecurityBitCount = 112;

struct TlsGroupName {
  const char* name;
  const char* gnutls_name;
};

constexpr TlsGroupName kTlsGroupNames[] = {
    {"X25519", "X25519"},       {"X448", "X448"},           {"prime256v1", "SECP256R1"},
    {"secp256r1", "SECP256R1"}, {"P-256", "SECP256R1"},     {"secp384r1", "SECP384R1"},
    {"P-384", "SECP384R1"},     {"secp521r1", "SECP521R1"}, {"P-521", "SECP521R1"}};

Result<std::string> MakePriorityText(std::string_view groups) {
  std::string text = fmt::format("{}:%SERVER_PRECEDENCE:-GROUP-ALL", kBasePriorities);
  const std::vector<std::string> names = absl::StrSplit(std::string(groups), absl::ByAnyChar(":,"));
  for (const std::string& name : names) {
    const auto* group = std::ranges::find_if(kTlsGroupNames, [&](const TlsGroupName& candidate) {
      return absl::EqualsIgnoreCase(candidate.name, absl::StripAsciiWhitespace(name));
    });
    if (group == std::end(kTlsGroupNames)) {
      return MakeError(StatusCode::kConfigFileError,
                       "unknown group \"{}\" in tls_groups: expected X25519, X448, prime256v1, "
                       "secp384r1 or secp521r1",
                       name);
    }
    text += fmt::format(":+GROUP-{}", group->gnutls_name);
  }
  return text;
}

gnutls_datum_t MakeDatum(std::string_view bytes) {
  return {reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data())),
          static_cast<unsigned>(bytes.size())};
}

Result<std::string> ReadPemFile(const std::string& path, std::string_view description) {
  Result<std::string> text = ReadWholeFile(GetPosixFileSystem(), path);
  if (text.IsOk()) return text;
  return MakeError(StatusCode::kConfigFileError, "cannot load the TLS {} \"{}\": {}", description,
                   path, text.GetStatus().GetMessage());
}

}  // namespace

TlsContext::TlsContext(PeerVerification verification) : verification_(verification) {
  const int return_code = gnutls_certificate_allocate_credentials(&credentials_);
  CHECK(return_code == 0, "cannot allocate TLS credentials: {}", gnutls_strerror(return_code));
}

TlsContext::~TlsContext() {
  if (priorities_ != nullptr) gnutls_priority_deinit(priorities_);
  gnutls_certificate_free_credentials(credentials_);
}

Result<std::shared_ptr<TlsContext>> TlsContext::CreateForServer(const std::string& certificate_path,
                                                                const std::string& key_path,
                                                                std::string_view groups) {
  std::shared_ptr<TlsContext> context(new TlsContext(PeerVerification::kNone));
  ASSIGN_OR_RETURN(const std::string priority_text, MakePriorityText(groups));
  RETURN_IF_ERROR(context->SetAlgorithms(priority_text));
  ASSIGN_OR_RETURN(const std::string certificate_pem, ReadPemFile(certificate_path, "certificate"));
  ASSIGN_OR_RETURN(const std::string key_pem, ReadPemFile(key_path, "private key"));
  RETURN_IF_ERROR(
      context->SetIdentity(certificate_pem, key_pem,
                           fmt::format(R"(the TLS certificate "{}" with the private key "{}")",
                                       certificate_path, key_path)));
  if (ComputeKeySecurityBitCount(context->GetCertificate()) < kMinimumSecurityBitCount) {
    return MakeError(StatusCode::kConfigFileError,
                     "the key of the TLS certificate \"{}\" is too small: RSA needs 2048 bits",
                     certificate_path);
  }
  context->certificate_hash_ = ComputeChannelBindingHash(context->GetCertificate());
  return context;
}

Result<std::shared_ptr<TlsContext>> TlsContext::CreateForClient(
    const std::string& root_certificate_path) {
  std::shared_ptr<TlsContext> context(new TlsContext(
      root_certificate_path.empty() ? PeerVerification::kNone : PeerVerification::kTrustedChain));
  ASSIGN_OR_RETURN(const std::string priority_text, MakePriorityText(kDefaultTlsGroups));
  RETURN_IF_ERROR(context->SetAlgorithms(priority_text));
  if (!root_certificate_path.empty())
    RETURN_IF_ERROR(context->LoadRootCertificates(root_certificate_path));
  return context;
}

Status TlsContext::LoadRootCertificates(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string text, ReadPemFile(path, "root certificate"));
  const gnutls_datum_t roots = MakeDatum(text);
  if (gnutls_certificate_set_x509_trust_mem(credentials_, &roots, GNUTLS_X509_FMT_PEM) > 0)
    return MakeOkStatus();
  return MakeError(StatusCode::kConfigFileError,
                   "root certificate file \"{}\" has no certificate in PEM format", path);
}

Status TlsContext::VerifyClientCertificates(const std::string& root_certificate_path,
                                            const std::string& revocation_list_path) {
  verification_ = PeerVerification::kOptionalClientChain;
  // GnuTLS sends the names of these roots, by which a client selects its certificate.
  RETURN_IF_ERROR(LoadRootCertificates(root_certificate_path));
  return client_chain_verifier_.emplace().LoadFiles(root_certificate_path, revocation_list_path);
}

Result<std::shared_ptr<TlsContext>> TlsContext::CreateForPeers(std::string_view pem_text) {
  std::shared_ptr<TlsContext> context(new TlsContext(PeerVerification::kSameCertificate));
  ASSIGN_OR_RETURN(const std::string priority_text, MakePriorityText(kDefaultTlsGroups));
  RETURN_IF_ERROR(context->SetAlgorithms(priority_text + ":-VERS-TLS1.2:-CIPHER-ALL:+AES-128-GCM"));
  constexpr std::string_view kDescription = "the group credentials";
  ASSIGN_OR_RETURN(PemIdentity identity, ParsePemIdentity(pem_text, kDescription));
  RETURN_IF_ERROR(context->SetIdentity(EncodePemCertificate(identity.certificate), identity.key_pem,
                                       kDescription));
  context->group_certificates_ = std::move(identity.root_certificates);
  return context;
}

bool TlsContext::IsGroupCertificate(std::string_view certificate) const {
  return std::ranges::count(group_certificates_, certificate) > 0;
}

bool TlsContext::IsIssuedByGroup(std::string_view certificate) const {
  return std::ranges::any_of(group_certificates_, [&](const std::string& issuer) {
    return IsSignedBy(certificate, issuer);
  });
}

std::string_view TlsContext::GetCertificate(unsigned chain_index) const {
  gnutls_datum_t certificate{};
  if (gnutls_certificate_get_crt_raw(credentials_, 0, chain_index, &certificate) != 0) return {};
  return {reinterpret_cast<const char*>(certificate.data), certificate.size};
}

Status TlsContext::SetAlgorithms(const std::string& priority_text) {
  const int return_code = gnutls_priority_init(&priorities_, priority_text.c_str(), nullptr);
  if (return_code == 0) return MakeOkStatus();
  return MakeError(StatusCode::kConfigFileError, "cannot select the TLS algorithms \"{}\": {}",
                   priority_text, gnutls_strerror(return_code));
}

Status TlsContext::SetIdentity(std::string_view certificate_pem, std::string_view key_pem,
                               std::string_view description) {
  const gnutls_datum_t certificate = MakeDatum(certificate_pem);
  const gnutls_datum_t key = MakeDatum(key_pem);
  const int return_code =
      gnutls_certificate_set_x509_key_mem(credentials_, &certificate, &key, GNUTLS_X509_FMT_PEM);
  if (return_code >= 0) return MakeOkStatus();
  return MakeError(StatusCode::kConfigFileError, "cannot load {}: {}", description,
                   gnutls_strerror(return_code));
}

}  // namespace tallydb
