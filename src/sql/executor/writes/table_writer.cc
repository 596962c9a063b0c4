#include "sql/executor/writes/table_writer.h"

#include <algorithm>

#include "sql/analyzer/scope.h"
#include "sql/catalog/transaction_catalog.h"
#include "sql/evaluator/routine_caller.h"
#include "sql/executor/index_builds/table_verification.h"
#include "sql/executor/partition_predicates.h"
#include "sql/executor/writes/constraint_checks.h"
#include "sql/names/index_binding.h"
#include "sql/types/row_codec.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

bool AssignsIndexColumn(std::span<const Assignment> assignments, const Index& index) {
  return std::ranges::any_of(index.columns, [&](const IndexColumn& column) {
    return std::ranges::find(assignments, column.column_index, &Assignment::column_index) !=
           assignments.end();
  });
}

bool ReadsAssignedColumn(const WriteRules& rules, const ExpressionList& values,
                         std::span<const Assignment> assignments) {
  return std::ranges::any_of(assignments, [&](const Assignment& assignment) {
    const SlotIndex slot = rules.row_slots.begin + assignment.column_index;
    return std::ranges::any_of(values, [&](const Expression* value) {
      return ReadsSlotIn(*value, {slot, slot + 1});
    });
  });
}

}  // namespace

TableWriter::TableWriter(Execution& execution, const WriteRules& rules,
                         std::span<const ReferentialTrigger* const> triggers,
                         std::span<const Assignment> assignments)
    : execution_(execution),
      rules_(rules),
      table_(*rules.table),
      triggers_(triggers.begin(), triggers.end()),
      assigns_primary_key_(table_.primary_key &&
                           AssignsIndexColumn(assignments, *table_.primary_key)) {
  std::erase_if(triggers_, [&](const ReferentialTrigger* trigger) {
    return BelongsToOtherPartition(*trigger, table_);
  });
  std::ranges::copy_if(
      ListKeyColumns(table_), std::back_inserter(assigned_key_columns_), [&](int index) {
        return std::ranges::count(assignments, index, &Assignment::column_index) > 0;
      });
  assigns_key_ = std::ranges::any_of(assignments, [&](const Assignment& assignment) {
    return !assignment.is_for_trigger &&
           std::ranges::count(assigned_key_columns_, assignment.column_index) > 0;
  });
  for (const Index& index : table_.indexes) {
    if (assigns_primary_key_ || !index.predicate.empty() ||
        ReadsAssignedColumn(rules, rules.indexes[&index - table_.indexes.data()].keys,
                            assignments) ||
        AssignsIndexColumn(assignments, index)) {
      updated_indexes_.push_back(&index);
    }
  }
}

Status TableWriter::AssignKey(RowView row) {
  if (table_.primary_key) {
    EncodeIndexColumns(*table_.primary_key, row, key_);
  } else {
    ASSIGN_OR_RETURN(const uint64_t row_id, execution_.GetStatement().GenerateUniqueId());
    EncodeGeneratedKey(table_, row_id, key_);
  }
  return {};
}

Result<std::string_view> TableWriter::ComputeRowKey(RowView row) {
  RETURN_IF_ERROR(AssignKey(row));
  return std::string_view(key_);
}

Result<bool> TableWriter::InsertRow() {
  StatementScope& statement = execution_.GetStatement();
  // A unique index and a referential action can lead to a row that the snapshot lacks.
  if (!execution_.IsBulkLoad() || table_.primary_key || !table_.foreign_keys.empty() ||
      std::ranges::any_of(table_.indexes, &Index::is_unique)) {
    return statement.Insert(key_, value_, table_.primary_key.has_value());
  }
  RETURN_IF_ERROR(statement.PutUnreachableRow(key_, value_));
  return true;
}

