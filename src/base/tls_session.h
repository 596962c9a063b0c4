#pragma once

#include <gnutls/gnutls.h>

#include <array>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/client_transport.h"
#include "base/prefetch_list.h"
#include "base/status.h"
#include "base/tls_context.h"

namespace tallydb {

// The TLS state of a SocketStream, which documents the methods. GnuTLS handles the handshake and
// the records; this class makes the system calls, one for each direction of a round trip.
class TlsSession {
 public:
  static Result<std::unique_ptr<TlsSession>> Create(int descriptor, const TlsContext& context,
                                                    TlsRole role, std::string_view expected_host);
  TlsSession(const TlsSession&) = delete;
  ~TlsSession();

  void SetReceivedInput(std::string_view bytes) {
    input_ = retained_input_ = bytes;
    is_input_retained_ = true;
  }
  bool HasNegotiatedPostgresql() const {
    gnutls_datum_t protocol;
    return gnutls_alpn_get_selected_protocol(session_, &protocol) == 0;
  }
  Result<bool> ContinueHandshake();
  Result<size_t> Read(std::span<char> buffer);
  Result<size_t> Write(std::string_view bytes);
  void SendCloseNotify();

  bool HasUnsentOutput() const { return !unsent_output_.empty(); }
  bool HasRejectedPeerCertificate() const { return has_rejected_peer_certificate_; }
  const CertificateSummary* FindIssuedPeerCertificate() const {
    return issued_peer_certificate_.get();
  }

  TlsDetails GetDetails() const;
  std::string_view GetPeerCertificate() const;

  void ListHotMemory(PrefetchList& list) const;

 private:
  TlsSession(int descriptor, const TlsContext& context, std::string_view expected_host);

  void RequirePeerVerification(TlsRole role);
  bool VerifyOptionalClientChain();
  bool VerifyGroupPeer();
  // The transport functions of GnuTLS. They report no failure of the socket to it, because it
  // would then refuse to write to a peer that has closed only its own direction.
  ssize_t PullInput(std::span<char> buffer);
  ssize_t PushOutput(std::span<const giovec_t> parts);
  void SendUnsentOutput();
  // Moves `input_` out of the thread's receive buffer, which the next session overwrites.
  void RetainInput();
  Status FailSession(int return_code);

  gnutls_session_t session_ = nullptr;
  const int descriptor_;
  bool is_established_ = false;
  bool accepts_issued_certificate_ = false;
  bool has_rejected_peer_certificate_ = false;
  bool has_verified_client_certificate_ = false;
  bool is_input_retained_ = false;
  bool has_short_read_ = false;  // In the current call.
  bool is_input_exhausted_ = false;
  std::string_view input_;  // Received, and not yet passed to GnuTLS.
  Status input_status_;
  Status output_status_;
  // The plaintext size of the record in `unsent_output_`, which Write has not reported yet.
  size_t unreported_size_bytes_ = 0;
  std::string unsent_output_;
  std::string retained_input_;
  std::unique_ptr<CertificateSummary> issued_peer_certificate_;

  // GnuTLS keeps pointers to these.
  const std::shared_ptr<const TlsContext> context_;
  std::string expected_host_;
  std::array<gnutls_typed_vdata_st, 2> certificate_requirements_{};
};

}  // namespace tallydb
