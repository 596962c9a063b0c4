#pragma once

#include <string>
#include <string_view>

#include "base/status.h"

namespace tallydb {

struct SelfSignedCertificate {
  std::string key_pem;
  std::string certificate_pem;
};

// Generates a P-256 key and a certificate that never expires. `alternative_names` is empty, or a
// list in OpenSSL's syntax such as "DNS:localhost,IP:127.0.0.1".
Result<SelfSignedCertificate> GenerateSelfSignedCertificate(const std::string& common_name,
                                                            const std::string& alternative_names);

// Returns the tls-server-end-point data (RFC 5929) of a certificate in DER format; empty if its
// signature algorithm defines none.
std::string ComputeChannelBindingHash(std::string_view certificate_der);

// Returns the strength of the public key of a certificate in DER format; 0 if it is unknown.
int ComputeKeySecurityBitCount(std::string_view certificate_der);

// Describes and clears the calling thread's OpenSSL error queue: "cannot <operation>: <reason>".
Status MakeOpenSslError(StatusCode code, std::string_view operation);

}  // namespace tallydb
