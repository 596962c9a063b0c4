#include "sql/executor/deferrable_keys.h"

#include "sql/executor/constraint_checks.h"
#include "sql/executor/table_layout.h"
#include "sql/types/key_codec.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

namespace {

Status CheckEntriesAreDistinct(const Table& table, const Index& index, KeyRange range,
                               const ExecutionEnvironment& environment) {
  ASSIGN_OR_RETURN(
      const auto cursor,
      environment.statement->Scan(std::move(range), ScanDirection::kForward, ReadScope::kLatest));
  std::vector<Value> values(index.columns.size());
  for (std::string previous_key;;) {
    ASSIGN_OR_RETURN(const bool has_entry, cursor->Advance());
    if (!has_entry) return {};
    std::string_view key = cursor->GetKey();
    key.remove_suffix(ByteReader(cursor->GetValue()).ReadVarint());  // The row locator.
    if (key != previous_key) {
      previous_key = key;
      continue;
    }
    key.remove_prefix(kKeyspacePrefixSizeBytes);
    Arena arena;
    for (size_t position = 0; position < values.size(); ++position)
      RETURN_IF_ERROR(DecodeKeyValue(key, table.GetKeyType(index.columns[position]).id, arena,
                                     values[position]));
    if (!index.has_equal_nulls && std::ranges::any_of(values, &Value::IsNull)) continue;
    return NameConstraint(
               MakeError(StatusCode::kUniqueViolation,
                         "duplicate key value violates unique constraint \"{}\"", index.name),
               table, index.name)
        .WithDetail(
            FormatIndexKey(table, index, values, "already exists", *environment.evaluation));
  }
}

}  // namespace

Status CheckDeferrableKey(const Table& table, const Index& index, std::string_view key,
                          const ExecutionEnvironment& environment) {
  StatementScope& statement = *environment.statement;
  const std::string_view columns = key.substr(kKeyspacePrefixSizeBytes);
  std::string unused_value;
  // The lock has the id of the index, because REINDEX replaces the keyspace beside open writers.
  RETURN_IF_ERROR(
      statement
          .LockRow(MakeKey(KeyspaceId{index.id}, columns),
                   {.mode = RowLockMode::kUpdate, .lock_absent_key = true, .check_snapshot = false},
                   unused_value)
          .GetStatus());
  // The scan includes the commit of the previous holder, which the lock has made a dependency.
  return CheckEntriesAreDistinct(table, index, MakePrefixRange(MakeKey(index.keyspace, columns)),
                                 environment);
}

Status ValidateDeferrableKeys(const Table& table, const ExecutionEnvironment& environment) {
  for (const Index& index : table.indexes) {
    if (index.is_deferrable)
      RETURN_IF_ERROR(
          CheckEntriesAreDistinct(table, index, MakeKeyspaceRange(index.keyspace), environment));
  }
  return {};
}

}  // namespace tallydb::sql
