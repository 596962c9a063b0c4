#include <array>
#include <chrono>

#include "sql/executor/execution.h"
#include "sql/executor/keyed_pool.h"
#include "sql/executor/statement.h"
#include "sql/planner/explain.h"
#include "sql/types/row_codec.h"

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
    const uint64_t plan_id = state->plan_id_;
    if (state->is_small_) GetPool().Add(plan_id, std::move(state));
  }

  void Begin(const ExecutionEnvironment& environment, std::span<const Value> parameters) {
    execution_.Begin(environment, parameters);
    phase_ = Phase::kInitial;
    row_count_ = 0;
  }

  Result<bool> FetchRow() {
    if (phase_ == Phase::kInitial) RETURN_IF_ERROR(Start());
    if (phase_ == Phase::kFinished) return false;
    ASSIGN_OR_RETURN(const bool has_row,
                     phase_ == Phase::kStreaming ? root_->Next() : ReadStoredRow());
    if (!has_row) phase_ = Phase::kFinished;
    if (has_row && phase_ == Phase::kStreaming) ++row_count_;
    return has_row;
  }

  std::span<const Value> GetRow() const { return row_; }
  uint64_t GetRowCount() const { return row_count_; }

  void RefreshSettings() {
    EvaluationContext& context = execution_.GetEvaluator().GetContext();
    const EvaluationContext& source = *execution_.GetEnvironment().evaluation;
    context.time_zone = source.time_zone;
    context.extra_float_digits = source.extra_float_digits;
    context.statement_timestamp = source.statement_timestamp;
  }

 private:
  enum class Phase : uint8_t { kInitial, kStreaming, kReadingStoredRows, kFinished };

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
        is_small_(plan.nodes.size() <= kMaximumPooledNodeCount &&
                  plan.statement.slots.size() <= kMaximumPooledSlotCount),
        execution_(plan),
        row_(plan.is_explain
                 ? std::span(&plan_line_, 1)
                 : execution_.GetEvaluator().GetSlots(plan.statement.root->output_slots)) {}

  void End() {
    execution_.End();
    if (stored_rows_.IsEmpty()) return;
    stored_rows_.Clear();
    reader_.Rewind();
    TrimBuffer(payload_);
  }

  Status Start() {
    if (plan_.statement.needs_snapshot) RETURN_IF_ERROR(execution_.GetStatement().TakeSnapshot());
    if (plan_.is_explain) return Explain();
    if (plan_.has_modification) return RunToEnd(plan_.statement.description.returns_rows);
    ASSIGN_OR_RETURN(root_, execution_.OpenQuery(*plan_.statement.root));
    phase_ = Phase::kStreaming;
    return {};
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
    std::vector<std::string> lines = DescribePlan(plan_);
    if (plan_.is_explain_analyze) {
      const auto start_time = std::chrono::steady_clock::now();
      RETURN_IF_ERROR(RunToEnd(/*should_store_rows=*/false));
      const std::chrono::duration<double, std::milli> duration =
          std::chrono::steady_clock::now() - start_time;
      lines.push_back(fmt::format("Rows: {}", row_count_));
      lines.push_back(fmt::format("Execution Time: {:.3f} ms", duration.count()));
    }
    for (const std::string& line : lines) {
      plan_line_ = Value::MakeText(line);
      RETURN_IF_ERROR(StoreRow());
    }
    row_count_ = lines.size();
    phase_ = Phase::kReadingStoredRows;
    return {};
  }

  Status StoreRow() {
    payload_.clear();
    AppendRow(payload_, row_);
    return stored_rows_.Append({{}, payload_});
  }

  Result<bool> ReadStoredRow() {
    Record record;
    ASSIGN_OR_RETURN(const bool has_row, reader_.ReadNext(record));
    if (has_row) RETURN_IF_ERROR(DecodeRow(record.payload, row_).GetStatus());
    return has_row;
  }

  const StatementPlan& plan_;  // Can dangle while the state is idle.
  const uint64_t plan_id_;
  const bool is_small_;
  Execution execution_;
  Value plan_line_;
  const std::span<Value> row_;
  Phase phase_ = Phase::kInitial;
  uint64_t row_count_ = 0;
  Operator* root_ = nullptr;
  RecordStore stored_rows_{execution_.GetEnvironment()};
  RecordStore::Reader reader_{stored_rows_};
  std::string payload_;
};

StatementExecution::StatementExecution(const CompiledStatement& statement,
                                       const ExecutionEnvironment& environment,
                                       std::span<const Value> parameters)
    : state_(State::Acquire(*statement.plan)) {
  state_->Begin(environment, parameters);
}

StatementExecution::~StatementExecution() { State::Release(std::unique_ptr<State>(state_)); }

Result<bool> StatementExecution::FetchRow() { return state_->FetchRow(); }

std::span<const Value> StatementExecution::GetRow() const { return state_->GetRow(); }

void StatementExecution::RefreshSettings() { state_->RefreshSettings(); }

uint64_t StatementExecution::GetRowCount() const { return state_->GetRowCount(); }

}  // namespace tallydb::sql
