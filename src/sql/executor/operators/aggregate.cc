// Groups are kept in a hash table. Once it is full, the rows of further groups are sorted by key
// and aggregated one group at a time. Aggregates with DISTINCT or ORDER BY always take the second
// way, and so does an input that is already sorted. If the states of a full table keep growing,
// they move to the sorter too, ahead of the later rows of their groups.

#include <algorithm>
#include <utility>

#include "base/coding.h"
#include "sql/executor/operators/aggregate_steps.h"
#include "sql/executor/operators/operators.h"
#include "sql/executor/records/record_sorter.h"
#include "sql/executor/records/record_table.h"
#include "sql/types/row_codec.h"

namespace tallydb::sql {
namespace {

// The first byte of a payload in the sorter of overflow rows.
constexpr char kInputRowTag = 'r';
constexpr char kGroupStateTag = 's';

// The fields of an AggregateState. `value` refers to no memory but the state's own bytes.
struct SpilledAggregateState {
  __int128 integer_sum;
  int64_t row_count;
  double squared_deviation_sum;
  Value value;
};

class Aggregate final : public BasicOperator<AggregatePlan> {
 public:
  Aggregate(const PlanNode& node, Execution& execution) : BasicOperator(node, execution) {
    for (const GroupKey& key : node_.group_keys) key_slots_.push_back(key.slot);
    for (const AggregateCall& call : node_.aggregates) {
      arguments_.resize(std::max(arguments_.size(), call.arguments.size()));
      has_ordered_call_ |= !call.order.empty();
      argument_sorters_.push_back(call.order.empty()
                                      ? nullptr
                                      : std::make_unique<RecordSorter>(execution.GetEnvironment()));
    }
  }

  Status Open() override {
    ClearRows();
    RETURN_IF_ERROR(input_->Open());
    has_overflow_row_ = false;
    is_table_full_ = has_ordered_call_;
    is_streaming_ = node_.is_streamed;
    if (is_streaming_) return {};
    if (node_.is_input_sorted) return ReadSortedRow();
    if (node_.group_keys.empty()) {
      RETURN_IF_ERROR(AddGroup().GetStatus());
      return VisitRows(*input_, [this] {
        evaluator_.ResetArena(arena_);
        return AccumulateRow(/*group_index=*/0);
      });
    }
    RETURN_IF_ERROR(VisitRows(*input_, [this] { return AddRow(); }));
    RETURN_IF_ERROR(StartOverflowRows());
    if (has_overflow_row_ || !group_key_rows_.empty()) return {};
    for (const int set_index : node_.empty_set_indexes) {
      for (const SlotIndex slot : key_slots_) evaluator_.GetSlot(slot) = {};
      evaluator_.GetSlot(key_slots_.back()) = Value::MakeInt4(set_index);
      evaluator_.ResetArena(arena_);
      for (const GroupKey& key :
           node_.group_keys) {  // The dependent keys are the results of GROUPING.
        if (key.is_dependent)
          RETURN_IF_ERROR(evaluator_.Evaluate(*key.value, evaluator_.GetSlot(key.slot)));
      }
      RETURN_IF_ERROR(AddGroup().GetStatus());
    }
    return {};
  }

  Result<bool> Next() override {
    RETURN_IF_ERROR(CheckInterrupts());
    while (is_streaming_) {
      ASSIGN_OR_RETURN(is_streaming_, input_->Next());
      RETURN_IF_ERROR(is_streaming_ ? AddRow() : StartOverflowRows());
      if (next_group_index_ == group_key_rows_.size()) continue;
      ++next_group_index_;
      return true;
    }
    if (node_.is_input_sorted) {
      if (!has_sorted_row_) return false;
      RETURN_IF_ERROR(AccumulateSortedGroup());
    } else if (next_group_index_ == group_key_rows_.size()) {
      if (!has_overflow_row_) return false;
      RETURN_IF_ERROR(AccumulateOverflowGroup());
    }
    RETURN_IF_ERROR(ProduceGroup(next_group_index_++));
    return true;
  }

  void Close() override {
    ClearRows();
    TrimBuffer(key_);
    TrimBuffer(argument_key_);
    TrimBuffer(sorted_group_key_);
    TrimBuffer(payload_);
    BasicOperator::Close();
  }

