#pragma once

// One factory for each kind of plan node. `node` and `execution` outlive the operator's use.

#include <memory>

#include "sql/executor/execution.h"

namespace tallydb::sql {

// What most operators need.
template <typename Payload>
class BasicOperator : public Operator {
 public:
  BasicOperator(const PlanNode& node, Execution& execution)
      : node_(node.As<Payload>()),
        input_nodes_(node.inputs),
        execution_(execution),
        evaluator_(execution.GetEvaluator()),
        input_(node.inputs.empty() ? nullptr : &execution.CreateOperator(*node.inputs[0])) {}

  Status Open() override { return input_->Open(); }
  void Close() override { arena_.Reset(); }

 protected:
  Status CheckInterrupts() { return execution_.GetStatement().CheckInterrupts(); }

  const Payload& node_;
  const std::vector<PlanNode*>& input_nodes_;
  Execution& execution_;
  Evaluator& evaluator_;
  Operator* const input_;
  Arena arena_;  // For the values of the current row.
};

using OperatorPointer = std::unique_ptr<Operator>;

// table_scan.cc
OperatorPointer CreateTableScan(const PlanNode& node, Execution& execution);
// source_operators.cc
OperatorPointer CreateValuesScan(const PlanNode& node, Execution& execution);
OperatorPointer CreateFunctionScan(const PlanNode& node, Execution& execution);
OperatorPointer CreateStoredRowScan(const PlanNode& node, Execution& execution);
// streaming_operators.cc
OperatorPointer CreateAppend(const PlanNode& node, Execution& execution);
OperatorPointer CreateInvocation(const PlanNode& node, Execution& execution);
OperatorPointer CreateRowNumber(const PlanNode& node, Execution& execution);
OperatorPointer CreateFilter(const PlanNode& node, Execution& execution);
OperatorPointer CreateProject(const PlanNode& node, Execution& execution);
OperatorPointer CreateUnique(const PlanNode& node, Execution& execution);
OperatorPointer CreateLimit(const PlanNode& node, Execution& execution);
// Each of these has its own file.
OperatorPointer CreatePartitionScan(const PlanNode& node, Execution& execution);
OperatorPointer CreateInvertedIndexScan(const PlanNode& node, Execution& execution);

OperatorPointer CreateVirtualRangeScan(const PlanNode& node, Execution& execution);
OperatorPointer CreateJoin(const PlanNode& node, Execution& execution);
OperatorPointer CreateFullJoin(const PlanNode& node, Execution& execution);
OperatorPointer CreateSort(const PlanNode& node, Execution& execution);
OperatorPointer CreateHashLookup(const PlanNode& node, Execution& execution);
OperatorPointer CreateRunCache(const PlanNode& node, Execution& execution);
OperatorPointer CreateMemoize(const PlanNode& node, Execution& execution);
OperatorPointer CreateAggregate(const PlanNode& node, Execution& execution);
OperatorPointer CreateWindow(const PlanNode& node, Execution& execution);
OperatorPointer CreateRecursiveUnion(const PlanNode& node, Execution& execution);
OperatorPointer CreateLockRows(const PlanNode& node, Execution& execution);
OperatorPointer CreateModify(const PlanNode& node, Execution& execution);
// True if the last Next of the MERGE action `writer` has released its row because it needs kUpdate.
bool NeedsKeyLock(const Operator& writer);
// Writes the row that such a Next has computed. The old row must be locked again, and unchanged.
Result<bool> ResumeMatchedWrite(Operator& writer);
OperatorPointer CreateMerge(const PlanNode& node, Execution& execution);

// profiler.cc. Returns an operator that records the runs of `measured` in execution.GetProfile().
OperatorPointer AddProfiler(OperatorPointer measured, const PlanNode& node, Execution& execution);

inline ReadScope GetReadScope(const Source& source, const StatementScope& statement) {
  if (!source.reads_latest) return ReadScope::kStatement;
  return source.requires_snapshot_row &&
                 statement.GetIsolationLevel() != IsolationLevel::kReadCommitted
             ? ReadScope::kSnapshotAndAllWrites
             : ReadScope::kLatest;
}

// Evaluates the arguments of `call`. Returns false if the call skips the current row.
[[gnu::always_inline]] inline Result<bool> EvaluateAggregateInput(const AggregateCall& call,
                                                                  Evaluator& evaluator,
                                                                  std::span<Value> arguments) {
  if (call.filter != nullptr) {
    ASSIGN_OR_RETURN(const bool is_match, evaluator.TestConditions({&call.filter, 1}));
    if (!is_match) return false;
  }
  for (size_t index = 0; index < arguments.size(); ++index) {
    RETURN_IF_ERROR(evaluator.Evaluate(*call.arguments[index], arguments[index]));
    if (call.is_strict && arguments[index].IsNull()) return false;
  }
  return true;
}

struct RowLimits {
  uint64_t offset = 0;
  uint64_t limit = INT64_MAX;
};
// Evaluates node.offset and node.limit.
Result<RowLimits> EvaluateRowLimits(const LimitPlan& node, Evaluator& evaluator);

}  // namespace tallydb::sql
