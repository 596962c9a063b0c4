#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>

#include "base/prefetch_list.h"
#include "base/socket.h"
#include "base/status.h"
#include "base/tls_context.h"

namespace tallydb {

struct CertificateSummary;
struct TlsDetails;
class TlsSession;

// A non-blocking byte stream over a connected socket, in plaintext or TLS. Watch the descriptor
// with EPOLLIN | EPOLLOUT | EPOLLET: with TLS, a read can wait for output space and a write for
// input. A closed or failed stream returns kConnectionFailure. Not thread-safe.
class SocketStream {
 public:
  explicit SocketStream(UniqueDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  int GetDescriptor() const { return descriptor_.Get(); }

  // Encrypts everything that follows. If `context` has root certificates, the server's certificate
  // must also name `expected_host`, unless that is empty.
  Status StartTls(const TlsContext& context, TlsRole role, std::string_view expected_host = {});
  // Call directly after StartTls with the bytes of the handshake that were already read.
  void SetReceivedTlsInput(std::string_view bytes);
  // True if the client has offered the ALPN protocol "postgresql".
  bool HasNegotiatedPostgresql() const;
  bool IsEncrypted() const { return tls_session_ != nullptr; }
  // Returns true when the handshake is complete, false if it would block. Read and Write also
  // continue the handshake.
  Result<bool> ContinueHandshake();
  // True if the incomplete handshake waits for output space, false if it waits for input.
  bool IsHandshakeWriting() const;
  // True if the handshake has failed because of the rule of TlsContext::CreateForPeers.
  bool HasRejectedPeerCertificate() const;
  // Returns nullptr unless that rule has accepted a certificate other than the group's own.
  const CertificateSummary* FindIssuedPeerCertificate() const;

  // Requires a complete handshake.
  TlsDetails GetTlsDetails() const;
  // Returns the first certificate of the peer in DER format; empty if it has sent none.
  std::string_view GetPeerCertificate() const;

  // Returns the number of bytes read, or 0 if the call would block. A count below buffer.size()
  // means that the next bytes raise a new edge-triggered event. The end of the stream can hide
  // behind a short read; EPOLLRDHUP reports it.
  Result<size_t> Read(std::span<char> buffer);

  // Returns the number of bytes written. After a count below bytes.size(), wait for an event and
  // call again with the remaining bytes (more may follow them, and their address may change).
  Result<size_t> Write(std::string_view bytes);

  // Requires IsEncrypted. Ends the output with the alert close_notify, if that needs no wait.
  void SendCloseNotify();

  void ListHotMemory(PrefetchList& list) const;

 private:
  struct TlsSessionDeleter {
    void operator()(TlsSession* session) const;
  };

  UniqueDescriptor descriptor_;
  std::unique_ptr<TlsSession, TlsSessionDeleter> tls_session_;
};

// One system call each, with the results of SocketStream::Read and SocketStream::Write.
Result<size_t> ReceiveFromSocket(int descriptor, std::span<char> buffer);
Result<size_t> SendToSocket(int descriptor, std::string_view bytes);
Status MakeClosedByPeerError();

}  // namespace tallydb
