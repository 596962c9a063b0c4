#include "sql/executor/operators/operators.h"
#include "sql/executor/operators/row_sorter.h"

namespace tallydb::sql {
namespace {

class Sort final : public BasicOperator<SortPlan> {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    evaluator_.ResetArena(arena_);
    ASSIGN_OR_RETURN(const RowLimits limits, EvaluateRowLimits(node_.bound, evaluator_));
    RETURN_IF_ERROR(input_->Open());
    return sorter_.Sort(*input_, limits.offset + limits.limit);
  }

  Result<bool> Next() override { return sorter_.ReadNext(); }

  void Close() override {
    sorter_.Clear();
    BasicOperator::Close();
  }

 private:
  RowSorter sorter_{node_, execution_};
};

}  // namespace

OperatorPointer CreateSort(const PlanNode& node, Execution& execution) {
  return std::make_unique<Sort>(node, execution);
}

}  // namespace tallydb::sql
