#include "sql/session/apply/table_applier.h"

#include <absl/container/node_hash_map.h>

#include "sql/executor/writes/constraint_checks.h"
#include "sql/session/apply/row_writer.h"
#include "sql/types/errors.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

// Of one table. Each set of unchanged columns needs its own plan.
constexpr size_t kMaximumWriterCount = 16;

Status CheckTableHasNoReplicaTrigger(const Table& table) {
  for (const Trigger& trigger : table.triggers) {
    if (!trigger.is_row_level || (trigger.firing_mode != 'A' && trigger.firing_mode != 'R'))
      continue;
    return MakeUnsupportedError(fmt::format(
        "firing the ALWAYS or REPLICA trigger \"{}\" of table \"{}\"", trigger.name, table.name));
  }
  return {};
}

Status CheckTableAcceptsChanges(const Catalog& catalog, const Table& table) {
  for (const Table* partition : catalog.GetPartitions(table.id).ListAll())
    RETURN_IF_ERROR(CheckTableHasNoReplicaTrigger(*partition));
  RETURN_IF_ERROR(CheckTableHasNoReplicaTrigger(table));
  if (!catalog.AppliesPolicies(table.access.owner_id, table)) return {};
  return MakeUnsupportedError(
             fmt::format("a subscription to table \"{}\" with forced row-level security",
                         table.name))
      .WithHint("Run ALTER TABLE ... NO FORCE ROW LEVEL SECURITY.");
}

}  // namespace

// Valid for one catalog version.
class TableApplier::CompiledTable {
 public:
  enum class Outcome : uint8_t { kApplied, kIncomplete, kCatalogChanged };

  CompiledTable(ApplySession& session, const Table& table, const IdentityLimits& limits)
      : session_(session),
        catalog_(session.GetCatalog()),
        table_(table),
        limits_(limits),
        // The source sends the default styles and UTC, whatever the settings of this database.
        evaluation_{.arena = &arena_, .session = &session.GetContext()},
        old_row_(table.columns.size()),
        new_row_(table.columns.size()) {}

  bool IsCurrent() const { return catalog_ == session_.GetCatalog(); }
  bool HasLargeRow() const { return has_large_row_; }

