#include "base/socket_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <cerrno>
#include <csignal>
#include <system_error>

namespace tallydb {
namespace {

Status MakeClosedError() { return {StatusCode::kConnectionFailure, "connection closed by peer"}; }

// Returns OK if `error_number` means that the call would block.
Status GetSocketStatus(int error_number) {
  if (error_number == EAGAIN) return MakeOkStatus();
  return MakeError(StatusCode::kConnectionFailure, "connection failed: {}",
                   std::system_category().message(error_number));
}

// Sets the BIO's callback argument to a non-null value if a read has emptied the socket.
long RecordShortRead(BIO* bio, int operation, const char* /*buffer*/, size_t requested_size_bytes,
                     int /*unused*/, long /*unused*/, int return_code, size_t* size_bytes) {
  if (operation == (BIO_CB_READ | BIO_CB_RETURN)) {
    const bool is_short = return_code > 0 && *size_bytes < requested_size_bytes;
    BIO_set_callback_arg(bio, is_short ? reinterpret_cast<char*>(bio) : nullptr);
  }
  return return_code;
}

}  // namespace

Status MakeTlsError(StatusCode code, std::string_view operation) {
  const unsigned long error_code = ERR_peek_error();
  const char* reason = ERR_reason_error_string(error_code);
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error_code)) {
    return MakeError(code, "cannot {}: {}", operation,
                     std::system_category().message(ERR_GET_REASON(error_code)));
  }
  return MakeError(code, "cannot {}: {}", operation, reason ? reason : "unknown TLS error");
}

void SocketStream::TlsSessionDeleter::operator()(SSL* session) const { SSL_free(session); }

Status SocketStream::StartTls(SSL_CTX& context, TlsRole role) {
  std::signal(SIGPIPE, SIG_IGN);
  tls_session_.reset(SSL_new(&context));
  SSL* session = tls_session_.get();
  if (session == nullptr || SSL_set_fd(session, descriptor_.Get()) != 1) {
    return MakeTlsError(StatusCode::kConnectionFailure, "create a TLS session");
  }
  SSL_set_mode(session, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  SSL_set_options(session, SSL_OP_IGNORE_UNEXPECTED_EOF | SSL_OP_NO_RENEGOTIATION);
  // Without read-ahead, each record costs one system call for its header and one for its body.
  SSL_set_read_ahead(session, 1);
  BIO_set_callback_ex(SSL_get_rbio(session), RecordShortRead);
  if (role == TlsRole::kServer) {
    SSL_set_accept_state(session);
  } else {
    SSL_set_connect_state(session);
  }
  return MakeOkStatus();
}

Result<bool> SocketStream::ContinueHandshake() {
  const int return_code = SSL_do_handshake(tls_session_.get());
  if (return_code == 1) return true;
  RETURN_IF_ERROR(GetTlsStatus(return_code));
  return false;
}

Result<size_t> SocketStream::Read(std::span<char> buffer) {
  if (tls_session_) return ReadTls(buffer);
  const ssize_t size_bytes = recv(descriptor_.Get(), buffer.data(), buffer.size(), 0);
  if (size_bytes > 0) return static_cast<size_t>(size_bytes);
  RETURN_IF_ERROR(size_bytes == 0 ? MakeClosedError() : GetSocketStatus(errno));
  return 0;
}

Result<size_t> SocketStream::Write(std::string_view bytes) {
  if (tls_session_) return WriteTls(bytes);
  const ssize_t size_bytes = send(descriptor_.Get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size_bytes >= 0) return static_cast<size_t>(size_bytes);
  RETURN_IF_ERROR(GetSocketStatus(errno));
  return 0;
}

Result<size_t> SocketStream::ReadTls(std::span<char> buffer) {
  BIO* const bio = SSL_get_rbio(tls_session_.get());
  BIO_set_callback_arg(bio, nullptr);
  size_t total_size_bytes = 0;
  while (total_size_bytes < buffer.size()) {
    size_t size_bytes = 0;
    const int return_code = SSL_read_ex(tls_session_.get(), buffer.data() + total_size_bytes,
                                        buffer.size() - total_size_bytes, &size_bytes);
    if (return_code != 1) {
      // The bytes that precede a failure are delivered first; the next call fails again.
      Status status = GetTlsStatus(return_code);
      if (!status.IsOk() && total_size_bytes == 0) return status;
      break;
    }
    total_size_bytes += size_bytes;
    // Saves the read that would only report an empty socket.
    if (BIO_get_callback_arg(bio) != nullptr && SSL_has_pending(tls_session_.get()) == 0) break;
  }
  return total_size_bytes;
}

Result<size_t> SocketStream::WriteTls(std::string_view bytes) {
  size_t total_size_bytes = 0;
  while (total_size_bytes < bytes.size()) {
    size_t size_bytes = 0;
    const int return_code = SSL_write_ex(tls_session_.get(), bytes.data() + total_size_bytes,
                                         bytes.size() - total_size_bytes, &size_bytes);
    if (return_code != 1) {
      RETURN_IF_ERROR(GetTlsStatus(return_code));
      break;
    }
    total_size_bytes += size_bytes;
  }
  return total_size_bytes;
}

Status SocketStream::GetTlsStatus(int return_code) const {
  const int error_number = errno;
  switch (SSL_get_error(tls_session_.get(), return_code)) {
    case SSL_ERROR_WANT_READ:
    case SSL_ERROR_WANT_WRITE:
      return MakeOkStatus();
    case SSL_ERROR_ZERO_RETURN:
      return MakeClosedError();
    case SSL_ERROR_SYSCALL:
      ERR_clear_error();
      return error_number == 0 || error_number == EAGAIN ? MakeClosedError()
                                                         : GetSocketStatus(error_number);
    default:
      return MakeTlsError(StatusCode::kConnectionFailure, "continue the TLS session");
  }
}

}  // namespace tallydb
