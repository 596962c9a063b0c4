#include "sql/analyzer/window_frame_analyzer.h"

#include "sql/analyzer/expression_analyzer.h"

namespace tallydb::sql {
namespace {

// Bits of WindowDef.frame_options. That of a frame's end is twice that of its start.
constexpr int kFrameIsExplicit = 0x1;
constexpr int kFrameHasRows = 0x4;
constexpr int kFrameHasGroups = 0x8;
constexpr int kFrameStartsAtCurrentRow = 0x200;
constexpr int kFrameStartsPreceding = 0x800;
constexpr int kFrameStartsFollowing = 0x2000;
constexpr int kFrameExcludesCurrentRow = 0x8000;
constexpr int kFrameExcludesGroup = 0x10000;
constexpr int kFrameExcludesTies = 0x20000;

// Returns kUnknown if RANGE has no offsets for `key_type`.
TypeId GetRangeOffsetType(TypeId key_type) {
  switch (key_type) {
    case TypeId::kInt2:
    case TypeId::kInt4:
    case TypeId::kInt8:
      return TypeId::kInt8;
    case TypeId::kFloat4:
    case TypeId::kFloat8:
      return TypeId::kFloat8;
    case TypeId::kNumeric:
      return TypeId::kNumeric;
    case TypeId::kDate:
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz:
    case TypeId::kInterval:
      return TypeId::kInterval;
    default:
      return TypeId::kUnknown;
  }
}

Status AnalyzeRangeOffset(StatementBuilder& builder, const WindowCall& window, FrameBound& bound) {
  if (window.order_keys.size() != 1) {
    return MakeError(StatusCode::kWindowingError,
                     "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
  }
  const SortKey& key = window.order_keys[0];
  const TypeId offset_type = GetRangeOffsetType(key.value->type.id);
  if (offset_type == TypeId::kUnknown ||
      !CanCast(bound.offset->type.id, offset_type, CastContext::kImplicit)) {
    return MakeUnsupportedError(fmt::format("RANGE with column type {} and offset type {}",
                                            FormatType(key.value->type),
                                            FormatType(bound.offset->type)));
  }
  ASSIGN_OR_RETURN(bound.offset, builder.GetCoercer().Coerce(bound.offset, {offset_type},
                                                             CastContext::kImplicit));
  // The sum of two integers must not overflow.
  const Type operand_type{offset_type == TypeId::kInt8 ? TypeId::kNumeric : offset_type};
  ASSIGN_OR_RETURN(Expression* const operand,
                   builder.GetCoercer().Coerce(bound.offset, operand_type, CastContext::kImplicit));
  const bool is_subtracted =
      (bound.kind == FrameBound::Kind::kPreceding) != key.order.is_descending;
  ASSIGN_OR_RETURN(Expression* const shifted_key,
                   builder.MakeOperator(is_subtracted ? "-" : "+", {key.value, operand}));
  ASSIGN_OR_RETURN(const Expression* comparison,
                   builder.MakeOperator("<", {key.value, shifted_key}));
  bound.key = comparison->arguments[0];
  bound.shifted_key = comparison->arguments[1];
  return {};
}

// `options` describes the bound in the bits of a frame's start.
Result<FrameBound> AnalyzeFrameBound(Scope& scope, const WindowCall& window, int options,
                                     const ParseNode* offset) {
  FrameBound bound;
  if ((options & kFrameStartsAtCurrentRow) != 0) bound.kind = FrameBound::Kind::kCurrentRow;
  if ((options & kFrameStartsPreceding) != 0) bound.kind = FrameBound::Kind::kPreceding;
  if ((options & kFrameStartsFollowing) != 0) bound.kind = FrameBound::Kind::kFollowing;
  if (offset == nullptr) return bound;
  ASSIGN_OR_RETURN(bound.offset, AnalyzeExpression(scope, *offset, {"a window frame"}));
  if (scope.query->from != nullptr && ReadsSlotIn(*bound.offset, scope.query->from->extent)) {
    return MakeError(StatusCode::kInvalidColumnReference,
                     "the offset of a window frame must not contain variables");
  }
  if (window.frame_unit == FrameUnit::kRange) {
    RETURN_IF_ERROR(AnalyzeRangeOffset(scope.builder, window, bound));
  } else {
    ASSIGN_OR_RETURN(bound.offset, scope.builder.GetCoercer().CoerceArgument(
                                       bound.offset, TypeId::kInt8, "a window frame"));
  }
  return bound;
}

}  // namespace

bool HasFrameClause(const PgQuery__WindowDef& node) {
  return (node.frame_options & kFrameIsExplicit) != 0;
}

Status AnalyzeWindowFrame(Scope& scope, const PgQuery__WindowDef& node, WindowCall& window) {
  const int options = node.frame_options;
  window.frame_unit = (options & kFrameHasRows) != 0 ? FrameUnit::kRows : FrameUnit::kRange;
  if ((options & kFrameHasGroups) != 0) {
    if (window.order_keys.empty()) {
      return MakeError(StatusCode::kWindowingError, "GROUPS mode requires an ORDER BY clause");
    }
    window.frame_unit = FrameUnit::kGroups;
  }
  if ((options & kFrameExcludesCurrentRow) != 0) window.exclusion = FrameExclusion::kCurrentRow;
  if ((options & kFrameExcludesGroup) != 0) window.exclusion = FrameExclusion::kGroup;
  if ((options & kFrameExcludesTies) != 0) window.exclusion = FrameExclusion::kTies;
  ASSIGN_OR_RETURN(window.frame_start,
                   AnalyzeFrameBound(scope, window, options, node.start_offset));
  ASSIGN_OR_RETURN(window.frame_end,
                   AnalyzeFrameBound(scope, window, options / 2, node.end_offset));
  return {};
}

}  // namespace tallydb::sql
