#include "base/tls_session.h"

#include <gnutls/x509.h>

#include <cerrno>
#include <utility>
#include <vector>

#include "base/socket_stream.h"

namespace tallydb {
namespace {

constexpr size_t kTlsReceiveSizeBytes = 32 << 10;
// Only for prefetching: the offsets and sizes, in bytes, that a record accesses in the opaque
// session of GnuTLS 3.7.9, which has 7,304, and the size of the state of one direction.
constexpr std::pair<size_t, size_t> kTlsSessionHotRanges[] = {
    {0, 448}, {704, 64}, {1152, 1024}, {3968, 64}, {4416, 64}};
constexpr size_t kTlsRecordStateSizeBytes = 352;

}  // namespace

TlsSession::TlsSession(int descriptor, const TlsContext& context, std::string_view expected_host)
    : descriptor_(descriptor),
      context_(context.shared_from_this()),
      expected_host_(expected_host) {}

TlsSession::~TlsSession() {
  if (session_ != nullptr) gnutls_deinit(session_);
}

Result<std::unique_ptr<TlsSession>> TlsSession::Create(int descriptor, const TlsContext& context,
                                                       TlsRole role,
                                                       std::string_view expected_host) {
  std::unique_ptr<TlsSession> result(new TlsSession(descriptor, context, expected_host));
  const unsigned role_flags = role == TlsRole::kServer
                                  ? unsigned{GNUTLS_SERVER}
                                  : GNUTLS_CLIENT | GNUTLS_KEY_SHARE_TOP | GNUTLS_FORCE_CLIENT_CERT;
  gnutls_session_t session = nullptr;
  int return_code = gnutls_init(&session, role_flags | GNUTLS_NONBLOCK | GNUTLS_NO_TICKETS);
  if (return_code == 0) {
    result->session_ = session;
    return_code = gnutls_priority_set(session, context.priorities_);
  }
  if (return_code == 0) {
    return_code = gnutls_credentials_set(session, GNUTLS_CRD_CERTIFICATE, context.credentials_);
  }
  if (return_code == 0 && role == TlsRole::kServer) {
    static unsigned char protocol_name[] = "postgresql";
    const gnutls_datum_t protocol{protocol_name, sizeof(protocol_name) - 1};
    // Refuses a client that offers only other protocols, and accepts one that offers none.
    return_code = gnutls_alpn_set_protocols(session, &protocol, 1, GNUTLS_ALPN_MANDATORY);
  }
  if (return_code != 0) {
    return MakeError(StatusCode::kConnectionFailure, "cannot create a TLS session: {}",
                     gnutls_strerror(return_code));
  }
  gnutls_handshake_set_timeout(session, 0);  // The callers have deadlines.
  gnutls_transport_set_ptr(session, result.get());
  gnutls_transport_set_pull_function(session, [](void* self, void* buffer, size_t size_bytes) {
    return static_cast<TlsSession*>(self)->PullInput({static_cast<char*>(buffer), size_bytes});
  });
  gnutls_transport_set_vec_push_function(session, [](void* self, const giovec_t* parts, int count) {
    return static_cast<TlsSession*>(self)->PushOutput({parts, static_cast<size_t>(count)});
  });
  result->RequirePeerVerification(role);
  return result;
}

void TlsSession::RequirePeerVerification(TlsRole role) {
  switch (context_->verification_) {
    case TlsContext::PeerVerification::kNone:
      break;
    case TlsContext::PeerVerification::kTrustedChain: {
      static unsigned char server_purpose[] = GNUTLS_KP_TLS_WWW_SERVER;
      certificate_requirements_ = {
          {{GNUTLS_DT_KEY_PURPOSE_OID, server_purpose},
           {GNUTLS_DT_DNS_HOSTNAME, reinterpret_cast<unsigned char*>(expected_host_.data())}}};
      gnutls_session_set_verify_cert2(session_, certificate_requirements_.data(),
                                      expected_host_.empty() ? 1 : 2, 0);
      break;
    }
    case TlsContext::PeerVerification::kOptionalClientChain:
      gnutls_certificate_server_set_request(session_, GNUTLS_CERT_REQUEST);
      gnutls_session_set_verify_function(session_, [](gnutls_session_t session) {
        auto& self = *static_cast<TlsSession*>(gnutls_transport_get_ptr(session));
        return self.VerifyOptionalClientChain() ? 0 : GNUTLS_E_CERTIFICATE_ERROR;
      });
      break;
    case TlsContext::PeerVerification::kSameCertificate:
      if (role == TlsRole::kServer) {
        gnutls_certificate_server_set_request(session_, GNUTLS_CERT_REQUIRE);
        accepts_issued_certificate_ = true;
      }
      gnutls_session_set_verify_function(session_, [](gnutls_session_t session) {
        auto& self = *static_cast<TlsSession*>(gnutls_transport_get_ptr(session));
        self.has_rejected_peer_certificate_ = !self.VerifyGroupPeer();
        return self.has_rejected_peer_certificate_ ? GNUTLS_E_CERTIFICATE_ERROR : 0;
      });
      break;
  }
}

std::string_view TlsSession::GetPeerCertificate() const {
  unsigned certificate_count = 0;
  const gnutls_datum_t* chain = gnutls_certificate_get_peers(session_, &certificate_count);
  if (chain == nullptr || certificate_count == 0) return {};
  return {reinterpret_cast<const char*>(chain->data), chain->size};
}

bool TlsSession::VerifyOptionalClientChain() {
  if (GetPeerCertificate().empty()) return true;
  unsigned certificate_count = 0;
  const gnutls_datum_t* certificates = gnutls_certificate_get_peers(session_, &certificate_count);
  std::vector<std::string_view> chain;
  for (const gnutls_datum_t& certificate : std::span(certificates, certificate_count))
    chain.emplace_back(reinterpret_cast<const char*>(certificate.data), certificate.size);
  input_status_ = context_->client_chain_verifier_->VerifyChain(chain);
  has_verified_client_certificate_ = input_status_.IsOk();
  return has_verified_client_certificate_;
}

TlsDetails TlsSession::GetDetails() const {
  TlsDetails details{
      .version = gnutls_protocol_get_version(session_) == GNUTLS_TLS1_3 ? "TLSv1.3" : "TLSv1.2",
      .cipher = gnutls_ciphersuite_get(session_),
      .key_bit_count =
          static_cast<int>(8 * gnutls_cipher_get_key_size(gnutls_cipher_get(session_)))};
  if (has_verified_client_certificate_)
    details.client_certificate = ReadCertificateIdentity(GetPeerCertificate());
  return details;
}

// The handshake proves possession of the key, so no host name is checked.
bool TlsSession::VerifyGroupPeer() {
  const std::string_view certificate = GetPeerCertificate();
  if (certificate.empty()) return false;
  if (context_->IsGroupCertificate(certificate)) return true;
  if (!accepts_issued_certificate_ || !context_->IsIssuedByGroup(certificate)) return false;
  issued_peer_certificate_ =
      std::make_unique<CertificateSummary>(SummarizeCertificate(certificate));
  return true;
}

Result<bool> TlsSession::ContinueHandshake() {
  SendUnsentOutput();
  is_input_exhausted_ = false;
  while (!is_established_ && !is_input_exhausted_ && input_status_.IsOk()) {
    const int return_code = gnutls_handshake(session_);
    is_established_ = return_code == 0;
    if (!is_established_ && return_code != GNUTLS_E_AGAIN) return FailSession(return_code);
  }
  RetainInput();
  RETURN_IF_ERROR(input_status_);
  RETURN_IF_ERROR(output_status_);
  return is_established_ && unsent_output_.empty();
}

Result<size_t> TlsSession::Read(std::span<char> buffer) {
  if (!is_established_) [[unlikely]] {
    RETURN_IF_ERROR(ContinueHandshake().GetStatus());
    if (!is_established_) return 0;
  }
  has_short_read_ = is_input_exhausted_ = false;
  size_t total_size_bytes = 0;
  while (total_size_bytes < buffer.size() && !is_input_exhausted_ && input_status_.IsOk()) {
    const ssize_t size_bytes = gnutls_record_recv(session_, buffer.data() + total_size_bytes,
                                                  buffer.size() - total_size_bytes);
    if (size_bytes > 0) {
      total_size_bytes += size_bytes;
      // Saves the read that would only report an empty socket.
      if (has_short_read_ && input_.empty() && gnutls_record_check_pending(session_) == 0) break;
    } else if (size_bytes == 0) {
      input_status_ = MakeClosedByPeerError();
    } else if (size_bytes != GNUTLS_E_AGAIN) {  // Also the result of a key update or a ticket.
      std::ignore = FailSession(static_cast<int>(size_bytes));
    }
  }
  RetainInput();
  // The bytes that precede a failure are delivered first; the next call fails.
  if (total_size_bytes == 0) RETURN_IF_ERROR(input_status_);
  return total_size_bytes;
}

Result<size_t> TlsSession::Write(std::string_view bytes) {
  if (!is_established_) [[unlikely]] {
    RETURN_IF_ERROR(ContinueHandshake().GetStatus());
    if (!is_established_) return 0;
  }
  if (bytes.size() < unreported_size_bytes_) [[unlikely]] {
    return MakeError(StatusCode::kConnectionFailure,
                     "cannot continue a TLS write of {} bytes with {} bytes",
                     unreported_size_bytes_, bytes.size());
  }
  SendUnsentOutput();
  size_t total_size_bytes = 0;
  while (output_status_.IsOk() && unsent_output_.empty()) {
    total_size_bytes += std::exchange(unreported_size_bytes_, 0);
    if (total_size_bytes == bytes.size()) break;
    // During a key update, GnuTLS copies all the bytes of the call, although it sends one record.
    const std::string_view part = bytes.substr(total_size_bytes, kTlsReceiveSizeBytes);
    const ssize_t size_bytes = gnutls_record_send(session_, part.data(), part.size());
    if (size_bytes < 0) return FailSession(static_cast<int>(size_bytes));
    unreported_size_bytes_ = size_bytes;
  }
  RETURN_IF_ERROR(output_status_);
  return total_size_bytes;
}

void TlsSession::SendCloseNotify() {
  if (is_established_ && output_status_.IsOk()) gnutls_bye(session_, GNUTLS_SHUT_WR);
}

ssize_t TlsSession::PullInput(std::span<char> buffer) {
  // GnuTLS requests the header and the body of each record separately.
  if (input_.empty()) {
    thread_local std::vector<char> receive_buffer(kTlsReceiveSizeBytes);
    Result<size_t> size_bytes = ReceiveFromSocket(descriptor_, receive_buffer);
    if (!size_bytes.IsOk() || *size_bytes == 0) {
      input_status_ = std::move(size_bytes).GetStatus();
      is_input_exhausted_ = true;
      gnutls_transport_set_errno(session_, EAGAIN);
      return -1;
    }
    input_ = {receive_buffer.data(), *size_bytes};
    has_short_read_ = *size_bytes < receive_buffer.size();
    if (std::exchange(is_input_retained_, false)) std::string().swap(retained_input_);
  }
  const size_t size_bytes = input_.copy(buffer.data(), buffer.size());
  input_.remove_prefix(size_bytes);
  return static_cast<ssize_t>(size_bytes);
}

ssize_t TlsSession::PushOutput(std::span<const giovec_t> parts) {
  const auto get_bytes = [](const giovec_t& part) {
    return std::string_view(static_cast<const char*>(part.iov_base), part.iov_len);
  };
  if (parts.size() == 1 && unsent_output_.empty() && output_status_.IsOk()) [[likely]] {
    const std::string_view bytes = get_bytes(parts.front());
    Result<size_t> size_bytes = SendToSocket(descriptor_, bytes);
    if (!size_bytes.IsOk()) {
      output_status_ = std::move(size_bytes).GetStatus();
    } else if (*size_bytes < bytes.size()) {
      unsent_output_ = bytes.substr(*size_bytes);
    }
    return static_cast<ssize_t>(bytes.size());
  }
  size_t total_size_bytes = 0;
  for (const giovec_t& part : parts) {
    unsent_output_ += get_bytes(part);
    total_size_bytes += part.iov_len;
  }
  SendUnsentOutput();
  return static_cast<ssize_t>(total_size_bytes);
}

void TlsSession::SendUnsentOutput() {
  if (unsent_output_.empty() || !output_status_.IsOk()) return;
  Result<size_t> size_bytes = SendToSocket(descriptor_, unsent_output_);
  if (!size_bytes.IsOk()) {
    output_status_ = std::move(size_bytes).GetStatus();
  } else if (unsent_output_.erase(0, *size_bytes).empty()) {
    unsent_output_.shrink_to_fit();
  }
}

void TlsSession::RetainInput() {
  if (input_.empty()) {
    if (std::exchange(is_input_retained_, false)) std::string().swap(retained_input_);
  } else if (!std::exchange(is_input_retained_, true)) {
    input_ = retained_input_.assign(input_);
  }
}

Status TlsSession::FailSession(int return_code) {
  std::string reason = gnutls_strerror(return_code);
  gnutls_datum_t text{};
  if (return_code == GNUTLS_E_FATAL_ALERT_RECEIVED ||
      return_code == GNUTLS_E_WARNING_ALERT_RECEIVED) {
    const char* const alert = gnutls_alert_get_name(gnutls_alert_get(session_));
    reason = fmt::format("alert from the peer: {}", alert != nullptr ? alert : "unknown");
  } else if (return_code == GNUTLS_E_CERTIFICATE_VERIFICATION_ERROR &&
             gnutls_certificate_verification_status_print(
                 gnutls_session_get_verify_cert_status(session_), GNUTLS_CRT_X509, &text, 0) == 0) {
    reason = fmt::format("certificate verify failed: {}", reinterpret_cast<char*>(text.data));
    gnutls_free(text.data);
  }
  gnutls_alert_send_appropriate(session_, return_code);
  input_ = {};
  output_status_ =
      MakeError(StatusCode::kConnectionFailure, "cannot continue the TLS session: {}", reason);
  // Keeps the cause from VerifyOptionalClientChain.
  if (input_status_.GetCode() != StatusCode::kInvalidAuthorizationSpecification)
    input_status_ = output_status_;
  return input_status_;
}

void TlsSession::ListHotMemory(PrefetchList& list) const {
  list.AddObject(this);
  for (const auto& [offset, size_bytes] : kTlsSessionHotRanges)
    list.AddRange(reinterpret_cast<const char*>(session_) + offset, size_bytes);
  for (const unsigned is_read : {0U, 1U}) {
    gnutls_datum_t first_key;
    if (gnutls_record_get_state(session_, is_read, &first_key, nullptr, nullptr, nullptr) == 0)
      list.AddRange(first_key.data, kTlsRecordStateSizeBytes);
  }
}

}  // namespace tallydb
