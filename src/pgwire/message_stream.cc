#include "pgwire/message_stream.h"

#include <sys/epoll.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/coding.h"
#include "base/memory_poisoning.h"
#include "base/wait_event.h"
#include "pgwire/backend_messages.h"

namespace tallydb::pgwire {
namespace {

constexpr size_t kInitialInputSizeBytes = 2 << 10;
constexpr size_t kMaximumPooledSizeBytes = 64 << 10;
constexpr size_t kMaximumPooledBufferCount = 512;

}  // namespace

class MessageStream::BufferPool {
 public:
  static std::unique_ptr<Buffers> Take() {
    auto& stack = GetStack();
    if (stack.empty()) {
      return std::make_unique<Buffers>(Buffers{
          std::make_unique_for_overwrite<char[]>(kInitialInputSizeBytes), kInitialInputSizeBytes});
    }
    std::unique_ptr<Buffers> buffers = std::move(stack.back());
    stack.pop_back();
    return buffers;
  }

  static void Put(std::unique_ptr<Buffers> buffers) {
    auto& stack = GetStack();
    if (stack.size() < kMaximumPooledBufferCount &&
        buffers->input_capacity_bytes + buffers->output.capacity() <= kMaximumPooledSizeBytes) {
      stack.push_back(std::move(buffers));
    }
  }

