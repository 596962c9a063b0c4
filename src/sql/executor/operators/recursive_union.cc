#include <absl/container/flat_hash_set.h>

#include "sql/executor/operators/operators.h"
#include "sql/types/row_codec.h"

namespace tallydb::sql {
namespace {

class RecursiveUnion final : public BasicOperator<RecursiveUnionPlan> {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    Close();
    next_rows_ = std::make_unique<RecordStore>(execution_.GetEnvironment());
    current_input_ = input_;
    return input_->Open();
  }

  Result<bool> Next() override {
    while (true) {
      ASSIGN_OR_RETURN(const bool has_row, current_input_->Next());
      if (!has_row) {
        if (next_rows_->IsEmpty()) return false;
        RETURN_IF_ERROR(StartIteration());
        continue;
      }
      if (node_.source->is_distinct) {
        ASSIGN_OR_RETURN(const bool is_new, RecordRow());
        if (!is_new) continue;
      }
      buffer_.clear();
      RETURN_IF_ERROR(TryAppendRow(buffer_, row_));
      RETURN_IF_ERROR(next_rows_->Append({{}, buffer_}));
      return true;
    }
  }

  void Close() override {
    next_rows_.reset();
    seen_rows_.clear();
    reservation_.Release();
    TrimBuffer(buffer_);
    BasicOperator::Close();
  }

 private:
  Status StartIteration() {
    const CommonTable& table = *node_.source->recursive_table;
    execution_.GetWorkingRows(table) =
        std::exchange(next_rows_, std::make_unique<RecordStore>(execution_.GetEnvironment()));
    evaluator_.GetSlot(*table.iteration_slot) = Value::MakeInt8(++iteration_count_);
    current_input_ = &recursive_input_;
    return current_input_->Open();
  }

  // Returns false if the current row was produced before.
  Result<bool> RecordRow() {
    RETURN_IF_ERROR(CheckRecordPartSize(SumValueSizes(row_)));
    buffer_.clear();
    for (const Value& value : row_) AppendKeyValue(buffer_, value);
    if (seen_rows_.contains(buffer_)) return false;
    seen_rows_.insert(arena_.CopyBytes(buffer_));
    const size_t size_bytes =
        arena_.GetSizeBytes() + seen_rows_.capacity() * sizeof(std::string_view);
    if (reservation_.TryGrowTo(*execution_.GetEnvironment().memory_budget, size_bytes)) return true;
    return MakeError(StatusCode::kOutOfMemory,
                     "recursive UNION exceeds its share of memory_budget_mb after {} distinct rows",
                     seen_rows_.size());
  }

  Operator& recursive_input_ = execution_.CreateOperator(*input_nodes_[1]);
  const std::span<Value> row_ = evaluator_.GetSlots(node_.source->columns);
  Operator* current_input_ = nullptr;
  int64_t iteration_count_ = 0;  // Never reset, so no two iterations have the same number.
  std::unique_ptr<RecordStore> next_rows_;
  absl::flat_hash_set<std::string_view> seen_rows_;  // The bytes are in arena_.
  MemoryReservation reservation_;
  std::string buffer_;
};

}  // namespace

OperatorPointer CreateRecursiveUnion(const PlanNode& node, Execution& execution) {
  return std::make_unique<RecursiveUnion>(node, execution);
}

}  // namespace tallydb::sql
