#pragma once

// The unit of a peer connection: format version (1 byte), kind (1), header size (4), body size (4),
// header, body. Integers are big-endian.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"
#include "log/log_entry.h"
#include "replication/peer_message.h"

namespace tallydb {

inline constexpr size_t kMaximumFrameHeaderSizeBytes = 1 << 20;
inline constexpr size_t kMaximumFrameBodySizeBytes = LogEntry::kMaximumPayloadSizeBytes + (8 << 20);

enum class FrameKind : uint8_t {
  kMessage = 1,      // A wire::Message and encoded log entries.
  kRpcRequest = 2,   // A wire::RpcHeader and the request.
  kRpcResponse = 3,  // A wire::RpcHeader and the response.
};

struct Frame {
  FrameKind kind = FrameKind::kMessage;
  std::string header;
  std::string body;
};

// The body is the concatenation of `body_parts`.
void AppendFrame(std::string& output, FrameKind kind, std::string_view header,
                 std::span<const std::string_view> body_parts);

// Verifies the checksums of the entries, which share the frame's body.
Result<PeerMessage> DecodePeerMessage(Frame frame);

// Splits a byte stream into frames. Unusable after an error.
class FrameDecoder {
 public:
  Status ConsumeBytes(std::string_view bytes, absl::FunctionRef<Status(Frame)> handle_frame);
  // Of the incomplete frame.
  size_t GetBufferSizeBytes() const { return frame_.header.capacity() + frame_.body.capacity(); }

 private:
  Status DecodePrefix();

  std::string prefix_;
  Frame frame_;
  size_t header_size_bytes_ = 0;
  size_t body_size_bytes_ = 0;
};

}  // namespace tallydb
