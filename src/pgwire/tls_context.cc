#include "pgwire/tls_context.h"

#include <openssl/ssl.h>
#include <openssl/x509.h>

#include "base/socket_stream.h"

namespace tallydb::pgwire {
namespace {

std::string ComputeCertificateHash(X509* certificate) {
  int digest_id = NID_undef;
  X509_get_signature_info(certificate, &digest_id, nullptr, nullptr, nullptr);
  if (digest_id == NID_md5 || digest_id == NID_sha1) digest_id = NID_sha256;
  const EVP_MD* digest = EVP_get_digestbynid(digest_id);
  unsigned char hash[EVP_MAX_MD_SIZE];
  unsigned size_bytes = 0;
  if (digest == nullptr || X509_digest(certificate, digest, hash, &size_bytes) != 1) return "";
  return {hash, hash + size_bytes};
}

}  // namespace

TlsContext::TlsContext() : context_(SSL_CTX_new(TLS_server_method())) {
  CHECK(context_ != nullptr, "SSL_CTX_new failed");
  SSL_CTX_set_min_proto_version(context_, TLS1_2_VERSION);
  SSL_CTX_set_options(context_, SSL_OP_NO_TICKET | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_session_cache_mode(context_, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context_, 0);
  // An idle connection then holds no record buffers (33 KiB).
  SSL_CTX_set_mode(context_, SSL_MODE_RELEASE_BUFFERS);
}

TlsContext::~TlsContext() { SSL_CTX_free(context_); }

Result<std::shared_ptr<TlsContext>> TlsContext::Load(const std::string& certificate_path,
                                                     const std::string& key_path) {
  auto result = std::make_shared<TlsContext>();
  SSL_CTX* context = result->context_;
  if (SSL_CTX_use_certificate_chain_file(context, certificate_path.c_str()) != 1) {
    return MakeTlsError(StatusCode::kConfigFileError,
                        fmt::format("load the TLS certificate \"{}\"", certificate_path));
  }
  if (SSL_CTX_use_PrivateKey_file(context, key_path.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return MakeTlsError(StatusCode::kConfigFileError,
                        fmt::format("load the TLS private key \"{}\"", key_path));
  }
  result->certificate_hash_ = ComputeCertificateHash(SSL_CTX_get0_certificate(context));
  return result;
}

}  // namespace tallydb::pgwire