 private:
  static std::vector<std::unique_ptr<Buffers>>& GetStack() {
    thread_local std::vector<std::unique_ptr<Buffers>> stack;
    return stack;
  }
};

MessageStream::MessageStream(ClientStream socket, MemoryBudget& input_budget)
    : socket_(std::move(socket)), input_budget_(input_budget) {}

MessageStream::~MessageStream() {
  input_budget_.Release(reserved_size_bytes_ + retained_reserved_size_bytes_);
}

void MessageStream::HandleIoEvents(uint32_t epoll_events) {
  if ((epoll_events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) has_peer_closed_ = true;
  if ((epoll_events & EPOLLIN) != 0 || has_peer_closed_ || IsEncrypted()) is_readable_ = true;
  if (is_waiting_) waiter_.Signal();
}

void MessageStream::Interrupt(Status reason) {
  interrupt_reason_ = std::move(reason);
  if (is_waiting_) waiter_.Signal();
}

void MessageStream::ReadAhead(MemoryBudget& budget) {
  if (is_waiting_ || IsChannel()) return;
  if (read_ahead_buffer_.ReadAhead(socket_.GetSocket(), budget)) is_readable_ = true;
}

void MessageStream::AcquireBuffers() {
  if (!buffers_) buffers_ = BufferPool::Take();
}

void MessageStream::ReleaseBuffers() {
  if (GetBufferedSize() > 0 || !buffers_->output.empty()) return;
  if (reserved_size_bytes_ > 0) input_budget_.Release(std::exchange(reserved_size_bytes_, 0));
  input_begin_ = input_end_ = 0;
  BufferPool::Put(std::move(buffers_));
}

Result<bool> MessageStream::PollInput() {
  while (GetBufferedSize() == 0 && is_readable_) RETURN_IF_ERROR(ReadFromSocket());
  return GetBufferedSize() > 0;
}

bool MessageStream::HasCompleteMessage() const {
  return GetBufferedSize() >= kMessageHeaderSizeBytes &&
         GetBufferedSize() > LoadBigEndian<uint32_t>(GetBufferedInput() + 1);
}

Result<FrontendMessage> MessageStream::ReadMessage(size_t maximum_body_size_bytes) {
  if (GetBufferedSize() < kMessageHeaderSizeBytes) {
    RETURN_IF_ERROR(WaitForInput(kMessageHeaderSizeBytes));
  }
  const char* header = ConsumeInput(kMessageHeaderSizeBytes).data();
  FrontendMessage message{.type = FrontendType{header[0]}};
  const auto length = LoadBigEndian<int32_t>(header + 1);
  if (length < static_cast<int32_t>(sizeof(length))) {
    return MakeError(StatusCode::kProtocolViolation, "invalid message length {}", length);
  }
  const size_t body_size_bytes = length - sizeof(length);
  if (body_size_bytes > maximum_body_size_bytes) [[unlikely]] {
    message.size_status =
        MakeError(StatusCode::kProgramLimitExceeded, "message of {} bytes exceeds the limit of {}",
                  body_size_bytes, maximum_body_size_bytes);
  } else if (GetBufferedSize() < body_size_bytes) {
    if (ReserveInput(body_size_bytes)) {
      RETURN_IF_ERROR(WaitForInput(body_size_bytes));
    } else {
      message.size_status = MakeError(StatusCode::kOutOfMemory,
                                      "cannot buffer a message of {} bytes: large messages of all "
                                      "connections are limited to {}",
                                      body_size_bytes, input_budget_.GetLimitBytes());
    }
  }
  if (message.size_status.IsOk()) [[likely]] {
    message.body = ConsumeBody(body_size_bytes);
  } else {
    discard_size_bytes_ =
        body_size_bytes - ConsumeInput(std::min(body_size_bytes, GetBufferedSize())).size();
  }
  return message;
}

void MessageStream::RetainMessage() {
  if (retained_input_) return;
  const size_t capacity_bytes = std::max(kInitialInputSizeBytes, GetBufferedSize());
  retained_input_ = ReplaceInputBuffer(capacity_bytes);
  retained_reserved_size_bytes_ = std::exchange(reserved_size_bytes_, 0);
  if (isolated_body_) retained_input_ = std::move(isolated_body_);
}

void MessageStream::FreeRetainedInput() {
  retained_input_.reset();
  input_budget_.Release(std::exchange(retained_reserved_size_bytes_, 0));
}

Result<std::string_view> MessageStream::ReadStartupPacket(size_t maximum_body_size_bytes) {
  RETURN_IF_ERROR(WaitForInput(sizeof(uint32_t)));
  const auto length = LoadBigEndian<uint32_t>(ConsumeInput(sizeof(uint32_t)).data());
  const size_t body_size_bytes = length - sizeof(length);
  if (length < 2 * sizeof(length) || body_size_bytes > maximum_body_size_bytes ||
      !ReserveInput(body_size_bytes)) {
    return MakeError(StatusCode::kProtocolViolation, "invalid startup packet length {}", length);
  }
  RETURN_IF_ERROR(WaitForInput(body_size_bytes));
  return ConsumeBody(body_size_bytes);
}

Status MessageStream::Flush(size_t size_bytes, const std::function<Status()>* wait_callback) {
  constexpr Duration kCallbackInterval = std::chrono::seconds(1);
  std::string_view remaining = std::string_view(buffers_->output).substr(0, size_bytes);
  has_incomplete_flush_ = true;
  MonotonicTime write_deadline = kNoDeadline;
  while (!remaining.empty()) {
    ASSIGN_OR_RETURN(const size_t written_bytes, socket_.Write(remaining));
    remaining.remove_prefix(written_bytes);
    if (remaining.empty()) break;
    if (write_timeout_ > Duration::zero() && (written_bytes > 0 || write_deadline == kNoDeadline)) {
      write_deadline = GetSystemMonotonicTime() + write_timeout_;
    }
    const WaitEventScope wait_event(WaitEvent::kClientWrite);
    if (wait_callback == nullptr) {
      RETURN_IF_ERROR(WaitForEvent(write_deadline));
      continue;
    }
    std::ignore = WaitForEvent(GetSystemMonotonicTime() + kCallbackInterval);
    RETURN_IF_ERROR(interrupt_reason_);
    RETURN_IF_ERROR((*wait_callback)());
  }
  has_incomplete_flush_ = false;
  released_size_bytes_ = 0;
  buffers_->output.erase(0, size_bytes);
  return MakeOkStatus();
}

size_t MessageStream::FlushWithoutWaiting(size_t size_bytes) {
  const std::string_view released = std::string_view(buffers_->output).substr(0, size_bytes);
  if (has_incomplete_flush_ || released.empty()) return 0;
  const Result<size_t> result = socket_.Write(released);
  const size_t written_bytes = result.IsOk() ? *result : 0;
  released_size_bytes_ = released.size() - written_bytes;
  buffers_->output.erase(0, written_bytes);
  return written_bytes;
}

Status MessageStream::AcceptTls(const TlsContext& context) {
  // Otherwise an intermediary could inject plaintext that is later read as if it was encrypted.
  if (GetBufferedSize() > 0) {
    return MakeError(StatusCode::kProtocolViolation, "received unencrypted data after SSLRequest");
  }
  return RunTlsHandshake(context);
}

Status MessageStream::AcceptDirectTls(const TlsContext& context) {
  constexpr char kHandshakeRecordType = 0x16;
  RETURN_IF_ERROR(WaitForInput(1));
  if (PeekInput().front() != kHandshakeRecordType) return MakeOkStatus();
  RETURN_IF_ERROR(RunTlsHandshake(context));
  if (socket_.GetSocket().HasNegotiatedPostgresql()) return MakeOkStatus();
  return {StatusCode::kProtocolViolation,
          "a direct TLS connection needs the ALPN protocol \"postgresql\""};
}

Status MessageStream::RunTlsHandshake(const TlsContext& context) {
  RETURN_IF_ERROR(socket_.GetSocket().StartTls(context, TlsRole::kServer));
  if (HasBufferedInput()) socket_.GetSocket().SetReceivedTlsInput(ConsumeInput(GetBufferedSize()));
  while (true) {
    ASSIGN_OR_RETURN(const bool is_complete, socket_.GetSocket().ContinueHandshake());
    if (is_complete) break;
    RETURN_IF_ERROR(WaitForEvent());
  }
  is_readable_ = true;  // The handshake can have read ahead.
  return MakeOkStatus();
}

std::string_view MessageStream::ConsumeInput(size_t size_bytes) {
  const std::string_view bytes(GetBufferedInput(), size_bytes);
  input_begin_ += size_bytes;
  return bytes;
}

// Under AddressSanitizer each body has an allocation of its own, which the next read frees. The
// sanitizer then reports a read of a consumed message, or past the end of the current one.
std::string_view MessageStream::ConsumeBody(size_t size_bytes) {
  const std::string_view body = ConsumeInput(size_bytes);
  if (!kHasAddressSanitizer) return body;
  isolated_body_ = std::make_unique_for_overwrite<char[]>(size_bytes);
  return {isolated_body_.get(), body.copy(isolated_body_.get(), size_bytes)};
}

std::unique_ptr<char[]> MessageStream::ReplaceInputBuffer(size_t capacity_bytes) {
  auto input = std::make_unique_for_overwrite<char[]>(capacity_bytes);
  std::memcpy(input.get(), GetBufferedInput(), GetBufferedSize());
  input_end_ -= std::exchange(input_begin_, 0);
  buffers_->input_capacity_bytes = capacity_bytes;
  return std::exchange(buffers_->input, std::move(input));
}

bool MessageStream::ReserveInput(size_t size_bytes) {
  if (size_bytes <= buffers_->input_capacity_bytes) return true;
  if (size_bytes > kMaximumPooledSizeBytes) {
    if (!input_budget_.TryReserve(size_bytes - reserved_size_bytes_)) return false;
    reserved_size_bytes_ = size_bytes;
  }
  ReplaceInputBuffer(size_bytes);
  return true;
}

Status MessageStream::WaitForInput(size_t size_bytes) {
  while (GetBufferedSize() < size_bytes) {
    const WaitEventScope wait_event(WaitEvent::kClientRead);
    RETURN_IF_ERROR(is_readable_ ? ReadFromSocket() : WaitForEvent());
  }
  return MakeOkStatus();
}

Status MessageStream::ReadFromSocket() {
  // A full buffer indicates a bulk transfer: read more per call, and let other connections run.
  if (input_end_ == buffers_->input_capacity_bytes) [[unlikely]] {
    ReserveInput(std::min(4 * input_end_, kMaximumPooledSizeBytes));
    YieldIfTimeSliceExpired();
  }
  char* input = buffers_->input.get();
  if (GetBufferedSize() > 0 && input_begin_ > 0) {
    std::memmove(input, GetBufferedInput(), GetBufferedSize());
  }
  input_end_ -= std::exchange(input_begin_, 0);
  const std::span<char> free_space(input + input_end_, input + buffers_->input_capacity_bytes);
  const bool has_read_ahead = read_ahead_buffer_.HasInput();
  ASSIGN_OR_RETURN(const size_t size_bytes, read_ahead_buffer_.Read(socket_, free_space));
  input_end_ += size_bytes;
  is_readable_ =
      size_bytes == free_space.size() || (has_peer_closed_ && size_bytes > 0) || has_read_ahead;
  if (discard_size_bytes_ > 0) [[unlikely]] {
    discard_size_bytes_ -= ConsumeInput(std::min(discard_size_bytes_, size_bytes)).size();
  }
  return MakeOkStatus();
}

Status MessageStream::WaitForEvent(MonotonicTime deadline) {
  RETURN_IF_ERROR(interrupt_reason_);
  is_waiting_ = true;
  const bool is_signaled = waiter_.Wait(std::min(deadline, deadline_));
  is_waiting_ = false;
  if (!is_signaled) return MakeError(StatusCode::kQueryCanceled, "timeout waiting for the client");
  return interrupt_reason_;
}

}  // namespace tallydb::pgwire
