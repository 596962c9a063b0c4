#pragma once

#include <string>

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

}  // namespace tallydb
