#include <array>
#include <chrono>

#include "sql/executor/delayed_rows.h"
#include "sql/executor/execution.h"
#include "sql/executor/keyed_pool.h"
#include "sql/executor/partition_access.h"
#include "sql/executor/replanner.h"
#include "sql/executor/statement.h"
#include "sql/executor/stored_estimates.h"
#include "sql/planner/explain_format.h"
#include "sql/types/row_codec.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {

// A statement that writes stores its result, because its triggers can still fail it.
class StatementExecution::State {
 public:
  // Returns an idle state for `plan` from the pool of this thread, or a new one.
  static State* Acquire(const StatementPlan& plan) {
    std::unique_ptr<State> state = GetPool().Take(plan.id);
    return state ? state.release() : new State(plan);
  }

  static void Release(std::unique_ptr<State> state) {
    state->End();
    state->owned_plan_.reset();
    const uint64_t plan_id = state->plan_id_;
    if (state->is_reusable_) GetPool().Add(plan_id, std::move(state));
  }

  void Begin(const ExecutionEnvironment& environment, std::span<const Value> parameters,
             bool is_read_to_end) {
    execution_.Begin(environment, parameters, is_read_to_end);
    if (plan_.depends_on_scan_order && environment.caller_estimates != nullptr &&
        *environment.caller_estimates != nullptr)
      caller_estimates_ = (*environment.caller_estimates)->shared_from_this();
    may_replan_ = static_cast<bool>(plan_.plan_by_cost);
    phase_ = Phase::kInitial;
    row_count_ = 0;
    current_row_ = row_;
  }

  void SetReadToEnd() { execution_.SetReadToEnd(); }

  Status LockPartitions() {
    if (plan_.partitioned_scans.empty() || (plan_.is_explain && !plan_.is_explain_analyze))
      return {};
    return LockScannedPartitions(execution_);
  }

  Result<bool> FetchRow() {
    if (!plan_.calls_routine_per_row) return ComputeRow();
    const ScopedPerRowCalls per_row_calls(execution_.GetEnvironment(), own_estimates_);
    return ComputeRow();
  }

  Result<bool> ComputeRow() {
    EvaluationContext& context = execution_.GetEvaluator().GetContext();
    const EvaluationContext& session_context = *execution_.GetEnvironment().evaluation;
    if (phase_ == Phase::kInitial) {
      RETURN_IF_ERROR(Start());
    } else if (has_new_settings_) {
      has_new_settings_ = context.settings_version != session_context.settings_version;
      context.has_changed_settings |= has_new_settings_;
    }
    if (phase_ == Phase::kFinished) return false;
    if (phase_ == Phase::kReadingStoredRows) return ReadStoredRow();
    if (std::exchange(is_new_statement_, false) || has_new_settings_)
      execution_.GetEvaluator().InvalidateCaches(plan_.setting_cache_indexes);
    ASSIGN_OR_RETURN(const bool has_row,
                     phase_ == Phase::kStreaming ? root_->Next() : ReadDelayedRow());
    has_new_settings_ = false;  // A routine has restored the settings of its SET clause.
    context.settings_version = session_context.settings_version;
    replanner_.PreventRestart();
    if (has_row) {
      ++row_count_;
    } else {
      phase_ = Phase::kFinished;
    }
    return has_row;
  }

  // After FetchRow has failed with `error`, returns the state that repeats the statement, or null.
  State* CreateSuccessor(const Status& error) {
    State* successor = nullptr;
    if (std::shared_ptr<const StatementPlan> plan = replanner_.TakeReplacement()) {
      successor = Acquire(*plan);
      successor->owned_plan_ = std::move(plan);
      successor->cached_plan_ = cached_plan_ != nullptr ? cached_plan_ : &plan_;
    } else if (ShouldReturnToCachedPlan(error)) {
      successor = Acquire(*cached_plan_);
    } else {
      return nullptr;
    }
    successor->Begin(execution_.GetEnvironment(), execution_.GetEvaluator().GetParameters(),
                     execution_.IsReadToEnd());
    successor->execution_.GetEvaluator().CopyLiteralSettings(execution_.GetEvaluator());
    successor->may_replan_ = false;
    return successor;
  }

  std::span<const Value> GetRow() const { return current_row_; }
  uint64_t GetRowCount() const { return row_count_; }

