// Reads the rows up to the end of a frame while it aggregates them, and then produces those rows.

#include "sql/executor/operators.h"

namespace tallydb::sql {
namespace {

class Window final : public BasicOperator<WindowPlan> {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    RETURN_IF_ERROR(input_->Open());
    Close();
    RETURN_IF_ERROR(ReadAhead());
    is_new_partition_ = is_new_peer_group_ = true;
    return {};
  }

  Result<bool> Next() override {
    RETURN_IF_ERROR(CheckInterrupts());
    Record record;
    ASSIGN_OR_RETURN(const bool has_row, reader_.ReadNext(record));
    if (!has_row) {
      if (!has_next_row_) return false;
      RETURN_IF_ERROR(ReadFrameRows());
      return Next();
    }
    execution_.DecodeSlots(node_.stored_slots, record.payload);
    evaluator_.GetSlot(window_.call.result_slot) = result_;
    return true;
  }

  void Close() override {
    rows_.Clear();
    reader_.Rewind();
    state_ = {};
    for (std::string* buffer : {&next_row_, &partition_key_, &order_key_, &key_})
      TrimBuffer(*buffer);
    BasicOperator::Close();
  }

 private:
  // Returns true if `keys` of the current row differ from `previous_key`, which it replaces.
  Result<bool> RefreshKey(std::span<const SortKey> keys, std::string& previous_key) {
    RETURN_IF_ERROR(execution_.EncodeKey(keys, key_).GetStatus());
    previous_key.swap(key_);
    return previous_key != key_;
  }

  Status ReadAhead() {
    ASSIGN_OR_RETURN(has_next_row_, input_->Next());
    if (!has_next_row_) return {};
    execution_.EncodeSlots(node_.stored_slots, next_row_);
    evaluator_.ResetArena(arena_);
    ASSIGN_OR_RETURN(is_new_partition_, RefreshKey(window_.partition_keys, partition_key_));
    ASSIGN_OR_RETURN(is_new_peer_group_, RefreshKey(window_.order_keys, order_key_));
    is_new_peer_group_ |= is_new_partition_;
    return {};
  }

  Status AddNextRow() {
    if (is_new_partition_) {
      state_ = {};
      row_number_ = dense_rank_ = 0;
    }
    ++row_number_;
    if (is_new_peer_group_) {
      rank_ = row_number_;
      ++dense_rank_;
    }
    RETURN_IF_ERROR(rows_.Append({{}, next_row_}));
    if (window_.function != WindowFunction::kAggregate) return {};
    execution_.DecodeSlots(node_.stored_slots, next_row_);
    evaluator_.ResetArena(arena_);
    ASSIGN_OR_RETURN(const bool is_input,
                     EvaluateAggregateInput(window_.call, evaluator_, arguments_));
    if (!is_input) return {};
    return window_.call.function.accumulate(evaluator_.GetContext(), arguments_, state_);
  }

  bool IsAtFrameEnd() const {
    return !has_next_row_ || is_new_partition_ || window_.frame_end == FrameEnd::kCurrentRow ||
           (window_.frame_end == FrameEnd::kLastPeer && is_new_peer_group_);
  }

  Status ReadFrameRows() {
    rows_.Clear();
    reader_.Rewind();
    do {
      RETURN_IF_ERROR(AddNextRow());
      RETURN_IF_ERROR(ReadAhead());
    } while (!IsAtFrameEnd());
    if (window_.function == WindowFunction::kAggregate) {
      evaluator_.ResetArena(arena_);
      result_ = {};
      return window_.call.function.finalize(evaluator_.GetContext(), state_,
                                            window_.call.result_type.id, result_);
    }
    const int64_t rank = window_.function == WindowFunction::kRank ? rank_ : dense_rank_;
    result_ = Value::MakeInt8(window_.function == WindowFunction::kRowNumber ? row_number_ : rank);
    return {};
  }

  const WindowCall& window_ = node_.window;
  std::vector<Value> arguments_ = std::vector<Value>(window_.call.arguments.size());
  RecordStore rows_{execution_.GetEnvironment()};  // Those that share result_.
  RecordStore::Reader reader_{rows_};
  Value result_;
  AggregateState state_;
  int64_t row_number_ = 0;
  int64_t rank_ = 0;
  int64_t dense_rank_ = 0;

  // These describe the row after rows_.
  bool has_next_row_ = false;
  bool is_new_partition_ = false;
  bool is_new_peer_group_ = false;
  std::string next_row_;
  std::string partition_key_;
  std::string order_key_;
  std::string key_;
};

}  // namespace

OperatorPointer CreateWindow(const PlanNode& node, Execution& execution) {
  return std::make_unique<Window>(node, execution);
}

}  // namespace tallydb::sql
