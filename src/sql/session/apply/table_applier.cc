#include "sql/session/apply/table_applier.h"

#include "sql/analyzer/write_rules.h"
#include "sql/executor/internal_statement.h"
#include "sql/executor/writes/constraint_checks.h"
#include "sql/executor/writes/table_writer.h"
#include "sql/session/apply/row_finder.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {

// Writes one table that is not partitioned, or one partition.
class ApplyTarget {
 public:
  ApplyTarget(const Catalog& catalog, const Table& table, const std::vector<int>& identity_indexes)
      : table_(table), statement_(catalog), finder_(table, identity_indexes) {}

  Status CompileRules(std::span<const int> source_indexes,
                      const ExecutionEnvironment& environment) {
    StatementBuilder& builder = statement_.GetBuilder();
    RETURN_IF_ERROR(CheckPrimaryKeyIsUsable(builder.GetCatalog(), table_));
    std::vector<Assignment> assignments;
    for (int index = 0; index < std::ssize(table_.columns); ++index) {
      assignments.push_back({index});
      if (std::ranges::count(source_indexes, index) > 0) continue;
      ASSIGN_OR_RETURN(Expression* const value, MakeDefaultValue(builder, table_.columns[index]));
      defaults_.push_back({index, value});
    }
    ASSIGN_OR_RETURN(rules_, GetWriteRules(builder, table_));
    RETURN_IF_ERROR(statement_.Start(environment));
    writer_.emplace(statement_.GetExecution(), *rules_,
                    std::span<const ReferentialTrigger* const>(), assignments);
    return {};
  }

  const Table& GetTable() const { return table_; }
  RowFinder& GetFinder() { return finder_; }

  // Returns false if the catalog has changed.
  Result<bool> LockTable(ApplySession& session) {
    if (std::exchange(transaction_number_, session.GetTransactionNumber()) ==
        session.GetTransactionNumber())
      return true;
    statement_.GetExecution().End();
    statement_.GetExecution().Begin(session.GetContext().GetEnvironment(), {});
    return session.LockTable(table_.id, TableLockMode::kRowExclusive);
  }

  // A row that moves from another partition keeps the values of its local columns.
  Status InsertRow(ApplySession& session, std::span<Value> row, bool is_moved = false) {
    return RunWrite(session, [&](Evaluator& evaluator) -> Status {
      for (const Assignment& assignment : defaults_) {
        if (!is_moved)
          RETURN_IF_ERROR(evaluator.Evaluate(*assignment.value, row[assignment.column_index]));
      }
      RETURN_IF_ERROR(CompleteAndCheckRow(*rules_, row, evaluator));
      return writer_->Insert(row);
    });
  }

  Status UpdateFoundRow(ApplySession& session, std::span<Value> row) {
    return RunWrite(session, [&](Evaluator& evaluator) -> Status {
      RETURN_IF_ERROR(CompleteAndCheckRow(*rules_, row, evaluator));
      if (writer_->ChangesKey(finder_.GetRow(), row))
        RETURN_IF_ERROR(writer_->LockForWrite(finder_.GetKey(), RowLockMode::kUpdate));
      return writer_->Update(finder_.GetKey(), finder_.GetRow(), row);
    });
  }

  Status DeleteFoundRow(ApplySession& session, const Table* destination = nullptr) {
    return RunWrite(session, [&](Evaluator&) -> Status {
      if (destination == nullptr) return writer_->Delete(finder_.GetKey(), finder_.GetRow());
      RETURN_IF_ERROR(writer_->LockForWrite(finder_.GetKey(), RowLockMode::kUpdate));
      return writer_->DeleteMovedRow(finder_.GetKey(), finder_.GetRow(), *destination);
    });
  }

 private:
  template <typename Function>
  Status RunWrite(ApplySession& session, const Function& write) {
    if (statement_.GetBuilder().GetStatement().routine_calls.empty())
      return write(statement_.BeginRow());
    return session.RunAsOwner(table_, [&] { return write(statement_.BeginRow()); });
  }

