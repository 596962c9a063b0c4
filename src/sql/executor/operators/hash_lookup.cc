#include <algorithm>

#include "base/coding.h"
#include "base/test_thresholds.h"
#include "sql/analyzer/scope.h"
#include "sql/executor/operators/operators.h"
#include "sql/executor/probed_statistics.h"
#include "sql/executor/records/record_index.h"
#include "sql/types/row_codec.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

class HashLookup final : public BasicOperator<HashLookupPlan> {
 public:
  HashLookup(const PlanNode& node, Execution& execution) : BasicOperator(node, execution) {
    for (Expression* value : node_.values) probe_keys_.push_back({value});
    if (node.inputs.size() > 1) index_scan_ = &execution.CreateOperator(*node.inputs[1]);
  }

  Status Open() override {
    if (node_.follows_settings) RETURN_IF_ERROR(DiscardRowsOfOtherSettings());
    return RecordSettingReads([&] { return OpenLookup(); });
  }

  Result<bool> Next() override {
    if (phase_ == Phase::kPassThrough) {
      const uint64_t initial_cost = execution_.GetLookupCost();
      Result<bool> has_row = RecordSettingReads([&] { return passed_input_->Next(); });
      index_cost_ += execution_.GetLookupCost() - initial_cost;
      if (has_row.IsOk() && *has_row) ++match_count_;
      return has_row;
    }
    if (phase_ == Phase::kEmpty) return false;
    RETURN_IF_ERROR(CheckInterrupts());
    std::string_view payload;
    ASSIGN_OR_RETURN(const bool has_row, rows_.ReadNext(payload));
    if (has_row) {
      execution_.CountHashedRow();
      execution_.DecodeSlots(node_.stored_slots, payload);
      return true;
    }
    if (phase_ == Phase::kLast) return false;
    phase_ = Phase::kLast;
    rows_.Seek(kNullKey);
    return Next();
  }

  void Close() override {
    setting_values_.reset();
    setting_reads_.names.clear();
    if (!outer_values_) return;
    ClearRows();
    driving_cursor_.reset();
    outer_values_.reset();
    TrimBuffer(key_);
    TrimBuffer(payload_);
    TrimBuffer(order_key_);
    BasicOperator::Close();
  }

  bool HasSpilledLookup() const override { return rows_.IsSpilled(); }

 private:
  enum class BuildState : uint8_t { kNotStarted, kRunning, kComplete, kAbandoned };
  enum class Phase : uint8_t { kPassThrough, kEmpty, kBeforeNullKeys, kLast };

  // Shared by the rows that have a NULL in any key column.
  static constexpr std::string_view kNullKey{&kNullsLastKeyByte, 1};
  // Index lookups up to this cost never start a build.
  static inline const uint64_t kFreeIndexCost = SelectThreshold(4096, 40);
  // A lookup in a spill file costs less than this.
  static inline const uint64_t kSpilledLookupCost = SelectThreshold(2400, 200);
  // Bounds the wasted build if the first lookups cost more than the later ones.
  static constexpr uint64_t kMaximumProjectionFactor = 8;

  // Wraps each call of an input. The index scan can fill caches that the build uses.
  template <typename Function>
  auto RecordSettingReads(Function function) -> decltype(function()) {
    if (!node_.records_setting_reads) [[likely]]
      return function();
    SettingReads*& current_reads = evaluator_.GetContext().session->GetSettingReads();
    setting_reads_.outer = current_reads;
    const ScopedValue scoped_reads(current_reads, &setting_reads_);
    return function();
  }

