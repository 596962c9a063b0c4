#include "sql/executor/operators/window_aggregate.h"

#include "sql/analyzer/properties.h"
#include "sql/executor/operators/aggregate_steps.h"
#include "sql/executor/operators/operators.h"
#include "sql/types/numeric.h"

namespace tallydb::sql {
namespace {

bool IsContiguous(const WindowFrame& frame) { return frame[1].GetSize() + frame[2].GetSize() == 0; }

}  // namespace

void WindowAggregate::Reset() {
  added_rows_.Reset();
  removed_rows_.Reset();
  arena_.Reset();
  frame_.reset();
  state_ = {};
  TrimBuffer(state_.bytes);
}

void WindowAggregate::ClearState() {
  state_ = {};
  can_remove_ = call_.function.remove != nullptr;
  numeric_scale_.reset();
}

Result<bool> WindowAggregate::ReadInput(WindowPartition::Cursor& cursor, int64_t row_index) {
  RETURN_IF_ERROR(cursor.LoadRow(row_index));
  evaluator_.ResetArena(arena_);
  return EvaluateAggregateInput(call_, evaluator_, arguments_);
}

Status WindowAggregate::AddRows(RowRange rows) {
  for (int64_t row_index = rows.begin; row_index < rows.end; ++row_index) {
    ASSIGN_OR_RETURN(const bool is_input, ReadInput(added_rows_, row_index));
    if (!is_input) continue;
    if (can_remove_ && call_.result_type.id == TypeId::kNumeric &&
        arguments_[0].GetType() == TypeId::kNumeric) {
      const int scale = GetNumericScale(arguments_[0]);
      can_remove_ =
          IsFinite(GetNumericKind(arguments_[0])) && scale == numeric_scale_.value_or(scale);
      numeric_scale_ = scale;
    }
    RETURN_IF_ERROR(AdvanceAggregate(call_, evaluator_, arguments_, state_));
  }
  return {};
}

Status WindowAggregate::RemoveRows(RowRange rows) {
  for (int64_t row_index = rows.begin; row_index < rows.end; ++row_index) {
    ASSIGN_OR_RETURN(const bool is_input, ReadInput(removed_rows_, row_index));
    if (is_input)
      RETURN_IF_ERROR(call_.function.remove(evaluator_.GetContext(), arguments_, state_));
  }
  return {};
}

Status WindowAggregate::MoveState(const WindowFrame& frame) {
  if (frame_ && IsContiguous(*frame_) && IsContiguous(frame)) {
    const RowRange removed{(*frame_)[0].begin, frame[0].begin};
    const RowRange added{(*frame_)[0].end, frame[0].end};
    const bool is_advance =
        removed.begin <= removed.end && removed.end <= added.begin && added.begin <= added.end;
    if (is_advance && (removed.GetSize() == 0 || (can_remove_ && HasImmutableInput(call_)))) {
      RETURN_IF_ERROR(RemoveRows(removed));
      if (removed.GetSize() > 0 && state_.row_count == 0) ClearState();
      return AddRows(added);
    }
  }
  ClearState();
  for (const RowRange rows : frame) RETURN_IF_ERROR(AddRows(rows));
  return {};
}

Result<Value> WindowAggregate::Compute(const WindowFrame& frame) {
  if (frame == frame_) return result_;
  RETURN_IF_ERROR(MoveState(frame));
  frame_ = frame;
  evaluator_.ResetArena(arena_);
  result_ = {};
  RETURN_IF_ERROR(FinishAggregate(call_, evaluator_, state_, result_));
  return result_;
}

}  // namespace tallydb::sql