  const Table& table_;
  InternalStatement statement_;
  RowFinder finder_;
  const WriteRules* rules_ = nullptr;
  std::vector<Assignment> defaults_;  // Of the columns that the source does not send.
  std::optional<TableWriter> writer_;
  uint64_t transaction_number_ = 0;  // Of the last table lock.
};

namespace {

Status CheckTableHasNoReplicaTrigger(const Table& table) {
  for (const Trigger& trigger : table.triggers) {
    if (!trigger.is_row_level || (trigger.firing_mode != 'A' && trigger.firing_mode != 'R'))
      continue;
    return MakeUnsupportedError(fmt::format(
        "firing the ALWAYS or REPLICA trigger \"{}\" of table \"{}\"", trigger.name, table.name));
  }
  return {};
}

}  // namespace

// Valid for one catalog version.
class TableApplier::CompiledTable {
 public:
  enum class Outcome : uint8_t { kApplied, kIncomplete, kCatalogChanged };

  CompiledTable(ApplySession& session, const Table& table)
      : session_(session),
        catalog_(session.GetCatalog()),
        table_(table),
        evaluation_(session.GetContext().GetEvaluationContext()),
        old_row_(table.columns.size()),
        new_row_(table.columns.size()) {
    evaluation_.arena = &arena_;
  }

  bool IsCurrent() const { return catalog_ == session_.GetCatalog(); }

