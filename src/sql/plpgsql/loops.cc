// The part of Interpreter that executes loops.

#include "sql/executor/stored_estimates.h"
#include "sql/plpgsql/assignment.h"
#include "sql/plpgsql/interpreter.h"
#include "sql/routines/prefetched_rows.h"
#include "sql/routines/stored_rows.h"
#include "sql/types/array.h"

namespace tallydb::sql::plpgsql {

Status Interpreter::Execute(const Loop& loop) {
  RETURN_IF_ERROR(CheckStackDepth());
  ASSIGN_OR_RETURN(const bool has_iterated,
                   std::visit([&](const auto& range) { return Iterate(loop, range); }, loop.range));
  if (!std::holds_alternative<WhileRange>(loop.range)) SetFound(has_iterated);
  return {};
}

Result<bool> Interpreter::RunIteration(const Loop& loop) {
  RETURN_IF_ERROR(host_.CheckInterrupts());
  RETURN_IF_ERROR(ExecuteList(loop.body));
  if (flow_ == Flow::kNext) return true;
  if (flow_ == Flow::kReturn || flow_label_ != loop.label) return false;
  return std::exchange(flow_, Flow::kNext) == Flow::kContinue;
}

Result<bool> Interpreter::Iterate(const Loop& loop, const WhileRange& range) {
  for (bool should_continue = true; should_continue;) {
    if (range.condition) {
      const ScopedArenaMark mark(frame_.GetArena());
      ASSIGN_OR_RETURN(const bool is_true, TestCondition(*range.condition));
      if (!is_true) break;
    }
    ASSIGN_OR_RETURN(should_continue, RunIteration(loop));
  }
  return true;
}

Result<bool> Interpreter::Iterate(const Loop& loop, const IntegerRange& range) {
  ASSIGN_OR_RETURN(const Value first, EvaluateNonNull(range.first, TypeId::kInt4,
                                                      "lower bound of FOR loop cannot be null"));
  ASSIGN_OR_RETURN(const Value last, EvaluateNonNull(range.last, TypeId::kInt4,
                                                     "upper bound of FOR loop cannot be null"));
  Value step = Value::MakeInt4(1);
  if (range.step) {
    ASSIGN_OR_RETURN(
        step, EvaluateNonNull(*range.step, TypeId::kInt4, "BY value of FOR loop cannot be null"));
  }
  if (step.GetInteger() <= 0) {
    return Status(StatusCode::kInvalidParameterValue,
                  "BY value of FOR loop must be greater than zero");
  }
  const int64_t direction = range.is_reverse ? -1 : 1;
  const int64_t distance = (last.GetInteger() - first.GetInteger()) * direction;
  for (int64_t offset = 0; offset <= distance; offset += step.GetInteger()) {
    frame_.SetView(range.variable,
                   Value::MakeInteger(TypeId::kInt4, first.GetInteger() + offset * direction));
    ASSIGN_OR_RETURN(const bool should_continue, RunIteration(loop));
    if (!should_continue) break;
  }
  return distance >= 0;
}

Result<bool> Interpreter::Iterate(const Loop& loop, const QueryRange& range) {
  return IterateOverQuery(loop, range.target, range.source);
}

Result<bool> Interpreter::IterateOverQuery(const Loop& loop, const RowTarget& target,
                                           const QuerySource& source) {
  bool has_iterated = false;
  std::shared_ptr<StoredEstimates> estimates;
  const auto iterate = [&](RowSource& rows) -> Status {
    if (!rows.ReturnsRows()) {
      return {StatusCode::kInvalidCursorDefinition, "cannot loop over a query without result rows"};
    }
    const auto prefetched_rows =
        (rows.LocksRows() || rows.CanReadSettings()) && !frame_.CanEndTransaction()
            ? std::make_unique<PrefetchedRows>(host_.GetEnvironment(), rows)
            : nullptr;
    for (bool should_continue = true; should_continue; has_iterated = true) {
      const ScopedArenaMark mark(frame_.GetArena());
      std::span<const Value> row;
      ASSIGN_OR_RETURN(const bool has_row,
                       prefetched_rows ? prefetched_rows->FetchRow(row) : rows.FetchRow(row));
      if (!has_row)
        return has_iterated ? Status() : AssignRow(frame_, target, rows.GetRowType(), {});
      RETURN_IF_ERROR(AssignRow(frame_, target, rows.GetRowType(), row));
      const ScopedPerRowCalls per_row_calls(host_.GetEnvironment(), estimates);
      ASSIGN_OR_RETURN(should_continue, RunIteration(loop));
      rows.RefreshSettings();
    }
    return {};
  };
  if (!loop.can_end_transaction || !CanEndTransaction()) {
    RETURN_IF_ERROR(RunSource(source, iterate, /*can_change_variables=*/true));
    return has_iterated;
  }
  // A nested statement cannot outlive its transaction. A cursor can, and computes no row in
  // advance.
  StoredRows stored_rows(host_.GetEnvironment());
  const ScopedValue writing_loop(is_in_writing_loop_, false);
  std::string cursor_name;
  RETURN_IF_ERROR(VisitSingleQuery(source, [&](Frame& frame, const EmbeddedQuery& query) -> Status {
    ASSIGN_OR_RETURN(const bool can_open_cursor, frame.CanOpenCursor(query));
    if (can_open_cursor) {
      cursor_name = host_.GenerateCursorName();
      return frame.OpenCursor(query, cursor_name);
    }
    return frame.RunQuery(query, [&](RowSource& rows) {
      is_in_writing_loop_ = rows.GetKind() != RowSource::Kind::kUtility;
      return stored_rows.CopyFrom(rows);
    });
  }));
  if (!cursor_name.empty()) return IterateOverCursor(loop, target, cursor_name);
  RETURN_IF_ERROR(iterate(stored_rows));
  return has_iterated;
}

Result<bool> Interpreter::IterateOverCursor(const Loop& loop, const RowTarget& target,
                                            const std::string& cursor_name) {
  bool has_iterated = false;
  std::shared_ptr<StoredEstimates> estimates;
  RETURN_IF_ERROR(host_.RunCursorLoop(cursor_name, [&]() -> Status {
    for (bool should_continue = true; should_continue; has_iterated = true) {
      ASSIGN_OR_RETURN(const bool has_row,
                       FetchInto(cursor_name, target, /*assigns_nulls=*/!has_iterated));
      if (!has_row) break;
      const ScopedPerRowCalls per_row_calls(host_.GetEnvironment(), estimates);
      ASSIGN_OR_RETURN(should_continue, RunIteration(loop));
    }
    return {};
  }));
  return has_iterated;
}

Result<bool> Interpreter::Iterate(const Loop& loop, const CursorRange& range) {
  const OpenStatement& open = range.open;
  const bool is_unnamed = frame_.GetValue(open.cursor).value.IsNull();
  RETURN_IF_ERROR(Execute(open));
  ASSIGN_OR_RETURN(const std::string name, GetCursorName(open.cursor));
  ASSIGN_OR_RETURN(const bool has_iterated, IterateOverCursor(loop, range.target, name));
  if (is_unnamed) frame_.ResetVariable(open.cursor);
  return has_iterated;
}

Result<bool> Interpreter::Iterate(const Loop& loop, const ArrayRange& range) {
  TypedValue array;
  RETURN_IF_ERROR(frame_.Evaluate(range.array, array));
  if (array.value.IsNull()) {
    return Status(StatusCode::kNullValueNotAllowed, "FOREACH expression must not be null");
  }
  if (!IsArrayType(array.type->id)) {
    return MakeError(StatusCode::kDatatypeMismatch,
                     "FOREACH expression must yield an array, not type {}",
                     FormatType(*array.type));
  }
  const bool is_empty = array.value.GetBytes().empty();
  if (range.is_slice && is_empty) {
    return Status(StatusCode::kArraySubscriptError,
                  "slice dimension (1) is out of the valid range 0..0");
  }
  const Target& first_target = range.target[0];
  if (first_target.steps.empty() &&
      range.is_slice != (range.target.size() == 1 &&
                         IsArrayType(frame_.GetVariable(first_target.variable).type.id))) {
    return Status(StatusCode::kDatatypeMismatch,
                  range.is_slice ? "FOREACH ... SLICE loop variable must be of an array type"
                                 : "FOREACH loop variable must not be of an array type");
  }
  array.value = array.value.CopyTo(frame_.GetArena());  // The body can change its variable.
  if (range.is_slice) {
    RETURN_IF_ERROR(AssignToTarget(frame_, first_target, array));
    RETURN_IF_ERROR(RunIteration(loop).GetStatus());
    return true;
  }
  const Type element_type = GetElementType(*array.type);
  TypedValue element{.type = &element_type};
  for (ElementReader reader(array.value); reader.ReadNext(element.value);) {
    const ScopedArenaMark mark(frame_.GetArena());
    RETURN_IF_ERROR(range.target.size() == 1 ? AssignToTarget(frame_, first_target, element)
                                             : AssignFields(frame_, range.target, element));
    ASSIGN_OR_RETURN(const bool should_continue, RunIteration(loop));
    if (!should_continue) break;
  }
  return !is_empty;
}

}  // namespace tallydb::sql::plpgsql