Status TableWriter::Insert(RowView row) {
  RETURN_IF_ERROR(AssignKey(row));
  RETURN_IF_ERROR(InsertRowAndEntries(row));
  RETURN_IF_ERROR(change_recorder_.RecordWrite(ChangeType::kInsert, key_, {}, row));
  usage_->Add(UsageCounter::kInsertedRows);
  for (const ReferentialTrigger* trigger : triggers_)
    RETURN_IF_ERROR(execution_.GetTriggerQueue().AddInsertion(*trigger, key_, row));
  return execution_.GetTriggerQueue().FinishRow();
}

Status TableWriter::InsertRowAndEntries(RowView row) {
  RecordPartitionWrite(execution_.GetStatement(), table_);
  value_.clear();
  RETURN_IF_ERROR(AppendTableRow(table_, row, value_));
  ASSIGN_OR_RETURN(const bool is_inserted, InsertRow());
  if (!is_inserted) {
    if (table_.primary_key) return MakeDuplicateError(*table_.primary_key, row);
    return MakeError(StatusCode::kInternalError, "generated key of table \"{}\" is in use",
                     table_.name);
  }
  for (const Index& index : table_.indexes) {
    if (index.IsInverted()) [[unlikely]] {
      RETURN_IF_ERROR(ReplaceTokenEntries(index, key_, {}, row));
      continue;
    }
    RETURN_IF_ERROR(ComputeEntry(index, row, key_, new_entry_));
    RETURN_IF_ERROR(InsertRowEntry(index, key_, row));
  }
  return {};
}

Status TableWriter::LockForWrite(std::string_view key, RowLockMode mode) {
  const RowLockRequest request{.mode = mode, .check_snapshot = false};
  return execution_.GetStatement().GetRowLocker().LockRow(key, request, locked_value_).GetStatus();
}

Status TableWriter::Update(std::string_view key, RowView old_row, RowView new_row) {
  RETURN_IF_ERROR(change_recorder_.RecordWrite(ChangeType::kUpdate, key, old_row, new_row));
  usage_->Add(UsageCounter::kUpdatedRows);
  RecordPartitionWrite(execution_.GetStatement(), table_);
  if (assigns_primary_key_) {
    EncodeIndexColumns(*table_.primary_key, new_row, key_);
    if (key_ != key) return UpdatePrimaryKey(key, old_row, new_row);
  }
  for (const Index* index : updated_indexes_) {
    if (index->IsInverted()) [[unlikely]] {
      RETURN_IF_ERROR(ReplaceTokenEntries(*index, key, old_row, new_row));
      continue;
    }
    RETURN_IF_ERROR(ComputeEntry(*index, old_row, key, old_entry_));
    RETURN_IF_ERROR(ComputeEntry(*index, new_row, key, new_entry_));
    if (old_entry_.key == new_entry_.key) continue;
    RETURN_IF_ERROR(DeleteEntry(*index, old_entry_));
    RETURN_IF_ERROR(InsertRowEntry(*index, key, new_row));
  }
  value_.clear();
  RETURN_IF_ERROR(AppendTableRow(table_, new_row, value_));
  bool is_own_row = false;
  if (std::ranges::any_of(triggers_, &ReferentialTrigger::IsOnChild)) {
    ASSIGN_OR_RETURN(is_own_row, execution_.GetStatement().IsWrittenSince(key, 0));
  }
  RETURN_IF_ERROR(execution_.GetStatement().Put(key, value_));
  return QueueTriggers(key, old_row, new_row, is_own_row);
}

Status TableWriter::UpdatePrimaryKey(std::string_view key, RowView old_row, RowView new_row) {
  ASSIGN_OR_RETURN(const bool is_own_row, execution_.GetStatement().IsWrittenSince(key, 0));
  execution_.GetStatement().RecordRowRemoval(key, key_);
  RETURN_IF_ERROR(DeleteRowAndEntries(key, old_row));
  RETURN_IF_ERROR(InsertRowAndEntries(new_row));
  return QueueTriggers(key_, old_row, new_row, is_own_row);
}

