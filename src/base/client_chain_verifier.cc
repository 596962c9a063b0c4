#include "base/client_chain_verifier.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/err.h>
#include <openssl/x509v3.h>

#include "base/certificate.h"

namespace tallydb {
namespace {

constexpr int kSecurityLevel = 2;  // 112 bits for each key and signature.

}  // namespace

ClientChainVerifier::ClientChainVerifier() : store_(X509_STORE_new(), X509_STORE_free) {
  CHECK(store_ != nullptr, "cannot allocate a certificate store");
}

Status ClientChainVerifier::LoadFiles(const std::string& root_certificate_path,
                                      const std::string& revocation_list_path) {
  if (X509_STORE_load_file(store_.get(), root_certificate_path.c_str()) != 1) {
    return MakeOpenSslError(StatusCode::kConfigFileError,
                            fmt::format("load tls_client_ca_file \"{}\"", root_certificate_path));
  }
  if (revocation_list_path.empty()) return MakeOkStatus();
  X509_LOOKUP* lookup = X509_STORE_add_lookup(store_.get(), X509_LOOKUP_file());
  if (X509_load_crl_file(lookup, revocation_list_path.c_str(), X509_FILETYPE_PEM) <= 0) {
    return MakeOpenSslError(StatusCode::kConfigFileError,
                            fmt::format("load tls_client_crl_file \"{}\"", revocation_list_path));
  }
  X509_STORE_set_flags(store_.get(), X509_V_FLAG_CRL_CHECK | X509_V_FLAG_CRL_CHECK_ALL);
  return MakeOkStatus();
}

Status ClientChainVerifier::VerifyChain(std::span<const std::string_view> chain) const {
  constexpr StatusCode kRefusalCode = StatusCode::kInvalidAuthorizationSpecification;
  STACK_OF(X509)* const certificates = sk_X509_new_null();
  X509_STORE_CTX* const context = X509_STORE_CTX_new();
  const absl::Cleanup free_objects = [&] {
    X509_STORE_CTX_free(context);
    sk_X509_pop_free(certificates, X509_free);
    ERR_clear_error();
  };
  for (const std::string_view certificate_der : chain) {
    const auto* bytes = reinterpret_cast<const unsigned char*>(certificate_der.data());
    X509* const certificate = d2i_X509(nullptr, &bytes, static_cast<long>(certificate_der.size()));
    if (certificate == nullptr || sk_X509_push(certificates, certificate) <= 0) {
      X509_free(certificate);
      return MakeOpenSslError(kRefusalCode, "decode the client certificate");
    }
  }
  if (context == nullptr ||
      X509_STORE_CTX_init(context, store_.get(), sk_X509_value(certificates, 0), certificates) !=
          1 ||
      X509_STORE_CTX_set_default(context, "ssl_client") != 1) {
    return MakeOpenSslError(kRefusalCode, "verify the client certificate");
  }
  X509_VERIFY_PARAM_set_auth_level(X509_STORE_CTX_get0_param(context), kSecurityLevel);
  if (X509_verify_cert(context) == 1) return MakeOkStatus();
  return MakeError(kRefusalCode, "the client certificate is refused: {}",
                   X509_verify_cert_error_string(X509_STORE_CTX_get_error(context)));
}

}  // namespace tallydb
