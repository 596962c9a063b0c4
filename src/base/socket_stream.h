#pragma once

#include <openssl/types.h>

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>

#include "base/socket.h"
#include "base/status.h"

namespace tallydb {

enum class TlsRole : uint8_t { kClient, kServer };

// A non-blocking byte stream over a connected socket, in plaintext or TLS. Watch the descriptor
// with EPOLLIN | EPOLLOUT | EPOLLET: with TLS, a read can wait for output space and a write for
// input. A closed or failed stream returns kConnectionFailure. Not thread-safe.
class SocketStream {
 public:
  explicit SocketStream(UniqueDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  int GetDescriptor() const { return descriptor_.Get(); }

  // Encrypts everything that follows. TLS writes raise SIGPIPE, so this ignores that signal.
  Status StartTls(SSL_CTX& context, TlsRole role);
  // Returns true when the handshake is complete, false if it would block. Read and Write also
  // continue the handshake.
  Result<bool> ContinueHandshake();
  // Returns nullptr in plaintext.
  SSL* GetTlsSession() const { return tls_session_.get(); }

  // Returns the number of bytes read, or 0 if the call would block. A count below buffer.size()
  // means that the next bytes raise a new edge-triggered event. The end of the stream can hide
  // behind a short read; EPOLLRDHUP reports it.
  Result<size_t> Read(std::span<char> buffer);

  // Returns the number of bytes written. After a count below bytes.size(), wait for an event and
  // call again with the remaining bytes (more may follow them, and their address may change).
  Result<size_t> Write(std::string_view bytes);

 private:
  struct TlsSessionDeleter {
    void operator()(SSL* session) const;
  };

  Result<size_t> ReadTls(std::span<char> buffer);
  Result<size_t> WriteTls(std::string_view bytes);
  // Returns OK if the call that returned `return_code` would block.
  Status GetTlsStatus(int return_code) const;

  UniqueDescriptor descriptor_;
  std::unique_ptr<SSL, TlsSessionDeleter> tls_session_;
};

// Describes and clears the calling thread's OpenSSL error queue: "cannot <operation>: <reason>".
Status MakeTlsError(StatusCode code, std::string_view operation);

}  // namespace tallydb
