#include "replication/transport/frame.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/coding.h"
#include "base/format_version.h"

namespace tallydb {
namespace {

constexpr uint8_t kFrameFormatVersion = 1;
constexpr size_t kPrefixSizeBytes = 10;
// A larger body grows as it arrives, so that a size field alone allocates little.
constexpr size_t kMaximumReservationBytes = 4 << 20;

// Moves bytes from `source` until `destination` has `size_bytes`, and returns whether it has.
bool FillFrom(std::string_view& source, std::string& destination, size_t size_bytes) {
  const std::string_view part = source.substr(0, size_bytes - destination.size());
  destination.append(part);
  source.remove_prefix(part.size());
  return destination.size() == size_bytes;
}

}  // namespace

void AppendFrame(std::string& output, FrameKind kind, std::string_view header,
                 std::span<const std::string_view> body_parts) {
  size_t body_size_bytes = 0;
  for (const std::string_view part : body_parts) body_size_bytes += part.size();
  AppendBigEndian(output, kFrameFormatVersion);
  AppendBigEndian(output, ToInteger(kind));
  AppendBigEndian(output, static_cast<uint32_t>(header.size()));
  AppendBigEndian(output, static_cast<uint32_t>(body_size_bytes));
  output.append(header);
  for (const std::string_view part : body_parts) output.append(part);
}

Result<PeerMessage> DecodePeerMessage(Frame frame) {
  PeerMessage message{.header = std::move(frame.header)};
  if (!frame.body.empty()) {
    const auto owner = std::make_shared<const std::string>(std::move(frame.body));
    RETURN_IF_ERROR(LogEntry::DecodeEntries(owner, *owner, message.entries));
  }
  return message;
}

Status FrameDecoder::ConsumeBytes(std::string_view bytes,
                                  absl::FunctionRef<Status(Frame)> handle_frame) {
  while (true) {
    if (prefix_.size() < kPrefixSizeBytes) {
      if (!FillFrom(bytes, prefix_, kPrefixSizeBytes)) return MakeOkStatus();
      RETURN_IF_ERROR(DecodePrefix());
    }
    if (!FillFrom(bytes, frame_.header, header_size_bytes_) ||
        !FillFrom(bytes, frame_.body, body_size_bytes_)) {
      return MakeOkStatus();
    }
    prefix_.clear();
    RETURN_IF_ERROR(handle_frame(std::exchange(frame_, {})));
  }
}

Status FrameDecoder::DecodePrefix() {
  ByteReader reader(prefix_);
  const auto format_version = reader.ReadBigEndian<uint8_t>();
  frame_.kind = FrameKind{reader.ReadBigEndian<uint8_t>()};
  header_size_bytes_ = reader.ReadBigEndian<uint32_t>();
  body_size_bytes_ = reader.ReadBigEndian<uint32_t>();
  RETURN_IF_ERROR(CheckFormatVersion("peer frame", format_version, kFrameFormatVersion));
  if (frame_.kind < FrameKind::kMessage || frame_.kind > FrameKind::kRpcResponse ||
      header_size_bytes_ > kMaximumFrameHeaderSizeBytes ||
      body_size_bytes_ > kMaximumFrameBodySizeBytes) {
    return MakeError(StatusCode::kProtocolViolation,
                     "malformed peer frame: kind={}, header_size_bytes={}, body_size_bytes={}",
                     ToInteger(frame_.kind), header_size_bytes_, body_size_bytes_);
  }
  frame_.body.reserve(std::min(body_size_bytes_, kMaximumReservationBytes));
  return MakeOkStatus();
}

}  // namespace tallydb