  Status MapColumns(std::span<const SourceColumn> columns) {
    for (const SourceColumn& column : columns) {
      ASSIGN_OR_RETURN(const int index, table_.ResolveColumn(column.name));
      if (table_.columns[index].is_generated) {
        return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                         "column \"{}\" of table \"{}\" is generated, but the source sends it",
                         column.name, table_.name);
      }
      source_indexes_.push_back(index);
      if (column.is_identity) identity_indexes_.push_back(index);
    }
    return {};
  }

  // Writes nothing unless it returns kApplied.
  Result<Outcome> ApplyChange(const SourceChange& change, ApplyMode mode) {
    arena_.Reset();
    RETURN_IF_ERROR(ParseRow(change.old_row, old_row_));
    RETURN_IF_ERROR(ParseRow(change.new_row, new_row_));
    const bool is_complete = std::ranges::none_of(change.new_row, &SourceField::is_omitted);
    const bool is_insert = change.type == ChangeType::kInsert;
    const bool is_delete = change.type == ChangeType::kDelete;
    if (is_insert && !is_complete) {
      return MakeError(StatusCode::kDataException,
                       "the source has omitted a value of a new row of table \"{}\"", table_.name)
          .WithHint(
              "A table with large values whose rows can enter a row filter needs REPLICA IDENTITY "
              "FULL.");
    }
    if (is_insert && mode != ApplyMode::kResumedCopy) return WriteNewRow(nullptr);

    const RowView identity = change.old_row.empty() ? new_row_ : old_row_;
    ASSIGN_OR_RETURN(
        ApplyTarget* const target,
        LockOldRow(
            identity,
            {.mode = is_delete || is_insert ? RowLockMode::kUpdate : RowLockMode::kNoKeyUpdate,
             .lock_absent_key = is_insert,  // The insert then needs no second lookup.
             .check_snapshot = false}));
    if (!IsCurrent()) return Outcome::kCatalogChanged;
    if (target == nullptr) {
      if (mode == ApplyMode::kExact)
        return MakeConflictError(StatusCode::kNoDataFound,
                                 is_delete ? "lacks the row to delete" : "lacks the row to update",
                                 identity);
      if (!is_delete && is_complete) return WriteNewRow(nullptr);
      return is_delete || change.old_row.empty() ? Outcome::kApplied : Outcome::kIncomplete;
    }
    const RowView local_row = target->GetFinder().GetRow();
    if (is_insert) {
      if (HaveIdenticalColumns(local_row, new_row_, source_indexes_)) return Outcome::kApplied;
      return MakeConflictError(StatusCode::kUniqueViolation,
                               "has another row with the key of a copied row", identity);
    }
    if (is_delete) {
      RETURN_IF_ERROR(target->DeleteFoundRow(session_));
      return Outcome::kApplied;
    }
    for (size_t index = 0; index < local_row.size(); ++index)
      old_row_[index] = table_.columns[index].is_dropped ? Value() : local_row[index];
    for (size_t index = 0; index < source_indexes_.size(); ++index) {
      if (!change.new_row[index].is_omitted)
        old_row_[source_indexes_[index]] = new_row_[source_indexes_[index]];
    }
    new_row_.swap(old_row_);
    return WriteNewRow(target);
  }

 private:
  Status ParseRow(std::span<const SourceField> fields, std::span<Value> row) {
    for (size_t index = 0; index < fields.size(); ++index) {
      const Column& column = table_.columns[source_indexes_[index]];
      const SourceField& field = fields[index];
      Value& value = row[source_indexes_[index]] = Value();
      if (field.is_null || field.is_omitted) continue;
      const auto parse_field = [&] {
        RETURN_IF_ERROR(ValidateUtf8(field.text));
        return ParseText(evaluation_, column.type, field.text, value);
      };
      // The check of a domain can call a function.
      const bool can_have_domain =
          column.type.descriptor && column.type.descriptor->kind != TypeKind::kEnum;
      Status status = can_have_domain ? session_.RunAsOwner(table_, parse_field) : parse_field();
      if (!status.IsOk())
        return std::move(status).WithDetail(fmt::format(
            "The value is for column \"{}\" of table \"{}\".", column.name, table_.name));
    }
    return {};
  }

  // Returns null if the catalog has changed.
  Result<ApplyTarget*> LockTarget(const Table& table) {
    std::unique_ptr<ApplyTarget>& target = targets_[table.id];
    if (!target) {
      RETURN_IF_ERROR(CheckTableHasNoReplicaTrigger(table));
      target = std::make_unique<ApplyTarget>(*catalog_, table, identity_indexes_);
      RETURN_IF_ERROR(
          target->CompileRules(source_indexes_, session_.GetContext().GetEnvironment()));
    }
    ASSIGN_OR_RETURN(const bool is_current, target->LockTable(session_));
    return is_current ? target.get() : nullptr;
  }

  // Returns the table or partition that would store `row`, or null.
  const Table* RouteRow(RowView row) const {
    if (table_.partition_column_index < 0) return &table_;
    const ObjectId parent_id = table_.IsPartition() ? table_.partition_bound.parent_id : table_.id;
    const Table* partition =
        catalog_->GetPartitions(parent_id).FindByValue(row[table_.partition_column_index]);
    return table_.IsPartitioned() || partition == &table_ ? partition : nullptr;
  }

  // Returns null if there is no such row, or if the catalog has changed.
  Result<ApplyTarget*> LockOldRow(RowView identity, const RowLockRequest& request) {
    if (identity_indexes_.empty()) {
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "the source of table \"{}\" has no replica identity", table_.name);
    }
    absl::InlinedVector<const Table*, 1> candidates;
    if (table_.IsPartitioned() &&
        std::ranges::count(identity_indexes_, table_.partition_column_index) == 0) {
      std::ranges::copy(catalog_->GetPartitions(table_.id).ListAll(),
                        std::back_inserter(candidates));
    } else if (const Table* table = table_.IsPartitioned() ? RouteRow(identity) : &table_) {
      candidates.push_back(table);
    }
    for (const Table* table : candidates) {
      ASSIGN_OR_RETURN(ApplyTarget* const target, LockTarget(*table));
      if (target == nullptr) break;
      ASSIGN_OR_RETURN(const bool is_found,
                       target->GetFinder().LockRow(session_.GetStatement(), identity, request));
      if (is_found) return target;
    }
    return nullptr;
  }

  // Inserts new_row_, or replaces the row that `old_target` has found.
  Result<Outcome> WriteNewRow(ApplyTarget* old_target) {
    const Table* table = RouteRow(new_row_);
    if (table == nullptr)
      return MakeConflictError(StatusCode::kCheckViolation, "has no partition for a row", new_row_);
    ASSIGN_OR_RETURN(ApplyTarget* const target, LockTarget(*table));
    if (target == nullptr) return Outcome::kCatalogChanged;
    if (old_target != nullptr && old_target != target)
      RETURN_IF_ERROR(old_target->DeleteFoundRow(session_, table));
    RETURN_IF_ERROR(old_target == target
                        ? target->UpdateFoundRow(session_, new_row_)
                        : target->InsertRow(session_, new_row_, old_target != nullptr));
    return Outcome::kApplied;
  }

  Status MakeConflictError(StatusCode code, std::string_view cause, RowView row) const {
    std::vector<Value> values;
    std::ranges::transform(identity_indexes_, std::back_inserter(values),
                           [&](int index) { return row[index]; });
    return MakeError(code, "table \"{}\" {}", table_.name, cause)
        .WithDetail(FormatKey(table_, identity_indexes_, values, evaluation_) + '.');
  }

  ApplySession& session_;
  const std::shared_ptr<const Catalog> catalog_;
  const Table& table_;
  std::vector<int> source_indexes_;  // The local column of each source column.
  std::vector<int> identity_indexes_;
  absl::flat_hash_map<ObjectId, std::unique_ptr<ApplyTarget>> targets_;
  Arena arena_;
  EvaluationContext evaluation_;
  std::vector<Value> old_row_;
  std::vector<Value> new_row_;
};

