#include "sql/executor/operators/operators.h"
#include "sql/executor/records/record_index.h"

namespace tallydb::sql {
namespace {

class Memoize final : public BasicOperator<MemoizePlan> {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    if (execution_.RefreshSlotValues(node_.invocation_slots, invocation_values_)) ClearRuns();
    if (is_recording_)
      return {StatusCode::kInternalError, "a join reopened a lateral item before its last row"};
    RETURN_IF_ERROR(execution_.EncodeSlots(node_.key_slots, key_));
    ASSIGN_OR_RETURN(const bool has_run, FindRunId());
    if (has_run) {
      reader_.SeekNear(run_id_);
      return {};
    }
    if (node_.has_adjacent_keys) ClearRuns();
    run_id_.clear();
    AppendKeyValue(run_id_, Value::MakeInt8(++run_count_), {});
    RETURN_IF_ERROR(AddRunId());
    is_recording_ = true;
    return input_->Open();
  }

  Result<bool> Next() override {
    RETURN_IF_ERROR(CheckInterrupts());
    return is_recording_ ? RecordRow() : ReplayRow();
  }

  void Close() override {
    if (!invocation_values_) return;
    invocation_values_.reset();
    ClearRuns();
    TrimBuffer(key_);
    TrimBuffer(payload_);
  }

 private:
  // A replay decodes half a block on average.
  static constexpr size_t kBlockSizeBytes = 4 << 10;

  void ClearRuns() {
    is_recording_ = false;
    recent_run_ids_->Clear();
    spilled_run_ids_->Clear();
    rows_.Clear();
    reader_.Rewind();
  }

  // Sets run_id_ if the input has run for key_.
  Result<bool> FindRunId() {
    for (RecordIndex* run_ids : {recent_run_ids_.get(), spilled_run_ids_.get()}) {
      run_ids->Seek(key_);
      std::string_view run_id;
      ASSIGN_OR_RETURN(const bool is_found, run_ids->ReadNext(run_id));
      if (!is_found) continue;
      run_id_ = run_id;
      return true;
    }
    return false;
  }

  // A spilled index cannot be searched while it grows, so it is merged with the previous one.
  Status AddRunId() {
    RETURN_IF_ERROR(recent_run_ids_->Add({key_, run_id_}));
    if (!recent_run_ids_->IsSpilled()) return {};
    RETURN_IF_ERROR(spilled_run_ids_->MoveSpilledRecords(*recent_run_ids_));
    std::swap(recent_run_ids_, spilled_run_ids_);
    return spilled_run_ids_->Finish();
  }

  // Reads one row at a time, so that a LIMIT above also limits the side effects.
  Result<bool> RecordRow() {
    ASSIGN_OR_RETURN(is_recording_, input_->Next());
    if (!is_recording_) return false;
    RETURN_IF_ERROR(execution_.EncodeSlots(node_.stored_slots, payload_));
    RETURN_IF_ERROR(rows_.Append({run_id_, payload_}));
    return true;
  }

  Result<bool> ReplayRow() {
    for (Record record;;) {
      ASSIGN_OR_RETURN(const bool has_record, reader_.ReadNext(record));
      if (!has_record || record.key > run_id_) return false;
      if (record.key < run_id_) continue;
      execution_.DecodeSlots(node_.stored_slots, record.payload);
      return true;
    }
  }

  RecordStore rows_{execution_.GetEnvironment(), /*is_on_disk=*/false, kBlockSizeBytes};
  RecordStore::Reader reader_{rows_};
  // recent_run_ids_ and spilled_run_ids_ map the values of node_.key_slots to the key of their run
  // in rows_.
  std::unique_ptr<RecordIndex> recent_run_ids_ =
      std::make_unique<RecordIndex>(execution_.GetEnvironment());
  std::unique_ptr<RecordIndex> spilled_run_ids_ =
      std::make_unique<RecordIndex>(execution_.GetEnvironment());
  std::optional<std::string> invocation_values_;
  int64_t run_count_ = 0;
  bool is_recording_ = false;
  std::string key_;
  std::string run_id_;
  std::string payload_;
};

}  // namespace

OperatorPointer CreateMemoize(const PlanNode& node, Execution& execution) {
  return std::make_unique<Memoize>(node, execution);
}

}  // namespace tallydb::sql
