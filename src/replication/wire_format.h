#pragma once

// Conversions between the component's types and the messages of replication.proto.

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "base/format_version.h"
#include "base/ids.h"
#include "base/status.h"
#include "replication/membership/membership.h"
#include "replication/replication.pb.h"

namespace tallydb {

inline constexpr uint32_t kReplicationFormatVersion = 1;

// Parses `bytes` into `message`, which has a format_version field. `description` names it in
// errors.
template <typename Message>
Status ParseVersionedMessage(std::string_view bytes, std::string_view description, Message& message,
                             uint32_t latest_version = kReplicationFormatVersion) {
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return MakeError(StatusCode::kDataCorrupted, "malformed {}: size_bytes={}", description,
                     bytes.size());
  }
  return CheckFormatVersion(description, message.format_version(), latest_version);
}

inline LogPosition DecodePosition(const wire::Position& position) {
  return {Epoch{position.epoch()}, LogIndex{position.index()}};
}

inline void EncodePosition(LogPosition position, wire::Position& output) {
  output.set_epoch(ToInteger(position.epoch));
  output.set_index(ToInteger(position.index));
}

inline GroupFormat DecodeSupportedGroupFormat(const wire::Message& message) {
  return std::max(GroupFormat{message.supported_group_format()}, GroupFormat::kVersion1);
}

void EncodeMember(const Member& member, wire::Member& output);
Result<Member> DecodeMember(const wire::Member& member);

}  // namespace tallydb
