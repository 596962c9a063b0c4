#pragma once

#include <optional>
#include <vector>

#include "sql/executor/operators/window_frame.h"

namespace tallydb::sql {

// Computes an aggregate over successive frames. It adds the rows that enter the frame, and removes
// those that leave it or, if the function cannot do that exactly, starts again.
class WindowAggregate {
 public:
  // All arguments outlive this object's use.
  WindowAggregate(const AggregateCall& call, const WindowPartition& partition, Evaluator& evaluator)
      : call_(call), evaluator_(evaluator), added_rows_(partition), removed_rows_(partition) {}

  // Call after the partition has changed.
  void Reset();
  // Overwrites the slots of the partition. The result is valid until the next call.
  Result<Value> Compute(const WindowFrame& frame);

 private:
  void ClearState();
  // Sets arguments_. Returns false if the aggregate skips the row.
  Result<bool> ReadInput(WindowPartition::Cursor& cursor, int64_t row_index);
  Status AddRows(RowRange rows);
  Status RemoveRows(RowRange rows);
  Status MoveState(const WindowFrame& frame);

  const AggregateCall& call_;
  Evaluator& evaluator_;
  WindowPartition::Cursor added_rows_;
  WindowPartition::Cursor removed_rows_;
  std::vector<Value> arguments_ = std::vector<Value>(call_.arguments.size());
  Arena arena_;
  std::optional<WindowFrame> frame_;  // The rows of state_ and result_.
  AggregateState state_;
  Value result_;
  bool can_remove_ = false;
  std::optional<int> numeric_scale_;  // Of the first numeric in state_.
};

}  // namespace tallydb::sql
