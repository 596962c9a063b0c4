// Stores one partition at a time, and computes one window function for each of its rows.

#include "sql/executor/operators/operators.h"
#include "sql/executor/operators/window_aggregate.h"

namespace tallydb::sql {
namespace {

// Returns the number, from 1, of the bucket of `row_index`. The larger buckets are first.
int64_t ComputeBucketNumber(int64_t row_index, int64_t row_count, int64_t bucket_count) {
  const int64_t small_size = row_count / bucket_count;
  const int64_t large_bucket_count = row_count % bucket_count;
  if (row_index < large_bucket_count * (small_size + 1)) return row_index / (small_size + 1) + 1;
  return (row_index - large_bucket_count) / small_size + 1;
}

class Window final : public BasicOperator<WindowPlan> {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    ClearPartition();
    RETURN_IF_ERROR(frames_.EvaluateOffsets());
    RETURN_IF_ERROR(input_->Open());
    return ReadAhead();
  }

  Result<bool> Next() override {
    if (row_index_ == partition_.GetRowCount()) {
      if (!has_next_row_) return false;
      RETURN_IF_ERROR(ReadPartition());
    }
    ASSIGN_OR_RETURN(group_index_, current_row_.ReadGroupIndex(row_index_));
    arena_.Reset();
    ASSIGN_OR_RETURN(const Value result, ComputeResult());
    RETURN_IF_ERROR(current_row_.LoadRow(row_index_++));
    evaluator_.GetSlot(window_.call.result_slot) = result;
    return true;
  }

  void Close() override {
    ClearPartition();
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
    RETURN_IF_ERROR(execution_.EncodeSlots(node_.stored_slots, next_row_));
    evaluator_.ResetArena(arena_);
    ASSIGN_OR_RETURN(is_new_partition_, RefreshKey(window_.partition_keys, partition_key_));
    ASSIGN_OR_RETURN(is_new_peer_group_, RefreshKey(window_.order_keys, order_key_));
    return {};
  }

  void ClearPartition() {
    partition_.Clear();
    current_row_.Reset();
    other_row_.Reset();
    frames_.Reset();
    aggregate_.Reset();
    row_index_ = bucket_count_ = 0;
  }

  Status ReadPartition() {
    ClearPartition();
    do {
      RETURN_IF_ERROR(partition_.AppendRow(next_row_, is_new_peer_group_));
      RETURN_IF_ERROR(ReadAhead());
    } while (has_next_row_ && !is_new_partition_);
    return {};
  }

  Result<Value> ComputeResult() {
    switch (window_.function) {
      case WindowFunction::kRowNumber:
        return Value::MakeInt8(row_index_ + 1);
      case WindowFunction::kDenseRank:
        return Value::MakeInt8(group_index_ + 1);
      case WindowFunction::kRank:
      case WindowFunction::kPercentRank:
      case WindowFunction::kCumulativeDistribution:
        return ComputeRank();
      case WindowFunction::kNtile:
        return ComputeBucket();
      case WindowFunction::kLag:
        return ReadRelativeRow(/*direction=*/-1);
      case WindowFunction::kLead:
        return ReadRelativeRow(/*direction=*/1);
      case WindowFunction::kAggregate:
      case WindowFunction::kFirstValue:
      case WindowFunction::kLastValue:
      case WindowFunction::kNthValue:
        break;
    }
    ASSIGN_OR_RETURN(const WindowFrame frame, frames_.FindFrame(row_index_, group_index_));
    return window_.function == WindowFunction::kAggregate ? aggregate_.Compute(frame)
                                                          : ReadFrameRow(frame);
  }

  Result<Value> EvaluateArgument(size_t argument_index, int64_t row_index) {
    RETURN_IF_ERROR((row_index == row_index_ ? current_row_ : other_row_).LoadRow(row_index));
    evaluator_.SetArena(arena_);
    Value value;
    RETURN_IF_ERROR(evaluator_.Evaluate(*window_.call.arguments[argument_index], value));
    return value;
  }

  Result<Value> ComputeRank() {
    ASSIGN_OR_RETURN(const RowRange peers, frames_.FindPeers(group_index_));
    if (window_.function == WindowFunction::kRank) return Value::MakeInt8(peers.begin + 1);
    const auto row_count = static_cast<double>(partition_.GetRowCount());
    return Value::MakeFloat8(window_.function == WindowFunction::kPercentRank
                                 ? static_cast<double>(peers.begin) / std::max(row_count - 1, 1.0)
                                 : static_cast<double>(peers.end) / row_count);
  }

  // As in PostgreSQL, the first argument of a partition that is not NULL applies to its other rows.
  Result<Value> ComputeBucket() {
    if (bucket_count_ == 0) {
      ASSIGN_OR_RETURN(const Value count, EvaluateArgument(0, row_index_));
      if (count.IsNull()) return Value();
      if (count.GetInteger() <= 0) {
        return MakeError(StatusCode::kInvalidArgumentForNtile,
                         "argument of ntile must be greater than zero");
      }
      bucket_count_ = count.GetInteger();
      first_bucket_row_index_ = row_index_;
    }
    return Value::MakeInteger(TypeId::kInt4,
                              ComputeBucketNumber(row_index_ - first_bucket_row_index_,
                                                  partition_.GetRowCount(), bucket_count_));
  }

  Result<Value> ReadRelativeRow(int direction) {
    const size_t argument_count = window_.call.arguments.size();
    Value distance = Value::MakeInt4(1);
    if (argument_count > 1) {
      ASSIGN_OR_RETURN(distance, EvaluateArgument(1, row_index_));
      if (distance.IsNull()) return Value();
    }
    const int64_t row_index = row_index_ + direction * distance.GetInteger();
    if (row_index >= 0 && row_index < partition_.GetRowCount())
      return EvaluateArgument(0, row_index);
    return argument_count > 2 ? EvaluateArgument(2, row_index_) : Value();
  }

  Result<Value> ReadFrameRow(const WindowFrame& frame) {
    int64_t skipped_count = 0;
    if (window_.function == WindowFunction::kLastValue) {
      for (const RowRange rows : frame) skipped_count += rows.GetSize();
      if (skipped_count > 0) --skipped_count;
    } else if (window_.function == WindowFunction::kNthValue) {
      ASSIGN_OR_RETURN(const Value number, EvaluateArgument(1, row_index_));
      if (number.IsNull()) return Value();
      if (number.GetInteger() <= 0) {
        return MakeError(StatusCode::kInvalidArgumentForNthValue,
                         "argument of nth_value must be greater than zero");
      }
      skipped_count = number.GetInteger() - 1;
    }
    for (const RowRange rows : frame) {
      if (skipped_count < rows.GetSize()) return EvaluateArgument(0, rows.begin + skipped_count);
      skipped_count -= rows.GetSize();
    }
    return Value();
  }

  const WindowCall& window_ = node_.window;
  WindowPartition partition_{execution_, node_.stored_slots};
  WindowPartition::Cursor current_row_{partition_};
  WindowPartition::Cursor other_row_{partition_};
  FrameFinder frames_{window_, partition_, evaluator_};
  WindowAggregate aggregate_{window_.call, partition_, evaluator_};
  int64_t row_index_ = 0;
  int64_t group_index_ = 0;
  int64_t bucket_count_ = 0;  // 0 until ntile has its argument.
  int64_t first_bucket_row_index_ = 0;

  // These describe the row after partition_.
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
