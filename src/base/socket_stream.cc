#include "base/socket_stream.h"

#include <cerrno>
#include <system_error>

#include "base/tls_session.h"

namespace tallydb {
namespace {

Result<size_t> ConvertTransferResult(ssize_t size_bytes) {
  if (size_bytes >= 0) return static_cast<size_t>(size_bytes);
  if (errno == EAGAIN) return 0;
  return MakeError(StatusCode::kConnectionFailure, "connection failed: {}",
                   std::system_category().message(errno));
}

}  // namespace

Status MakeClosedByPeerError() {
  return {StatusCode::kConnectionFailure, "connection closed by peer"};
}

Result<size_t> ReceiveFromSocket(int descriptor, std::span<char> buffer) {
  const ssize_t size_bytes = recv(descriptor, buffer.data(), buffer.size(), 0);
  if (size_bytes == 0) return MakeClosedByPeerError();
  return ConvertTransferResult(size_bytes);
}

Result<size_t> SendToSocket(int descriptor, std::string_view bytes) {
  return ConvertTransferResult(send(descriptor, bytes.data(), bytes.size(), MSG_NOSIGNAL));
}

void SocketStream::TlsSessionDeleter::operator()(TlsSession* session) const { delete session; }

Status SocketStream::StartTls(const TlsContext& context, TlsRole role,
                              std::string_view expected_host) {
  ASSIGN_OR_RETURN(std::unique_ptr<TlsSession> session,
                   TlsSession::Create(descriptor_.Get(), context, role, expected_host));
  tls_session_.reset(session.release());
  return MakeOkStatus();
}

Result<bool> SocketStream::ContinueHandshake() { return tls_session_->ContinueHandshake(); }

bool SocketStream::IsHandshakeWriting() const { return tls_session_->HasUnsentOutput(); }

const CertificateSummary* SocketStream::FindIssuedPeerCertificate() const {
  return tls_session_->FindIssuedPeerCertificate();
}

void SocketStream::SetReceivedTlsInput(std::string_view bytes) {
  tls_session_->SetReceivedInput(bytes);
}

TlsDetails SocketStream::GetTlsDetails() const { return tls_session_->GetDetails(); }

std::string_view SocketStream::GetPeerCertificate() const {
  return tls_session_->GetPeerCertificate();
}

bool SocketStream::HasNegotiatedPostgresql() const {
  return tls_session_->HasNegotiatedPostgresql();
}

bool SocketStream::HasRejectedPeerCertificate() const {
  return tls_session_->HasRejectedPeerCertificate();
}

Result<size_t> SocketStream::Read(std::span<char> buffer) {
  return tls_session_ ? tls_session_->Read(buffer) : ReceiveFromSocket(descriptor_.Get(), buffer);
}

Result<size_t> SocketStream::Write(std::string_view bytes) {
  return tls_session_ ? tls_session_->Write(bytes) : SendToSocket(descriptor_.Get(), bytes);
}

void SocketStream::SendCloseNotify() { tls_session_->SendCloseNotify(); }

void SocketStream::ListHotMemory(PrefetchList& list) const {
  if (tls_session_) tls_session_->ListHotMemory(list);
}

}  // namespace tallydb
