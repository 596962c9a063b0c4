#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/event_loop.h"
#include "base/fiber.h"
#include "base/socket_stream.h"
#include "client/connection_options.h"

namespace tallydb::client {

// A TCP connection with optional TLS. A call that has to wait suspends the calling fiber or,
// outside a fiber, blocks the thread. Every error has the code kConnectionFailure. Not
// thread-safe.
class Socket final : private IoHandler {
 public:
  Socket(HostAndPort endpoint, Duration timeout, std::stop_token stop_token = {})
      : endpoint_(std::move(endpoint)), timeout_(timeout), stop_token_(std::move(stop_token)) {}
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  ~Socket() override;

  void SetTimeout(Duration timeout) { timeout_ = timeout; }

  Status Connect();
  // Tries the `addresses` of the endpoint in order.
  Status ConnectToAny(std::span<const SocketAddress> addresses);
  // Sends PostgreSQL's SSLRequest and starts TLS, as options.tls_mode says.
  Status NegotiateTls(const ConnectionOptions& options);
  // Sends a startup packet that has only `code`, and returns the first byte of the answer.
  Result<char> ExchangeRequestCode(uint32_t code);
  // Requires Connect. Only the destructor can follow.
  SocketStream ReleaseStream();
  Status SendBytes(std::string_view bytes);
  // Returns the number of bytes stored in `buffer`, at least one.
  Result<size_t> ReceiveBytes(std::span<char> buffer);
  // Outside a fiber: as ReceiveBytes, but returns 0 if nothing arrives within `timeout`.
  Result<size_t> PollBytes(std::span<char> buffer, Duration timeout);
  // Fails the current and all later calls. Another fiber of the same loop can call this.
  void Interrupt();

  Status MakeFailure(std::string_view cause) const;

 private:
  void HandleIoEvents(uint32_t epoll_events) override;
  Status ConnectTo(const SocketAddress& address);
  Status StartTls(const ConnectionOptions& options);
  Status WaitForEvent(short poll_event);
  bool PollEvent(short poll_event, Duration timeout);
  void ArmTimer();
  void DetachFromLoop();
  // Adds the endpoint to the message of an error.
  Status AddEndpoint(const Status& status) const;

  const HostAndPort endpoint_;
  Duration timeout_;
  const std::stop_token stop_token_;
  std::optional<SocketStream> stream_;
  EventLoop* loop_ = nullptr;  // Null outside a fiber.
  Waiter waiter_;
  const char* receive_buffer_ = nullptr;  // Of the last ReceiveBytes call.
  PrefetchList hot_memory_;
  MonotonicTime deadline_ = kNoDeadline;  // Of the current wait, until it has passed.
  // Due at or before deadline_. It is moved only when it fires, not at each round trip.
  std::optional<EventLoop::TimerId> timer_;
  // The edge-triggered events that no wait has consumed yet.
  uint32_t pending_events_ = 0;
  // A short read has emptied the socket, so the next read waits first and saves a system call.
  bool is_drained_ = true;
};

}  // namespace tallydb::client
