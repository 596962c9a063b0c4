#include "sql/subscription/subscription_rows.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "base/format_version.h"
#include "sql/catalog/sequence_allocator.h"
#include "transaction/engine_reads.h"

namespace tallydb::sql {

void to_json(nlohmann::json& output, const CopyRange& range) {
  if (range.lower_bound) output["lower_bound"] = *range.lower_bound;
  if (range.upper_bound) output["upper_bound"] = *range.upper_bound;
}

void from_json(const nlohmann::json& input, CopyRange& range) {
  if (input.contains("lower_bound")) range.lower_bound = input["lower_bound"].get<std::string>();
  if (input.contains("upper_bound")) range.upper_bound = input["upper_bound"].get<std::string>();
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Subscription, id, revision, name, owner_id, connection_string,
                                   slot_name, publication_names, is_enabled, history_id,
                                   copy_worker_count, skip_lsn, pause_lsn, pause_end_timestamp)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EarlierAnchor, publication_names, anchor_lsn, anchor_timestamp,
                                   applied_lsn)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SubscriptionProgress, id, applied_lsn, anchor_lsn,
                                                anchor_timestamp, earlier_anchors, system_id,
                                                timeline, transaction_count, synchronized_timestamp,
                                                process_id, error_code, error_message)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SubscribedTable, id, table_id, source_oid, state,
                                   copied_row_count, range_column_name, range_ordering,
                                   unfinished_ranges)

namespace {

constexpr uint8_t kSubscriptionFormatVersion = 1;

template <typename Row>
std::string MakeKeyPrefix(ObjectId id) {
  std::string key = MakeKey(kLogConsumerKeyspace) + Row::kKeyPrefix;
  if (id != kNoObjectId) AppendBigEndian(key, id);
  return key;
}

template <typename Row>
std::string MakeRowKey(const Row& row) {
  std::string key = MakeKeyPrefix<Row>(row.id);
  if constexpr (std::is_same_v<Row, SubscribedTable>) AppendBigEndian(key, row.table_id);
  return key;
}

template <typename Row>
Result<Row> DecodeSubscriptionRow(std::string_view bytes) {
  ByteReader reader(bytes);
  RETURN_IF_ERROR(CheckFormatVersion("subscription row", reader.ReadBigEndian<uint8_t>(),
                                     kSubscriptionFormatVersion));
  try {
    return nlohmann::json::from_cbor(reader.GetRemaining()).get<Row>();
  } catch (const nlohmann::json::exception& error) {
    return MakeError(StatusCode::kDataCorrupted, "subscription row is malformed: {}", error.what());
  }
}

}  // namespace

std::string JoinKeyParts(std::span<const std::string> parts) {
  return absl::StrJoin(parts, std::string(1, kKeyPartSeparator));
}

std::vector<std::string> SplitKeyParts(const std::string& text) {
  return absl::StrSplit(text, kKeyPartSeparator);
}

template <typename Row>
Result<std::vector<Row>> ListSubscriptionRows(StatementScope& statement, ObjectId id) {
  ASSIGN_OR_RETURN(const auto cursor, statement.Scan(MakePrefixRange(MakeKeyPrefix<Row>(id)),
                                                     ScanDirection::kForward, ReadScope::kLatest));
  for (std::vector<Row> rows;;) {
    ASSIGN_OR_RETURN(const bool has_row, cursor->Advance());
    if (!has_row) return rows;
    ASSIGN_OR_RETURN(rows.emplace_back(), DecodeSubscriptionRow<Row>(cursor->GetValue()));
  }
}

template <typename Row>
Result<std::vector<Row>> ListSubscriptionRows(const EngineSnapshot& snapshot) {
  const auto cursor = snapshot.OpenCursor(MakePrefixRange(MakeKeyPrefix<Row>(kNoObjectId)),
                                          ScanDirection::kForward);
  for (std::vector<Row> rows;;) {
    ASSIGN_OR_RETURN(const bool has_row, AdvanceEngineCursor(*cursor));
    if (!has_row) return rows;
    ASSIGN_OR_RETURN(rows.emplace_back(), DecodeSubscriptionRow<Row>(cursor->GetValue()));
  }
}

template <typename Row>
Status LockSubscriptionRow(StatementScope& statement, Row& row, RowLockMode mode,
                           WaitPolicy wait_policy) {
  std::string value;
  ASSIGN_OR_RETURN(const LockedRowState state,
                   statement.GetRowLocker().LockRow(MakeRowKey(row),
                                                    {.mode = mode,
                                                     .wait_policy = wait_policy,
                                                     .check_snapshot = false,
                                                     .expects_row = true,
                                                     .is_lock_only = mode != RowLockMode::kUpdate},
                                                    value));
  if (!HasValue(state))
    return MakeError(StatusCode::kUndefinedObject, "subscription {} does not exist", row.id);
  ASSIGN_OR_RETURN(row, DecodeSubscriptionRow<Row>(value));
  return {};
}

template <typename Row>
Status WriteSubscriptionRow(StatementScope& statement, const Row& row, bool is_deleted) {
  const std::string key = MakeRowKey(row);
  std::string value;
  RETURN_IF_ERROR(LockSystemRow(statement, key, value).GetStatus());
  if (is_deleted) return statement.Delete(key);
  value.assign(1, kSubscriptionFormatVersion);
  nlohmann::json fields = row;
  if constexpr (std::is_same_v<Row, SubscriptionProgress>) {
    if (row.earlier_anchors.empty()) fields.erase("earlier_anchors");  // As in format 4.
  }
  nlohmann::json::to_cbor(fields, value);
  return statement.Put(key, value);
}

// NOLINTBEGIN(bugprone-macro-parentheses): `Row` is a type.
#define INSTANTIATE_ROW_FUNCTIONS(Row)                                                 \
  template Result<std::vector<Row>> ListSubscriptionRows(StatementScope&, ObjectId);   \
  template Result<std::vector<Row>> ListSubscriptionRows(const EngineSnapshot&);       \
  template Status LockSubscriptionRow(StatementScope&, Row&, RowLockMode, WaitPolicy); \
  template Status WriteSubscriptionRow(StatementScope&, const Row&, bool)
// NOLINTEND(bugprone-macro-parentheses)
INSTANTIATE_ROW_FUNCTIONS(Subscription);
INSTANTIATE_ROW_FUNCTIONS(SubscriptionProgress);
INSTANTIATE_ROW_FUNCTIONS(SubscribedTable);

}  // namespace tallydb::sql
