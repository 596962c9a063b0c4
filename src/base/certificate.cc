#include "base/certificate.h"

#include <absl/strings/escaping.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <memory>

namespace tallydb {
namespace {

using BioPointer = std::unique_ptr<BIO, decltype(&BIO_free)>;

// Allows for a client whose clock is behind.
constexpr long kBackdatingSeconds = 24 * 3600;

bool AddAlternativeNames(X509* certificate, const std::string& names) {
  if (names.empty()) return true;
  const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, names.c_str()),
      X509_EXTENSION_free);
  return extension != nullptr && X509_add_ext(certificate, extension.get(), -1) == 1;
}

std::string GetText(const BioPointer& buffer) {
  char* bytes = nullptr;
  const auto size_bytes = static_cast<size_t>(BIO_get_mem_data(buffer.get(), &bytes));
  return {bytes, size_bytes};
}

std::unique_ptr<X509, decltype(&X509_free)> ParseDerCertificate(std::string_view certificate_der) {
  const auto* bytes = reinterpret_cast<const unsigned char*>(certificate_der.data());
  return {d2i_X509(nullptr, &bytes, static_cast<long>(certificate_der.size())), X509_free};
}

BioPointer OpenText(std::string_view text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free};
}

// Without this callback, an encrypted key makes OpenSSL prompt on the terminal.
int RefusePassword(char* /*buffer*/, int /*size_bytes*/, int /*is_writing*/, void* /*context*/) {
  return -1;
}

// Copies and frees a result of OpenSSL, which can be null.
std::string TakeOpenSslText(char* text) {
  std::string copy = text != nullptr ? text : "";
  OPENSSL_free(text);
  return copy;
}

// Keeps NUL bytes, so that such a name equals no role's.
std::string ReadCommonName(const X509_NAME* name) {
  const int index = X509_NAME_get_index_by_NID(name, NID_commonName, -1);
  if (index < 0) return "";
  unsigned char* bytes = nullptr;
  const int size_bytes =
      ASN1_STRING_to_UTF8(&bytes, X509_NAME_ENTRY_get_data(X509_NAME_get_entry(name, index)));
  std::string text(bytes, bytes + std::max(size_bytes, 0));
  OPENSSL_free(bytes);
  return text;
}

// Without an `issuer`, the certificate is self-signed.
Result<GeneratedCertificate> GenerateCertificate(const std::string& common_name,
                                                 const std::string& alternative_names,
                                                 time_t expiry, X509* issuer,
                                                 EVP_PKEY* issuer_key) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  const BioPointer key_text(BIO_new(BIO_s_mem()), BIO_free);
  const BioPointer certificate_text(BIO_new(BIO_s_mem()), BIO_free);
  X509* const x509 = certificate.get();
  const auto* const name = reinterpret_cast<const unsigned char*>(common_name.c_str());
  if (!key || !certificate || !key_text || !certificate_text ||
      X509_set_version(x509, X509_VERSION_3) != 1 ||
      ASN1_INTEGER_set(X509_get_serialNumber(x509), 1) != 1 ||
      X509_gmtime_adj(X509_getm_notBefore(x509), -kBackdatingSeconds) == nullptr ||
      ASN1_TIME_set(X509_getm_notAfter(x509), expiry) == nullptr ||
      X509_NAME_add_entry_by_txt(X509_get_subject_name(x509), "CN", MBSTRING_ASC, name, -1, -1,
                                 0) != 1 ||
      X509_set_issuer_name(x509, X509_get_subject_name(issuer ? issuer : x509)) != 1 ||
      !AddAlternativeNames(x509, alternative_names) || X509_set_pubkey(x509, key.get()) != 1 ||
      X509_sign(x509, issuer ? issuer_key : key.get(), EVP_sha256()) == 0 ||
      PEM_write_bio_PrivateKey(key_text.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) !=
          1 ||
      PEM_write_bio_X509(certificate_text.get(), x509) != 1) {
    return MakeOpenSslError(StatusCode::kInternalError, "generate a certificate");
  }
  return GeneratedCertificate{GetText(key_text), GetText(certificate_text)};
}

}  // namespace

Result<GeneratedCertificate> GenerateSelfSignedCertificate(const std::string& common_name,
                                                           const std::string& alternative_names) {
  constexpr time_t kNoExpiry = 253'402'300'799;  // The end of 9999, as in RFC 5280.
  return GenerateCertificate(common_name, alternative_names, kNoExpiry, nullptr, nullptr);
}

Result<GeneratedCertificate> IssueCertificate(const std::string& common_name, WallTime expiry,
                                              std::string_view issuer_pem) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      PEM_read_bio_PrivateKey(OpenText(issuer_pem).get(), nullptr, nullptr, nullptr),
      EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> issuer(
      PEM_read_bio_X509(OpenText(issuer_pem).get(), nullptr, nullptr, nullptr), X509_free);
  if (!key || !issuer || X509_verify(issuer.get(), key.get()) != 1) {
    ERR_clear_error();
    return MakeError(StatusCode::kInsufficientPrivilege,
                     "only a self-signed certificate can issue another");
  }
  return GenerateCertificate(common_name, "", expiry.time_since_epoch() / std::chrono::seconds(1),
                             issuer.get(), key.get());
}

