#include "sql/planner/virtual_table_planner.h"

#include "sql/analyzer/properties.h"
#include "sql/names/virtual_table.h"

namespace tallydb::sql {
namespace {

SlotIndex GetLookupSlot(const Source& source) {
  return source.columns.begin + source.virtual_table->lookup_column_index;
}

Expression* FindLookupValue(const Source& source, const ExpressionList& conditions) {
  if (source.virtual_table->lookup_column_index < 0) return nullptr;
  for (Expression* condition : conditions) {
    Comparison comparison = Comparison::kNone;
    Expression* value =
        MatchSlotComparison(*condition, GetLookupSlot(source), source.columns, comparison);
    if (comparison == Comparison::kEqual) return value;
  }
  return nullptr;
}

VirtualRangeScanPlan MatchVirtualRange(const Source& source, const ExpressionList& conditions) {
  if (Expression* value = FindLookupValue(source, conditions)) return {&source, value, value};
  VirtualRangeScanPlan scan{&source};
  for (Expression* condition : conditions) {
    Comparison comparison = Comparison::kNone;
    Expression* value =
        MatchSlotComparison(*condition, GetLookupSlot(source), source.columns, comparison);
    if (value != nullptr && comparison != Comparison::kNotEqual) {
      (SatisfiesComparison(comparison, 1) ? scan.lower_bound : scan.upper_bound) = value;
    }
    const ExpressionList& arguments = condition->arguments;
    if (arguments.size() != 2 || !arguments[0]->IsSlot(GetLookupSlot(source)) ||
        !CanEvaluateOncePerScan(arguments[1]) || ReadsSlotIn(*arguments[1], source.columns)) {
      continue;
    }
    if (condition->IsBuiltinCall("~~")) scan.like_pattern = arguments[1];
    if (condition->kind == ExpressionKind::kAnyElement &&
        condition->comparison == Comparison::kEqual)
      scan.elements = arguments[1];
  }
  return scan;
}

}  // namespace

PlanPayload PlanVirtualScan(const Source& source, const ExpressionList& conditions) {
  if (source.virtual_table->produce_page != nullptr) return MatchVirtualRange(source, conditions);
  StoredRowScanPlan scan{&source};
  if (Expression* value = FindLookupValue(source, conditions)) scan.values = {value};
  return scan;
}

Estimate EstimateVirtualRangeScan(const Source& source, const ExpressionList& conditions) {
  constexpr double kRowCount = 1e9;
  constexpr double kRangeRowCount = 10;
  const VirtualRangeScanPlan scan = MatchVirtualRange(source, conditions);
  double row_count = scan.lower_bound || scan.upper_bound ? kRowCount / 2 : kRowCount;
  if (scan.like_pattern || scan.elements || (scan.lower_bound && scan.upper_bound))
    row_count = kRangeRowCount;
  if (scan.lower_bound && scan.lower_bound == scan.upper_bound) row_count = 1;
  return {row_count, row_count};
}

}  // namespace tallydb::sql
