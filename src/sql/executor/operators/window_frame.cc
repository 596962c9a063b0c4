#include "sql/executor/operators/window_frame.h"

#include <algorithm>

#include "sql/types/comparison.h"
#include "sql/types/interval.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

int CompareInKeyOrder(const Value& left, const Value& right, KeyOrder order) {
  const bool is_reversed =
      left.IsNull() || right.IsNull() ? order.has_nulls_first : order.is_descending;
  return is_reversed ? CompareValues(right, left)
                     : CompareValues(left, right);  // NOLINT(readability-suspicious-call-argument)
}

Status CheckFrameOffset(const Value& offset, Arena& arena) {
  if (offset.IsNull())
    return MakeError(StatusCode::kNullValueNotAllowed, "frame offset must not be null");
  const std::string text = FormatValue(offset);
  if (text == "Infinity")
    return MakeError(StatusCode::kFeatureNotSupported, "an infinite frame offset is not supported");
  const bool is_negative = offset.GetType() == TypeId::kInterval
                               ? CompareValues(offset, MakeInterval({}, arena)) < 0
                               : text.starts_with('-') && text != "-0";
  if (!is_negative && text != "NaN") return {};
  return MakeError(StatusCode::kInvalidPrecedingOrFollowingSize,
                   "invalid preceding or following size {} in window function", text);
}

}  // namespace

Status FrameFinder::EvaluateOffset(const FrameBound& bound, Boundary& boundary) {
  if (bound.offset == nullptr) return {};
  evaluator_.ResetArena(arena_);
  Value offset;
  RETURN_IF_ERROR(evaluator_.Evaluate(*bound.offset, offset));
  RETURN_IF_ERROR(CheckFrameOffset(offset, arena_));
  if (window_.frame_unit == FrameUnit::kRange) return {};
  const int64_t count =
      std::min(offset.GetInteger(), INT64_MAX / 2);  // Its sum with an index cannot overflow.
  boundary.signed_offset = bound.kind == FrameBound::Kind::kPreceding ? -count : count;
  return {};
}

Status FrameFinder::EvaluateOffsets() {
  RETURN_IF_ERROR(EvaluateOffset(window_.frame_start, frame_start_));
  return EvaluateOffset(window_.frame_end, frame_end_);
}

void FrameFinder::Reset() {
  arena_.Reset();
  current_row_.Reset();
  for (Boundary* boundary : {&frame_start_, &frame_end_, &peers_start_, &peers_end_}) {
    boundary->cursor.Reset();
    boundary->row_index = 0;
  }
}

Status FrameFinder::AdvanceToGroup(Boundary& boundary, int64_t group_index) {
  if (boundary.is_end) ++group_index;
  for (; boundary.row_index < partition_.GetRowCount(); ++boundary.row_index) {
    ASSIGN_OR_RETURN(const int64_t row_group_index,
                     boundary.cursor.ReadGroupIndex(boundary.row_index));
    if (row_group_index >= group_index) break;
  }
  return {};
}

Status FrameFinder::AdvanceToShiftedKey(const FrameBound& bound, Boundary& boundary,
                                        int64_t row_index) {
  evaluator_.ResetArena(arena_);
  RETURN_IF_ERROR(current_row_.LoadRow(row_index));
  Value target;
  RETURN_IF_ERROR(evaluator_.Evaluate(*bound.shifted_key, target));
  const Arena::Mark mark = arena_.GetMark();
  for (; boundary.row_index < partition_.GetRowCount(); ++boundary.row_index) {
    RETURN_IF_ERROR(boundary.cursor.LoadRow(boundary.row_index));
    Value key;
    RETURN_IF_ERROR(evaluator_.Evaluate(*bound.key, key));
    const int order = CompareInKeyOrder(key, target, window_.order_keys[0].order);
    if (boundary.is_end ? order > 0 : order >= 0) break;
    arena_.Rewind(mark);
  }
  return {};
}

Result<int64_t> FrameFinder::FindBound(const FrameBound& bound, Boundary& boundary,
                                       int64_t row_index, int64_t group_index) {
  const int64_t row_count = partition_.GetRowCount();
  if (bound.kind == FrameBound::Kind::kUnbounded) return boundary.is_end ? row_count : 0;
  if (window_.frame_unit == FrameUnit::kRows) {
    return std::clamp<int64_t>(row_index + boundary.signed_offset + (boundary.is_end ? 1 : 0), 0,
                               row_count);
  }
  RETURN_IF_ERROR(bound.key != nullptr
                      ? AdvanceToShiftedKey(bound, boundary, row_index)
                      : AdvanceToGroup(boundary, group_index + boundary.signed_offset));
  return boundary.row_index;
}

Result<RowRange> FrameFinder::FindPeers(int64_t group_index) {
  RETURN_IF_ERROR(AdvanceToGroup(peers_start_, group_index));
  RETURN_IF_ERROR(AdvanceToGroup(peers_end_, group_index));
  return RowRange{peers_start_.row_index, peers_end_.row_index};
}

Result<WindowFrame> FrameFinder::FindFrame(int64_t row_index, int64_t group_index) {
  RowRange frame;
  ASSIGN_OR_RETURN(frame.begin,
                   FindBound(window_.frame_start, frame_start_, row_index, group_index));
  ASSIGN_OR_RETURN(frame.end, FindBound(window_.frame_end, frame_end_, row_index, group_index));
  frame.end = std::max(frame.begin, frame.end);
  if (window_.exclusion == FrameExclusion::kNone) return WindowFrame{frame};
  RowRange excluded{row_index, row_index + 1};
  if (window_.exclusion != FrameExclusion::kCurrentRow) {
    ASSIGN_OR_RETURN(excluded, FindPeers(group_index));
  }
  const auto intersect_frame = [&](int64_t begin, int64_t end) {
    return RowRange{std::clamp(begin, frame.begin, frame.end),
                    std::clamp(end, frame.begin, frame.end)};
  };
  const bool has_current_row = window_.exclusion == FrameExclusion::kTies;
  return WindowFrame{intersect_frame(frame.begin, excluded.begin),
                     intersect_frame(row_index, has_current_row ? row_index + 1 : row_index),
                     intersect_frame(excluded.end, frame.end)};
}

}  // namespace tallydb::sql