Status TableWriter::DeleteMovedRow(std::string_view key, RowView row, const Table& destination) {
  RETURN_IF_ERROR(change_recorder_.RecordWrite(ChangeType::kDelete, key, row, {}));
  // A trigger can still change the new key, but no lock follows a row to another keyspace.
  execution_.GetStatement().RecordRowRemoval(key, MakeKeyspaceRange(destination.keyspace).begin);
  return DeleteRowAndEntries(key, row);
}

Status TableWriter::InsertMovedRow(RowView old_row, RowView new_row) {
  RETURN_IF_ERROR(AssignKey(new_row));
  RETURN_IF_ERROR(change_recorder_.RecordWrite(ChangeType::kInsert, key_, {}, new_row));
  RETURN_IF_ERROR(InsertRowAndEntries(new_row));
  // As in PostgreSQL, the checks of the inserted row precede the actions for its old key.
  for (const bool is_on_child : {true, false}) {
    for (const ReferentialTrigger* trigger : triggers_) {
      if (trigger->IsOnChild() != is_on_child) continue;
      RETURN_IF_ERROR(execution_.GetTriggerQueue().Add(*trigger, key_,
                                                       is_on_child ? RowView() : old_row, new_row));
    }
    RETURN_IF_ERROR(execution_.GetTriggerQueue().FinishRow());
  }
  return {};
}

Status TableWriter::Delete(std::string_view key, RowView row) {
  RETURN_IF_ERROR(change_recorder_.RecordWrite(ChangeType::kDelete, key, row, {}));
  // A generated key is never reused.
  if (table_.primary_key) execution_.GetStatement().RecordRowRemoval(key, {});
  RETURN_IF_ERROR(DeleteRowAndEntries(key, row));
  usage_->Add(UsageCounter::kDeletedRows);
  return QueueTriggers(key, row, {});
}

Status TableWriter::DeleteRowAndEntries(std::string_view key, RowView row) {
  RecordPartitionWrite(execution_.GetStatement(), table_);
  for (const Index& index : table_.indexes) {
    if (index.IsInverted()) [[unlikely]] {
      RETURN_IF_ERROR(ReplaceTokenEntries(index, key, row, {}));
      continue;
    }
    RETURN_IF_ERROR(ComputeEntry(index, row, key, old_entry_));
    RETURN_IF_ERROR(DeleteEntry(index, old_entry_));
  }
  return execution_.GetStatement().Delete(key);
}

Result<bool> TableWriter::EvaluateIndex(const Index& index, RowView row, bool is_old_row) {
  if (index.is_unmaintained) return false;
  const IndexExpressions& checked = rules_.indexes[&index - table_.indexes.data()];
  if (checked.predicate == nullptr && checked.keys.empty()) return true;
  const IndexExpressions& expressions =
      is_old_row && checked.old_row_expressions ? *checked.old_row_expressions : checked;
  const bool checks_domain = expressions.old_row_expressions != nullptr;  // It can call a routine.
  if (!expressions.calls_routine && !checks_domain)
    return EvaluateIndexExpressions(expressions, row);
  // An entry must not depend on the writer's role, whose privileges the function must not get.
  bool is_indexed = false;
  const auto evaluate = [&]() -> Status {
    ASSIGN_OR_RETURN(is_indexed, EvaluateIndexExpressions(expressions, row));
    return {};
  };
  RoutineCaller& caller = execution_.GetEvaluator().GetContext().session->GetRoutineCaller();
  const auto encode_keys = [&]() -> Result<std::string> {
    std::string keys(1, static_cast<char>(is_indexed));
    if (is_indexed) RETURN_IF_ERROR(TryAppendRow(keys, key_values_));
    return keys;
  };
  RETURN_IF_ERROR(CheckPartitionOwner(*execution_.GetEnvironment().catalog->Get(), table_, index));
  const ObjectId role_id = table_.access.owner_id;
  std::string session_keys;
  if (!index.binding || index.binding->is_provisional) {
    RETURN_IF_ERROR(caller.RunAsRole(role_id, evaluate));
    if (!index.binding) return is_indexed;
    ASSIGN_OR_RETURN(session_keys, encode_keys());
  }
  RETURN_IF_ERROR(caller.RunWithIndexBinding(role_id, *index.binding, [&]() -> Status {
    if (std::ranges::count(checked_indexes_, &index) == 0) {
      RETURN_IF_ERROR(
          CheckBindingAllowsWrite(*execution_.GetEnvironment().catalog->Get(), table_, index));
      checked_indexes_.push_back(&index);
    }
    RETURN_IF_ERROR(evaluate());
    return caller.HasReadRole() ? CheckIndexMayReadRole(table_, index) : Status();
  }));
  if (index.binding->is_provisional) {
    ASSIGN_OR_RETURN(const std::string bound_keys, encode_keys());
    if (bound_keys != session_keys) return MakeProvisionalBindingError(index);
  }
  return is_indexed;
}

