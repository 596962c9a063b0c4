#pragma once

// A plan is a tree of operators. Each operator produces a row by writing to slots.

#include <algorithm>
#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <variant>
#include <vector>

#include "sql/catalog/inverted_index.h"
#include "sql/planner/commuting_update.h"
#include "sql/tree/query.h"

namespace tallydb::sql {

// A condition that fixes one index column.
struct KeyEquality {
  enum class Kind : uint8_t { kValue, kAnyElement, kNull };
  Kind kind = Kind::kValue;
  Expression* value = nullptr;
  Expression* other_value = nullptr;  // Of a second kValue condition, which a filter repeats.
  // Replaces the array of kAnyElement, for an OR of keys: one value for each operand. The lists of
  // one path are parallel, so the values at one index belong to one key.
  ExpressionList list_values;
};

struct KeyBound {
  Expression* value = nullptr;  // Null if there is no bound.
  bool is_inclusive = false;
  // The comparison converts the date or timestamp column to the type of `value`. The key range is
  // then slightly too wide, and a filter repeats the comparison.
  bool needs_conversion = false;
};

// An inclusive bound on consecutive key columns. A filter repeats its conditions.
struct RowBound {
  ExpressionList values;
  bool is_lower = false;  // For the first column. The others limit the same end of the key range.
};

// A condition on one column of an inverted index. A filter repeats it.
struct TokenCondition {
  size_t position = 0;  // In Index::columns.
  TokenOperator token_operator = TokenOperator::kContains;
  Expression* operand = nullptr;
};

// The key ranges that a table scan reads.
struct AccessPath {
  const Index* index = nullptr;  // Null for the keyspace of the rows.
  // The index columns and, in a secondary index, the primary key columns that follow them.
  std::vector<IndexColumn> key_columns;
  // Parallel to Index::columns if one is an expression, and empty if they call a routine.
  ExpressionList key_expressions;
  std::vector<KeyEquality> equalities;  // On the leading key columns.
  KeyBound lower_bound;                 // The bounds and like_pattern: on the next key column.
  KeyBound upper_bound;
  std::vector<RowBound> row_bounds;  // Each narrows the one of those two on its side.
  Expression* like_pattern = nullptr;
  bool excludes_nulls = false;                   // Of the next key column, which then has no bound.
  std::vector<TokenCondition> token_conditions;  // The only conditions of an inverted index.
  bool is_backward = false;
  bool is_point = false;     // The equalities give complete keys, which are read without a cursor.
  bool is_covering = false;  // The index key has every column that the statement reads.
  bool is_unread = false;    // LockRowsPlan can lock the key instead of running the scan.

  bool HasArray() const {
    return std::ranges::count(equalities, KeyEquality::Kind::kAnyElement, &KeyEquality::kind) > 0;
  }
  // Returns the id of the index that is searched, or that of the table for a sequential scan.
  ObjectId GetRelationId(const Table& table) const {
    if (index != nullptr) return index->id;
    const bool is_search = !equalities.empty() || lower_bound.value != nullptr ||
                           upper_bound.value != nullptr || like_pattern != nullptr;
    return is_search && table.primary_key ? table.primary_key->id : table.id;
  }
  KeyspaceId GetKeyspace(const Table& table) const {
    return index != nullptr ? index->keyspace : table.keyspace;
  }
};

// Joins the same rows of a FROM item again after a locked row has changed. The members are in the
// order of their evaluation.
struct Recheck {
  Expression* branch = nullptr;  // If set, this slot must hold `branch_number`.
  int branch_number = 0;
  // A UNION ALL branch without a table, for which PostgreSQL's recheck replaces the row of any
  // other branch. Reaching it with such a row is a serialization failure.
  bool is_ambiguous = false;
  bool is_union = false;  // One of `inputs` must pass, instead of all.
  std::vector<Recheck> inputs;
  ExpressionList conditions;
  bool is_optional = false;  // A failure only sets `nullable_slots` to NULL.
  std::vector<SlotIndex> nullable_slots;
  ExpressionList values;  // Stored in `slots` after a success.
  SlotRange slots;
};

// The payloads of PlanNode, one for each kind of operator. `stored_slots` are the input slots that
// an operator keeps for each row that it stores.

// How the scan of a partitioned table, which applies its access path to each, combines partitions.
struct PartitionSelection {
  AccessPath pruning;               // Its only key column is the partition column.
  AccessPath initial_pruning;       // The same for the conditions that CanEvaluateBeforeExecution.
  std::vector<SortKey> merge_keys;  // The order of each partition's rows, if the plan needs it.
};

struct TableScanPlan {
  const Source* source = nullptr;
  AccessPath access;
  int decoded_column_count = 0;      // The leading columns that are read.
  bool reads_index_columns = false;  // The scan reads a column of its index.
  bool reads_other_columns = false;

