#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/test_thresholds.h"
#include "sql/executor/operators/operators.h"
#include "sql/executor/records/record_index.h"

namespace tallydb::sql {
namespace {

// True for a failure of the connection, the transaction, a resource or the storage. Any other error
// can be that of one row's output.
bool IsEnvironmentError(const Status& error) {
  static constexpr std::string_view kPrefixes[] = {"08", "40", "53", "55P03",
                                                   "57", "58", "72", "XX"};
  const std::string state = FormatSqlState(error.GetCode());
  return std::ranges::any_of(kPrefixes,
                             [&](std::string_view prefix) { return state.starts_with(prefix); });
}

// Executes a HashLookupPlan with caches_runs. A run is the rows of the input for one value of
// node_.outer_slots. The first request passes it through, and the second stores it if it was long.
class RunCache final : public BasicOperator<HashLookupPlan> {
 public:
  RunCache(const PlanNode& node, Execution& execution) : BasicOperator(node, execution) {
    for (Expression* value : node_.values) probe_keys_.push_back({value});
  }

  Status Open() override {
    if (const uint64_t version = execution_.GetEnvironment().evaluation->settings_version;
        std::exchange(settings_version_, version) != version)
      ClearRuns();
    selected_rows_ = nullptr;
    RETURN_IF_ERROR(execution_.EncodeSlots(node_.outer_slots, outer_values_));
    if (const auto entry = runs_.find(outer_values_); entry != runs_.end()) {
      Run& run = entry->second;
      if (!run.is_recorded) RETURN_IF_ERROR(RecordRun(run));
      if (run.rows != nullptr) RETURN_IF_ERROR(SelectRows(run));
      if (selected_rows_ != nullptr) return {};
    }
    const uint64_t initial_cost = execution_.GetInputCost();
    RETURN_IF_ERROR(input_->Open());
    run_cost_ = execution_.GetInputCost() - initial_cost;
    is_first_row_ = true;
    return {};
  }

  Result<bool> Next() override {
    if (selected_rows_ == nullptr) return is_first_row_ ? ReadFirstRow() : input_->Next();
    RETURN_IF_ERROR(CheckInterrupts());
    std::string_view payload;
    ASSIGN_OR_RETURN(const bool has_row, selected_rows_->ReadNext(payload));
    if (!has_row) return false;
    execution_.CountHashedRow();
    execution_.DecodeSlots(node_.stored_slots, payload);
    return true;
  }

  void Close() override {
    ClearRuns();
    TrimBuffer(outer_values_);
    TrimBuffer(key_);
    TrimBuffer(payload_);
    BasicOperator::Close();
  }

 private:
  struct Run {
    int64_t id = 0;
    bool is_recorded = false;
    RecordIndex* rows = nullptr;  // Stays null if the run cannot be stored.
  };

  // About 12 rows of a secondary index.
  static inline const uint64_t kMaximumUncachedCost = SelectThreshold(300, 0);
  // Each index but the last has a spill file.
  static constexpr size_t kMaximumIndexCount = 32;

  void ClearRuns() {
    selected_rows_ = nullptr;
    runs_ = {};
    indexes_.clear();
    reservation_.Release();
    size_bytes_ = 0;
  }

  // The input sorts or groups its rows, so it has read them all by then.
  Result<bool> ReadFirstRow() {
    is_first_row_ = false;
    const uint64_t initial_cost = execution_.GetInputCost();
    ASSIGN_OR_RETURN(const bool has_row, input_->Next());
    run_cost_ += execution_.GetInputCost() - initial_cost;
    if (run_cost_ <= kMaximumUncachedCost || runs_.contains(outer_values_)) return has_row;
    const size_t size_bytes = size_bytes_ + 2 * sizeof(*runs_.begin()) + outer_values_.size();
    if (reservation_.TryGrowTo(*execution_.GetEnvironment().memory_budget, size_bytes)) {
      size_bytes_ = size_bytes;
      runs_.emplace(outer_values_, Run{.id = std::ssize(runs_)});
    }
    return has_row;
  }

  // Sets key_ to that of `keys` in `run`. Returns false if a key fails: the filter above can reject
  // the row before it evaluates that key.
  Result<bool> EncodeRunKey(const Run& run, std::span<const SortKey> keys) {
    evaluator_.ResetArena(arena_);
    return evaluator_.RunSpeculatively([&]() -> Status {
      ASSIGN_OR_RETURN(is_key_complete_, execution_.EncodeKey(keys, key_));
      AppendKeyValue(key_, Value::MakeInt8(run.id), {});
      return {};
    });
  }

  Status RecordRun(Run& run) {
    run.is_recorded = true;
    // A spilled index cannot grow after its first search.
    if (indexes_.empty() || indexes_.back()->IsSpilled()) {
      if (indexes_.size() == kMaximumIndexCount) return {};
      indexes_.push_back(std::make_unique<RecordIndex>(execution_.GetEnvironment()));
    }
    RecordIndex& rows = *indexes_.back();
    RETURN_IF_ERROR(input_->Open());
    bool is_complete = true;
    while (is_complete) {
      // The reader of the run can stop before a row whose output fails.
      Result<bool> has_row = false;
      ASSIGN_OR_RETURN(is_complete, evaluator_.RunSpeculatively([&] {
        has_row = input_->Next();
        return has_row.GetStatus();
      }));
      if (!is_complete && IsEnvironmentError(has_row.GetStatus())) return has_row.GetStatus();
      if (!is_complete || !*has_row) break;
      ASSIGN_OR_RETURN(is_complete, EncodeRunKey(run, node_.keys));
      if (!is_complete || !is_key_complete_) continue;
      RETURN_IF_ERROR(execution_.EncodeSlots(node_.stored_slots, payload_));
      RETURN_IF_ERROR(rows.Add({key_, payload_}));
    }
    if (is_complete) run.rows = &rows;
    return rows.Finish();
  }

  Status SelectRows(const Run& run) {
    ASSIGN_OR_RETURN(const bool has_key, EncodeRunKey(run, probe_keys_));
    if (!has_key) return {};
    selected_rows_ = run.rows;
    selected_rows_->Seek(key_);
    return {};
  }

  std::vector<SortKey> probe_keys_;
  absl::flat_hash_map<std::string, Run> runs_;  // The long ones, by their encoded outer slots.
  MemoryReservation reservation_;               // For runs_.
  size_t size_bytes_ = 0;
  std::vector<std::unique_ptr<RecordIndex>> indexes_;
  RecordIndex* selected_rows_ = nullptr;  // Null while the input is passed through.
  uint64_t settings_version_ = 0;
  uint64_t run_cost_ = 0;  // See Execution::GetInputCost.
  bool is_first_row_ = false;
  bool is_key_complete_ = false;  // key_ has no NULL.
  std::string outer_values_;
  std::string key_;
  std::string payload_;
};

}  // namespace

OperatorPointer CreateRunCache(const PlanNode& node, Execution& execution) {
  return std::make_unique<RunCache>(node, execution);
}

}  // namespace tallydb::sql
