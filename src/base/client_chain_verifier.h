#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

struct x509_store_st;

namespace tallydb {

// Verifies the certificates of TLS clients with OpenSSL and PostgreSQL's options. GnuTLS would
// accept a chain whose revocation list is missing or has expired, and a revoked intermediate
// certificate that is in the root file. Thread-safe once the files are loaded.
class ClientChainVerifier {
 public:
  ClientChainVerifier();

  // Both paths name PEM files. Afterwards, each issuer needs a current revocation list, unless
  // `revocation_list_path` is empty.
  Status LoadFiles(const std::string& root_certificate_path,
                   const std::string& revocation_list_path);

  // `chain` has certificates in DER format, the client's first. Fails with
  // kInvalidAuthorizationSpecification.
  Status VerifyChain(std::span<const std::string_view> chain) const;

 private:
  std::unique_ptr<x509_store_st, void (*)(x509_store_st*)> store_;
};

}  // namespace tallydb