  Status MapColumns(std::span<const SourceColumn> columns) {
    for (const SourceColumn& column : columns) {
      ASSIGN_OR_RETURN(const int index, table_.ResolveColumn(column.name));
      if (table_.columns[index].is_generated) {
        return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                         "column \"{}\" of table \"{}\" is generated, but the source sends it",
                         column.name, table_.name);
      }
      source_indexes_.push_back(index);
      if (limits_.unsent_key_inputs.contains(column.name)) key_input_indexes_.push_back(index);
      if (column.is_identity && !limits_.excluded_names.contains(column.name))
        identity_indexes_.push_back(index);
    }
    // The columns that each partition sends select a row only by a local unique key.
    uses_excluded_columns_ = !limits_.excluded_names.empty() && !HasLocalUniqueKey();
    for (size_t field_index = 0; field_index < columns.size(); ++field_index) {
      const int index = source_indexes_[field_index];
      if (std::ranges::count(identity_indexes_, index) > 0) continue;
      (uses_excluded_columns_ && columns[field_index].is_identity ? identity_indexes_
                                                                  : other_indexes_)
          .push_back(index);
    }
    is_identity_unverified_ = limits_.is_key_unverified && !HasLocalUniqueKey();
    return {};
  }

  // Writes nothing unless it returns kApplied.
  Result<Outcome> ApplyChange(const SourceChange& change, ApplyMode mode) {
    Outcome outcome = Outcome::kApplied;
    used_writer_ = nullptr;
    RETURN_IF_ERROR(session_.RunAsOwner(table_, [&]() -> Status {
      ASSIGN_OR_RETURN(outcome, WriteChange(change, mode));
      return {};
    }));
    if (used_writer_ != nullptr) RETURN_IF_ERROR(used_writer_->DeferKeyChecks());
    return outcome;
  }

 private:
  struct CachedWriter {
    CommandKind command;
    std::vector<int> column_indexes;
    std::unique_ptr<RowWriter> writer;
  };

  bool HasLocalUniqueKey() const {
    const Index* index = FindLookupIndex(table_, identity_indexes_);
    return index != nullptr && index->is_unique;
  }

  Result<Outcome> WriteChange(const SourceChange& change, ApplyMode mode) {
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
    if (is_insert && mode != ApplyMode::kResumedCopy) return InsertRow(change);

    const RowView identity = change.old_row.empty() ? new_row_ : old_row_;
    RETURN_IF_ERROR(CheckIdentityIsUsable(change));
    RowLockRequest request{
        .mode = is_delete || is_insert ? RowLockMode::kUpdate : RowLockMode::kNoKeyUpdate,
        .lock_absent_key = is_insert,  // The insert then needs no second lookup.
        .check_snapshot = false};
    for (;; request.mode = RowLockMode::kUpdate) {
      ASSIGN_OR_RETURN(const RowFinder* const old_row, LockOldRow(identity, request));
      if (!IsCurrent()) return Outcome::kCatalogChanged;
      if (old_row == nullptr) break;
      if (is_identity_unverified_) return MakeUnverifiedKeyError(identity);
      if (!limits_.unsent_key_inputs.empty() && !HasEqualKeyInputs(change, old_row->GetRow()))
        return MakeUnsentKeyError(identity);
      if (is_insert) {
        if (HaveEqualText(old_row->GetRow(), new_row_, source_indexes_)) return Outcome::kApplied;
        return MakeConflictError(StatusCode::kUniqueViolation,
                                 "has another row with the key of a copied row", identity);
      }
      ASSIGN_OR_RETURN(
          const bool is_written,
          WriteRow(is_delete ? CommandKind::kDelete : CommandKind::kUpdate, old_row, change));
      if (is_written) return Outcome::kApplied;
    }
    // The update can have changed a column that is not in the identity of its partition.
    if (uses_excluded_columns_ && change.old_row.empty()) return MakePartitionIdentityError();
    if (mode == ApplyMode::kExact)
      return MakeConflictError(StatusCode::kNoDataFound,
                               is_delete ? "lacks the row to delete" : "lacks the row to update",
                               identity);
    if (!is_delete && is_complete) return InsertRow(change);
    return is_delete || change.old_row.empty() ? Outcome::kApplied : Outcome::kIncomplete;
  }

  Status ParseRow(std::span<const SourceField> fields, std::span<Value> row) {
    size_t size_bytes = 0;
    for (size_t index = 0; index < fields.size(); ++index) {
      const Column& column = table_.columns[source_indexes_[index]];
      const SourceField& field = fields[index];
      Value& value = row[source_indexes_[index]] = Value();
      if (field.is_null || field.is_omitted) continue;
      size_bytes += field.text.size();
      Status status = ValidateUtf8(field.text);
      if (status.IsOk()) status = ParseText(evaluation_, column.type, field.text, value);
      if (!status.IsOk())
        return std::move(status).WithDetail(fmt::format(
            "The value is for column \"{}\" of table \"{}\".", column.name, table_.name));
    }
    RecordRowSize(size_bytes);
    return {};
  }

  void RecordRowSize(size_t size_bytes) {
    has_large_row_ |= size_bytes >= kLargeValueSizeBytes;
    session_.RecordBufferedRow(size_bytes);
  }

  Result<Outcome> InsertRow(const SourceChange& change) {
    RETURN_IF_ERROR(WriteRow(CommandKind::kInsert, /*old_row=*/nullptr, change).GetStatus());
    return Outcome::kApplied;
  }

  // As RowWriter::WriteRow, with the values of new_row_.
  Result<bool> WriteRow(CommandKind command, const RowFinder* old_row, const SourceChange& change) {
    written_indexes_.clear();
    values_.clear();
    for (size_t index = 0; index < change.new_row.size(); ++index) {
      // An assignment would check the domain of the stored value again.
      if (command == CommandKind::kUpdate && change.new_row[index].is_unchanged) continue;
      written_indexes_.push_back(source_indexes_[index]);
      values_.push_back(new_row_[source_indexes_[index]]);
    }
    ASSIGN_OR_RETURN(used_writer_, GetWriter(command));
    return used_writer_->WriteRow(old_row, values_);
  }

  // Returns the writer of written_indexes_.
  Result<RowWriter*> GetWriter(CommandKind command) {
    for (const CachedWriter& cached : writers_) {
      if (cached.command == command && cached.column_indexes == written_indexes_)
        return cached.writer.get();
    }
    ASSIGN_OR_RETURN(auto writer,
                     RowWriter::Create(session_, *catalog_, command, table_, written_indexes_));
    if (writers_.size() == kMaximumWriterCount) writers_.erase(writers_.begin());
    writers_.push_back({command, written_indexes_, std::move(writer)});
    return writers_.back().writer.get();
  }

  Status MakePartitionIdentityError() const {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "on the source, the replica identity of a partition lacks columns of that "
                     "of table \"{}\"",
                     table_.name)
        .WithHint(
            "Give each partition the replica identity of its partitioned table, and subscribe "
            "again with empty tables.");
  }

  Status MakeUnsentKeyError(RowView identity) const {
    return MakeConflictError(StatusCode::kObjectNotInPrerequisiteState,
                             "has a key with a generated column on the source, which does not send "
                             "it, so the change can belong to another row",
                             identity)
        .WithHint("Set REPLICA IDENTITY FULL there, and subscribe again with empty tables.");
  }

  Status MakeUnverifiedKeyError(RowView identity) const {
    return MakeConflictError(
               StatusCode::kObjectNotInPrerequisiteState,
               "has no unique key in the replica identity of a change, and the source no longer "
               "shows whether that identity lacks a generated column",
               identity)
        .WithHint(
            "If these columns were the whole key, create a unique index on them, and enable the "
            "subscription. Otherwise subscribe again with empty tables.");
  }

  // Only an update that keeps the key has the values from which the source has computed it.
  bool HasEqualKeyInputs(const SourceChange& change, RowView local_row) const {
    if (!change.old_row.empty() || key_input_indexes_.size() != limits_.unsent_key_inputs.size())
      return false;
    for (size_t index = 0; index < change.new_row.size(); ++index) {
      if (change.new_row[index].is_omitted &&
          std::ranges::count(key_input_indexes_, source_indexes_[index]) > 0)
        return false;
    }
    return HaveEqualText(local_row, new_row_, key_input_indexes_);
  }

  Status CheckIdentityIsUsable(const SourceChange& change) const {
    // An old row has NULL in the columns that it lacks. Without one, a row that has the new values
    // of a key is the updated one, because the source would otherwise have that key twice.
    if (uses_excluded_columns_ &&
        (change.old_row.empty()
             ? limits_.is_full_identity
             : std::ranges::any_of(identity_indexes_, [&](int index) {
                 return old_row_[index].IsNull() &&
                        limits_.excluded_names.contains(table_.columns[index].name);
               })))
      return MakePartitionIdentityError();
    if (!identity_indexes_.empty()) return {};
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the source of table \"{}\" has no replica identity", table_.name);
  }

  // Returns null if there is no such row, or if IsCurrent has become false.
  Result<const RowFinder*> LockOldRow(RowView identity, const RowLockRequest& request) {
    absl::InlinedVector<const Table*, 1> tables;
    if (!table_.IsPartitioned()) {
      tables.push_back(&table_);
    } else if (std::ranges::count(identity_indexes_, table_.partition_column_index) == 0) {
      std::ranges::copy(catalog_->GetPartitions(table_.id).ListAll(), std::back_inserter(tables));
    } else if (const Table* partition = FindPartition(identity)) {
      tables.push_back(partition);
    }
    absl::InlinedVector<RowFinder*, 1> finders;
    for (const Table* table : tables) {
      if (table != &table_) {
        RETURN_IF_ERROR(session_.LockTable(table->id, TableLockMode::kRowExclusive));
        if (!IsCurrent()) return nullptr;
      }
      finders.push_back(&finders_.try_emplace(table->id, *table, identity_indexes_).first->second);
    }
    const Result<RowFinder*> result =
        RowFinder::LockRow(session_.GetStatement(), finders, identity, other_indexes_, request);
    // The source marks only those columns of its key that it sends.
    if (result.GetStatus().GetCode() == StatusCode::kCardinalityViolation) {
      return MakeConflictError(StatusCode::kCardinalityViolation,
                               "has several rows with the replica identity of a changed row",
                               identity)
          .WithHint(
              "Remove the duplicates. If the source does not send a column of its key, such as a "
              "generated one, set REPLICA IDENTITY FULL there, and subscribe again with empty "
              "tables.");
    }
    ASSIGN_OR_RETURN(const RowFinder* const finder, result);
    if (finder == nullptr) return nullptr;
    RecordRowSize(finder->GetRowSizeBytes());
    // Release 0.4.0 stored such rows. The plan would write the keyspaces of two partitions.
    if (table_.IsPartitioned() && FindPartition(finder->GetRow()) != &finder->GetTable()) {
      return MakeConflictError(StatusCode::kDataCorrupted, "has a row in the wrong partition",
                               identity)
          .WithHint("Subscribe again with empty tables.");
    }
    return finder;
  }

  const Table* FindPartition(RowView row) const {
    return catalog_->GetPartitions(table_.id).FindByValue(row[table_.partition_column_index]);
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
  const IdentityLimits& limits_;
  bool uses_excluded_columns_ = false;   // Whether identity_indexes_ has them.
  bool is_identity_unverified_ = false;  // Neither side shows that it selects one row.
  std::vector<int> key_input_indexes_;   // The sent ones of limits_.unsent_key_inputs.
  std::vector<int> source_indexes_;      // The local column of each source column.
  std::vector<int> identity_indexes_;
  std::vector<int> other_indexes_;                    // The remaining source_indexes_.
  absl::node_hash_map<ObjectId, RowFinder> finders_;  // By table or partition.
  std::vector<CachedWriter> writers_;
  RowWriter* used_writer_ = nullptr;  // By the current change.
  bool has_large_row_ = false;
  Arena arena_;
  EvaluationContext evaluation_;
  std::vector<Value> old_row_;
  std::vector<Value> new_row_;
  std::vector<int> written_indexes_;
  std::vector<Value> values_;  // Parallel to written_indexes_.
};

