#include <algorithm>

#include "sql/executor/key_ranges.h"
#include "sql/executor/operators/operators.h"
#include "sql/names/virtual_table.h"
#include "sql/types/array.h"
#include "sql/types/row_codec.h"

namespace tallydb::sql {
namespace {

// No text contains the byte 0, so this is the least text after `text`.
std::string MakeSuccessorText(std::string_view text) { return std::string(text) + '\x01'; }

KeyRange IntersectRanges(const KeyRange& left, const KeyRange& right) {
  return {std::max(left.begin, right.begin), std::min(left.end, right.end)};
}

class VirtualRangeScan final : public BasicOperator<VirtualRangeScanPlan> {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    ranges_.clear();
    unread_rows_ = {};
    evaluator_.ResetArena(arena_);
    Value lower_bound = Value::MakeText("");
    Value upper_bound = Value::MakeText({&kAfterTextByte, 1});
    Value pattern = Value::MakeText("%");
    Value elements;
    for (const auto& [expression, value] : {std::pair(node_.lower_bound, &lower_bound),
                                            {node_.upper_bound, &upper_bound},
                                            {node_.like_pattern, &pattern},
                                            {node_.elements, &elements}}) {
      if (expression == nullptr) continue;
      RETURN_IF_ERROR(evaluator_.Evaluate(*expression, *value));
      if (value->IsNull()) return {};
    }
    SetRanges(IntersectRanges(
                  {std::string(lower_bound.GetBytes()), MakeSuccessorText(upper_bound.GetBytes())},
                  MakeLikePatternRange(pattern.GetBytes())),
              elements);
    return {};
  }

  Result<bool> Next() override {
    RETURN_IF_ERROR(CheckInterrupts());
    while (unread_rows_.empty()) {
      if (ranges_.empty()) return false;
      if (ranges_.back().begin < ranges_.back().end) {
        RETURN_IF_ERROR(ReadPage());
      } else {
        ranges_.pop_back();
      }
    }
    for (Value& column : evaluator_.GetSlots(node_.source->columns))
      ReadRowValue(unread_rows_, column);
    return true;
  }

  void Close() override {
    ranges_ = std::vector<KeyRange>();
    TrimBuffer(page_);
    BasicOperator::Close();
  }

 private:
  void SetRanges(const KeyRange& bounds, const Value& elements) {
    if (elements.IsNull()) return ranges_.push_back(bounds);
    std::vector<std::string_view> texts;
    for (const Value& element : ElementRange(elements)) {
      if (!element.IsNull()) texts.push_back(element.GetBytes());
    }
    std::ranges::sort(texts, std::greater());
    texts.erase(std::unique(texts.begin(), texts.end()), texts.end());
    for (const std::string_view text : texts)
      ranges_.push_back(IntersectRanges(bounds, {std::string(text), MakeSuccessorText(text)}));
  }

  Status ReadPage() {
    page_.clear();
    RETURN_IF_ERROR(node_.source->virtual_table->produce_page(
        evaluator_.GetContext(), ranges_.back(), [&](std::span<const Value> row) {
          AppendRow(page_, row);
          return MakeOkStatus();
        }));
    unread_rows_ = page_;
    return {};
  }

  std::vector<KeyRange> ranges_;  // The unread ones, in descending order.
  std::string page_;
  std::string_view unread_rows_;
};

}  // namespace

OperatorPointer CreateVirtualRangeScan(const PlanNode& node, Execution& execution) {
  return std::make_unique<VirtualRangeScan>(node, execution);
}

}  // namespace tallydb::sql
