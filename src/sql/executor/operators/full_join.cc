#include "base/coding.h"
#include "sql/executor/operators/operators.h"
#include "sql/executor/operators/row_sorter.h"
#include "sql/executor/records/record_index.h"

namespace tallydb::sql {
namespace {

class FullJoin final : public BasicOperator<FullJoinPlan> {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    Close();
    phase_ = Phase::kBeforeLeftRow;
    if (node_.always_sorts) right_rows_.UseSortedStore();
    RETURN_IF_ERROR(right_input_.Open());
    RETURN_IF_ERROR(VisitRows(right_input_, [this] { return StoreRightRow(); }));
    RETURN_IF_ERROR(right_rows_.Finish());
    RETURN_IF_ERROR(input_->Open());
    return right_rows_.IsSpilled() ? sorted_left_rows_.Sort(*input_) : MakeOkStatus();
  }

  Result<bool> Next() override {
    while (phase_ != Phase::kUnmatchedRightRows) {
      const bool is_first_match = phase_ == Phase::kBeforeLeftRow;
      if (is_first_match) RETURN_IF_ERROR(AdvanceLeft());
      if (phase_ == Phase::kUnmatchedRightRows) break;
      ASSIGN_OR_RETURN(const bool has_match, FindMatch());
      if (has_match) return true;
      phase_ = Phase::kBeforeLeftRow;
      if (is_first_match) {
        SetSlotsToNull(node_.stored_slots);
        return true;
      }
    }
    return FindUnmatchedRightRow();
  }

  void Close() override {
    right_rows_.Clear();
    sorted_left_rows_.Clear();
    is_matched_ = std::vector<bool>();
    TrimBuffer(key_);
    TrimBuffer(payload_);
    BasicOperator::Close();
  }

 private:
  enum class Phase : uint8_t { kBeforeLeftRow, kMatches, kUnmatchedRightRows };

  void SetSlotsToNull(std::span<const SlotIndex> slots) {
    for (const SlotIndex slot : slots) evaluator_.GetSlot(slot) = {};
  }

  // The payload ends with the index of the row in is_matched_.
  Status StoreRightRow() {
    evaluator_.ResetArena(arena_);
    RETURN_IF_ERROR(execution_.EncodeKey(node_.keys, key_).GetStatus());
    RETURN_IF_ERROR(execution_.EncodeSlots(node_.stored_slots, payload_));
    AppendBigEndian(payload_, uint64_t{is_matched_.size()});
    is_matched_.push_back(false);
    return right_rows_.Add({key_, payload_});
  }

  Result<bool> ReadRightRow() {
    RETURN_IF_ERROR(CheckInterrupts());
    std::string_view payload;
    ASSIGN_OR_RETURN(const bool has_row, right_rows_.ReadNext(payload));
    if (!has_row) return false;
    execution_.DecodeSlots(node_.stored_slots, payload);
    right_row_index_ = LoadBigEndian<uint64_t>(payload.data() + payload.size() - sizeof(uint64_t));
    return true;
  }

  Status AdvanceLeft() {
    ASSIGN_OR_RETURN(const bool has_row,
                     right_rows_.IsSpilled() ? sorted_left_rows_.ReadNext() : input_->Next());
    phase_ = has_row ? Phase::kMatches : Phase::kUnmatchedRightRows;
    if (!has_row) {
      right_rows_.Seek(std::nullopt);
      return {};
    }
    evaluator_.ResetArena(arena_);
    ASSIGN_OR_RETURN(has_complete_key_, execution_.EncodeKey(node_.outer_sort.keys, key_));
    right_rows_.Seek(key_);
    return {};
  }

  Result<bool> FindMatch() {
    if (!has_complete_key_) return false;
    for (bool is_match = false; !is_match;) {
      ASSIGN_OR_RETURN(const bool has_row, ReadRightRow());
      if (!has_row) return false;
      evaluator_.ResetArena(arena_);
      ASSIGN_OR_RETURN(is_match, evaluator_.TestConditions(node_.conditions));
    }
    is_matched_[right_row_index_] = true;
    return true;
  }

  Result<bool> FindUnmatchedRightRow() {
    do {
      ASSIGN_OR_RETURN(const bool has_row, ReadRightRow());
      if (!has_row) return false;
    } while (is_matched_[right_row_index_]);
    SetSlotsToNull(node_.left_slots);
    return true;
  }

  Operator& right_input_ = execution_.CreateOperator(*input_nodes_[1]);
  RecordIndex right_rows_{execution_.GetEnvironment()};
  RowSorter sorted_left_rows_{node_.outer_sort, execution_};
  std::vector<bool> is_matched_;
  Phase phase_ = Phase::kBeforeLeftRow;
  bool has_complete_key_ = false;  // No key of the left row is NULL.
  uint64_t right_row_index_ = 0;
  std::string key_;
  std::string payload_;
};

}  // namespace

OperatorPointer CreateFullJoin(const PlanNode& node, Execution& execution) {
  return std::make_unique<FullJoin>(node, execution);
}

}  // namespace tallydb::sql
