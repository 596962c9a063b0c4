#include "sql/executor/execution.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/fixed_array.h>

#include "sql/executor/operators/operators.h"
#include "sql/types/array.h"
#include "sql/types/row_codec.h"

namespace tallydb::sql {
namespace {

OperatorPointer CreateOperatorOfKind(const PlanNode& node, Execution& execution) {
  const auto create_operator = VisitPayload(
      node, [](const ValuesPlan&) { return &CreateValuesScan; },
      [](const TableScanPlan&) { return &CreateTableScan; },
      [](const StoredRowScanPlan&) { return &CreateStoredRowScan; },
      [](const VirtualRangeScanPlan&) { return &CreateVirtualRangeScan; },
      [](const FunctionScanPlan&) { return &CreateFunctionScan; },
      [](const RecursiveUnionPlan&) { return &CreateRecursiveUnion; },
      [](const AppendPlan&) { return &CreateAppend; },
      [](const InvocationPlan&) { return &CreateInvocation; },
      [](const RowNumberPlan&) { return &CreateRowNumber; },
      [](const MemoizePlan&) { return &CreateMemoize; },
      [](const FilterPlan&) { return &CreateFilter; },
      [](const ProjectPlan&) { return &CreateProject; },
      [](const JoinPlan&) { return &CreateJoin; },
      [](const FullJoinPlan&) { return &CreateFullJoin; },
      [](const HashLookupPlan& plan) {
        return plan.caches_runs ? &CreateRunCache : &CreateHashLookup;
      },
      [](const AggregatePlan&) { return &CreateAggregate; },
      [](const SortPlan&) { return &CreateSort; }, [](const WindowPlan&) { return &CreateWindow; },
      [](const UniquePlan&) { return &CreateUnique; },
      [](const LimitPlan&) { return &CreateLimit; },
      [](const LockRowsPlan&) { return &CreateLockRows; },
      [](const ModifyPlan&) { return &CreateModify; });
  OperatorPointer created = create_operator(node, execution);
  return execution.GetPlan().is_explain_analyze ? AddProfiler(std::move(created), node, execution)
                                                : std::move(created);
}

// Interrupts the recursion of creating, opening and advancing the operators of a deep plan.
class StackCheck final : public Operator {
 public:
  StackCheck(const PlanNode& node, Execution& execution) : node_(node), execution_(execution) {}

  Status Open() override {
    RETURN_IF_ERROR(CheckStackDepth());
    if (input_ == nullptr) input_ = &execution_.CreateOperator(node_);
    return input_->Open();
  }

  Result<bool> Next() override {
    RETURN_IF_ERROR(CheckStackDepth());
    return input_->Next();
  }