Result<PemIdentity> ParsePemIdentity(std::string_view pem_text, std::string_view description) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      PEM_read_bio_PrivateKey(OpenText(pem_text).get(), nullptr, RefusePassword, nullptr),
      EVP_PKEY_free);
  const BioPointer input = OpenText(pem_text);
  PemIdentity identity;
  while (const std::unique_ptr<X509, decltype(&X509_free)> certificate{
      PEM_read_bio_X509(input.get(), nullptr, RefusePassword, nullptr), X509_free}) {
    const BioPointer output(BIO_new(BIO_s_mem()), BIO_free);
    if (!key || !output || i2d_X509_bio(output.get(), certificate.get()) != 1) break;
    if (identity.certificate.empty()) {
      if (X509_check_private_key(certificate.get(), key.get()) != 1) break;
      identity.certificate = GetText(output);
    }
    if (IsSignedBy(GetText(output), GetText(output)))
      identity.root_certificates.push_back(GetText(output));
  }
  const BioPointer key_text(BIO_new(BIO_s_mem()), BIO_free);
  if (identity.root_certificates.empty() || !key_text ||
      PEM_write_bio_PrivateKey(key_text.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) !=
          1) {
    return MakeOpenSslError(
        StatusCode::kConfigFileError,
        fmt::format("read a private key and its certificate from {}", description));
  }
  ERR_clear_error();
  identity.key_pem = GetText(key_text);
  return identity;
}

std::string EncodePemCertificate(std::string_view certificate_der) {
  const auto certificate = ParseDerCertificate(certificate_der);
  const BioPointer text(BIO_new(BIO_s_mem()), BIO_free);
  CHECK(certificate && text && PEM_write_bio_X509(text.get(), certificate.get()) == 1,
        "cannot encode a certificate of {} bytes", certificate_der.size());
  return GetText(text);
}

std::string ComputePublicKeyFingerprint(std::string_view certificate_der) {
  const auto certificate = ParseDerCertificate(certificate_der);
  unsigned char hash[EVP_MAX_MD_SIZE];
  unsigned size_bytes = 0;
  CHECK(certificate && X509_pubkey_digest(certificate.get(), EVP_sha256(), hash, &size_bytes) == 1,
        "cannot hash the key of a certificate of {} bytes", certificate_der.size());
  return absl::BytesToHexString({reinterpret_cast<const char*>(hash), size_bytes});
}

CertificateSummary SummarizeCertificate(std::string_view certificate_der) {
  const auto certificate = ParseDerCertificate(certificate_der);
  std::tm expiry{};
  if (!certificate || ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &expiry) != 1)
    return {};
  return {ReadCommonName(X509_get_subject_name(certificate.get())),
          std::chrono::sys_seconds(std::chrono::seconds(timegm(&expiry)))};
}

CertificateIdentity ReadCertificateIdentity(std::string_view certificate_der) {
  const auto certificate = ParseDerCertificate(certificate_der);
  if (!certificate) return {};
  const X509_NAME* subject = X509_get_subject_name(certificate.get());
  const std::unique_ptr<BIGNUM, decltype(&BN_free)> serial_number(
      ASN1_INTEGER_to_BN(X509_get0_serialNumber(certificate.get()), nullptr), BN_free);
  return {ReadCommonName(subject), TakeOpenSslText(X509_NAME_oneline(subject, nullptr, 0)),
          TakeOpenSslText(X509_NAME_oneline(X509_get_issuer_name(certificate.get()), nullptr, 0)),
          TakeOpenSslText(serial_number ? BN_bn2dec(serial_number.get()) : nullptr)};
}

bool IsSignedBy(std::string_view certificate_der, std::string_view issuer_der) {
  const auto certificate = ParseDerCertificate(certificate_der);
  const auto issuer = ParseDerCertificate(issuer_der);
  const bool is_signed =
      certificate && issuer && X509_verify(certificate.get(), X509_get0_pubkey(issuer.get())) == 1;
  ERR_clear_error();
  return is_signed;
}

bool IsValidForHost(std::string_view certificate_der, const std::string& host) {
  const auto certificate = ParseDerCertificate(certificate_der);
  return certificate &&
         (X509_check_ip_asc(certificate.get(), host.c_str(), 0) == 1 ||
          X509_check_host(certificate.get(), host.data(), host.size(), 0, nullptr) == 1);
}

std::string ComputeChannelBindingHash(std::string_view certificate_der) {
  const auto certificate = ParseDerCertificate(certificate_der);
  if (!certificate) return "";
  int digest_id = NID_undef;
  X509_get_signature_info(certificate.get(), &digest_id, nullptr, nullptr, nullptr);
  if (digest_id == NID_md5 || digest_id == NID_sha1) digest_id = NID_sha256;
  const EVP_MD* digest = EVP_get_digestbynid(digest_id);
  unsigned char hash[EVP_MAX_MD_SIZE];
  unsigned size_bytes = 0;
  if (digest == nullptr || X509_digest(certificate.get(), digest, hash, &size_bytes) != 1)
    return "";
  return {hash, hash + size_bytes};
}

int ComputeKeySecurityBitCount(std::string_view certificate_der) {
  const auto certificate = ParseDerCertificate(certificate_der);
  return certificate ? EVP_PKEY_get_security_bits(X509_get0_pubkey(certificate.get())) : 0;
}

Status MakeOpenSslError(StatusCode code, std::string_view operation) {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return MakeError(code, "cannot {}: {}", operation, reason ? reason : "unknown OpenSSL error");
}

}  // namespace tallydb
