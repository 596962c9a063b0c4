#include "sql/executor/operators.h"
#include "sql/executor/record_index.h"

namespace tallydb::sql {
namespace {

class HashLookup final : public BasicOperator {
 public:
  HashLookup(const PlanNode& node, Execution& execution) : BasicOperator(node, execution) {
    for (Expression* value : node.values) probe_keys_.push_back({value});
  }

  Status Open() override {
    if (execution_.RefreshSlotValues(node_.outer_slots, outer_values_)) {
      is_built_ = false;
      if (node_.is_lazy) {
        phase_ = Phase::kPassThrough;
        return input_->Open();
      }
    }
    if (!is_built_) RETURN_IF_ERROR(Build());
    evaluator_.ResetArena(arena_);
    ASSIGN_OR_RETURN(const bool is_complete, execution_.EncodeKey(probe_keys_, key_));
    if (is_complete) {
      rows_.Seek(key_);
      phase_ = node_.matches_nulls && has_null_key_ ? Phase::kBeforeNullKeys : Phase::kLast;
    } else {
      rows_.Seek(std::nullopt);
      phase_ = node_.matches_nulls ? Phase::kLast : Phase::kEmpty;
    }
    return {};
  }

  Result<bool> Next() override {
    if (phase_ == Phase::kPassThrough) return input_->Next();
    if (phase_ == Phase::kEmpty) return false;
    RETURN_IF_ERROR(CheckInterrupts());
    std::string_view payload;
    ASSIGN_OR_RETURN(const bool has_row, rows_.ReadNext(payload));
    if (has_row) {
      execution_.DecodeSlots(node_.stored_slots, payload);
      return true;
    }
    if (phase_ == Phase::kLast) return false;
    phase_ = Phase::kLast;
    rows_.Seek(kNullKey);
    return Next();
  }

  void Close() override {
    rows_.Clear();
    outer_values_.reset();
    TrimBuffer(key_);
    BasicOperator::Close();
  }

 private:
  enum class Phase : uint8_t { kPassThrough, kEmpty, kBeforeNullKeys, kLast };

  // Shared by the rows that have a NULL in any key column.
  static constexpr std::string_view kNullKey{&kNullsLastKeyByte, 1};

  Status Build() {
    rows_.Clear();
    is_built_ = true;
    has_null_key_ = false;
    std::string payload;
    RETURN_IF_ERROR(input_->Open());
    RETURN_IF_ERROR(VisitRows(*input_, [&]() -> Status {
      evaluator_.ResetArena(arena_);
      ASSIGN_OR_RETURN(const bool is_complete, execution_.EncodeKey(node_.keys, key_));
      if (!is_complete && !node_.matches_nulls) return {};
      has_null_key_ |= !is_complete;
      execution_.EncodeSlots(node_.stored_slots, payload);
      return rows_.Add({is_complete ? key_ : kNullKey, payload});
    }));
    return rows_.Finish();
  }

  std::vector<SortKey> probe_keys_;
  RecordIndex rows_{execution_.GetEnvironment()};
  std::optional<std::string> outer_values_;
  bool is_built_ = false;
  bool has_null_key_ = false;
  Phase phase_ = Phase::kEmpty;
  std::string key_;
};

}  // namespace

OperatorPointer CreateHashLookup(const PlanNode& node, Execution& execution) {
  return std::make_unique<HashLookup>(node, execution);
}

}  // namespace tallydb::sql
