#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/status.h"

namespace tallydb {

struct GeneratedCertificate {
  std::string key_pem;
  std::string certificate_pem;
};

// Generates a P-256 key and a certificate that never expires. `alternative_names` is empty, or a
// list in OpenSSL's syntax such as "DNS:localhost,IP:127.0.0.1".
Result<GeneratedCertificate> GenerateSelfSignedCertificate(const std::string& common_name,
                                                           const std::string& alternative_names);

// Generates a key, and a certificate that the key and certificate in `issuer_pem` issue.
Result<GeneratedCertificate> IssueCertificate(const std::string& common_name, WallTime expiry,
                                              std::string_view issuer_pem);

// A private key with its certificate, and the certificates that its holder trusts.
struct PemIdentity {
  std::string key_pem;
  std::string certificate;                     // The first of the text, in DER format.
  std::vector<std::string> root_certificates;  // The self-signed ones, in DER format. Not empty.
};

// Fails with kConfigFileError, and then names the text by `description`.
Result<PemIdentity> ParsePemIdentity(std::string_view pem_text, std::string_view description);

struct CertificateSummary {
  std::string common_name;
  std::chrono::sys_seconds expiry;
};

// The names are in the format of pg_stat_ssl, such as "/O=Bank/CN=payments".
struct CertificateIdentity {
  std::string common_name;
  std::string subject_name;
  std::string issuer_name;
  std::string serial_number;  // Decimal.
};

// These take certificates in DER format.
CertificateIdentity ReadCertificateIdentity(std::string_view certificate_der);
CertificateSummary SummarizeCertificate(std::string_view certificate_der);
std::string EncodePemCertificate(std::string_view certificate_der);
// Returns the SHA-256 hash of the public key, in hexadecimal digits.
std::string ComputePublicKeyFingerprint(std::string_view certificate_der);
bool IsSignedBy(std::string_view certificate_der, std::string_view issuer_der);
bool IsValidForHost(std::string_view certificate_der, const std::string& host);

// Returns the tls-server-end-point data (RFC 5929) of a certificate in DER format; empty if its
// signature algorithm defines none.
std::string ComputeChannelBindingHash(std::string_view certificate_der);

// Returns the strength of the public key of a certificate in DER format; 0 if it is unknown.
int ComputeKeySecurityBitCount(std::string_view certificate_der);

// Describes and clears the calling thread's OpenSSL error queue: "cannot <operation>: <reason>".
Status MakeOpenSslError(StatusCode code, std::string_view operation);

}  // namespace tallydb
