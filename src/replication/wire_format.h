#pragma once

// Conversions between the component's types and the messages of replication.proto.

#include <cstdint>
#include <string_view>

#include "base/ids.h"
#include "base/status.h"
#include "replication/membership/membership.h"
#include "replication/replication.pb.h"

namespace tallydb {

inline constexpr uint32_t kReplicationFormatVersion = 1;

// Parses `bytes` into `message`, which has a format_version field. `description` names it in
// errors.
template <typename Message>
Status ParseVersionedMessage(std::string_view bytes, std::string_view description,
                             Message& message) {
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return MakeError(StatusCode::kDataCorrupted, "malformed {}: size_bytes={}", description,
                     bytes.size());
  }
  if (message.format_version() != kReplicationFormatVersion) {
    return MakeError(StatusCode::kFeatureNotSupported,
                     "{} has format version {}; this build supports version {}", description,
                     message.format_version(), kReplicationFormatVersion);
  }
  return MakeOkStatus();
}

inline LogPosition DecodePosition(const wire::Position& position) {
  return {Epoch{position.epoch()}, LogIndex{position.index()}};
}

inline void EncodePosition(LogPosition position, wire::Position& output) {
  output.set_epoch(ToInteger(position.epoch));
  output.set_index(ToInteger(position.index));
}

void EncodeMember(const Member& member, wire::Member& output);
Result<Member> DecodeMember(const wire::Member& member);

}  // namespace tallydb
