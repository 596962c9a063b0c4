#pragma once

#include <sys/epoll.h>
#include <sys/socket.h>

#include <memory>
#include <span>
#include <string_view>

#include "base/client_transport.h"
#include "base/event_loop.h"
#include "base/multiplexer.h"
#include "base/socket_stream.h"

namespace tallydb::pgwire {

inline ClientTransport DescribeSocketTransport(const SocketStream& socket,
                                               const HostAndPort& peer_address) {
  const Result<SocketAddress> local_address = GetLocalAddress(socket.GetDescriptor());
  return {peer_address, local_address.IsOk() ? local_address->ToHostAndPort() : HostAndPort(),
          socket.IsEncrypted() ? std::optional(socket.GetTlsDetails()) : std::nullopt};
}

// The bytes of one client: a socket, or a channel of a proxy's multiplexed connection.
class ClientStream {
 public:
  explicit ClientStream(UniqueDescriptor descriptor) : socket_(std::move(descriptor)) {}
  ClientStream(std::unique_ptr<Multiplexer::Channel> channel,
               std::shared_ptr<const ClientTransport> proxy_transport)
      : socket_(UniqueDescriptor()),
        channel_(std::move(channel)),
        proxy_transport_(std::move(proxy_transport)) {}

  // Call after the TLS negotiation.
  ClientTransport DescribeTransport(const HostAndPort& peer_address) const {
    return channel_ ? *proxy_transport_ : DescribeSocketTransport(socket_, peer_address);
  }

  bool IsChannel() const { return channel_ != nullptr; }
  bool IsEncrypted() const { return socket_.IsEncrypted(); }
  bool IsProxyEncrypted() const { return channel_ && proxy_transport_->tls; }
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
  std::shared_ptr<const ClientTransport> proxy_transport_;
};

}  // namespace tallydb::pgwire
