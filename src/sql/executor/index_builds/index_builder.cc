#include "sql/executor/index_builds/index_builder.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "sql/analyzer/write_rules.h"
#include "sql/catalog/transaction_catalog.h"
#include "sql/executor/probed_statistics.h"
#include "sql/executor/writes/constraint_checks.h"
#include "transaction/engine_reads.h"

namespace tallydb::sql {
namespace {

Status MakeDuplicatedKeyError(const Table& table, const Index& index, const TableWriter& writer,
                              RowView row) {
  return NameConstraint(MakeError(StatusCode::kUniqueViolation,
                                  "could not create unique index \"{}\"", index.name),
                        table, index.name)
      .WithDetail(writer.DescribeKey(index, row, "is duplicated"));
}

}  // namespace

Table CopyWithOnlyIndex(const Table& table, const Index& index) {
  Table copy{.name = table.name,
             .keyspace = table.keyspace,
             .columns = table.columns,
             .indexes = {index},
             .access = table.access,
             .schema_name = table.schema_name,
             .has_widened_columns = table.has_widened_columns,
             .row_layout = table.row_layout};
  // For CheckPartitionOwner.
  copy.partition_bound.parent_id = table.partition_bound.parent_id;
  return copy;
}

IndexBuilder::IndexBuilder(const Catalog& catalog, const Table& table, const Index& index)
    : statement_(catalog), table_(CopyWithOnlyIndex(table, index)), row_(table.columns.size()) {
  table_.indexes[0].is_unmaintained = false;
}

Status IndexBuilder::Start(const ExecutionEnvironment& environment) {
  ASSIGN_OR_RETURN(rules_, GetWriteRules(statement_.GetBuilder(), table_));
  RETURN_IF_ERROR(statement_.Start(environment));
  writer_.emplace(statement_.GetExecution(), *rules_);
  return {};
}

bool IndexBuilder::ReadsColumn(int column_index) const {
  const SlotIndex slot = rules_->row_slots.begin + column_index;
  const auto reads_slot = [&](const Expression* value) {
    return value != nullptr && ReadsSlotIn(*value, {slot, slot + 1});
  };
  return GetIndex().HasColumn(column_index) || reads_slot(rules_->indexes[0].predicate) ||
         std::ranges::any_of(rules_->indexes[0].keys, reads_slot);
}

Status IndexBuilder::VisitEntries(std::string_view row_key, std::string_view stored_row,
                                  absl::FunctionRef<Status(const IndexEntry&)> visit) {
  statement_.BeginRow();
  RETURN_IF_ERROR(DecodeTableRow(table_, stored_row, row_));
  return writer_->VisitEntries(GetIndex(), row_, row_key, visit);
}

Status IndexBuilder::LoadEntries(ReadScope scope, CommandProgress& progress) {
  StatementScope& statement = GetStatement();
  ProbedStatistics statistics(statement, statement_.GetExecution().GetEnvironment().catalog->Get());
  const double estimated_row_count =
      statistics.MeasureScan(table_, {}, statement_.BeginRow()).entry_count;
  RETURN_IF_ERROR(statistics.GetStatus());
  progress.BeginPhase("building index: scanning table", static_cast<uint64_t>(estimated_row_count));
  SortedLoad load(statement, GetIndex().keyspace, GetIndex().is_unique,
                  *statement_.GetExecution().GetEnvironment().memory_budget);
  const auto add_entry = [&](const IndexEntry& entry) {
    return load.AddRow(entry.key, entry.value);
  };
  ASSIGN_OR_RETURN(const auto cursor, statement.Scan(MakeKeyspaceRange(table_.keyspace),
                                                     ScanDirection::kForward, scope));
  while (true) {
    ASSIGN_OR_RETURN(const bool has_row, cursor->Advance());
    if (!has_row) break;
    RETURN_IF_ERROR(VisitEntries(cursor->GetKey(), cursor->GetValue(), add_entry));
    progress.AddRow();
  }
  progress.BeginPhase("building index: loading tuples in tree");
  return FinishSortedLoad(load, table_, *writer_, statement, scope);
}

Result<std::vector<IndexEntry>> IndexBuilder::ListEntries(std::string_view row_key,
                                                          std::string_view stored_row) {
  std::vector<IndexEntry> entries;
  RETURN_IF_ERROR(VisitEntries(row_key, stored_row, [&](const IndexEntry& entry) {
    entries.push_back(entry);
    return MakeOkStatus();
  }));
  return entries;
}

Result<std::vector<IndexEntry>> IndexBuilder::ReadEntries(const EngineSnapshot& snapshot,
                                                          std::string_view row_key) {
  ASSIGN_OR_RETURN(const bool has_row, ReadEngineRow(snapshot, row_key, stored_row_));
  if (!has_row) return std::vector<IndexEntry>();
  return ListEntries(row_key, stored_row_);
}

Status IndexBuilder::MakeDuplicateError() const {
  return MakeDuplicatedKeyError(table_, GetIndex(), *writer_, row_);
}

size_t SumKeyHashes(std::span<const IndexEntry> entries) {
  size_t hash_sum = 0;
  for (const IndexEntry& entry : entries) hash_sum += absl::HashOf(std::string_view(entry.key));
  return hash_sum;
}

Result<bool> CompareCommittedKeys(IndexBuilder& builder, const LatestState& state) {
  const auto scan_keyspace = [&](KeyspaceId keyspace) {
    return builder.GetStatement().Scan(MakeKeyspaceRange(keyspace), ScanDirection::kForward,
                                       ReadScope::kLatest, &state);
  };
  size_t hash_sum = 0;
  ASSIGN_OR_RETURN(const auto rows, scan_keyspace(builder.GetTable().keyspace));
  while (true) {
    ASSIGN_OR_RETURN(const bool has_row, rows->Advance());
    if (!has_row) break;
    ASSIGN_OR_RETURN(const auto entries, builder.ListEntries(rows->GetKey(), rows->GetValue()));
    hash_sum += SumKeyHashes(entries);
  }
  ASSIGN_OR_RETURN(const auto entries, scan_keyspace(builder.GetIndex().keyspace));
  while (true) {
    ASSIGN_OR_RETURN(const bool has_entry, entries->Advance());
    if (!has_entry) return hash_sum == 0;
    hash_sum -= absl::HashOf(entries->GetKey());
  }
}

Status FinishSortedLoad(SortedLoad& load, const Table& table, TableWriter& writer,
                        StatementScope& statement, ReadScope scope) {
  ASSIGN_OR_RETURN(const std::optional<SortedLoad::Row> duplicate, load.Finish());
  if (!duplicate) return {};
  const std::vector<const Index*> indexes = table.ListIndexes();
  const auto index = std::ranges::find(indexes, GetKeyspace(duplicate->key), &Index::keyspace);
  CHECK(index != indexes.end(), "table \"{}\" has a generated key twice", table.name);
  const bool is_secondary = (*index)->keyspace != table.keyspace;
  auto [row_key, stored_row] = *duplicate;
  if (is_secondary) {
    RETURN_IF_ERROR(DecodeRowKey(table, **index, duplicate->key, duplicate->value, row_key));
    RETURN_IF_ERROR(statement.Get(row_key, stored_row, scope).GetStatus());
  }
  std::vector<Value> row(table.columns.size());
  RETURN_IF_ERROR(DecodeTableRow(table, stored_row, row));
  IndexEntry entry;
  if (is_secondary) RETURN_IF_ERROR(writer.ComputeEntry(**index, row, row_key, entry));
  return MakeDuplicatedKeyError(table, **index, writer, row);
}

}  // namespace tallydb::sql
