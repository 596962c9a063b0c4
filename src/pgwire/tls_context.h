#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "base/status.h"

namespace tallydb::pgwire {

// The server's certificate chain and private key. Thread-safe.
class TlsContext {
 public:
  // Both paths name PEM files, and can be equal.
  static Result<std::shared_ptr<TlsContext>> Load(const std::string& certificate_path,
                                                  const std::string& key_path);
  TlsContext();
  TlsContext(const TlsContext&) = delete;
  ~TlsContext();

  SSL_CTX& GetNativeContext() const { return *context_; }
  // The tls-server-end-point channel binding data (RFC 5929); empty if the certificate's signature
  // algorithm defines none.
  const std::string& GetCertificateHash() const { return certificate_hash_; }

 private:
  SSL_CTX* const context_;
  std::string certificate_hash_;
};

}  // namespace tallydb::pgwire
