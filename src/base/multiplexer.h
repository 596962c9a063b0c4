#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/event_loop.h"
#include "base/socket_stream.h"

namespace tallydb {

// Sent instead of a protocol version, this asks a SQL port to start a Multiplexer.
inline constexpr uint32_t kMultiplexRequestCode = 1234 << 16 | 21569;
inline constexpr char kMultiplexAcceptance = 'M';

// Carries many byte streams (channels) in one socket, so that their messages share packets and
// system calls. Each channel has its own flow control, and so never blocks another one.
// docs/formats.md describes the frames. Create it with std::make_shared, and use it and its
// channels only on the thread of its loop.
class Multiplexer final : public std::enable_shared_from_this<Multiplexer>, private IoHandler {
 public:
  class Channel;

  // The bytes that a channel can have sent and its peer not consumed.
  static constexpr size_t kWindowSizeBytes = 64 << 10;

  struct Options {
    // The multiplexer closes when it has had no channel for this long.
    Duration idle_timeout{};
    // Receives each channel that the peer opens. Empty on the side that calls OpenChannel.
    absl::AnyInvocable<void(std::unique_ptr<Channel>)> on_open;
    // Posted once, after Close. The owner must keep the multiplexer until then.
    absl::AnyInvocable<void(Multiplexer&, const Status& cause)> on_closed;
  };

  Multiplexer(EventLoop& loop, Options options) : loop_(loop), options_(std::move(options)) {}

  // Channels can be opened and written before this call, and then get EPOLLOUT.
  void Start(SocketStream socket);
  // Writes what the socket accepts, and fails every channel with `cause`. Can be repeated.
  void Close(Status cause);

  // Requires IsOpen.
  std::unique_ptr<Channel> OpenChannel();
  bool IsOpen() const { return close_cause_.IsOk(); }
  bool HasChannels() const { return !channels_.empty(); }

 private:
  enum class FrameType : uint8_t { kOpen = 1, kData = 2, kWindowUpdate = 3, kClose = 4 };

  void HandleIoEvents(uint32_t epoll_events) override;
  void ScheduleIo();
  Status ExchangeFrames();
  Status WriteOutput();
  Status ReadInput();
  Status HandleFrame(uint32_t channel_id, FrameType type, size_t size_bytes, std::string_view data);
  void AppendFrame(uint32_t channel_id, FrameType type, size_t size_bytes = 0,
                   std::string_view data = {});
  std::unique_ptr<Channel> AddChannel(uint32_t channel_id);
  void UpdateIdleTimer();

  EventLoop& loop_;
  Options options_;
  std::optional<SocketStream> socket_;
  absl::flat_hash_map<uint32_t, Channel*> channels_;
  uint32_t last_channel_id_ = 0;
  std::string input_;  // An incomplete frame.
  std::string output_;
  size_t output_offset_ = 0;
  bool is_readable_ = false;
  bool has_peer_closed_ = false;
  bool is_io_scheduled_ = false;
  EventLoop::TimerId idle_timer_;
  Status close_cause_;
};

// Read and Write behave like those of SocketStream, and the handler receives the edge-triggered
// events of a socket. The destructor closes the channel after the bytes that were written.
class Multiplexer::Channel {
 public:
  Channel(std::shared_ptr<Multiplexer> multiplexer, uint32_t id)
      : multiplexer_(std::move(multiplexer)), id_(id) {}
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel();

  // `handler` can be null, and must not destroy the channel during an event.
  void SetHandler(IoHandler* handler) { handler_ = handler; }

  Result<size_t> Read(std::span<char> buffer);
  Result<size_t> Write(std::string_view bytes);
  // Closes the channel before its destruction. Can be repeated.
  void CloseChannel();

  bool IsConnected() const { return multiplexer_->socket_.has_value(); }
  std::string_view GetInput() const { return input_; }
  void ConsumeInput(size_t size_bytes);
  size_t GetWritableSize() const { return send_window_bytes_; }
  // Not OK after the peer's channel or the multiplexer has closed. Input can remain.
  const Status& GetCloseCause() const { return close_cause_; }

 private:
  friend class Multiplexer;

  void RaiseEvents(uint32_t epoll_events);
  void HandleClose(Status cause);

  const std::shared_ptr<Multiplexer> multiplexer_;
  const uint32_t id_;
  IoHandler* handler_ = nullptr;
  std::string input_;
  size_t send_window_bytes_ = kWindowSizeBytes;
  size_t consumed_size_bytes_ = 0;  // Since the last window update.
  Status close_cause_;
};

}  // namespace tallydb