Result<bool> TableWriter::EvaluateIndexExpressions(const IndexExpressions& expressions,
                                                   RowView row) {
  Evaluator& evaluator = execution_.GetEvaluator();
  std::ranges::copy(row, evaluator.GetSlots(rules_.row_slots).begin());
  if (expressions.predicate != nullptr) {
    // See IndexExpressions::depends_on_text_styles.
    const ScopedValue styles(evaluator.GetContext().styles, TextStyles{});
    const ScopedValue float_digits(evaluator.GetContext().extra_float_digits, 1);
    ASSIGN_OR_RETURN(const bool is_indexed, evaluator.TestConditions({&expressions.predicate, 1}));
    if (!is_indexed) return false;
  }
  key_values_.resize(expressions.keys.size());
  RETURN_IF_ERROR(evaluator.EvaluateAll(expressions.keys, key_values_.data()));
  return true;
}

Status TableWriter::VerifyIndexIfOutdated(const Index& index) {
  if (!rules_.indexes[&index - table_.indexes.data()].needs_verification) return {};
  return CheckIndexIsTrusted(execution_.GetStatement(), table_, index);
}

Status TableWriter::VisitEntries(const Index& index, RowView row, std::string_view row_key,
                                 absl::FunctionRef<Status(const IndexEntry&)> visit) {
  ASSIGN_OR_RETURN(const bool is_indexed, EvaluateIndex(index, row));
  if (!is_indexed) return {};
  if (index.IsInverted()) return VisitIndexEntries(table_, index, row, row_key, key_values_, visit);
  EncodeIndexEntry(index, row, row_key, new_entry_, key_values_);  // Reuses its buffers.
  return visit(new_entry_);
}

Status TableWriter::ReplaceTokenEntries(const Index& index, std::string_view row_key,
                                        RowView old_row, RowView new_row) {
  std::vector<IndexToken> old_tokens;
  std::vector<IndexToken> new_tokens;
  for (const auto& [row, tokens] : {std::pair(old_row, &old_tokens), {new_row, &new_tokens}}) {
    if (row.empty()) continue;
    ASSIGN_OR_RETURN(const bool is_indexed,
                     EvaluateIndex(index, row, /*is_old_row=*/tokens == &old_tokens));
    if (is_indexed) RETURN_IF_ERROR(ListRowTokens(table_, index, row, key_values_, *tokens));
  }
  for (const IndexToken token : old_tokens) {
    if (std::ranges::binary_search(new_tokens, token)) continue;
    RETURN_IF_ERROR(execution_.GetStatement().CheckInterrupts());
    EncodeTokenEntry(index, token, row_key, old_entry_);
    RETURN_IF_ERROR(DeleteEntry(index, old_entry_));
  }
  for (const IndexToken token : new_tokens) {
    if (std::ranges::binary_search(old_tokens, token)) continue;
    RETURN_IF_ERROR(execution_.GetStatement().CheckInterrupts());
    EncodeTokenEntry(index, token, row_key, new_entry_);
    RETURN_IF_ERROR(InsertEntry(index, new_entry_).GetStatus());
  }
  return {};
}