TableApplier::TableApplier(ApplySession& session, ObjectId table_id,
                           std::vector<SourceColumn> columns, IdentityLimits limits)
    : session_(session),
      table_id_(table_id),
      columns_(std::move(columns)),
      limits_(std::move(limits)) {}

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
    // An omitted value is not NULL, which also stands for a column that the old row lacks.
    if (change.new_row[index].is_omitted && !change.old_row[index].is_null) {
      change.new_row[index] = change.old_row[index];
      change.new_row[index].is_unchanged = true;
    }
  }
  RETURN_IF_ERROR(session_.BeginStatement());
  if (const uint64_t number = session_.GetTransactionNumber();
      std::exchange(locked_transaction_number_, number) != number)
    RETURN_IF_ERROR(session_.LockTable(table_id_, TableLockMode::kRowExclusive));
  while (true) {
    if (!compiled_table_ || !compiled_table_->IsCurrent()) {
      ASSIGN_OR_RETURN(const Table* table, session_.GetTable(table_id_));
      RETURN_IF_ERROR(session_.CheckSubscriptionOwner());
      RETURN_IF_ERROR(CheckTableAcceptsChanges(*session_.GetCatalog(), *table));
      compiled_table_ = std::make_unique<CompiledTable>(session_, *table, limits_);
      RETURN_IF_ERROR(compiled_table_->MapColumns(columns_));
    }
    ASSIGN_OR_RETURN(const auto outcome, compiled_table_->ApplyChange(change, mode));
    if (compiled_table_->HasLargeRow()) {
      session_.RecordLargeRow();
      DiscardCompiledTable();  // Frees its copies of the row.
    }
    if (outcome != CompiledTable::Outcome::kCatalogChanged)
      return outcome == CompiledTable::Outcome::kApplied;
  }
}

}  // namespace tallydb::sql