  PartitionSelection partitions;
};

// Reads a virtual table, a WITH query or a working table, according to source->kind.
struct StoredRowScanPlan {
  const Source* source = nullptr;
  ExpressionList values;  // The lookup value of a virtual table, if any.
};

// Reads ranges of a virtual table that has produce_page. A filter above repeats the conditions.
struct VirtualRangeScanPlan {
  const Source* source = nullptr;
  // Each of these is null, or restricts the lookup column. The bounds are inclusive.
  Expression* lower_bound = nullptr;
  Expression* upper_bound = nullptr;
  Expression* like_pattern = nullptr;
  Expression* elements = nullptr;
};

struct FunctionScanPlan {
  const Source* source = nullptr;  // Null for the calls of a select list.
  std::vector<SetCall> calls;
};

struct ValuesPlan {
  Source* source = nullptr;  // If null, there is one row of no columns.
};

struct RecursiveUnionPlan {
  const Source* source = nullptr;
};

// Concatenates any number of inputs.
struct AppendPlan {};

// Changes query->invocation_slot each time it is opened.
struct InvocationPlan {
  const Query* query = nullptr;
};

// Stores another number in `slot` for each row, also after it is reopened.
struct RowNumberPlan {
  SlotIndex slot = 0;
};

// Runs its input once for each value of `key_slots`, and repeats those rows when a value recurs.
struct MemoizePlan {
  std::vector<SlotIndex> key_slots;
  // That of its query, unless it is the root. A change discards the stored rows.
  std::vector<SlotIndex> invocation_slots;
  bool has_adjacent_keys = false;  // Only the last value can recur.
  std::vector<SlotIndex> stored_slots;
};

struct FilterPlan {
  ExpressionList conditions;
};

// Stores `values` in `slots`.
struct ProjectPlan {
  ExpressionList values;
  std::vector<SlotIndex> slots;
  bool follows_sort = false;  // These are outputs that PostgreSQL computes before its sort.
};

struct LimitPlan {
  Expression* offset = nullptr;
  Expression* limit = nullptr;
};

struct SortPlan {
  std::vector<SortKey> keys;
  size_t presorted_key_count = 0;  // The input is already in the order of this many `keys`.
  LimitPlan bound;                 // Of the rows that will be read.
  std::vector<SlotIndex> stored_slots;
};

// Reopens inputs[1] for each row of inputs[0].
struct JoinPlan {
  bool is_left_join = false;
  std::vector<SlotIndex> nullable_slots;
  // If it has keys and the inner side has spilled, it is applied to the remaining outer rows.
  SortPlan outer_sort;
};

struct LookupEstimate {
  double lookup_count = 0;
  double build_cost = 0;
};

// Stores its input by `keys`. Each time it is opened it produces the rows whose keys equal
// `values`, and possibly others, so a filter above repeats the comparison. With inputs[1], an
// index scan for the same rows, it uses that until it has stored the rows that pass `conditions`.
struct HashLookupPlan {
  std::vector<SortKey> keys;
  ExpressionList values;
  ExpressionList conditions;
  std::vector<SortKey> order;  // If set, the rows of a key have this order, as in inputs[1].
  bool is_lazy = false;        // The first time, it passes its input through.
  // Keeps the rows for each value of `outer_slots` that recurs. Its input sorts or groups.
  bool caches_runs = false;
  bool follows_settings = false;  // A change of a setting or of the role discards the stored rows.
  // If set, the stored rows depend on settings only through these row-independent expressions, so
  // they stay valid while those keep their values.
  std::optional<ExpressionList> setting_values;
  // Otherwise, if set, they stay valid at a change of a custom setting that no input has read.
  bool records_setting_reads = false;
  bool needs_one_row_per_key = false;
  bool matches_nulls = false;  // A NULL on either side matches every key.
  // If set, it is expected to be opened once per row of this table. Only a cost hint.
  const Table* driving_table = nullptr;
  LookupEstimate estimate;  // If it is set, it replaces `driving_table`.
  std::vector<SlotIndex> stored_slots;
  // Stored rows stay valid while these slots, which the input reads from outside, are unchanged.
  std::vector<SlotIndex> outer_slots;
};

// Stores the rows of inputs[1] by `keys`, and looks up each row of inputs[0] by outer_sort.keys.
// It then produces the stored rows that no row has matched.
struct FullJoinPlan {
  std::vector<SortKey> keys;
  SortPlan outer_sort;        // Applied if the stored rows have spilled.
  bool always_sorts = false;  // Its rows have the order of a spill, however much memory is free.
  ExpressionList conditions;
  std::vector<SlotIndex> left_slots;
  std::vector<SlotIndex> stored_slots;
};

struct AggregatePlan {
  std::vector<GroupKey> group_keys;
  std::vector<AggregateCall> aggregates;
  bool is_input_sorted = false;  // By `group_keys`, each of which is a slot of the input.
  // Only without aggregates. Returns each group at its first row, and after a spill the remaining
  // ones in the order of `group_keys`. So it keeps an order of the input by leading keys.
  bool is_streamed = false;
  std::vector<int> empty_set_indexes;  // As in Query.
  std::vector<SlotIndex> stored_slots;
};

// Its input is a sort or window in the order of the window's keys.
struct WindowPlan {
  WindowCall window;
  std::vector<SlotIndex> stored_slots;
};

// Skips a row whose `keys` equal those of the previous row.
struct UniquePlan {
  std::vector<SortKey> keys;
};

// The members that LockRowsPlan and ModifyPlan share.
struct RowAccessPlan {
  Query* query = nullptr;
  ExpressionList conditions;  // A row that has changed must pass them again.
  // For the lock of an UPDATE, or the write of an upsert: set if it takes reservations.
  std::shared_ptr<const CommutingUpdate> commuting_update;
};

// As in PostgreSQL, the recheck treats EXISTS as a join: it tests only the inner row that has
// matched the old version, and does not repeat NOT EXISTS.
struct SemiJoinRecheck {
  ExpressionList tests;  // On the old version, each leaves that row in the slots of its subquery.
  ExpressionList conditions;  // Replace RowAccessPlan::conditions.
};

struct LockRowsPlan : RowAccessPlan {
  std::optional<SemiJoinRecheck> semi_joins;
  ProjectPlan outputs;   // Those that the input has computed. A changed row computes them again.
  Recheck from_recheck;  // Precedes the test of `conditions`.
  // A recheck keeps the rows of the functions that read these slots, so it fails if one changes.
  std::vector<SlotIndex> function_argument_slots;
  bool has_filter = false;  // Above an unread key: not every condition is on that key.
};

struct ModifyPlan : RowAccessPlan {};

using PlanPayload = std::variant<ValuesPlan, TableScanPlan, StoredRowScanPlan, VirtualRangeScanPlan,
                                 FunctionScanPlan, RecursiveUnionPlan, AppendPlan, InvocationPlan,
                                 FilterPlan, ProjectPlan, LimitPlan, SortPlan, JoinPlan,
                                 FullJoinPlan, HashLookupPlan, AggregatePlan, WindowPlan,
                                 UniquePlan, LockRowsPlan, ModifyPlan, RowNumberPlan, MemoizePlan>;

struct PlanNode {
  PlanPayload payload;
  std::vector<PlanNode*> inputs;
  int depth = 1;                   // Of the subtree.
  double estimated_row_count = 1;  // Of one run, if the plan has_estimates.

