#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "sql/evaluator/evaluator.h"
#include "sql/executor/common_table_rows.h"
#include "sql/executor/records/record_store.h"
#include "sql/executor/writes/trigger_queue.h"
#include "sql/executor/writes/user_triggers.h"
#include "sql/planner/explain.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

// The state of one plan node. A row is the content of the slots after Next has returned true; its
// data stays valid until the next call. After an error only Close may be called.
class Operator {
 public:
  virtual ~Operator() = default;
  // Starts, or restarts, at the first row.
  virtual Status Open() = 0;
  // Must not be called again after it has returned false, until the next Open.
  virtual Result<bool> Next() = 0;
  // Ends the execution: releases cursors, stored rows and large buffers. Inputs are not affected.
  virtual void Close() {}
  // After Open: the consumer will probably stop after `row_count` rows. It affects only speed.
  virtual void SetExpectedRowCount(uint64_t /*row_count*/) {}
  // True if reopening this operator reads a spill file, which is fast only in key order.
  virtual bool HasSpilledLookup() const { return false; }
};

// The operators and slots that execute one plan. It can run the plan many times, reusing its
// buffers. Its destructor does not access the plan.
class Execution final : private Evaluator::SubqueryRunner {
 public:
  class ReadCostObserver {
   public:
    virtual Status HandleReadCostLimit() = 0;

   protected:
    ~ReadCostObserver() = default;
  };

  explicit Execution(const StatementPlan& plan);
  ~Execution();

  // StatementExecution describes `is_read_to_end`.
  void Begin(const ExecutionEnvironment& environment, std::span<const Value> parameters,
             bool is_read_to_end = false);
  void End();
  void SetReadToEnd() { is_read_to_end_ = true; }
  bool IsReadToEnd() const { return is_read_to_end_; }

  const StatementPlan& GetPlan() const { return plan_; }
  const ExecutionEnvironment& GetEnvironment() const { return environment_; }
  StatementScope& GetStatement() const { return *environment_.statement; }
  Evaluator& GetEvaluator() { return evaluator_; }
  TriggerQueue& GetTriggerQueue() { return trigger_queue_; }
  UserTriggers& GetUserTriggers() { return user_triggers_; }

  // The work of table scans so far, in the unit of kLookupCost.
  uint64_t GetReadCost() const { return read_cost_; }
  void AddReadCost(uint64_t cost) { read_cost_ += cost; }
  // The part of that work that is not a step of a SequentialReader, which no hash table would save.
  uint64_t GetLookupCost() const { return read_cost_ - sequential_cost_; }
  void CountSequentialStep() {
    ++read_cost_;
    ++sequential_cost_;
  }
  // The read cost, and 1 for each row that a hash table has produced in place of a scan.
  uint64_t GetInputCost() const { return read_cost_ + hashed_row_count_; }
  void CountHashedRow() { ++hashed_row_count_; }
  // The first CheckReadCost that finds more than `limit` calls `observer`, and returns its result.
  void SetReadCostLimit(uint64_t limit, ReadCostObserver& observer) {
    read_cost_limit_ = limit;
    read_cost_observer_ = &observer;
  }
  Status CheckReadCost() {
    if (read_cost_ <= read_cost_limit_) [[likely]]
      return {};
    read_cost_limit_ = UINT64_MAX;
    return read_cost_observer_->HandleReadCostLimit();
  }
  // Replaces lookup.estimate for the rest of the execution.
  void SetLookupEstimate(const HashLookupPlan& lookup, LookupEstimate estimate) {
    lookup_estimates_[&lookup] = estimate;
  }
  LookupEstimate GetLookupEstimate(const HashLookupPlan& lookup) const {
    const auto entry = lookup_estimates_.find(&lookup);
    return entry != lookup_estimates_.end() ? entry->second : lookup.estimate;
  }
  // Empty unless the plan is_explain_analyze.
  PlanProfile& GetProfile() { return profile_; }

  // Creates the operator tree of `node`, which this object owns.
  Operator& CreateOperator(const PlanNode& node);
  // Opens the plan of `query`.
  Result<Operator*> OpenQuery(const Query& query);
  CommonTableRows& GetCommonTableRows(const CommonTable& table);
  // The rows of the previous iteration of a recursive WITH query.
  std::unique_ptr<RecordStore>& GetWorkingRows(const CommonTable& table) {
    return common_tables_[table.index].working_rows;
  }
  // Runs the data-modifying WITH queries that nothing has read, and then the foreign key triggers.
  Status FinishWrites();

  // These convert between slots and the payload of a stored row.
  Status EncodeSlots(std::span<const SlotIndex> slots, std::string& payload);
  void DecodeSlots(std::span<const SlotIndex> slots, std::string_view payload);
  // Sets `key` to the order-preserving encoding of `keys`. Returns false if one is NULL.
  Result<bool> EncodeKey(std::span<const SortKey> keys, std::string& key);
  // Returns true if `slots` differ from the encoded `values`, which it then replaces.
  bool RefreshSlotValues(std::span<const SlotIndex> slots, std::optional<std::string>& values);

  // A bulk load writes rows without a lock where no other transaction can reach them.
  void MarkAsBulkLoad() { is_bulk_load_ = true; }
  bool IsBulkLoad() const { return is_bulk_load_; }

 private:
  struct QueryState {
    Operator* root = nullptr;
    std::optional<Value> result;  // Of a subquery that is not correlated.
    // If the query runs_once_per_invocation or is_row_subquery: the encoded outer slots and result
    // of its last run.
    std::optional<std::string> outer_values;
    std::string encoded_result;
    std::vector<bool> is_field_read;  // Since that run.
  };
  struct CommonTableState {
    std::unique_ptr<CommonTableRows> rows;
    std::unique_ptr<RecordStore> working_rows;
  };

  Status EvaluateSubquery(const Expression& expression, Value& result) override;
  Status RunSubqueryOncePerInvocation(const Expression& expression, Value& result);
  Status RunRowSubquery(const Query& query, std::string& encoded_row);
  Status ReadRowSubqueryField(const Expression& expression, Value& result);
  Status RunSubquery(const Expression& expression, Arena& arena, Value& result);

  const StatementPlan& plan_;
  ExecutionEnvironment environment_;
  Evaluator evaluator_;
  std::vector<std::unique_ptr<Operator>> operators_;
  std::vector<QueryState> queries_;
  std::vector<CommonTableState> common_tables_;
  TriggerQueue trigger_queue_;
  UserTriggers user_triggers_{*this};
  uint64_t read_cost_ = 0;
  uint64_t sequential_cost_ = 0;
  uint64_t hashed_row_count_ = 0;
  uint64_t read_cost_limit_ = UINT64_MAX;
  ReadCostObserver* read_cost_observer_ = nullptr;
  std::map<const HashLookupPlan*, LookupEstimate> lookup_estimates_;
  PlanProfile profile_;
  bool is_read_to_end_ = false;
  int creation_depth_ = 0;  // The nesting of CreateOperator calls.
  bool is_bulk_load_ = false;
};

// Calls `visit`, which returns Status, for each remaining row of `input`.
template <typename Visitor>
Status VisitRows(Operator& input, Visitor visit) {
  while (true) {
    ASSIGN_OR_RETURN(const bool has_row, input.Next());
    if (!has_row) return {};
    RETURN_IF_ERROR(visit());
  }
}

}  // namespace tallydb::sql
