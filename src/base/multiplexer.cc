#include "base/multiplexer.h"

#include <sys/epoll.h>

#include <algorithm>
#include <vector>

#include "base/coding.h"

namespace tallydb {
namespace {

// A channel id (32 bits), a FrameType (8 bits) and a size (24 bits).
constexpr size_t kChannelFrameHeaderSizeBytes = 8;
constexpr int kFrameSizeBitCount = 24;
// After one slice, the loop's other sockets and tasks get their turn.
constexpr size_t kReadSliceSizeBytes = 16 << 10;
// Above this unsent output the accepting side stops reading, because each frame can cause more.
constexpr size_t kMaximumBacklogSizeBytes = 1 << 20;
constexpr size_t kRetainedInputCapacityBytes = 1 << 10;

}  // namespace

void Multiplexer::Start(SocketStream socket) {
  if (!IsOpen()) return;
  socket_.emplace(std::move(socket));
  UpdateIdleTimer();
  Status status =
      loop_.Watch(socket_->GetDescriptor(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, *this);
  if (!status.IsOk()) return Close(std::move(status));
  for (const auto& [id, channel] : channels_) channel->RaiseEvents(EPOLLOUT);
}

void Multiplexer::Close(Status cause) {
  if (!IsOpen()) return;
  close_cause_ = std::move(cause);
  loop_.CancelTimer(idle_timer_);
  if (socket_) {
    std::ignore = WriteOutput();
    loop_.Unwatch(socket_->GetDescriptor(), *this);
    socket_.reset();
  }
  std::vector<uint32_t> channel_ids;
  for (const auto& [id, channel] : channels_) channel_ids.push_back(id);
  for (const uint32_t id : channel_ids) {
    const auto iterator = channels_.find(id);
    if (iterator != channels_.end()) iterator->second->HandleClose(close_cause_);
  }
  loop_.Post([self = shared_from_this()] { self->options_.on_closed(*self, self->close_cause_); });
}

std::unique_ptr<Multiplexer::Channel> Multiplexer::OpenChannel() {
  while (channels_.contains(++last_channel_id_)) continue;  // The id wraps around.
  AppendFrame(last_channel_id_, FrameType::kOpen);
  return AddChannel(last_channel_id_);
}

std::unique_ptr<Multiplexer::Channel> Multiplexer::AddChannel(uint32_t channel_id) {
  auto channel = std::make_unique<Channel>(shared_from_this(), channel_id);
  channels_.emplace(channel_id, channel.get());
  UpdateIdleTimer();
  return channel;
}

void Multiplexer::UpdateIdleTimer() {
  loop_.CancelTimer(idle_timer_);
  if (HasChannels() || !socket_) return;
  idle_timer_ = loop_.AddTimer(GetSystemMonotonicTime() + options_.idle_timeout, [this] {
    Close(Status(StatusCode::kAdminShutdown, "the multiplexed connection is idle"));
  });
}

void Multiplexer::HandleIoEvents(uint32_t epoll_events) {
  if (!socket_) return;
  has_peer_closed_ |= (epoll_events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  is_readable_ |= epoll_events != 0;
  Status status = ExchangeFrames();
  if (!status.IsOk()) Close(std::move(status));
}

// The output of all channels in one iteration of the loop becomes one write.
void Multiplexer::ScheduleIo() {
  if (std::exchange(is_io_scheduled_, true)) return;
  loop_.PostAfterPoll([self = shared_from_this()] {
    self->is_io_scheduled_ = false;
    self->HandleIoEvents(0);
  });
}

Status Multiplexer::ExchangeFrames() {
  const auto can_read = [&] {
    return is_readable_ &&
           (!options_.on_open || output_.size() - output_offset_ <= kMaximumBacklogSizeBytes);
  };
  if (can_read()) RETURN_IF_ERROR(ReadInput());
  RETURN_IF_ERROR(WriteOutput());
  if (can_read()) ScheduleIo();
  return MakeOkStatus();
}

Status Multiplexer::WriteOutput() {
  if (output_.empty()) return MakeOkStatus();
  ASSIGN_OR_RETURN(const size_t size_bytes,
                   socket_->Write(std::string_view(output_).substr(output_offset_)));
  output_offset_ += size_bytes;
  if (2 * output_offset_ >= output_.size()) output_.erase(0, std::exchange(output_offset_, 0));
  if (output_.empty() && output_.capacity() > kMaximumBacklogSizeBytes) output_.shrink_to_fit();
  return MakeOkStatus();
}

Status Multiplexer::ReadInput() {
  char buffer[kReadSliceSizeBytes];
  ASSIGN_OR_RETURN(const size_t read_size_bytes, socket_->Read(buffer));
  is_readable_ = read_size_bytes == sizeof(buffer) || (has_peer_closed_ && read_size_bytes > 0);
  input_.append(buffer, read_size_bytes);
  std::string_view remaining = input_;
  while (remaining.size() >= kChannelFrameHeaderSizeBytes) {
    const auto channel_id = LoadBigEndian<uint32_t>(remaining.data());
    const auto type_and_size = LoadBigEndian<uint32_t>(remaining.data() + sizeof(channel_id));
    const auto type = static_cast<FrameType>(type_and_size >> kFrameSizeBitCount);
    const size_t size_bytes = type_and_size & ((1 << kFrameSizeBitCount) - 1);
    if (type < FrameType::kOpen || type > FrameType::kClose || size_bytes > kWindowSizeBytes) {
      return MakeError(StatusCode::kProtocolViolation, "invalid frame: type={}, size_bytes={}",
                       static_cast<int>(type), size_bytes);
    }
    const size_t data_size_bytes = type == FrameType::kData ? size_bytes : 0;
    if (remaining.size() < kChannelFrameHeaderSizeBytes + data_size_bytes) break;
    RETURN_IF_ERROR(HandleFrame(channel_id, type, size_bytes,
                                remaining.substr(kChannelFrameHeaderSizeBytes, data_size_bytes)));
    remaining.remove_prefix(kChannelFrameHeaderSizeBytes + data_size_bytes);
  }
  input_.erase(0, input_.size() - remaining.size());
  return MakeOkStatus();
}

Status Multiplexer::HandleFrame(uint32_t channel_id, FrameType type, size_t size_bytes,
                                std::string_view data) {
  const auto make_violation = [&](std::string_view cause) {
    return MakeError(StatusCode::kProtocolViolation, "channel {}: {}", channel_id, cause);
  };
  const auto iterator = channels_.find(channel_id);
  if (type == FrameType::kOpen) {
    if (!options_.on_open || iterator != channels_.end()) return make_violation("unexpected open");
    options_.on_open(AddChannel(channel_id));
    return MakeOkStatus();
  }
  // The peer has sent this frame before it has received the close.
  if (iterator == channels_.end()) return MakeOkStatus();
  Channel& channel = *iterator->second;
  if (type == FrameType::kData) {
    if (channel.consumed_size_bytes_ + channel.input_.size() + size_bytes > kWindowSizeBytes) {
      return make_violation("the data exceeds the window");
    }
    channel.input_.append(data);
    channel.RaiseEvents(EPOLLIN);
  } else if (type == FrameType::kWindowUpdate) {
    if (channel.send_window_bytes_ + size_bytes > kWindowSizeBytes) {
      return make_violation("the window update exceeds the bytes sent");
    }
    channel.send_window_bytes_ += size_bytes;
    channel.RaiseEvents(EPOLLOUT);
  } else {
    channel.HandleClose(Status(StatusCode::kConnectionFailure, "connection closed by peer"));
  }
  return MakeOkStatus();
}

void Multiplexer::AppendFrame(uint32_t channel_id, FrameType type, size_t size_bytes,
                              std::string_view data) {
  AppendBigEndian(output_, channel_id);
  AppendBigEndian(output_, static_cast<uint32_t>(type) << kFrameSizeBitCount |
                               static_cast<uint32_t>(size_bytes));
  output_.append(data);
  ScheduleIo();
}

void Multiplexer::Channel::CloseChannel() {
  if (!close_cause_.IsOk() || !multiplexer_->IsOpen()) return;
  multiplexer_->AppendFrame(id_, FrameType::kClose);
  close_cause_ = {StatusCode::kConnectionFailure, "the channel is closed"};
}

Multiplexer::Channel::~Channel() {
  CloseChannel();
  multiplexer_->channels_.erase(id_);
  multiplexer_->UpdateIdleTimer();
}

Result<size_t> Multiplexer::Channel::Read(std::span<char> buffer) {
  if (input_.empty()) RETURN_IF_ERROR(close_cause_);
  const size_t size_bytes = input_.copy(buffer.data(), buffer.size());
  ConsumeInput(size_bytes);
  return size_bytes;
}

void Multiplexer::Channel::ConsumeInput(size_t size_bytes) {
  input_.erase(0, size_bytes);
  if (input_.empty() && input_.capacity() > kRetainedInputCapacityBytes) input_.shrink_to_fit();
  consumed_size_bytes_ += size_bytes;
  if (consumed_size_bytes_ >= kWindowSizeBytes / 2 && close_cause_.IsOk()) {
    multiplexer_->AppendFrame(id_, FrameType::kWindowUpdate,
                              std::exchange(consumed_size_bytes_, 0));
  }
}

Result<size_t> Multiplexer::Channel::Write(std::string_view bytes) {
  RETURN_IF_ERROR(close_cause_);
  bytes = bytes.substr(0, send_window_bytes_);
  if (!bytes.empty()) multiplexer_->AppendFrame(id_, FrameType::kData, bytes.size(), bytes);
  send_window_bytes_ -= bytes.size();
  return bytes.size();
}

void Multiplexer::Channel::RaiseEvents(uint32_t epoll_events) {
  if (handler_ != nullptr) handler_->HandleIoEvents(epoll_events);
}

void Multiplexer::Channel::HandleClose(Status cause) {
  if (!close_cause_.IsOk()) return;
  close_cause_ = std::move(cause);
  RaiseEvents(EPOLLIN | EPOLLRDHUP);
}

}  // namespace tallydb