 private:
  const PlanNode& node_;
  Execution& execution_;
  Operator* input_ = nullptr;
};

// Calls `visit`, which returns Status, unless `rows` is empty. Fails at a second row.
template <typename Visitor>
Status VisitSingleRow(Operator& rows, Visitor visit) {
  bool has_row = false;
  return VisitRows(rows, [&]() -> Status {
    if (!std::exchange(has_row, true)) return visit();
    return MakeError(StatusCode::kCardinalityViolation,
                     "more than one row returned by a subquery used as an expression");
  });
}

Status ReadArray(Operator& rows, const Value& output, TypeId type, Arena& arena, Value& result) {
  std::string elements;
  RETURN_IF_ERROR(VisitRows(rows, [&]() -> Status {
    AppendRowValue(elements, output);
    return CheckValueSize(elements.size());
  }));
  result = Value::MakeBytes(type, arena.CopyBytes(elements));
  return {};
}

Status TestAnyRow(Operator& rows, SlotRange outputs, const Expression& test, Evaluator& evaluator,
                  Arena& arena, Value& result) {
  const Arena::Mark mark = arena.GetMark();
  bool has_null = false;
  while (true) {
    ASSIGN_OR_RETURN(const bool has_row, rows.Next());
    if (!has_row) break;
    evaluator.SetArena(arena);
    RETURN_IF_ERROR(evaluator.Evaluate(test, result));
    arena.Rewind(mark);
    if (result.GetBool()) return {};
    has_null |= result.IsNull();
    // If the left operand is NULL, every row gives this result.
    if (result.IsNull() && test.kind == ExpressionKind::kCompare && outputs.GetSize() == 1 &&
        !evaluator.GetSlot(outputs.begin).IsNull()) {
      break;
    }
  }
  result = has_null ? Value() : Value::MakeBool(false);
  return {};
}

}  // namespace

Execution::Execution(const StatementPlan& plan)
    : plan_(plan),
      evaluator_(plan.statement.slots.size(), plan.cache_count, this),
      queries_(plan.statement.queries.size()),
      common_tables_(plan.statement.common_tables.size()),
      trigger_queue_(*this) {}

Execution::~Execution() = default;

void Execution::Begin(const ExecutionEnvironment& environment, std::span<const Value> parameters,
                      bool is_read_to_end) {
  environment_ = environment;
  is_read_to_end_ = is_read_to_end;
  read_cost_ = sequential_cost_ = hashed_row_count_ = 0;
  read_cost_limit_ = UINT64_MAX;
  evaluator_.Begin(*environment.evaluation, parameters);
}

void Execution::End() {
  for (const OperatorPointer& node : operators_) node->Close();
  for (QueryState& query : queries_) {
    query.result.reset();
    if (!query.outer_values) continue;
    query.outer_values.reset();
    TrimBuffer(query.encoded_result);
  }
  for (CommonTableState& table : common_tables_) table = {};
  trigger_queue_.Clear();
  user_triggers_.Clear();
  if (!lookup_estimates_.empty()) lookup_estimates_.clear();
  evaluator_.End();
}

Operator& Execution::CreateOperator(const PlanNode& node) {
  constexpr int kLevelsPerStackCheck = 64;
  ++creation_depth_;
  OperatorPointer created = creation_depth_ > kLevelsPerStackCheck
                                ? std::make_unique<StackCheck>(node, *this)
                                : CreateOperatorOfKind(node, *this);
  --creation_depth_;
  return *operators_.emplace_back(std::move(created));
}

Result<Operator*> Execution::OpenQuery(const Query& query) {
  if (&query != plan_.statement.root) RETURN_IF_ERROR(CheckStackDepth());
  Operator*& root = queries_[query.index].root;
  if (root == nullptr) {
    root = &CreateOperator(plan_.GetPlan(query));
  }
  RETURN_IF_ERROR(root->Open());
  return root;
}

CommonTableRows& Execution::GetCommonTableRows(const CommonTable& table) {
  std::unique_ptr<CommonTableRows>& rows = common_tables_[table.index].rows;
  if (rows == nullptr) rows = std::make_unique<CommonTableRows>(*this, table);
  return *rows;
}

Status Execution::FinishWrites() {
  if (!common_tables_.empty()) {
    const std::deque<CommonTable>& tables = plan_.statement.common_tables;
    for (auto table = tables.rbegin(); table != tables.rend(); ++table) {
      if (table->query->modification) RETURN_IF_ERROR(GetCommonTableRows(*table).RunToEnd());
    }
  }
  return trigger_queue_.RunAll();
}

Status Execution::RunSubquery(const Expression& expression, Arena& arena, Value& result) {
  const absl::Cleanup restore_arena = [&] { evaluator_.SetArena(arena); };
  const Query& query = *expression.subquery;
  ASSIGN_OR_RETURN(Operator* const rows, OpenQuery(query));
  if (expression.kind == ExpressionKind::kExistsSubquery) {
    ASSIGN_OR_RETURN(const bool has_row, rows->Next());
    result = Value::MakeBool(has_row);
    return {};
  }
  if (expression.kind == ExpressionKind::kAnySubquery) {
    return TestAnyRow(*rows, query.output_slots, *expression.arguments[0], evaluator_, arena,
                      result);
  }
  const Value& output = evaluator_.GetSlot(query.output_slots.begin);
  if (expression.kind == ExpressionKind::kArraySubquery) {
    return ReadArray(*rows, output, expression.type.id, arena, result);
  }
  result = {};
  return VisitSingleRow(*rows, [&] {
    result = output.CopyTo(arena);
    return MakeOkStatus();
  });
}

Status Execution::RunSubqueryOncePerInvocation(const Expression& expression, Value& result) {
  QueryState& state = queries_[expression.subquery->index];
  Arena& arena = *evaluator_.GetContext().arena;
  if (!RefreshSlotValues(expression.subquery->outer_slots, state.outer_values)) {
    return DecodeRow(arena.CopyBytes(state.encoded_result), {&result, 1}).GetStatus();
  }
  RETURN_IF_ERROR(RunSubquery(expression, arena, result));
  state.encoded_result.clear();
  AppendRowValue(state.encoded_result, result);
  return {};
}

// Leaves `encoded_row` empty if `query` has no row.
Status Execution::RunRowSubquery(const Query& query, std::string& encoded_row) {
  Arena& arena = *evaluator_.GetContext().arena;
  const absl::Cleanup restore_arena = [&] { evaluator_.SetArena(arena); };
  encoded_row.clear();
  ASSIGN_OR_RETURN(Operator* const rows, OpenQuery(query));
  return VisitSingleRow(
      *rows, [&] { return TryAppendRow(encoded_row, evaluator_.GetSlots(query.output_slots)); });
}

// The second read of one field belongs to another outer row, even if that has equal values.
Status Execution::ReadRowSubqueryField(const Expression& expression, Value& result) {
  const Query& query = *expression.subquery;
  QueryState& state = queries_[query.index];
  if (RefreshSlotValues(query.outer_slots, state.outer_values) ||
      (!query.outer_slots.empty() && state.is_field_read[expression.index])) {
    std::optional<std::string> outer_values = std::exchange(state.outer_values, std::nullopt);
    RETURN_IF_ERROR(RunRowSubquery(query, state.encoded_result));
    state.outer_values = std::move(outer_values);
    state.is_field_read.assign(query.output_slots.GetSize(), false);
  }
  state.is_field_read[expression.index] = true;
  absl::FixedArray<Value, 16> fields(expression.index + 1);
  RETURN_IF_ERROR(DecodeRow(state.encoded_result, {fields.data(), fields.size()}).GetStatus());
  result = fields.back().CopyTo(*evaluator_.GetContext().arena);
  return {};
}

Status Execution::EvaluateSubquery(const Expression& expression, Value& result) {
  if (expression.subquery->is_row_subquery) return ReadRowSubqueryField(expression, result);
  if (expression.subquery->runs_once_per_invocation)
    return RunSubqueryOncePerInvocation(expression, result);
  std::optional<Value>& cached = queries_[expression.subquery->index].result;
  if (cached) {
    result = *cached;
    return {};
  }
  RETURN_IF_ERROR(RunSubquery(expression, *evaluator_.GetContext().arena, result));
  if (expression.kind != ExpressionKind::kAnySubquery && expression.subquery->outer_slots.empty()) {
    cached = result.CopyTo(evaluator_.GetExecutionArena());
  }
  return {};
}

Status Execution::EncodeSlots(std::span<const SlotIndex> slots, std::string& payload) {
  payload.clear();
  absl::FixedArray<Value, 16> values(slots.size());
  for (size_t index = 0; index < slots.size(); ++index)
    values[index] = evaluator_.GetSlot(slots[index]);
  return TryAppendRow(payload, values);
}

void Execution::DecodeSlots(std::span<const SlotIndex> slots, std::string_view payload) {
  const bool is_valid = DecodeRowAt(payload, slots, evaluator_.GetSlots({}).data());
  CHECK(is_valid, "stored row has fewer than {} values", slots.size());
}

Result<bool> Execution::EncodeKey(std::span<const SortKey> keys, std::string& key) {
  key.clear();
  bool has_null = false;
  for (const SortKey& part : keys) {
    Value value;
    RETURN_IF_ERROR(evaluator_.Evaluate(*part.value, value));
    AppendKeyValue(key, value, part.order);
    RETURN_IF_ERROR(CheckRecordPartSize(key.size()));
    has_null |= value.IsNull();
  }
  return !has_null;
}

bool Execution::RefreshSlotValues(std::span<const SlotIndex> slots,
                                  std::optional<std::string>& values) {
  if (values && slots.empty()) return false;
  std::string current;
  for (const SlotIndex slot : slots) AppendRowValue(current, evaluator_.GetSlot(slot));
  if (values == current) return false;
  values = std::move(current);
  return true;
}

}  // namespace tallydb::sql
