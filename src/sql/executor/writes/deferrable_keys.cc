#include "sql/executor/writes/deferrable_keys.h"

#include "base/coding.h"
#include "sql/executor/table_layout.h"
#include "sql/executor/writes/constraint_checks.h"
#include "sql/types/key_codec.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

namespace {

struct Duplicate {
  bool operator==(const Duplicate&) const = default;

  std::string key;  // Without a row locator.
  std::array<std::string, 2> row_keys;
};

Result<std::vector<Value>> DecodeDeferrableKey(const Table& table, const Index& index,
                                               std::string_view key, Arena& arena) {
  key.remove_prefix(kKeyspacePrefixSizeBytes);
  std::vector<Value> values;
  for (const IndexColumn& column : index.columns)
    RETURN_IF_ERROR(DecodeKeyValue(key, table.GetKeyType(column).id, arena, values.emplace_back()));
  return values;
}

// Returns the first two of the newest entries in `range` that violate the constraint.
Result<std::optional<Duplicate>> FindDuplicate(const Table& table, const Index& index,
                                               KeyRange range, StatementScope& statement) {
  ASSIGN_OR_RETURN(const auto cursor,
                   statement.Scan(std::move(range), ScanDirection::kForward, ReadScope::kLatest));
  for (Duplicate candidate;;) {
    ASSIGN_OR_RETURN(const bool has_entry, cursor->Advance());
    if (!has_entry) return std::optional<Duplicate>();
    std::string_view key = cursor->GetKey();
    candidate.row_keys[0].swap(candidate.row_keys[1]);
    RETURN_IF_ERROR(DecodeRowKey(table, index, key, cursor->GetValue(), candidate.row_keys[1]));
    key.remove_suffix(candidate.row_keys[1].size() - kKeyspacePrefixSizeBytes);
    if (key != candidate.key) {
      candidate.key = key;
      continue;
    }
    Arena arena;
    ASSIGN_OR_RETURN(const auto values, DecodeDeferrableKey(table, index, key, arena));
    if (index.has_equal_nulls || std::ranges::none_of(values, &Value::IsNull)) {
      statement.GetConnection().RecordDuplicateKey();
      return std::optional(std::move(candidate));
    }
  }
}

Status MakeDeferrableKeyError(const Table& table, const Index& index, std::string_view key,
                              const EvaluationContext& context) {
  Arena arena;
  ASSIGN_OR_RETURN(const auto values, DecodeDeferrableKey(table, index, key, arena));
  return NameConstraint(
             MakeError(StatusCode::kUniqueViolation,
                       "duplicate key value violates unique constraint \"{}\"", index.name),
             table, index.name)
      .WithDetail(FormatIndexKey(table, index, values, "already exists", context));
}

// REINDEX can have replaced the keyspace of `key`.
std::string MakeEntryPrefix(const Index& index, std::string_view key) {
  return MakeKey(index.keyspace, key.substr(kKeyspacePrefixSizeBytes));
}

Result<bool> HasOwnEntry(std::string_view key, StatementScope& statement) {
  ASSIGN_OR_RETURN(const auto cursor, statement.Scan(MakePrefixRange(key), ScanDirection::kForward,
                                                     ReadScope::kLatest));
  while (true) {
    ASSIGN_OR_RETURN(const bool has_entry, cursor->Advance());
    if (!has_entry) return false;
    ASSIGN_OR_RETURN(const bool is_own, statement.IsWrittenSince(cursor->GetKey(), 0));
    if (is_own) return true;
  }
}

}  // namespace

Result<bool> LockDeferrableKey(const Index& index, std::string_view key, WaitPolicy wait_policy,
                               StatementScope& statement) {
  const RowLockRequest request{.mode = RowLockMode::kUpdate,
                               .wait_policy = wait_policy,
                               .lock_absent_key = true,
                               .check_snapshot = false};
  std::string unused_value;
  // The lock has the id of the index, because REINDEX replaces the keyspace beside open writers.
  const std::string lock_key = MakeKey(KeyspaceId{index.id}, key.substr(kKeyspacePrefixSizeBytes));
  ASSIGN_OR_RETURN(const LockedRowState state,
                   statement.GetRowLocker().LockRow(lock_key, request, unused_value));
  return state != LockedRowState::kSkipped;
}

Status CheckDeferrableKey(const Table& table, const Index& index, std::string_view key,
                          const ExecutionEnvironment& environment) {
  StatementScope& statement = *environment.statement;
  const std::string prefix = MakeEntryPrefix(index, key);
  ASSIGN_OR_RETURN(const bool is_locked,
                   LockDeferrableKey(index, key, WaitPolicy::kSkipLocked, statement));
  if (!is_locked) {
    ASSIGN_OR_RETURN(const bool has_own_entry, HasOwnEntry(prefix, statement));
    if (!has_own_entry) return {};
    RETURN_IF_ERROR(LockDeferrableKey(index, key, WaitPolicy::kWait, statement).GetStatus());
  }
  std::string unused_value;
  // The scan includes the commit of the previous holder, which the lock has made a dependency.
  for (Duplicate awaited_duplicate;;) {
    ASSIGN_OR_RETURN(auto duplicate,
                     FindDuplicate(table, index, MakePrefixRange(prefix), statement));
    if (!duplicate) return {};
    if (*duplicate == awaited_duplicate)
      return MakeDeferrableKeyError(table, index, key, *environment.evaluation);
    // An open transaction can have deleted one of the rows, or changed its key.
    const RowLockRequest request{.check_snapshot = false, .expects_row = true};
    for (const std::string& row_key : duplicate->row_keys)
      RETURN_IF_ERROR(
          statement.GetRowLocker().ProbeRow(row_key, request, unused_value).GetStatus());
    awaited_duplicate = *std::move(duplicate);
  }
}

Result<bool> TryCheckDeferrableKey(const Table& table, const Index& index, std::string_view key,
                                   StatementScope& statement) {
  ASSIGN_OR_RETURN(const bool is_locked,
                   LockDeferrableKey(index, key, WaitPolicy::kSkipLocked, statement));
  if (!is_locked) return false;
  ASSIGN_OR_RETURN(
      const auto duplicate,
      FindDuplicate(table, index, MakePrefixRange(MakeEntryPrefix(index, key)), statement));
  return !duplicate;
}

std::string EncodeEntryVersion(std::string_view entry_key, const StatementScope& statement) {
  std::string entry_version;
  AppendVarint(entry_version, statement.GetWriteCount());
  entry_version += entry_key;
  return entry_version;
}

Result<bool> IsEntryVersionDeleted(std::string_view entry_version, StatementScope& statement) {
  ByteReader reader(entry_version);
  const uint64_t write_count = reader.ReadVarint();
  return statement.IsDeletedSince(reader.GetRemaining(), write_count);
}

Status ValidateDeferrableKeys(const Table& table, const ExecutionEnvironment& environment) {
  for (const Index& index : table.indexes) {
    if (!index.is_deferrable) continue;
    ASSIGN_OR_RETURN(
        const auto duplicate,
        FindDuplicate(table, index, MakeKeyspaceRange(index.keyspace), *environment.statement));
    if (duplicate)
      return MakeDeferrableKeyError(table, index, duplicate->key, *environment.evaluation);
  }
  return {};
}

}  // namespace tallydb::sql
