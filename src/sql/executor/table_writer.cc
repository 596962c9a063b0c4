#include "sql/executor/table_writer.h"

#include <algorithm>

#include "sql/executor/constraint_checks.h"
#include "sql/types/row_codec.h"

namespace tallydb::sql {
namespace {

bool AssignsIndexColumn(std::span<const Assignment> assignments, const Index& index) {
  return std::ranges::any_of(index.columns, [&](const IndexColumn& column) {
    return std::ranges::find(assignments, column.column_index, &Assignment::column_index) !=
           assignments.end();
  });
}

}  // namespace

TableWriter::TableWriter(Execution& execution, const WriteRules& rules,
                         std::span<const ReferentialTrigger* const> triggers,
                         std::span<const Assignment> assignments)
    : execution_(execution),
      rules_(rules),
      table_(*rules.table),
      triggers_(triggers),
      assigns_primary_key_(table_.primary_key &&
                           AssignsIndexColumn(assignments, *table_.primary_key)) {
  for (const Index& index : table_.indexes) {
    if (assigns_primary_key_ || !index.predicate.empty() ||
        AssignsIndexColumn(assignments, index)) {
      updated_indexes_.push_back(&index);
    }
  }
}

Status TableWriter::Insert(RowView row) {
  if (table_.primary_key) {
    EncodeIndexColumns(*table_.primary_key, row, key_);
  } else {
    ASSIGN_OR_RETURN(const uint64_t row_id, execution_.GetStatement().GenerateUniqueId());
    key_.clear();
    AppendKeyspacePrefix(key_, table_.keyspace);
    AppendKeyValue(key_, Value::MakeInt8(static_cast<int64_t>(row_id)));
  }
  RETURN_IF_ERROR(InsertRowAndEntries(row));
  return QueueTriggers(key_, {}, row);
}

Status TableWriter::InsertRowAndEntries(RowView row) {
  value_.clear();
  AppendRow(value_, row);
  ASSIGN_OR_RETURN(const bool is_inserted, execution_.GetStatement().Insert(key_, value_));
  if (!is_inserted) {
    if (table_.primary_key) return MakeDuplicateError(*table_.primary_key, row);
    return MakeError(StatusCode::kInternalError, "generated key of table \"{}\" is in use",
                     table_.name);
  }
  for (const Index& index : table_.indexes) {
    RETURN_IF_ERROR(ComputeEntry(index, row, key_, new_entry_));
    RETURN_IF_ERROR(InsertRowEntry(index, row));
  }
  return {};
}

Status TableWriter::Update(std::string_view key, RowView old_row, RowView new_row) {
  if (assigns_primary_key_) {
    EncodeIndexColumns(*table_.primary_key, new_row, key_);
    if (key_ != key) {
      RETURN_IF_ERROR(LockExclusively(key).GetStatus());
      execution_.GetStatement().MarkKeyAsMoved(key);
      RETURN_IF_ERROR(DeleteRowAndEntries(key, old_row));
      RETURN_IF_ERROR(InsertRowAndEntries(new_row));
      return QueueTriggers(key_, old_row, new_row);
    }
  }
  for (const Index* index : updated_indexes_) {
    RETURN_IF_ERROR(ComputeEntry(*index, old_row, key, old_entry_));
    RETURN_IF_ERROR(ComputeEntry(*index, new_row, key, new_entry_));
    if (old_entry_.key == new_entry_.key) continue;
    const bool can_be_referenced = index->is_unique && index->predicate.empty();
    if (can_be_referenced) RETURN_IF_ERROR(LockExclusively(key).GetStatus());
    RETURN_IF_ERROR(DeleteEntry(*index, old_entry_));
    RETURN_IF_ERROR(InsertRowEntry(*index, new_row));
  }
  value_.clear();
  AppendRow(value_, new_row);
  RETURN_IF_ERROR(execution_.GetStatement().Put(key, value_));
  return QueueTriggers(key, old_row, new_row);
}

Status TableWriter::Delete(std::string_view key, RowView row) {
  RETURN_IF_ERROR(DeleteRowAndEntries(key, row));
  return QueueTriggers(key, row, {});
}

Status TableWriter::DeleteRowAndEntries(std::string_view key, RowView row) {
  for (const Index& index : table_.indexes) {
    RETURN_IF_ERROR(ComputeEntry(index, row, key, old_entry_));
    RETURN_IF_ERROR(DeleteEntry(index, old_entry_));
  }
  return execution_.GetStatement().Delete(key);
}

Status TableWriter::ComputeEntry(const Index& index, RowView row, std::string_view row_key,
                                 IndexEntry& entry) {
  if (Expression* predicate = rules_.index_predicates[&index - table_.indexes.data()]) {
    Evaluator& evaluator = execution_.GetEvaluator();
    std::ranges::copy(row, evaluator.GetSlots(rules_.row_slots).begin());
    ASSIGN_OR_RETURN(const bool is_indexed, evaluator.TestConditions({&predicate, 1}));
    entry.key.clear();
    if (!is_indexed) return {};
  }
  EncodeIndexEntry(index, row, row_key, entry);
  return {};
}

Result<bool> TableWriter::InsertEntry(const Index& index, const IndexEntry& entry) {
  if (entry.key.empty()) return true;
  if (index.is_unique) return execution_.GetStatement().Insert(entry.key, entry.value);
  RETURN_IF_ERROR(execution_.GetStatement().Put(entry.key, entry.value));
  return true;
}

Status TableWriter::InsertRowEntry(const Index& index, RowView row) {
  ASSIGN_OR_RETURN(const bool is_inserted, InsertEntry(index, new_entry_));
  return is_inserted ? MakeOkStatus() : MakeDuplicateError(index, row);
}

Status TableWriter::DeleteEntry(const Index& index, const IndexEntry& entry) {
  if (entry.key.empty()) return {};
  if (index.is_unique) {
    ASSIGN_OR_RETURN(const LockedRowState state, LockExclusively(entry.key));
    // An index that is being built can lack the entry, or have that of a duplicate row.
    if (!HasValue(state) || locked_value_ != entry.value) return {};
  }
  return execution_.GetStatement().Delete(entry.key);
}

Result<LockedRowState> TableWriter::LockExclusively(std::string_view key) {
  return execution_.GetStatement().LockRow(
      key, {.mode = RowLockMode::kUpdate, .check_snapshot = false}, locked_value_);
}

Status TableWriter::MakeDuplicateError(const Index& index, RowView row) {
  const EvaluationContext& context = execution_.GetEvaluator().GetContext();
  return NameConstraint(
             MakeError(StatusCode::kUniqueViolation,
                       "duplicate key value violates unique constraint \"{}\"", index.name),
             table_, index.name)
      .WithDetail(FormatIndexKey(table_, index, row, context) + " already exists.");
}

Status TableWriter::QueueTriggers(std::string_view key, RowView old_row, RowView new_row) {
  for (const ReferentialTrigger* trigger : triggers_) {
    RETURN_IF_ERROR(execution_.GetTriggerQueue().Add(*trigger, key, old_row, new_row));
  }
  return {};
}

void TableWriter::TrimBuffers() {
  TrimBuffer(value_);
  TrimBuffer(locked_value_);
}

}  // namespace tallydb::sql
