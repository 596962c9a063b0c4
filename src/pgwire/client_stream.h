#pragma once

#include <sys/epoll.h>
#include <sys/socket.h>

#include <memory>
#include <span>
#include <string_view>

#include "base/event_loop.h"
#include "base/multiplexer.h"
#include "base/socket_stream.h"

namespace tallydb::pgwire {

// The bytes of one client: a socket, or a channel of a proxy's multiplexed connection.
class ClientStream {
 public:
  explicit ClientStream(UniqueDescriptor descriptor) : socket_(std::move(descriptor)) {}
  explicit ClientStream(std::unique_ptr<Multiplexer::Channel> channel)
      : socket_(UniqueDescriptor()), channel_(std::move(channel)) {}

  bool IsChannel() const { return channel_ != nullptr; }
  bool IsEncrypted() const { return socket_.IsEncrypted(); }
  void ListHotMemory(PrefetchList& list) const { socket_.ListHotMemory(list); }
  // Requires !IsChannel().
  SocketStream& GetSocket() { return socket_; }

  Result<size_t> Read(std::span<char> buffer) {
    return channel_ ? channel_->Read(buffer) : socket_.Read(buffer);
  }
  Result<size_t> Write(std::string_view bytes) {
    return channel_ ? channel_->Write(bytes) : socket_.Write(bytes);
  }

  // The client sees the end of the stream, and later writes fail.
  void ShutDownStream() {
    if (channel_) return channel_->CloseChannel();
    shutdown(socket_.GetDescriptor(), SHUT_RDWR);
  }

  Status Watch(EventLoop& loop, IoHandler& handler) {
    if (!channel_) {
      return loop.Watch(socket_.GetDescriptor(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET,
                        handler);
    }
    channel_->SetHandler(&handler);
    return MakeOkStatus();
  }
  void Unwatch(EventLoop& loop, IoHandler& handler) {
    channel_ ? channel_->SetHandler(nullptr) : loop.Unwatch(socket_.GetDescriptor(), handler);
  }

 private:
  SocketStream socket_;
  std::unique_ptr<Multiplexer::Channel> channel_;
};

}  // namespace tallydb::pgwire