 private:
  void ClearRows() {
    ClearGroups();
    overflow_rows_.Clear();
    for (const auto& sorter : argument_sorters_) {
      if (sorter != nullptr) sorter->Clear();
    }
  }

  void ClearGroups() {
    constexpr size_t kMaximumRetainedGroupCount = 16;
    groups_.Clear();
    group_key_rows_.clear();
    states_.clear();
    if (group_key_rows_.capacity() > kMaximumRetainedGroupCount) {
      group_key_rows_.shrink_to_fit();
      states_.shrink_to_fit();
    }
    reservation_.Release();
    excess_charge_ = {};
    state_size_bytes_ = 0;
    excess_size_bytes_ = 0;
    next_group_index_ = 0;
  }

  // Adds a group whose keys are in their slots, but not to the slots of groups_.
  Result<RecordTable::Entry*> AddGroup(std::string_view key = {}) {
    RETURN_IF_ERROR(execution_.EncodeSlots(key_slots_, payload_));
    RecordTable::Entry* group = groups_.CreateEntry({key, payload_});
    group->index = group_key_rows_.size();
    group_key_rows_.push_back(group->GetPayload());
    states_.resize(states_.size() + node_.aggregates.size());
    return group;
  }

  Status EvaluateGroupKey() {
    key_.clear();
    for (const GroupKey& key : node_.group_keys) {
      Value& value = evaluator_.GetSlot(key.slot);
      RETURN_IF_ERROR(evaluator_.Evaluate(*key.value, value));
      if (!key.is_dependent) AppendKeyValue(key_, value, key.order);
      RETURN_IF_ERROR(CheckRecordPartSize(key_.size()));
    }
    return {};
  }

  Status AddRow() {
    evaluator_.ResetArena(arena_);
    RETURN_IF_ERROR(EvaluateGroupKey());
    if (const RecordTable::Slot* slot = groups_.Find(key_)) {
      RETURN_IF_ERROR(AccumulateRow(slot->entry->index));
      return is_table_full_ && ShouldSpillGroups() ? SpillGroups() : Status();
    }
    if (is_table_full_) {
      RETURN_IF_ERROR(execution_.EncodeSlots(node_.stored_slots, payload_));
      payload_.insert(payload_.begin(), kInputRowTag);
      return overflow_rows_.Add({key_, payload_});
    }
    const size_t group_index = group_key_rows_.size();
    ASSIGN_OR_RETURN(RecordTable::Entry* const group, AddGroup(key_));
    groups_.Insert(group);
    ReserveTableMemory();
    return AccumulateRow(group_index);
  }

  size_t GetTableSizeBytes() const {
    return groups_.GetSizeBytes() + state_size_bytes_ +
           states_.capacity() * sizeof(AggregateState) +
           group_key_rows_.capacity() * sizeof(std::string_view);
  }

  void ReserveTableMemory() {
    is_table_full_ =
        !reservation_.TryGrowTo(*execution_.GetEnvironment().memory_budget, GetTableSizeBytes());
  }

  // The growth of the states in a full table counts as a large value. `step_bytes` can be negative.
  Status AccountForStateGrowth(int64_t step_bytes) {
    state_size_bytes_ += step_bytes;
    if (!is_table_full_) ReserveTableMemory();
    if (!is_table_full_) return {};
    excess_size_bytes_ = std::max<int64_t>(excess_size_bytes_ + step_bytes, 0);
    return excess_charge_.GrowTo(excess_size_bytes_);
  }

  // The state of one group must be in memory at last, so it gains nothing from a spill.
  bool ShouldSpillGroups() const {
    return group_key_rows_.size() > 1 &&
           std::cmp_greater(excess_size_bytes_, kLargeValueSizeBytes) &&
           std::cmp_greater(excess_size_bytes_, GetTableSizeBytes() / 3);
  }

