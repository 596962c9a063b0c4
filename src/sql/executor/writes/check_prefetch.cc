#include "sql/executor/writes/check_prefetch.h"

#include "base/coding.h"
#include "sql/analyzer/properties.h"
#include "sql/types/row_codec.h"
#include "transaction/errors.h"

namespace tallydb::sql {
namespace {

void AddIndexKey(const Index& index, RowView row, KeyPrefetcher& prefetcher) {
  std::string key;
  if (index.is_unique && !index.HasExpression() && index.predicate.empty() &&
      EncodeIndexColumns(index, row, key)) {
    prefetcher.AddKey(key);
  }
}

Status AddParentKey(const ReferentialTrigger& trigger, std::string_view encoded_values,
                    KeyPrefetcher& prefetcher) {
  const Table& parent = *trigger.parent_table;
  const ForeignKey& key = *trigger.foreign_key;
  if (!trigger.IsOnChild() || encoded_values.empty() || parent.IsPartitioned()) return {};
  std::vector<Value> values(key.column_indexes.size());
  RETURN_IF_ERROR(DecodeRow(encoded_values, values).GetStatus());
  std::vector<Value> parent_row(parent.columns.size());
  for (size_t index = 0; index < values.size(); ++index)
    parent_row[key.parent_column_indexes[index]] = values[index];
  for (const Index* index : parent.ListIndexes()) {
    if (index->id == key.parent_index_id) AddIndexKey(*index, parent_row, prefetcher);
  }
  return {};
}

}  // namespace

void AddUniqueKeys(const Table& table, RowView row, KeyPrefetcher& prefetcher) {
  for (const Index* index : table.ListIndexes()) AddIndexKey(*index, row, prefetcher);
}

// A stable routine can raise a notice. The keys of a partitioned table depend on the partition,
// whose selection takes a lock.
bool CanComputeRowsAhead(const AnalyzedStatement& statement, const Query& query) {
  const Modification& modification = *query.modification;
  return !statement.calls_volatile_function && statement.routine_calls.empty() &&
         !modification.target->table->IsPartitioned() && CanChoosePlanByCost(query) &&
         std::ranges::all_of(modification.inserted_values, CanRepeat);
}

InsertedRowBatch::InsertedRowBatch(const Table& table, RowView row,
                                   absl::FunctionRef<Result<bool>()> compute_row,
                                   KeyPrefetcher& prefetcher) {
  constexpr size_t kMaximumSizeBytes = 64 << 10;
  for (size_t size_bytes = 0;
       size_bytes < kMaximumSizeBytes && rows_.size() < KeyPrefetcher::kMaximumKeyCount / 2;) {
    last_result_ = compute_row();
    if (!last_result_.IsOk() || !*last_result_) break;
    std::string encoded_row;
    if (Status status = TryAppendRow(encoded_row, row); !status.IsOk()) {
      last_result_ = std::move(status);
      break;
    }
    size_bytes += rows_.emplace_back(std::move(encoded_row)).size();
    AddUniqueKeys(table, row, prefetcher);
  }
  // The earlier rows could wait for a lock.
  if (!last_result_.IsOk() && IsInterrupt(last_result_.GetStatus())) rows_.clear();
}

Result<bool> InsertedRowBatch::ReadNextRow(std::span<Value> row) {
  if (next_row_index_ == rows_.size()) return last_result_;
  RETURN_IF_ERROR(DecodeRow(rows_[next_row_index_++], row).GetStatus());
  return true;
}

Status ParentKeyReader::AddParentKeys(size_t event_index, KeyPrefetcher& prefetcher) {
  if (event_index < read_event_count_) return {};
  for (Record event; read_event_count_ < event_index + KeyPrefetcher::kMaximumKeyCount;) {
    ASSIGN_OR_RETURN(const bool has_event, reader_.ReadNext(event));
    if (!has_event) break;
    ByteReader payload(event.payload);
    const size_t trigger_index = payload.ReadVarint();
    if (read_event_count_++ < event_index || trigger_index >= statement_.triggers.size()) continue;
    RETURN_IF_ERROR(
        AddParentKey(statement_.triggers[trigger_index], payload.GetRemaining(), prefetcher));
  }
  return {};
}

}  // namespace tallydb::sql
