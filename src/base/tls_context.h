#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/client_chain_verifier.h"
#include "base/status.h"

struct gnutls_certificate_credentials_st;
struct gnutls_priority_st;

namespace tallydb {

enum class TlsRole : uint8_t { kClient, kServer };

// In the order of their cost for each login; see journal/decisions/socket-io.md.
inline constexpr std::string_view kDefaultTlsGroups = "X25519:prime256v1:secp384r1:secp521r1";

// The certificates and algorithms that TLS sessions share. Thread-safe. A creation fails with
// kConfigFileError.
class TlsContext : public std::enable_shared_from_this<TlsContext> {
 public:
  // Both paths name PEM files, and can be equal. `groups` lists the key exchange groups in the
  // order of preference, with colons between them.
  static Result<std::shared_ptr<TlsContext>> CreateForServer(
      const std::string& certificate_path, const std::string& key_path,
      std::string_view groups = kDefaultTlsGroups);
  // With an empty `root_certificate_path`, sessions do not verify the server.
  static Result<std::shared_ptr<TlsContext>> CreateForClient(
      const std::string& root_certificate_path);
  // For both roles, with TLS 1.3 only. Presents the first certificate in `pem_text`, which also
  // holds the private key, and requires one of its self-signed certificates from the peer. A client
  // can instead have a certificate that one of those has issued.
  static Result<std::shared_ptr<TlsContext>> CreateForPeers(std::string_view pem_text);

  TlsContext(const TlsContext&) = delete;
  ~TlsContext();

  // Makes a server request a certificate, and refuse one that does not chain to a root in the first
  // PEM file, or that the second one revokes. A client can still send none. `revocation_list_path`
  // can be empty. Call before the first session.
  Status VerifyClientCertificates(const std::string& root_certificate_path,
                                  const std::string& revocation_list_path);

  // For a context of CreateForPeers, and a certificate in DER format.
  bool IsGroupCertificate(std::string_view certificate) const;
  bool IsIssuedByGroup(std::string_view certificate) const;

  // Returns the own certificate in DER format; empty for a client or beyond its chain.
  std::string_view GetCertificate(unsigned chain_index = 0) const;
  // Returns a server's tls-server-end-point channel binding data (RFC 5929); empty if the
  // certificate's signature algorithm defines none.
  const std::string& GetCertificateHash() const { return certificate_hash_; }

 private:
  friend class TlsSession;
  enum class PeerVerification : uint8_t {
    kNone,
    kTrustedChain,
    kOptionalClientChain,
    kSameCertificate
  };

  explicit TlsContext(PeerVerification verification);
  Status SetAlgorithms(const std::string& priority_text);
  Status LoadRootCertificates(const std::string& path);
  Status SetIdentity(std::string_view certificate_pem, std::string_view key_pem,
                     std::string_view description);

  PeerVerification verification_;
  gnutls_certificate_credentials_st* credentials_ = nullptr;
  gnutls_priority_st* priorities_ = nullptr;
  std::string certificate_hash_;
  std::optional<ClientChainVerifier> client_chain_verifier_;  // For kOptionalClientChain.
  std::vector<std::string> group_certificates_;               // Of CreateForPeers, in DER format.
};

}  // namespace tallydb