  void RefreshSettings(bool is_new_statement) {
    EvaluationContext& context = execution_.GetEvaluator().GetContext();
    const EvaluationContext& source = *execution_.GetEnvironment().evaluation;
    context.time_zone = source.time_zone;
    context.extra_float_digits = source.extra_float_digits;
    context.styles = source.styles;
    context.statement_timestamp = source.statement_timestamp;
    has_new_settings_ = true;
    is_new_statement_ |= is_new_statement;
  }

 private:
  enum class Phase : uint8_t {
    kInitial,
    kReadingDelayedRows,
    kStreaming,
    kReadingStoredRows,
    kFinished
  };

  static constexpr size_t kMaximumIdleStateCount = 512;
  static constexpr size_t kMaximumPooledNodeCount = 24;
  static constexpr size_t kMaximumPooledSlotCount = 512;

  static KeyedPool<State>& GetPool() {
    thread_local KeyedPool<State> pool(kMaximumIdleStateCount);
    return pool;
  }

  explicit State(const StatementPlan& plan)
      : plan_(plan),
        plan_id_(plan.id),
        is_reusable_((!plan.has_estimates || plan.is_learned) && !plan.is_explain &&
                     plan.nodes.size() <= kMaximumPooledNodeCount &&
                     plan.statement.slots.size() <= kMaximumPooledSlotCount),
        execution_(plan),
        row_(plan.is_explain
                 ? std::span(&plan_line_, 1)
                 : execution_.GetEvaluator().GetSlots(plan.statement.root->output_slots)) {}

  void End() {
    replanner_.Finish();
    execution_.End();
    caller_estimates_.reset();
    own_estimates_.reset();
    if (may_replan_ || cached_plan_ != nullptr) delayed_rows_.Clear();
    if (stored_rows_.IsEmpty()) return;
    stored_rows_.Clear();
    reader_.Rewind();
    TrimBuffer(payload_);
  }

  Status Start() {
    RETURN_IF_ERROR(LockPartitions());
    if (!plan_.called_routines.empty()) {
      RoutineCaller& caller = execution_.GetEvaluator().GetContext().session->GetRoutineCaller();
      RETURN_IF_ERROR(caller.CheckExecutePrivileges(plan_.called_routines));
    }
    if (plan_.statement.needs_snapshot)
      RETURN_IF_ERROR(execution_.GetStatement().GetReader().TakeSnapshot(
          /*allows_prefix=*/!plan_.statement.exports_snapshot));
    if (cached_plan_ == nullptr && !plan_.statement.literal_checks.empty())
      RETURN_IF_ERROR(execution_.GetEvaluator().RunChecks(plan_.statement.literal_checks));
    if (plan_.uses_composite_type)
      execution_.GetEvaluator().GetContext().session->GetRoutineCaller().RecordCompositeTypeUse();
    if (may_replan_)
      RETURN_IF_ERROR(replanner_.Start(execution_.IsReadToEnd(), caller_estimates_.get()));
    if (cached_plan_ != nullptr) replanner_.StartReplacement(*cached_plan_);
    if (plan_.is_explain) return Explain();
    if (plan_.has_modification) return RunToEnd(plan_.statement.description.returns_rows);
    ASSIGN_OR_RETURN(root_, execution_.OpenQuery(*plan_.statement.root));
    phase_ = Phase::kStreaming;
    return execution_.IsReadToEnd() && CanPlanChange() ? DelayRows() : MakeOkStatus();
  }

  bool CanPlanChange() const {
    return cached_plan_ != nullptr ? replanner_.CanRestart()
                                   : may_replan_ && replanner_.IsUndecided();
  }

  Status DelayRows() {
    do {
      result_after_delay_ = root_->Next();
    } while (result_after_delay_.IsOk() && *result_after_delay_ && CanPlanChange() &&
             delayed_rows_.TryPush(row_));
    phase_ = Phase::kReadingDelayedRows;
    if (result_after_delay_.IsOk()) return {};
    // Any other error follows the rows that precede it.
    const Status error = result_after_delay_.GetStatus();
    return replanner_.HasReplacement() || ShouldReturnToCachedPlan(error) ? error : MakeOkStatus();
  }

  Result<bool> ReadDelayedRow() {
    if (!delayed_rows_.IsEmpty()) {
      current_row_ = delayed_rows_.Pop();
      return true;
    }
    current_row_ = row_;
    phase_ = Phase::kStreaming;
    return std::exchange(result_after_delay_, false);
  }

  bool ShouldReturnToCachedPlan(const Status& error) const {
    return cached_plan_ != nullptr && IsRowDependentError(error) && replanner_.CanRestart();
  }

