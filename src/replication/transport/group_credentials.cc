#include "replication/transport/group_credentials.h"

#include <absl/strings/escaping.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/pem.h>
#include <openssl/x509.h>

#include <array>
#include <memory>

#include "base/certificate.h"

namespace tallydb {
namespace {

using BioPointer = std::unique_ptr<BIO, decltype(&BIO_free)>;
using CertificatePointer = std::unique_ptr<X509, decltype(&X509_free)>;
using KeyPointer = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;

constexpr const char* kGroupCommonName = "TallyDB replica group";
constexpr const char* kForkCommonName = "TallyDB forked replica group";

struct ParsedCredentials {
  KeyPointer key{nullptr, EVP_PKEY_free};
  CertificatePointer certificate{nullptr, X509_free};  // Of the group, also for a reader.
};

Result<ParsedCredentials> ParseCredentials(const GroupCredentials& credentials) {
  const auto open_text = [&] {
    return BioPointer(
        BIO_new_mem_buf(credentials.pem_text.data(), static_cast<int>(credentials.pem_text.size())),
        BIO_free);
  };
  // Without this callback, an encrypted key makes OpenSSL prompt on the terminal.
  pem_password_cb* const refuse_password = [](char*, int, int, void*) { return -1; };
  ParsedCredentials parsed;
  parsed.key.reset(PEM_read_bio_PrivateKey(open_text().get(), nullptr, refuse_password, nullptr));
  const BioPointer certificates = open_text();
  parsed.certificate.reset(
      PEM_read_bio_X509(certificates.get(), nullptr, refuse_password, nullptr));
  if (parsed.key == nullptr || parsed.certificate == nullptr ||
      X509_check_private_key(parsed.certificate.get(), parsed.key.get()) != 1) {
    return MakeOpenSslError(StatusCode::kConfigFileError,
                            "read a private key and its certificate from the group credentials");
  }
  if (X509* issuer = PEM_read_bio_X509(certificates.get(), nullptr, refuse_password, nullptr))
    parsed.certificate.reset(issuer);
  ERR_clear_error();
  return parsed;
}

}  // namespace

Result<GroupCredentials> GenerateGroupCredentials(GroupOrigin origin) {
  ASSIGN_OR_RETURN(const GeneratedCertificate generated,
                   GenerateSelfSignedCertificate(
                       origin == GroupOrigin::kFork ? kForkCommonName : kGroupCommonName,
                       /*alternative_names=*/""));
  return GroupCredentials{generated.key_pem + generated.certificate_pem};
}

Result<GroupCredentials> IssueReaderCredentials(const GroupCredentials& credentials,
                                                const std::string& name, WallTime expiry) {
  ASSIGN_OR_RETURN(const ParsedCredentials parsed, ParseCredentials(credentials));
  ASSIGN_OR_RETURN(const GeneratedCertificate issued,
                   IssueCertificate(name, expiry, credentials.pem_text));
  const BioPointer issuer(BIO_new(BIO_s_mem()), BIO_free);
  if (!issuer || PEM_write_bio_X509(issuer.get(), parsed.certificate.get()) != 1)
    return MakeOpenSslError(StatusCode::kInternalError, "encode the group's certificate");
  char* issuer_pem = nullptr;
  const auto size_bytes = static_cast<size_t>(BIO_get_mem_data(issuer.get(), &issuer_pem));
  return GroupCredentials{issued.key_pem + issued.certificate_pem +
                          std::string(issuer_pem, size_bytes)};
}

Result<std::string> GetGroupId(const GroupCredentials& credentials) {
  ASSIGN_OR_RETURN(const ParsedCredentials parsed, ParseCredentials(credentials));
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  if (X509_pubkey_digest(parsed.certificate.get(), EVP_sha256(), digest.data(), nullptr) != 1) {
    return MakeOpenSslError(StatusCode::kInternalError, "hash the group's public key");
  }
  return absl::BytesToHexString({reinterpret_cast<const char*>(digest.data()), 8});
}

}  // namespace tallydb
