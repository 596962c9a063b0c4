#pragma once

// The stored state of subscriptions. Lock the rows of one in the order of these declarations.

#include <optional>
#include <span>
#include <vector>

#include "sql/catalog/schema_objects.h"
#include "sql/types/lsn.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

struct Subscription {
  static constexpr char kKeyPrefix = 'd';

  // A copy of the group must not consume the slot of the original.
  bool IsEnabled(uint64_t group_history_id) const {
    return is_enabled && history_id == group_history_id;
  }
  bool operator==(const Subscription&) const = default;

  ObjectId id = kNoObjectId;
  uint64_t revision =
      0;  // Increases with each DDL statement. No worker commits under an older one.
  std::string name;
  ObjectId owner_id = kBootstrapRoleId;  // No change is applied unless it is a superuser.
  std::string connection_string;
  std::string slot_name;  // Empty for NONE.
  std::vector<std::string> publication_names;
  bool is_enabled = true;
  uint64_t history_id = 0;  // Of the group that has created or enabled it.
  int copy_worker_count = 8;
  Lsn skip_lsn = 0;
  // Until the timestamp, no commit at or after pause_lsn is applied.
  Lsn pause_lsn = 0;
  int64_t pause_end_timestamp = 0;
};

// An anchor of SubscriptionProgress, as it was when a statement replaced the publications.
struct EarlierAnchor {
  bool operator==(const EarlierAnchor&) const = default;

  std::vector<std::string> publication_names;
  Lsn anchor_lsn = 0;
  int64_t anchor_timestamp = 0;
  Lsn applied_lsn = 0;
};

struct SubscriptionProgress {
  static constexpr char kKeyPrefix = 'p';

  bool operator==(const SubscriptionProgress&) const = default;

  ObjectId id = kNoObjectId;
  Lsn applied_lsn = 0;  // Every earlier commit of the source is applied. Zero before the start.
  // The only commit in the stream from anchor_lsn until applied_lsn is the one at anchor_lsn with
  // anchor_timestamp. If that is zero, there is none.
  Lsn anchor_lsn = 0;
  int64_t anchor_timestamp = 0;
  // Those since the last applied commit, in their order. Empty before GroupFormat::kVersion5.
  std::vector<EarlierAnchor> earlier_anchors;
  std::string system_id;  // Of the source, as is `timeline`.
  uint32_t timeline = 0;
  uint64_t transaction_count = 0;
  int64_t synchronized_timestamp = 0;  // Every commit of the source before this time is applied.
  int32_t process_id = 0;              // Of the applier. Zero after an error.
  std::string error_code;
  std::string error_message;
};

// The values are those of pg_subscription_rel.srsubstate.
enum class CopyState : char {
  kInitial = 'i',  // The table has no row of the source. Its changes are ignored.
  kPartial = 'd',  // It has a subset of them, which includes all outside the unfinished ranges.
  kReady = 'r',
};

// No name or text value contains it.
inline constexpr char kKeyPartSeparator = '\0';
std::string JoinKeyParts(std::span<const std::string> parts);
std::vector<std::string> SplitKeyParts(const std::string& text);

// Keys in the order and the text format of the source, with kKeyPartSeparator between their
// columns. Equal bounds select one key. A missing bound is infinite.
struct CopyRange {
  bool IsSingleValue() const { return lower_bound && lower_bound == upper_bound; }
  bool operator==(const CopyRange&) const = default;

  std::optional<std::string> lower_bound;  // Exclusive.
  std::optional<std::string> upper_bound;  // Inclusive.
};

struct SubscribedTable {
  static constexpr char kKeyPrefix = 't';

  ObjectId id = kNoObjectId;  // Of the subscription.
  ObjectId table_id = kNoObjectId;
  Oid source_oid = 0;
  CopyState state = CopyState::kInitial;
  uint64_t copied_row_count = 0;  // Of the finished ranges.
  // These three are set in kPartial.
  std::string range_column_name;  // With kKeyPartSeparator between several.
  std::string range_ordering;     // SourceKey::ordering. If that differs, the ranges are void.
  std::vector<CopyRange> unfinished_ranges;
};

// `Row` is one of the three types with a key prefix.

// Returns the rows of subscription `id`, or of all.
template <typename Row>
Result<std::vector<Row>> ListSubscriptionRows(StatementScope& statement, ObjectId id = kNoObjectId);
template <typename Row>
Result<std::vector<Row>> ListSubscriptionRows(const EngineSnapshot& snapshot);
// Replaces `row` with the newest version of its key. Fails with kUndefinedObject if there is none.
template <typename Row>
Status LockSubscriptionRow(StatementScope& statement, Row& row,
                           RowLockMode mode = RowLockMode::kUpdate,
                           WaitPolicy wait_policy = WaitPolicy::kWait);
template <typename Row>
Status WriteSubscriptionRow(StatementScope& statement, const Row& row, bool is_deleted = false);

}  // namespace tallydb::sql