  template <typename Payload>
  bool Is() const {
    return std::holds_alternative<Payload>(payload);
  }
  // These require Is<Payload>().
  template <typename Payload>
  Payload& As() {
    return std::get<Payload>(payload);
  }
  template <typename Payload>
  const Payload& As() const {
    return std::get<Payload>(payload);
  }

  // Returns the input of a filter, and any other node itself.
  PlanNode* SkipFilter() { return Is<FilterPlan>() ? inputs[0] : this; }
  // Returns an empty list unless this is a filter.
  ExpressionList GetFilterConditions() const {
    return Is<FilterPlan>() ? As<FilterPlan>().conditions : ExpressionList();
  }
  bool IsUnreadScan() const { return Is<TableScanPlan>() && As<TableScanPlan>().access.is_unread; }
};

// Calls the one of `handlers` that accepts the payload of `node`, and returns its result.
template <typename Node, typename... Handlers>
decltype(auto) VisitPayload(Node& node, Handlers... handlers) {
  struct Visitor : Handlers... {
    using Handlers::operator()...;
  };
  return std::visit(Visitor{handlers...}, node.payload);
}

struct CostInputs;

struct StatementPlan;

// Another plan of a statement that is valid for any parameter values. Thread-safe.
class LearnedPlan {
 public:
  std::shared_ptr<const StatementPlan> Get() const {
    const std::lock_guard lock(mutex_);
    return plan_;
  }
  void Set(std::shared_ptr<const StatementPlan> plan) {
    const std::lock_guard lock(mutex_);
    plan_.swap(plan);
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const StatementPlan> plan_;
};

// Immutable once it is built, except for its mutable members.
struct StatementPlan : std::enable_shared_from_this<StatementPlan> {
  uint64_t id = 0;                         // Unique in the process.
  std::shared_ptr<const Catalog> catalog;  // If set, it keeps the tables of `statement` alive.
  AnalyzedStatement statement;
  std::deque<PlanNode> nodes;
  // By Query::index. Null for a query that is part of another plan, or that was optimized away.
  std::vector<PlanNode*> query_plans;
  std::vector<const TableScanPlan*> partitioned_scans;  // Except those of foreign keys.
  // As in PostgreSQL, an execution needs the privilege on these even if it calls none.
  std::vector<const Routine*> called_routines;
  // The plans of the queries that have outer slots, including lateral subqueries.
  std::vector<const PlanNode*> correlated_roots;
  int cache_count = 0;                     // The number of kCached expressions.
  std::vector<int> setting_cache_indexes;  // The caches that a changed setting invalidates.
  bool has_stable_expression = false;
  bool uses_composite_type = false;  // See RoutineCaller::RecordCompositeTypeUse.
  // In a routine: the output of a SELECT that has nothing else. It needs no Execution.
  Expression* simple_expression = nullptr;
  std::vector<const Expression*> parameter_operations;  // See ListParameterOperations.
  bool has_modification = false;
  bool is_explain = false;
  bool is_explain_analyze = false;
  bool explains_estimates = false;
  bool explains_times = false;
  bool explains_as_json = false;