TableApplier::TableApplier(ApplySession& session, ObjectId table_id,
                           std::vector<SourceColumn> columns)
    : session_(session), table_id_(table_id), columns_(std::move(columns)) {}

TableApplier::~TableApplier() = default;

void TableApplier::DiscardCompiledTable() { compiled_table_.reset(); }

Result<bool> TableApplier::ApplyChange(SourceChange& change, ApplyMode mode) {
  const bool is_delete = change.type == ChangeType::kDelete;
  if ((is_delete ? change.old_row : change.new_row).size() != columns_.size() ||
      (!change.old_row.empty() && change.old_row.size() != columns_.size())) {
    return MakeError(StatusCode::kProtocolViolation,
                     "expected a row with {} values from the source", columns_.size());
  }
  for (size_t index = 0; !is_delete && index < change.old_row.size(); ++index) {
    if (change.new_row[index].is_omitted && columns_[index].is_identity)
      change.new_row[index] = change.old_row[index];
  }
  RETURN_IF_ERROR(session_.GetStatement().CheckInterrupts());
  if (const uint64_t number = session_.GetTransactionNumber();
      std::exchange(locked_transaction_number_, number) != number)
    RETURN_IF_ERROR(session_.LockTable(table_id_, TableLockMode::kRowExclusive).GetStatus());
  while (true) {
    if (!compiled_table_ || !compiled_table_->IsCurrent()) {
      ASSIGN_OR_RETURN(const Table* table, session_.GetTable(table_id_));
      RETURN_IF_ERROR(CheckTableIsNotBeingCopied(*session_.GetCatalog(), *table,
                                                 session_.GetSubscription().id));
      compiled_table_ = std::make_unique<CompiledTable>(session_, *table);
      RETURN_IF_ERROR(compiled_table_->MapColumns(columns_));
    }
    ASSIGN_OR_RETURN(const auto outcome, compiled_table_->ApplyChange(change, mode));
    if (outcome != CompiledTable::Outcome::kCatalogChanged)
      return outcome == CompiledTable::Outcome::kApplied;
  }
}

}  // namespace tallydb::sql