Status TableWriter::ComputeEntry(const Index& index, RowView row, std::string_view row_key,
                                 IndexEntry& entry) {
  ASSIGN_OR_RETURN(const bool is_indexed,
                   EvaluateIndex(index, row, /*is_old_row=*/&entry == &old_entry_));
  entry.key.clear();
  if (is_indexed) EncodeIndexEntry(index, row, row_key, entry, key_values_);
  return {};
}

Result<bool> TableWriter::ComputeUniqueKey(const Index& index, RowView row, std::string& key) {
  ASSIGN_OR_RETURN(const bool is_indexed, EvaluateIndex(index, row));
  if (is_indexed) RETURN_IF_ERROR(VerifyIndexIfOutdated(index));
  return is_indexed && EncodeIndexColumns(index, row, key, key_values_);
}

std::string TableWriter::DescribeKey(const Index& index, RowView row,
                                     std::string_view suffix) const {
  std::vector<Value> values;

  values.reserve(index.columns.size());
  for (const IndexColumn& column : index.columns)
    values.push_back(column.IsExpression() ? key_values_[values.size()] : row[column.column_index]);
  return FormatIndexKey(table_, index, values, suffix, execution_.GetEvaluator().GetContext());
}

Result<bool> TableWriter::InsertEntry(const Index& index, const IndexEntry& entry) {
  if (entry.key.empty()) return true;
  RETURN_IF_ERROR(VerifyIndexIfOutdated(index));
  if (index.is_unique) return execution_.GetStatement().Insert(entry.key, entry.value);
  RETURN_IF_ERROR(execution_.GetStatement().Put(entry.key, entry.value));
  return true;
}

Status TableWriter::InsertRowEntry(const Index& index, std::string_view row_key, RowView row) {
  StatementScope& statement = execution_.GetStatement();
  if (statement.HasReusedKeys() && !index.is_unique && !new_entry_.key.empty()) {
    // The row of the snapshot can have the same entry.
    ASSIGN_OR_RETURN(const bool is_reused, statement.IsKeyReused(row_key));
    if (is_reused) RETURN_IF_ERROR(statement.MarkKeyAsReused(new_entry_.key));
  }
  // DDL, whose plans have no modification, calls ValidateDeferrableKeys.
  if (index.is_deferrable && index.is_valid && execution_.GetPlan().has_modification) [[unlikely]] {
    if (std::string key; EncodeIndexColumns(index, row, key))
      RETURN_IF_ERROR(execution_.GetTriggerQueue().AddKeyCheck(index, key, new_entry_.key));
  }
  while (true) {
    ASSIGN_OR_RETURN(const bool is_inserted, InsertEntry(index, new_entry_));
    if (is_inserted) return {};
    ASSIGN_OR_RETURN(const bool is_final, IsDuplicateFinal(index));
    if (!is_final) continue;
    if (!index.is_valid)
      RETURN_IF_ERROR(EvaluateIndex(index, row).GetStatus());  // For the message.
    return MakeDuplicateError(index, row);
  }
}

Result<bool> TableWriter::IsDuplicateFinal(const Index& index) {
  StatementScope& statement = execution_.GetStatement();
  const RowLockRequest request{.check_snapshot = false, .expects_row = true};
  ASSIGN_OR_RETURN(LockedRowState state,
                   statement.GetRowLocker().ProbeRow(new_entry_.key, request, locked_value_));
  if (!HasValue(state)) return false;
  std::string row_key;
  RETURN_IF_ERROR(DecodeRowKey(table_, index, new_entry_.key, locked_value_, row_key));
  const std::string stored_value = locked_value_;
  ASSIGN_OR_RETURN(state, statement.GetRowLocker().ProbeRow(row_key, request, locked_value_));
  if (!index.is_valid) {
    ASSIGN_OR_RETURN(const bool is_stale,
                     HasValue(state) ? IsEntryStale(index, stored_value, row_key) : true);
    if (is_stale) {
      RETURN_IF_ERROR(DeleteEntryIfStale(index, stored_value, row_key));
      return false;
    }
  }
  ASSIGN_OR_RETURN(state,
                   statement.GetRowLocker().ProbeRow(new_entry_.key, request, locked_value_));
  return HasValue(state) && (index.is_valid || locked_value_ == stored_value);
}

