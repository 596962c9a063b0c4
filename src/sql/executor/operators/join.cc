#include "base/test_thresholds.h"
#include "sql/executor/operators/operators.h"
#include "sql/executor/operators/row_sorter.h"

namespace tallydb::sql {
namespace {

class Join final : public BasicOperator<JoinPlan> {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    has_outer_row_ = false;
    sorted_outer_rows_.reset();
    outer_row_count_ = 0;
    return input_->Open();
  }

  Result<bool> Next() override {
    while (true) {
      const bool is_first_match = !has_outer_row_;
      if (!has_outer_row_) {
        ASSIGN_OR_RETURN(has_outer_row_, AdvanceOuter());
        if (!has_outer_row_) return false;
        RETURN_IF_ERROR(inner_.Open());
      }
      ASSIGN_OR_RETURN(const bool has_inner_row, inner_.Next());
      if (has_inner_row) return true;
      has_outer_row_ = false;
      if (is_first_match && node_.is_left_join) {
        for (const SlotIndex slot : node_.nullable_slots) evaluator_.GetSlot(slot) = {};
        return true;
      }
    }
  }

  void Close() override { sorted_outer_rows_.reset(); }

 private:
  // A query with a small LIMIT ends before it would pay for the sort.
  static inline const uint64_t kUnsortedRowCount = SelectThreshold(1000, 3);

  // In key order, lookups read each block of a spilled inner side once, as a merge join does.
  Result<bool> AdvanceOuter() {
    if (++outer_row_count_ == kUnsortedRowCount && !node_.outer_sort.keys.empty() &&
        inner_.HasSpilledLookup()) {
      sorted_outer_rows_ = std::make_unique<RowSorter>(node_.outer_sort, execution_);
      RETURN_IF_ERROR(sorted_outer_rows_->Sort(*input_));
    }
    return sorted_outer_rows_ != nullptr ? sorted_outer_rows_->ReadNext() : input_->Next();
  }

  Operator& inner_ = execution_.CreateOperator(*input_nodes_[1]);
  bool has_outer_row_ = false;
  uint64_t outer_row_count_ = 0;
  std::unique_ptr<RowSorter> sorted_outer_rows_;
};

}  // namespace

OperatorPointer CreateJoin(const PlanNode& node, Execution& execution) {
  return std::make_unique<Join>(node, execution);
}

}  // namespace tallydb::sql