  Status SpillGroups() {
    static_assert(std::is_trivially_copyable_v<SpilledAggregateState>);
    for (const RecordTable::Slot slot : groups_.GetSlots()) {
      RETURN_IF_ERROR(CheckInterrupts());
      payload_ = kGroupStateTag;
      AppendLengthPrefixed(payload_, slot.entry->GetPayload());
      for (AggregateState& state : GetGroupStates(slot.entry->index)) {
        const SpilledAggregateState fields{state.integer_sum, state.row_count,
                                           state.squared_deviation_sum, state.value};
        payload_.append(reinterpret_cast<const char*>(&fields), sizeof(fields));
        AppendLengthPrefixed(payload_, state.bytes);
        RETURN_IF_ERROR(CheckRecordPartSize(payload_.size()));
        std::string().swap(state.bytes);
      }
      RETURN_IF_ERROR(overflow_rows_.Add({slot.entry->GetKey(), payload_}));
    }
    ClearGroups();
    return {};
  }

  // Reads what SpillGroups has written after the tag.
  Status RestoreSpilledGroup(std::string_view payload) {
    ByteReader reader(payload);
    execution_.DecodeSlots(key_slots_, reader.ReadLengthPrefixed());
    RETURN_IF_ERROR(AddGroup().GetStatus());
    for (AggregateState& state : GetGroupStates(0)) {
      SpilledAggregateState fields{};
      reader.ReadBytes(sizeof(fields)).copy(reinterpret_cast<char*>(&fields), sizeof(fields));
      state = {fields.integer_sum, fields.row_count, fields.squared_deviation_sum, fields.value,
               std::string(reader.ReadLengthPrefixed())};
      RETURN_IF_ERROR(AccountForStateGrowth(static_cast<int64_t>(state.bytes.capacity())));
    }
    return {};
  }

  std::span<AggregateState> GetGroupStates(size_t group_index) {
    return std::span(states_).subspan(group_index * node_.aggregates.size(),
                                      node_.aggregates.size());
  }

  Status StartOverflowRows() {
    RETURN_IF_ERROR(overflow_rows_.Finish());
    ASSIGN_OR_RETURN(has_overflow_row_, overflow_rows_.ReadNext(overflow_row_));
    return {};
  }

  Status AccumulateOverflowGroup() {
    ClearGroups();
    key_ = overflow_row_.key;
    while (has_overflow_row_ && overflow_row_.key == key_) {
      if (overflow_row_.payload.front() == kGroupStateTag) {
        RETURN_IF_ERROR(RestoreSpilledGroup(overflow_row_.payload.substr(1)));
      } else {
        execution_.DecodeSlots(node_.stored_slots, overflow_row_.payload.substr(1));
        if (group_key_rows_.empty()) RETURN_IF_ERROR(AddGroup().GetStatus());
        evaluator_.ResetArena(arena_);
        RETURN_IF_ERROR(AccumulateRow(/*group_index=*/0));
      }
      ASSIGN_OR_RETURN(has_overflow_row_, overflow_rows_.ReadNext(overflow_row_));
    }
    return {};
  }

  // Advances the input, and saves the key slots of its row, which ProduceGroup overwrites.
  Status ReadSortedRow() {
    ASSIGN_OR_RETURN(has_sorted_row_, input_->Next());
    if (!has_sorted_row_) return {};
    sorted_row_keys_.clear();
    for (const SlotIndex slot : key_slots_) sorted_row_keys_.push_back(evaluator_.GetSlot(slot));
    return EvaluateGroupKey();
  }

  Status AccumulateSortedGroup() {
    ClearGroups();
    for (size_t index = 0; index < key_slots_.size(); ++index)
      evaluator_.GetSlot(key_slots_[index]) = sorted_row_keys_[index];
    RETURN_IF_ERROR(AddGroup().GetStatus());
    sorted_group_key_.swap(key_);
    do {
      evaluator_.ResetArena(arena_);
      RETURN_IF_ERROR(AccumulateRow(/*group_index=*/0));
      RETURN_IF_ERROR(ReadSortedRow());
    } while (has_sorted_row_ && key_ == sorted_group_key_);
    return {};
  }

  Status EncodeArgumentKey(const AggregateCall& call, Arguments arguments) {
    argument_key_.clear();
    for (const SortKey& key : call.order) {
      Value value;
      if (key.referenced_index) {
        value = arguments[*key.referenced_index];
      } else {
        RETURN_IF_ERROR(evaluator_.Evaluate(*key.value, value));
      }
      AppendKeyValue(argument_key_, value, key.order);
      RETURN_IF_ERROR(CheckRecordPartSize(argument_key_.size()));
    }
    return {};
  }

