#pragma once

#include <absl/functional/any_invocable.h>

#include <array>
#include <memory>
#include <optional>

#include "base/event_loop.h"
#include "base/multiplexer.h"
#include "base/read_ahead_buffer.h"
#include "base/socket_stream.h"

namespace tallydb::proxy {

// Copies bytes between one client's socket and its channel, on the thread of `loop`.
class Forwarder final : private IoHandler {
 public:
  using ChannelFactory = absl::AnyInvocable<std::unique_ptr<Multiplexer::Channel>()>;

  // `open_channel` is called when the client's startup packet begins. `on_closed` is posted to
  // `loop` when either side has closed or the server has not answered that packet within
  // `reply_timeout` of its sending, and must destroy the forwarder.
  Forwarder(EventLoop& loop, UniqueDescriptor descriptor, Duration reply_timeout,
            MemoryBudget& read_ahead_budget, ChannelFactory open_channel,
            absl::AnyInvocable<void(Forwarder&)> on_closed);
  ~Forwarder() override;

  // True if the server has refused the login with 28000, as for a connection without TLS.
  bool IsUnauthorized() const { return is_unauthorized_; }

 private:
  // Passes the events of the channel on without their flags, which describe only the socket.
  struct ChannelHandler final : IoHandler {
    explicit ChannelHandler(Forwarder& owner) : forwarder(owner) {}
    void HandleIoEvents(uint32_t /*epoll_events*/) override { forwarder.HandleIoEvents(0); }
    Forwarder& forwarder;
  };

  void HandleIoEvents(uint32_t epoll_events) override;
  Result<size_t> ReadSocket(std::span<char> buffer);
  Status ReadStartupHeader();
  void StartReplyTimer();
  Status ForwardRequests();
  Status ForwardReplies();
  bool HasBlockedRequests() const;
  void ScheduleRetry();
  void RefuseLogin(std::string_view cause);
  void Close();

  EventLoop& loop_;
  SocketStream socket_;
  MemoryBudget& read_ahead_budget_;
  ReadAheadBuffer read_ahead_buffer_;
  ChannelHandler channel_handler_{*this};
  std::unique_ptr<Multiplexer::Channel> channel_;
  std::array<char, 8> startup_header_{};  // A length and a request code.
  size_t startup_header_size_bytes_ = 0;
  bool is_readable_ = false;
  bool has_client_closed_ = false;
  bool has_server_replied_ = false;
  bool is_unauthorized_ = false;
  bool is_closed_ = false;
  bool has_forwarded_requests_ = false;  // Since retry_timer_ was set.
  bool is_retry_scheduled_ = false;
  EventLoop::TimerId retry_timer_;
  const Duration reply_timeout_;
  std::optional<EventLoop::TimerId> reply_timer_;
  ChannelFactory open_channel_;
  absl::AnyInvocable<void(Forwarder&)> on_closed_;
};

}  // namespace tallydb::proxy
