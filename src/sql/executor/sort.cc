#include "sql/executor/operators.h"
#include "sql/executor/record_sorter.h"

namespace tallydb::sql {
namespace {

class Sort final : public BasicOperator {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    sorter_.Clear();
    evaluator_.ResetArena(arena_);
    ASSIGN_OR_RETURN(const RowWindow window, EvaluateRowWindow(node_, evaluator_));
    sorter_.SetReadLimit(window.offset + window.limit);
    RETURN_IF_ERROR(input_->Open());
    RETURN_IF_ERROR(VisitRows(*input_, [this] { return AddRow(); }));
    return sorter_.Finish();
  }

  Result<bool> Next() override {
    Record record;
    ASSIGN_OR_RETURN(const bool has_row, sorter_.ReadNext(record));
    if (has_row) execution_.DecodeSlots(node_.stored_slots, record.payload);
    return has_row;
  }

  void Close() override {
    sorter_.Clear();
    TrimBuffer(key_);
    TrimBuffer(payload_);
    BasicOperator::Close();
  }

 private:
  Status AddRow() {
    evaluator_.ResetArena(arena_);
    RETURN_IF_ERROR(execution_.EncodeKey(node_.keys, key_).GetStatus());
    if (!sorter_.IsCandidate(key_)) return {};
    execution_.EncodeSlots(node_.stored_slots, payload_);
    return sorter_.Add({key_, payload_});
  }

  RecordSorter sorter_{execution_.GetEnvironment()};
  std::string key_;
  std::string payload_;
};

}  // namespace

OperatorPointer CreateSort(const PlanNode& node, Execution& execution) {
  return std::make_unique<Sort>(node, execution);
}

}  // namespace tallydb::sql