Result<bool> TableWriter::IsEntryStale(const Index& index, std::string_view stored_value,
                                       std::string_view row_key) {
  if (stored_value == new_entry_.value)
    return true;  // It is left from an earlier version of this row.
  std::vector<Value> row(table_.columns.size());
  RETURN_IF_ERROR(DecodeTableRow(table_, locked_value_, row));
  IndexEntry entry;
  RETURN_IF_ERROR(ComputeEntry(index, row, row_key, entry));
  return entry.key != new_entry_.key;
}

Status TableWriter::DeleteEntryIfStale(const Index& index, std::string_view stored_value,
                                       std::string_view row_key) {
  StatementScope& statement = execution_.GetStatement();
  ASSIGN_OR_RETURN(
      const LockedRowState state,
      statement.GetRowLocker().LockRow(
          new_entry_.key, {.mode = RowLockMode::kUpdate, .check_snapshot = false}, locked_value_));
  if (!HasValue(state) || locked_value_ != stored_value) return {};
  // The row can have got the key again before this lock.
  RemovalPosition unused_position;
  ASSIGN_OR_RETURN(const bool has_row, statement.GetRowLocker().ReadNewestVersion(
                                           row_key, locked_value_, unused_position));
  ASSIGN_OR_RETURN(const bool is_stale,
                   has_row ? IsEntryStale(index, stored_value, row_key) : true);
  return is_stale ? statement.Delete(new_entry_.key) : Status();
}

Status TableWriter::DeleteEntry(const Index& index, const IndexEntry& entry) {
  if (entry.key.empty()) return {};
  if (index.is_unique) {
    // An invalid index can lack the entry, or have that of another row. The lock then keeps its
    // build from adding the entry.
    const RowLockRequest request{.mode = RowLockMode::kUpdate,
                                 .lock_absent_key = !index.is_valid,
                                 .check_snapshot = false,
                                 .expects_row = true};
    ASSIGN_OR_RETURN(const LockedRowState state, execution_.GetStatement().GetRowLocker().LockRow(
                                                     entry.key, request, locked_value_));
    if (HasValue(state) ? locked_value_ != entry.value : index.is_valid) {
      // CheckIndexIsTrusted keeps an index with outdated keys from being used.
      if (!index.is_valid || (index.binding && index.binding->has_stale_entries) ||
          rules_.indexes[&index - table_.indexes.data()].needs_verification)
        return {};
      return MakeError(StatusCode::kIndexCorrupted,
                       "index \"{}\" has no entry for a row of table \"{}\"", index.name,
                       table_.name)
          .WithHint(
              "Run REINDEX. If it finds duplicate keys, drop the index, correct the rows and "
              "create it again.");
    }
  }
  return execution_.GetStatement().Delete(entry.key);
}

Status TableWriter::MakeDuplicateError(const Index& index, RowView row) {
  execution_.GetStatement().GetConnection().RecordDuplicateKey();
  return NameConstraint(
             MakeError(StatusCode::kUniqueViolation,
                       "duplicate key value violates unique constraint \"{}\"", index.name),
             table_, index.name)
      .WithDetail(DescribeKey(index, row, "already exists"));
}

Status TableWriter::QueueTriggers(std::string_view key, RowView old_row, RowView new_row,
                                  bool is_own_row) {
  for (const ReferentialTrigger* trigger : triggers_) {
    // As in PostgreSQL, a new version of an own row is checked even if its key is unchanged.
    const bool is_new_child = is_own_row && trigger->IsOnChild();
    RETURN_IF_ERROR(execution_.GetTriggerQueue().Add(*trigger, key,
                                                     is_new_child ? RowView() : old_row, new_row));
  }
  return execution_.GetTriggerQueue().FinishRow();
}

void TableWriter::TrimBuffers() {
  TrimBuffer(value_);
  TrimBuffer(locked_value_);
}

}  // namespace tallydb::sql