  bool has_estimates = false;
  bool has_range_scan = false;         // Otherwise every table is read by complete unique keys.
  bool depends_on_scan_order = false;  // Another access path can change the result.
  bool calls_routine_per_row = false;  // It calls a routine, and can read several rows.
  // The rules have had to guess between indexes, or between the orders of a join that locks no row.
  bool has_guessed = false;
  // Set if the plan has_range_scan or is_explain, and has no estimates. Compiles the statement
  // again.
  std::function<Result<std::shared_ptr<const StatementPlan>>(const CostInputs&)> plan_by_cost;
  // The number of further executions that call plan_by_cost before they start; see Replanner.
  mutable std::atomic<int64_t> early_planning_count = 0;
  mutable std::atomic<bool> has_planned_early = false;
  mutable LearnedPlan learned_plan;   // A plan by cost that has suited the last parameter values.
  mutable LearnedPlan repeated_plan;  // This plan with CostInputs::is_repeated, once it is needed.
  bool is_learned = false;
  // If is_learned: the reads that its long executions can make before one is planned again.
  mutable std::atomic<int64_t> unverified_read_budget = 0;

  const PlanNode& GetPlan(const Query& query) const { return *query_plans[query.index]; }
};

// Lists or visits the expressions that `node` itself evaluates, none of which is null.
ExpressionReferences ListNodeExpressions(PlanNode& node);
void VisitNodeExpressions(const PlanNode& node, absl::FunctionRef<void(Expression&)> visit);

}  // namespace tallydb::sql
