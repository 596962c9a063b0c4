#pragma once

// A plan is a tree of operators. Each operator produces a row by writing to slots.

#include <deque>
#include <memory>
#include <vector>

#include "sql/analyzer/query.h"
#include "sql/planner/commuting_update.h"

namespace tallydb::sql {

// A condition that fixes one index column.
struct KeyEquality {
  enum class Kind : uint8_t { kValue, kAnyElement, kNull };
  Kind kind = Kind::kValue;
  Expression* value = nullptr;
};

struct KeyBound {
  Expression* value = nullptr;  // Null if there is no bound.
  bool is_inclusive = false;
  // The comparison converts the date or timestamp column to the type of `value`. The key range is
  // then slightly too wide, and a filter repeats the comparison.
  bool needs_conversion = false;
};

// The key ranges that a table scan reads.
struct AccessPath {
  const Index* index = nullptr;  // Null for the keyspace of the rows.
  // The index columns and, in a secondary index, the primary key columns that follow them.
  std::vector<IndexColumn> key_columns;
  std::vector<KeyEquality> equalities;  // On the leading key columns.
  KeyBound lower_bound;                 // These three apply to the next key column.
  KeyBound upper_bound;
  Expression* like_pattern = nullptr;
  bool is_backward = false;
  bool is_point = false;     // The equalities give complete keys, which are read without a cursor.
  bool is_covering = false;  // The index key has every column that the statement reads.
  bool is_unread = false;    // Only the key is produced; kLockRows reads the row under its lock.
};

// Repeats the ON condition of a left join after a locked row has changed.
struct OuterJoinRecheck {
  Expression* condition = nullptr;
  std::vector<SlotIndex> nullable_slots;
};

// The comments name the members of PlanNode that each kind uses.
enum class PlanKind : uint8_t {
  kSingleRow,
  kTableScan,         // source, access
  kVirtualScan,       // source; `values` has the lookup value, if any.
  kFunctionScan,      // calls; `source`, if any, for its ordinality.
  kValues,            // source
  kCommonTableScan,   // source
  kWorkingTableScan,  // source
  kRecursiveUnion,    // source
  kAppend,            // Any number of inputs.
  kFilter,            // conditions
  kProject,           // Stores `values` in `slots`.
  // Reopens inputs[1] for each row of inputs[0]; a left join nulls `slots`. If `keys` is set and
  // the inner side has spilled, the remaining outer rows are sorted by `keys`.
  kJoin,
  // Stores its input by `keys`. Each time it is opened it produces the rows whose keys equal
  // `values`, and possibly others, so a filter above repeats the comparison. With inputs[1], an
  // index scan for the same rows, it uses that until it has stored the rows that pass `conditions`.
  kHashLookup,
  kAggregate,  // group_keys, aggregates
  kSort,       // keys, presorted_key_count; `offset` and `limit`, if set, bound the rows needed.
  kWindow,     // window. Its input is a kSort or kWindow in the order of the window's keys.
  kUnique,     // Skips a row whose `keys` equal those of the previous row.
  kLimit,      // offset, limit
  kLockRows,   // query; rechecks `outer_joins` and `conditions` if a row has changed.
  kModify,     // query
};

struct PlanNode {
  PlanKind kind = PlanKind::kSingleRow;
  std::vector<PlanNode*> inputs;
  int depth = 1;  // Of the subtree.
  const Source* source = nullptr;
  const Query* query = nullptr;
  const WindowCall* window = nullptr;
  AccessPath access;
  ExpressionList conditions;
  ExpressionList values;
  std::vector<SlotIndex> slots;
  std::vector<SortKey> keys;
  std::vector<GroupKey> group_keys;
  std::vector<AggregateCall> aggregates;
  std::vector<SetCall> calls;
  std::vector<OuterJoinRecheck> outer_joins;
  Expression* offset = nullptr;
  Expression* limit = nullptr;
  size_t presorted_key_count = 0;  // The input is already in the order of this many `keys`.
  bool is_left_join = false;
  bool has_filter = false;     // kLockRows above an unread key: not every condition is on that key.
  bool is_lazy = false;        // kHashLookup: the first time, it passes its input through.
  bool matches_nulls = false;  // kHashLookup: a NULL on either side matches every key.
  // kLockRows of an UPDATE, or kModify of an upsert: not empty if the update can be deferred.
  std::vector<Increment> increments;
  // kHashLookup: if set, it is expected to be opened once per row of this table. Only a cost hint.
  const Table* driving_table = nullptr;

  // The input slots that an operator keeps for each row that it stores.
  std::vector<SlotIndex> stored_slots;
  // Stored rows stay valid while these slots, which the input reads from outside, are unchanged.
  std::vector<SlotIndex> outer_slots;
  int decoded_column_count = 0;  // kTableScan: the leading columns that are read.
};

// Immutable once it is built.
struct StatementPlan : std::enable_shared_from_this<StatementPlan> {
  uint64_t id = 0;                         // Unique in the process.
  std::shared_ptr<const Catalog> catalog;  // If set, it keeps the tables of `statement` alive.
  AnalyzedStatement statement;
  std::deque<PlanNode> nodes;
  // By Query::index. Null for a query that is part of another plan, or that was optimized away.
  std::vector<PlanNode*> query_plans;
  int cache_count = 0;  // The number of kCached expressions.
  bool has_modification = false;
  bool is_explain = false;
  bool is_explain_analyze = false;

  const PlanNode& GetPlan(const Query& query) const { return *query_plans[query.index]; }
};

// Visits the expressions that `node` itself evaluates.
void VisitNodeExpressions(const PlanNode& node, absl::FunctionRef<void(Expression&)> visit);

}  // namespace tallydb::sql