  Status RunToEnd(bool should_store_rows) {
    ASSIGN_OR_RETURN(root_, execution_.OpenQuery(*plan_.statement.root));
    RETURN_IF_ERROR(VisitRows(*root_, [&] {
      ++row_count_;
      return should_store_rows ? StoreRow() : MakeOkStatus();
    }));
    phase_ = stored_rows_.IsEmpty() ? Phase::kFinished : Phase::kReadingStoredRows;
    return execution_.FinishWrites();
  }

  Status Explain() {
    std::optional<NodeProfile> totals;
    if (plan_.is_explain_analyze) {
      const auto start_time = std::chrono::steady_clock::now();
      RETURN_IF_ERROR(RunToEnd(/*should_store_rows=*/false));
      totals = {.run_count = 1,
                .row_count = row_count_,
                .duration = std::chrono::steady_clock::now() - start_time};
    }
    const std::vector<std::string> lines =
        FormatExplanation(plan_, execution_.GetProfile(), totals);
    for (const std::string& line : lines) {
      plan_line_ =
          Value::MakeText(line).WithType(plan_.explains_as_json ? TypeId::kJson : TypeId::kText);
      RETURN_IF_ERROR(StoreRow());
    }
    row_count_ = lines.size();
    phase_ = Phase::kReadingStoredRows;
    return {};
  }

  Status StoreRow() {
    payload_.clear();
    RETURN_IF_ERROR(TryAppendRow(payload_, row_));
    return stored_rows_.Append({{}, payload_});
  }

  Result<bool> ReadStoredRow() {
    Record record;
    ASSIGN_OR_RETURN(const bool has_row, reader_.ReadNext(record));
    if (has_row) RETURN_IF_ERROR(DecodeRow(record.payload, row_).GetStatus());
    if (!has_row) phase_ = Phase::kFinished;
    return has_row;
  }

  // Both are null unless plan_ replaces *cached_plan_.
  std::shared_ptr<const StatementPlan> owned_plan_;
  const StatementPlan* cached_plan_ = nullptr;
  const StatementPlan& plan_;  // Can dangle while the state is idle.
  const uint64_t plan_id_;
  const bool is_reusable_;
  Execution execution_;
  Value plan_line_;
  const std::span<Value> row_;
  std::span<const Value> current_row_;
  bool may_replan_ = false;
  bool has_new_settings_ = false;  // RefreshSettings was called after the last row.
  bool is_new_statement_ = false;  // The same, for another statement of the client.
  std::shared_ptr<StoredEstimates> caller_estimates_;  // A cursor can outlive its caller.
  std::shared_ptr<StoredEstimates> own_estimates_;     // For the routines that plan_ calls.
  Replanner replanner_{execution_};
  DelayedRows delayed_rows_;
  Result<bool> result_after_delay_ = false;  // Of the root's Next call after delayed_rows_.
  Phase phase_ = Phase::kInitial;
  uint64_t row_count_ = 0;
  Operator* root_ = nullptr;
  RecordStore stored_rows_{execution_.GetEnvironment()};
  RecordStore::Reader reader_{stored_rows_};
  std::string payload_;
};

StatementExecution::StatementExecution(const CompiledStatement& statement,
                                       const ExecutionEnvironment& environment,
                                       std::span<const Value> parameters, bool is_read_to_end)
    : state_(State::Acquire(*statement.plan)) {
  state_->Begin(environment, parameters, is_read_to_end);
}

StatementExecution::~StatementExecution() { State::Release(std::unique_ptr<State>(state_)); }

void StatementExecution::SetReadToEnd() { state_->SetReadToEnd(); }

Status StatementExecution::LockPartitions() { return state_->LockPartitions(); }

Result<bool> StatementExecution::FetchRow() {
  while (true) {
    Result<bool> has_row = state_->FetchRow();
    State* successor = has_row.IsOk() ? nullptr : state_->CreateSuccessor(has_row.GetStatus());
    if (successor == nullptr) return has_row;
    State::Release(std::unique_ptr<State>(std::exchange(state_, successor)));
  }
}

std::span<const Value> StatementExecution::GetRow() const { return state_->GetRow(); }

void StatementExecution::RefreshSettings(bool is_new_statement) {
  state_->RefreshSettings(is_new_statement);
}

uint64_t StatementExecution::GetRowCount() const { return state_->GetRowCount(); }

}  // namespace tallydb::sql