  Status AccumulateRow(size_t group_index) {
    AggregateState* states = states_.data() + group_index * node_.aggregates.size();
    for (size_t index = 0; index < node_.aggregates.size(); ++index) {
      const AggregateCall& call = node_.aggregates[index];
      const std::span<Value> arguments(arguments_.data(), call.arguments.size());
      ASSIGN_OR_RETURN(const bool is_input, EvaluateAggregateInput(call, evaluator_, arguments));
      if (!is_input) continue;
      if (call.order.empty()) {
        const size_t old_capacity = states[index].bytes.capacity();
        RETURN_IF_ERROR(AdvanceAggregate(call, evaluator_, arguments, states[index]));
        if (const auto step_bytes =
                static_cast<int64_t>(states[index].bytes.capacity() - old_capacity)) {
          RETURN_IF_ERROR(AccountForStateGrowth(step_bytes));
        }
      } else {
        RETURN_IF_ERROR(EncodeArgumentKey(call, arguments));
        payload_.clear();
        RETURN_IF_ERROR(TryAppendRow(payload_, arguments));
        RETURN_IF_ERROR(argument_sorters_[index]->Add({argument_key_, payload_}));
      }
    }
    return {};
  }

  Status AccumulateSortedArguments(const AggregateCall& call, RecordSorter& sorter,
                                   AggregateState& state) {
    RETURN_IF_ERROR(sorter.Finish());
    const std::span<Value> arguments(arguments_.data(), call.arguments.size());
    const Arena::Mark mark = arena_.GetMark();
    argument_key_.clear();
    for (Record record;;) {
      ASSIGN_OR_RETURN(const bool has_record, sorter.ReadNext(record));
      if (!has_record) break;
      if (call.is_distinct && record.key == argument_key_) continue;
      argument_key_ = record.key;
      RETURN_IF_ERROR(DecodeRow(record.payload, arguments).GetStatus());
      RETURN_IF_ERROR(AdvanceAggregate(call, evaluator_, arguments, state));
      arena_.Rewind(mark);
    }
    sorter.Clear();
    return {};
  }

  Status ProduceGroup(size_t group_index) {
    evaluator_.ResetArena(arena_);
    execution_.DecodeSlots(key_slots_, group_key_rows_[group_index]);
    for (size_t index = 0; index < node_.aggregates.size(); ++index) {
      const AggregateCall& call = node_.aggregates[index];
      AggregateState& state = states_[group_index * node_.aggregates.size() + index];
      if (!call.order.empty()) {
        RETURN_IF_ERROR(AccumulateSortedArguments(call, *argument_sorters_[index], state));
        RETURN_IF_ERROR(AccountForStateGrowth(std::ssize(state.bytes)));
      }
      Value& result = evaluator_.GetSlot(call.result_slot);
      result = {};
      RETURN_IF_ERROR(FinishAggregate(call, evaluator_, state, result));
    }
    return {};
  }

  std::vector<SlotIndex> key_slots_;
  std::vector<Value> arguments_;
  bool has_ordered_call_ = false;
  // For each call with an order, the arguments of the only group in the table.
  std::vector<std::unique_ptr<RecordSorter>> argument_sorters_;

  RecordTable groups_;
  std::vector<std::string_view> group_key_rows_;  // The encoded values of key_slots_.
  std::vector<AggregateState> states_;            // By group, then by call.
  size_t state_size_bytes_ = 0;
  MemoryReservation reservation_;
  int64_t excess_size_bytes_ = 0;
  LargeValueCharge excess_charge_;
  bool is_table_full_ = false;
  size_t next_group_index_ = 0;

  RecordSorter overflow_rows_{execution_.GetEnvironment()};
  Record overflow_row_;
  bool has_overflow_row_ = false;

  bool is_streaming_ = false;    // AggregatePlan::is_streamed, until the input has ended.
  bool has_sorted_row_ = false;  // The input is at the first row of the next group.
  std::vector<Value> sorted_row_keys_;
  std::string sorted_group_key_;

  std::string key_;
  std::string argument_key_;
  std::string payload_;
};

}  // namespace

OperatorPointer CreateAggregate(const PlanNode& node, Execution& execution) {
  return std::make_unique<Aggregate>(node, execution);
}

}  // namespace tallydb::sql
