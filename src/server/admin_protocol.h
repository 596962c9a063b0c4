#pragma once

// The administrative RPCs on the peer port. Requests and responses are JSON objects; a missing
// field has its default and an unknown one is ignored, so versions can differ during an upgrade.

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "base/status.h"
#include "server/node_report.h"

namespace tallydb {

// A method name, with the types of its request and its response.
template <typename Request, typename Response>
struct AdminMethod {
  std::string_view name;
};

struct EmptyMessage {};
inline void to_json(nlohmann::json& json, const EmptyMessage&) { json = nlohmann::json::object(); }
inline void from_json(const nlohmann::json&, EmptyMessage&) {}

struct MemberRequest {
  uint64_t node_id = 0;
  int64_t timeout_ms = 0;
  // Only for kSetMemberMethod.
  std::string peer_address;
  std::string sql_address;
  bool is_voter = true;
  uint64_t predecessor_id = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberRequest, node_id, timeout_ms, peer_address,
                                                sql_address, is_voter, predecessor_id)

struct IndexMessage {
  uint64_t index = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(IndexMessage, index)

struct KeyspaceSummary {
  uint32_t keyspace = 0;
  uint64_t row_count = 0;
  uint64_t checksum = 0;

  bool operator==(const KeyspaceSummary&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(KeyspaceSummary, keyspace, row_count, checksum)

struct ChangeRequest {
  uint64_t stream_id = 0;  // Random, and equal in all requests of one follower.
  uint64_t index = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ChangeRequest, stream_id, index)

// Encoded as a big-endian next_index followed by the lines, which saves quoting them again.
struct ChangeBatch {
  std::string json_lines;
  uint64_t next_index = 0;
};

inline constexpr AdminMethod<EmptyMessage, NodeReport> kGetStatusMethod{"get_status"};
// These need the primary.
inline constexpr AdminMethod<MemberRequest, EmptyMessage> kPromoteMethod{"promote"};
inline constexpr AdminMethod<MemberRequest, EmptyMessage> kSetMemberMethod{"set_member"};
inline constexpr AdminMethod<MemberRequest, EmptyMessage> kRemoveMemberMethod{"remove_member"};
inline constexpr AdminMethod<MemberRequest, EmptyMessage> kFinalizeUpgradeMethod{
    "finalize_upgrade"};
inline constexpr AdminMethod<EmptyMessage, IndexMessage> kLogComparisonPointMethod{
    "log_comparison_point"};
// kObjectNotInPrerequisiteState until the node has applied the comparison point.
inline constexpr AdminMethod<IndexMessage, std::vector<KeyspaceSummary>> kSummarizeKeyspacesMethod{
    "summarize_keyspaces"};
// Returns the committed transactions from an index, or from the first retained one if it is zero.
// A purged index is kObjectNotInPrerequisiteState.
inline constexpr AdminMethod<ChangeRequest, ChangeBatch> kReadChangesMethod{"read_changes"};

// Replaces invalid UTF-8 with U+FFFD.
template <typename Json>
std::string FormatJson(const Json& json, int indent = -1) {
  return json.dump(indent, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

template <typename Message>
std::string EncodeAdminMessage(const Message& message) {
  return FormatJson(nlohmann::json(message));
}

template <typename Message>
Result<Message> DecodeAdminMessage(std::string_view text) {
  try {
    return nlohmann::json::parse(text).get<Message>();
  } catch (const nlohmann::json::exception& error) {
    return MakeError(StatusCode::kProtocolViolation, "malformed administrative message: {}",
                     error.what());
  }
}

template <>
inline std::string EncodeAdminMessage(const ChangeBatch& message) {
  std::string bytes;
  AppendBigEndian(bytes, message.next_index);
  return bytes.append(message.json_lines);
}

template <>
inline Result<ChangeBatch> DecodeAdminMessage(std::string_view text) {
  ByteReader reader(text);
  const auto next_index = reader.ReadBigEndian<uint64_t>();
  if (reader.HasFailed())
    return MakeError(StatusCode::kProtocolViolation, "malformed change batch");
  return ChangeBatch{std::string(reader.GetRemaining()), next_index};
}

}  // namespace tallydb