  Status OpenLookup() {
    if (execution_.RefreshSlotValues(node_.outer_slots, outer_values_)) {
      build_state_ = BuildState::kNotStarted;
      index_cost_ = 0;
      build_cost_ = kFreeIndexCost;
      lookup_count_ = 0;
      match_count_ = 0;
      table_row_count_.reset();
      counted_row_count_ = 0;
      driving_cursor_.reset();
      is_count_complete_ = node_.driving_table == nullptr;
      if (node_.is_lazy) return PassThrough(*input_);
    }
    if (build_state_ != BuildState::kComplete) {
      RETURN_IF_ERROR(ContinueBuild());
      ++lookup_count_;
      if (build_state_ != BuildState::kComplete) return PassThrough(*index_scan_);
    }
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

  Status DiscardRowsOfOtherSettings() {
    const uint64_t version = execution_.GetEnvironment().evaluation->settings_version;
    if (std::exchange(settings_version_, version) == version && outer_values_) return {};
    std::optional<std::string> values;
    if (node_.setting_values) {
      values.emplace();
      evaluator_.ResetArena(arena_);
      for (const Expression* expression : *node_.setting_values) {
        Value value;
        // The build can skip an expression that fails, in a branch of a CASE or without rows.
        ASSIGN_OR_RETURN(const bool has_value, evaluator_.RunSpeculatively([&] {
          return evaluator_.Evaluate(*expression, value);
        }));
        AppendRowValue(*values, Value::MakeBool(has_value));
        if (has_value) AppendRowValue(*values, value);
      }
    } else if (node_.records_setting_reads &&
               setting_reads_.names.size() < SettingReads::kMaximumNameCount) {
      // A name that was first read after the last call makes the encodings differ.
      values = evaluator_.GetContext().session->EncodeSettings(setting_reads_.names);
    }
    if (!values || values != setting_values_) outer_values_.reset();
    setting_values_ = std::move(values);
    return {};
  }

  Status PassThrough(Operator& input) {
    phase_ = Phase::kPassThrough;
    passed_input_ = &input;
    return input.Open();
  }

  // Returns whether node_.driving_table has at least `row_count` rows, and reads no more than that.
  Result<bool> HasDrivingRows(uint64_t row_count) {
    while (counted_row_count_ < row_count && !is_count_complete_) {
      if (driving_cursor_ == nullptr) {
        ASSIGN_OR_RETURN(driving_cursor_, execution_.GetStatement().Scan(
                                              MakeKeyspaceRange(node_.driving_table->keyspace),
                                              ScanDirection::kForward, ReadScope::kStatement));
      }
      ASSIGN_OR_RETURN(const bool has_row, driving_cursor_->Advance());
      counted_row_count_ += has_row ? 1 : 0;
      is_count_complete_ = !has_row;
    }
    return counted_row_count_ >= row_count;
  }

  bool IsBuildCheaper(LookupEstimate estimate) const {
    // Bounds the wasted build if the estimate of the lookups is too high.
    constexpr double kMaximumEstimateFactor = 64;
    const double factor = std::clamp(estimate.lookup_count / static_cast<double>(lookup_count_ + 1),
                                     1.0, kMaximumEstimateFactor);
    return static_cast<double>(index_cost_) * factor >
           std::max(estimate.build_cost, static_cast<double>(build_cost_));
  }

  // A scan makes a serializable transaction conflict with every write to the table. Returns true
  // once the lookups have read and rejected as many rows as that table has.
  Result<bool> HasRejectedWholeTable() {
    constexpr uint64_t kRowCost = kLookupCost + 1;
    const uint64_t necessary_cost =
        lookup_count_ * (kSeekCost + kRowCost) + match_count_ * kRowCost;
    if (index_cost_ <= necessary_cost + kFreeIndexCost) return false;
    if (!table_row_count_) {
      StoredEstimates** const estimates = execution_.GetEnvironment().caller_estimates;
      ProbedStatistics statistics(execution_.GetStatement(), execution_.GetPlan().catalog,
                                  estimates != nullptr ? *estimates : nullptr);
      const Table& table = *input_nodes_[0]->As<TableScanPlan>().source->table;
      table_row_count_ = statistics.MeasureScan(table, {}, evaluator_).entry_count;
      RETURN_IF_ERROR(statistics.GetStatus());
    }
    // A sequential scan needs no lookup of a row.
    const auto* scan = std::get_if<TableScanPlan>(&input_nodes_[1]->SkipFilter()->payload);
    const bool is_sequential =
        scan != nullptr &&
        scan->access.GetRelationId(*scan->source->table) == scan->source->table->id;
    return static_cast<double>(index_cost_ - necessary_cost) >
           *table_row_count_ * (is_sequential ? 1.0 : static_cast<double>(kRowCost));
  }

  // Returns true if the hash table has filled its memory, and the index is cheaper than a spill.
  bool ShouldAvoidSpill() const {
    return rows_.IsFull() && index_cost_ <= lookup_count_ * kSpilledLookupCost;
  }

  // With an index, the build may cost as much as the lookups have, or are expected to for the rows
  // of the driving table, so the total is at most about twice that of the better method.
  Result<bool> MayContinueBuild() {
    if (index_scan_ == nullptr) return true;
    if (index_cost_ <= kFreeIndexCost || build_state_ == BuildState::kAbandoned) return false;
    if (execution_.GetStatement().GetIsolationLevel() == IsolationLevel::kSerializable)
      return HasRejectedWholeTable();
    const LookupEstimate estimate = execution_.GetLookupEstimate(node_);
    if (estimate.build_cost > 0) return IsBuildCheaper(estimate);
    if (build_cost_ < index_cost_) return true;
    if (build_cost_ >= index_cost_ * kMaximumProjectionFactor) return false;
    const uint64_t mean_lookup_cost = index_cost_ / std::max<uint64_t>(lookup_count_, 1) + 1;
    return HasDrivingRows(build_cost_ / mean_lookup_cost + 1);
  }

  Status ContinueBuild() {
    while (true) {
      ASSIGN_OR_RETURN(const bool may_continue, MayContinueBuild());
      if (!may_continue) return {};
      if (build_state_ == BuildState::kNotStarted) {
        ClearRows();
        has_null_key_ = false;
        build_state_ = BuildState::kRunning;
        RETURN_IF_ERROR(input_->Open());
      }
      const uint64_t initial_cost = execution_.GetReadCost();
      ASSIGN_OR_RETURN(const bool has_row, input_->Next());
      build_cost_ += execution_.GetReadCost() - initial_cost;
      if (!has_row) return FinishBuild();
      if (index_scan_ == nullptr) {
        RETURN_IF_ERROR(StoreRow());
        continue;
      }
      // The build evaluates conditions on rows that the lookups may never read.
      ASSIGN_OR_RETURN(const bool is_stored,
                       evaluator_.RunSpeculatively([&] { return StoreRow(); }));
      if (!is_stored || ShouldAvoidSpill()) AbandonBuild();
    }
  }

  void ClearRows() {
    rows_.Clear();
    if (!node_.order.empty()) unordered_rows_.Clear();
  }

  void AbandonBuild() {
    build_state_ = BuildState::kAbandoned;
    ClearRows();
  }

  Status FinishBuild() {
    if (!node_.order.empty()) {
      RETURN_IF_ERROR(MoveRowsInOrder());
      if (ShouldAvoidSpill()) {
        AbandonBuild();
        return {};
      }
    }
    build_state_ = BuildState::kComplete;
    return rows_.Finish();
  }

  Status MoveRowsInOrder() {
    RETURN_IF_ERROR(unordered_rows_.Finish());
    Record record;
    while (!ShouldAvoidSpill()) {
      RETURN_IF_ERROR(CheckInterrupts());
      ASSIGN_OR_RETURN(const bool has_record, unordered_rows_.ReadNext(record));
      if (!has_record) break;
      const size_t key_end = record.payload.size() - sizeof(uint32_t);
      const size_t key_begin = LoadBigEndian<uint32_t>(record.payload.data() + key_end);
      RETURN_IF_ERROR(rows_.Add({record.payload.substr(key_begin, key_end - key_begin),
                                 record.payload.substr(0, key_begin)}));
    }
    unordered_rows_.Clear();
    return {};
  }

  Status StoreRow() {
    evaluator_.ResetArena(arena_);
    ASSIGN_OR_RETURN(const bool is_match, evaluator_.TestConditions(node_.conditions));
    if (!is_match) return {};
    ASSIGN_OR_RETURN(const bool is_complete, execution_.EncodeKey(node_.keys, key_));
    if (!is_complete && !node_.matches_nulls) return {};
    has_null_key_ |= !is_complete;
    if (node_.needs_one_row_per_key && rows_.HasKey(key_)) return {};
    RETURN_IF_ERROR(execution_.EncodeSlots(node_.stored_slots, payload_));
    const std::string_view key = is_complete ? key_ : kNullKey;
    if (node_.order.empty()) return rows_.Add({key, payload_});
    RETURN_IF_ERROR(execution_.EncodeKey(node_.order, order_key_).GetStatus());
    AppendBigEndian(order_key_, ++stored_row_count_);  // Ties keep the order of the input.
    const auto payload_size_bytes = static_cast<uint32_t>(payload_.size());
    AppendBigEndian(payload_.append(key), payload_size_bytes);
    return unordered_rows_.Add({order_key_, payload_});
  }

  std::vector<SortKey> probe_keys_;
  Operator* index_scan_ = nullptr;
  Operator* passed_input_ = nullptr;
  RecordIndex rows_{execution_.GetEnvironment()};
  // With node_.order, during the build. A payload ends with the key and the size of the slots.
  RecordSorter unordered_rows_{execution_.GetEnvironment()};
  uint64_t stored_row_count_ = 0;
  std::optional<std::string> outer_values_;
  BuildState build_state_ = BuildState::kNotStarted;
  uint64_t index_cost_ = 0;  // See Execution::GetReadCost.
  uint64_t build_cost_ = 0;
  uint64_t lookup_count_ = 0;
  uint64_t match_count_ = 0;  // Of those lookups.
  std::optional<double> table_row_count_;
  uint64_t settings_version_ = 0;
  std::optional<std::string> setting_values_;  // What the rows depend on, at that version.
  SettingReads setting_reads_;
  std::unique_ptr<RowCursor> driving_cursor_;  // Counts the rows of node_.driving_table.
  uint64_t counted_row_count_ = 0;
  bool is_count_complete_ = true;
  bool has_null_key_ = false;
  Phase phase_ = Phase::kEmpty;
  std::string key_;
  std::string order_key_;
  std::string payload_;
};

}  // namespace

OperatorPointer CreateHashLookup(const PlanNode& node, Execution& execution) {
  return std::make_unique<HashLookup>(node, execution);
}

}  // namespace tallydb::sql
