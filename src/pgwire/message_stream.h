#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/fiber.h"
#include "base/memory_budget.h"
#include "base/read_ahead_buffer.h"
#include "base/status.h"
#include "pgwire/client_stream.h"

namespace tallydb::pgwire {

enum class FrontendType : char {
  kBind = 'B',
  kClose = 'C',
  kCopyData = 'd',
  kCopyDone = 'c',
  kCopyFail = 'f',
  kDescribe = 'D',
  kExecute = 'E',
  kFlush = 'H',
  kFunctionCall = 'F',
  kParse = 'P',
  kQuery = 'Q',
  kSaslResponse = 'p',
  kSync = 'S',
  kTerminate = 'X',
};

// The reason for which a connection ends without an error message.
inline Status MakeNormalClosure() { return {StatusCode::kSuccessfulCompletion, "normal closure"}; }

struct FrontendMessage {
  FrontendType type{};
  std::string_view body;  // Valid until the next read; see MessageStream::RetainMessage.
  // If not OK, the message exceeded a size limit, and its body is being discarded.
  Status size_status;
};

// Message framing and buffering over one socket, for the fiber that serves a connection. A method
// that returns Status or Result suspends that fiber until the socket is ready; its error ends the
// connection. The buffers come from a per-thread stack, so an idle connection holds none and an
// active one works in cached memory.
class MessageStream {
 public:
  // Input buffers above 64 KiB are charged to `input_budget`.
  MessageStream(ClientStream socket, MemoryBudget& input_budget);
  ~MessageStream();

  // HandleIoEvents, Interrupt and ReadAhead can be called while the fiber is suspended.
  void HandleIoEvents(uint32_t epoll_events);
  // Makes the current and every later wait for the socket fail with `reason`.
  void Interrupt(Status reason);
  // Reopens a full TCP window; see ReadAheadBuffer. `budget` must outlive the stream.
  void ReadAhead(MemoryBudget& budget);

  ClientStream& GetClientStream() { return socket_; }
  bool IsChannel() const { return socket_.IsChannel(); }
  bool IsReadable() const { return is_readable_; }
  bool HasPeerClosed() const { return has_peer_closed_; }
  bool IsEncrypted() const { return socket_.IsEncrypted(); }
  bool IsProxyEncrypted() const { return socket_.IsProxyEncrypted(); }
  const Status& GetInterruptReason() const { return interrupt_reason_; }
  // A wait that passes `deadline` fails with kQueryCanceled.
  void SetDeadline(MonotonicTime deadline) { deadline_ = deadline; }
  // So does a Flush that can write nothing for `timeout`. Zero is no limit.
  void SetWriteTimeout(Duration timeout) { write_timeout_ = timeout; }

  // The remaining methods require AcquireBuffers. ReleaseBuffers keeps buffers that hold data.
  void AcquireBuffers();
  void ReleaseBuffers();

  bool HasBufferedInput() const { return GetBufferedSize() > 0; }
  // Returns the input that follows the last message, until the next read.
  std::string_view PeekInput() const { return {GetBufferedInput(), GetBufferedSize()}; }
  // True if ReadMessage would not read from the socket.
  bool HasCompleteMessage() const;
  // Returns whether input is buffered, after reading what the socket has. Does not suspend.
  Result<bool> PollInput();
  Result<FrontendMessage> ReadMessage(size_t maximum_body_size_bytes);
  // Keeps the body of the last message valid through further reads, until ReleaseMessage. Does
  // nothing while a message is retained.
  void RetainMessage();
  void ReleaseMessage() {
    if (retained_input_) [[unlikely]]
      FreeRetainedInput();
  }
  // Reads a message without a type byte, and returns its body.
  Result<std::string_view> ReadStartupPacket(size_t maximum_body_size_bytes);

  std::string& GetOutput() { return buffers_->output; }
  // Writes and removes the first `size_bytes` of the output, or all of it.
  // `wait_callback` is as in ClientConnection::SetWriteWaitCallback.
  Status Flush(size_t size_bytes = SIZE_MAX,
               const std::function<Status()>* wait_callback = nullptr);
  // The same for as many of those bytes as the socket accepts, whose count it returns. Does nothing
  // while a Flush is suspended, or after one has failed. The next flush must include the others.
  size_t FlushWithoutWaiting(size_t size_bytes = SIZE_MAX);
  // Keeps what FlushWithoutWaiting has left, which can be the rest of a partly sent message.
  void DiscardOutput() { GetOutput().resize(released_size_bytes_); }

  // Runs the server side of a TLS handshake.
  Status AcceptTls(const TlsContext& context);
  // The same if the client's first bytes start a handshake (sslnegotiation=direct).
  Status AcceptDirectTls(const TlsContext& context);

 private:
  struct Buffers {
    std::unique_ptr<char[]> input;
    size_t input_capacity_bytes = 0;
    std::string output;
  };
  class BufferPool;

  size_t GetBufferedSize() const { return input_end_ - input_begin_; }
  const char* GetBufferedInput() const { return buffers_->input.get() + input_begin_; }
  std::string_view ConsumeInput(size_t size_bytes);
  std::string_view ConsumeBody(size_t size_bytes);
  void FreeRetainedInput();
  // Moves the buffered input to a new buffer, and returns the old one.
  std::unique_ptr<char[]> ReplaceInputBuffer(size_t capacity_bytes);
  // Makes room for `size_bytes` of buffered input. Returns false if the budget is exhausted.
  bool ReserveInput(size_t size_bytes);
  // Requires ReserveInput(size_bytes).
  Status WaitForInput(size_t size_bytes);
  Status ReadFromSocket();
  Status RunTlsHandshake(const TlsContext& context);
  Status WaitForEvent(MonotonicTime deadline = kNoDeadline);

  ClientStream socket_;
  std::unique_ptr<Buffers> buffers_;
  size_t input_begin_ = 0;
  size_t input_end_ = 0;
  size_t discard_size_bytes_ = 0;  // What remains of an oversized message.
  size_t reserved_size_bytes_ = 0;
  std::unique_ptr<char[]> retained_input_;
  size_t retained_reserved_size_bytes_ = 0;
  std::unique_ptr<char[]> isolated_body_;  // Only under AddressSanitizer; see ConsumeBody.
  bool is_readable_ = false;               // False if the next input raises an event.
  bool has_peer_closed_ = false;
  bool is_waiting_ = false;
  size_t released_size_bytes_ = 0;
  bool has_incomplete_flush_ = false;
  MonotonicTime deadline_ = kNoDeadline;
  Duration write_timeout_{};
  Status interrupt_reason_;
  Waiter waiter_;
  MemoryBudget& input_budget_;
  ReadAheadBuffer read_ahead_buffer_;  // The input that follows the buffered input.
};

}  // namespace tallydb::pgwire
