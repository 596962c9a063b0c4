#pragma once

// The result of analysis: a statement whose names and types are resolved.

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "sql/tree/expression.h"
#include "sql/tree/statement_description.h"
#include "sql/types/key_codec.h"
#include "transaction/types.h"

namespace tallydb::sql {

class Catalog;
struct Routine;
struct VirtualTable;

// The limit on the outputs, sort keys, group keys and aggregates of one query.
inline constexpr size_t kMaximumListSize = 1664;

struct SortKey {
  Expression* value = nullptr;
  KeyOrder order;
  // The output of the query, or the argument of the aggregate, that the key refers to. The two have
  // one value even if the expression is volatile.
  std::optional<size_t> referenced_index;
};

// The computation of an aggregate of CREATE AGGREGATE.
struct AggregateSteps {
  const RoutineCall* call = nullptr;
  SlotRange slots;  // The state and then the arguments, which the following expressions read.
  Expression* initial_state = nullptr;  // Null without an initial value.
  Expression* next_state = nullptr;
  Expression* result = nullptr;
};

struct AggregateCall {
  std::string_view name;
  AggregateFunction function;
  bool is_strict = true;
  bool is_distinct = false;
  Type result_type;
  ExpressionList arguments;
  Expression* filter = nullptr;
  std::vector<SortKey> order;
  SlotIndex result_slot = 0;
  std::optional<AggregateSteps> steps;  // Replaces `function`.
};

enum class WindowFunction : uint8_t {
  kAggregate,
  kRowNumber,
  kRank,
  kDenseRank,
  kPercentRank,
  kCumulativeDistribution,
  kNtile,
  kLag,
  kLead,
  kFirstValue,
  kLastValue,
  kNthValue,
};

enum class FrameUnit : uint8_t { kRange, kRows, kGroups };
enum class FrameExclusion : uint8_t { kNone, kCurrentRow, kGroup, kTies };

struct FrameBound {
  enum class Kind : uint8_t { kUnbounded, kCurrentRow, kPreceding, kFollowing };

  Kind kind = Kind::kUnbounded;
  Expression* offset = nullptr;
  // For an offset in kRange: the order key, and that key plus or minus `offset`, in one ordering.
  Expression* key = nullptr;
  Expression* shifted_key = nullptr;
};

struct WindowCall {
  WindowFunction function = WindowFunction::kAggregate;
  AggregateCall call;  // The other functions use only its name, arguments and result.
  std::vector<SortKey> partition_keys;
  std::vector<SortKey> order_keys;
  FrameUnit frame_unit = FrameUnit::kRange;
  FrameBound frame_start;
  FrameBound frame_end;
  FrameExclusion exclusion = FrameExclusion::kNone;
};

struct GroupKey {
  Expression* value = nullptr;
  SlotIndex slot = 0;         // Receives the value. A column of the FROM clause keeps its own slot.
  bool is_dependent = false;  // Determined by a grouped primary key, so it is not compared.
  size_t item_index = 0;      // Of the item of GROUP BY that contains the key.
  bool names_output = false;  // GROUP BY has the position or name of an output.
  KeyOrder order;             // Of the groups after a spill.
};

// A call of a function or procedure of the catalog, with its polymorphic types resolved.
struct RoutineCall {
  const Routine* routine = nullptr;
  std::vector<Type> parameter_types;
  Type result_type;
  bool has_specific_types = false;  // Another call can have other parameter types.
  bool has_c_collation = false;     // That of its arguments, if the routine propagates collations.
  ExpressionList output_arguments;  // Of CALL: one for each output parameter.
  std::shared_ptr<const Catalog> catalog;  // Of the plan; null outside a compiled statement.
};

// A function in FROM, or a set-returning function in a select list.
struct SetCall {
  std::string_view name;
  // If both are null, arguments[0] is the value of the only row.
  SetFunction create_generator = nullptr;
  const RoutineCall* routine = nullptr;
  bool is_strict = true;
  ExpressionList arguments;
  SlotRange slots;
  bool expands_record = false;  // The slots receive the fields of its one result.
  bool is_volatile = false;
  Collation collation = Collation::kDefault;
  // Set by the planner for a select list: its statement reads every row, with no side effect
  // between them.
  bool is_read_at_once = false;

  bool HasGenerator() const { return create_generator != nullptr || routine != nullptr; }
};

struct RowLock {
  RowLockMode mode = RowLockMode::kKeyShare;
  WaitPolicy wait_policy = WaitPolicy::kWait;
};

// A query of a WITH clause.
struct CommonTable {
  int index = 0;  // In AnalyzedStatement::common_tables.
  std::string name;
  Query* query = nullptr;  // Null during its own analysis.
  std::vector<ResultColumn> columns;
  int reference_count = 0;
  bool must_materialize = false;
  // Set once the first operand of its UNION is analyzed, in WITH RECURSIVE. The slot changes with
  // each iteration, which invalidates whatever has stored the rows of the previous one.
  std::optional<SlotIndex> iteration_slot;
  bool is_recursive = false;
};

enum class SourceKind : uint8_t {
  kTable,
  kVirtualTable,
  kFunctions,
  kValues,
  kSubqueries,  // The concatenated rows of one or more queries.
  kCommonTable,
  kWorkingTable,  // The rows of the previous iteration of a recursive WITH query.
  kInnerJoin,
  kLeftJoin,
  kFullJoin,
};

// A FROM item.
struct Source {
  SourceKind kind = SourceKind::kTable;
  std::string alias;
  SlotRange columns;  // Empty for a join.
  SlotRange extent;   // Every slot of the item, those of its subqueries and inputs included.

  const Table* table = nullptr;
  SlotIndex key_slot = 0;  // The stored key and the encoded row, if HasKeySlots.
  SlotIndex row_slot = 0;
  bool reads_row_id = false;
  std::optional<RowLock> lock;
  // Belongs to a foreign key query, which reads the newest rows and the statement's own writes.
  bool reads_latest = false;
  // With `reads_latest`: above READ COMMITTED, it reads the transaction's snapshot instead.
  bool requires_snapshot_row = false;

  const VirtualTable* virtual_table = nullptr;
  std::vector<SetCall> calls;  // Advanced together until all are exhausted.
  // If `calls` have side effects: those of the queries that are opened for each outer row they
  // read.
  std::vector<SlotIndex> outer_invocation_slots;
  std::optional<SlotIndex> ordinality_slot;
  std::vector<SlotIndex> merged_slots;  // The only call computes a column of USING from these.
  std::vector<ExpressionList> rows;
  std::vector<Query*> subqueries;
  bool is_distinct = false;  // Duplicate rows of the subqueries are removed.
  // Set by the planner if a row lock's recheck computes the columns again. Receives the index of
  // the subquery that has produced the row.
  std::optional<SlotIndex> branch_slot;
  CommonTable* common_table = nullptr;
  // If set, the second subquery is repeated on the working table until it returns no new row.
  const CommonTable* recursive_table = nullptr;

  // Set by the planner if a join opens the item once for each row of its other input.
  bool is_reopened = false;
  // Set by the planner around a lateral item with side effects; see planner/lateral_order.h.
  std::vector<const Source*> driving_inputs;
  std::vector<const Source*> repeating_inputs;  // Their rows must not cause further runs.
  std::optional<SlotIndex> identity_slot;       // Differs between any two rows, even equal ones.
  SlotIndex invocation_slot = -1;               // That of the query whose FROM clause has the item.
  int join_position = 0;  // Ascends in the join order. Zero until the item is planned.

  Source* left = nullptr;
  Source* right = nullptr;
  Expression* condition = nullptr;
  int depth = 1;  // Of the tree of joins.

  bool IsJoin() const { return left != nullptr; }
  bool HasKeySlots() const { return lock || reads_row_id; }
};

// Work that a written row causes for one foreign key. It runs at the end of the statement.
struct ReferentialTrigger {
  int index = 0;  // In AnalyzedStatement::triggers.
  const ForeignKey* foreign_key = nullptr;
  const Table* child_table = nullptr;
  const Table* parent_table = nullptr;
  // kInsert if a child row got a key; kUpdate or kDelete if a parent row lost one.
  CommandKind event = CommandKind::kInsert;
  // The queries read the key (of the child, or the parent's old one) and the parent's new key.
  SlotRange key_slots;
  SlotRange new_key_slots;
  // On a child, and for NO ACTION and SET DEFAULT: returns the parent row with the key.
  Query* parent_lookup = nullptr;
  // Deletes or updates the child rows with the key.
  Query* action = nullptr;
  // On a parent: returns the child rows with the key, which are violations unless parent_lookup has
  // a row.
  Query* child_lookup = nullptr;

  bool IsOnChild() const { return event == CommandKind::kInsert; }
};

struct ConditionalTrigger {
  const Trigger* trigger = nullptr;
  Expression* condition = nullptr;  // WHEN
};

// The triggers of CREATE TRIGGER that one event of a Modification fires, in their order.
struct TriggerGroup {
  struct Level {
    std::vector<ConditionalTrigger> before;
    std::vector<ConditionalTrigger> after;
  };

  size_t index = 0;  // In AnalyzedStatement::trigger_groups.
  const Table* table = nullptr;
  TriggerEvent event = TriggerEvent::kInsert;
  SlotRange old_slots;  // The rows that the conditions read.
  SlotRange new_slots;
  Level statement;
  Level row;
  // For the transition tables of its triggers.
  bool stores_old_rows = false;
  bool stores_new_rows = false;
};

struct Assignment {
  int column_index = 0;
  Expression* value = nullptr;
  bool is_for_trigger = false;  // It keeps the old value, which a BEFORE trigger can replace.
};

struct IndexExpressions {
  Expression* predicate = nullptr;  // Null unless the index is partial.
  ExpressionList keys;  // Parallel to Index::columns if one of them is an expression, else empty.
  bool calls_routine = false;  // If so, they need a session, and run as the owner of the table.
  // The predicate converts an interval or a float to text, which release 0.1.0 allowed. Writers use
  // the default IntervalStyle and extra_float_digits, and no plan reads the index.
  bool depends_on_text_styles = false;
  bool matches_binding = true;  // See MatchesBinding. Set only for the planner.
  // The index of a partition is_newer_than_snapshot. Set only for the planner.
  bool has_newer_partition_index = false;
  bool needs_verification = false;  // A unique index whose entries can differ from this release's.
  // The same without their checks of domains, or null if they have none. A row must stay deletable
  // after a domain has gained a constraint that the row's key or predicate violates.
  std::shared_ptr<const IndexExpressions> old_row_expressions;
};

// The compiled constraints of a table that a statement writes.
struct WriteRules {
  const Table* table = nullptr;
  SlotRange row_slots;                    // The row that the following expressions read.
  ExpressionList checks;                  // Parallel to table->checks.
  std::vector<IndexExpressions> indexes;  // Parallel to table->indexes.
  std::vector<Assignment> generated_columns;
  bool is_published = false;
};

struct ConflictClause {
  std::vector<const Index*> arbiters;

  bool has_target = false;  // Otherwise every unique index is an arbiter.
  bool is_update = false;   // DO UPDATE, with Modification::assignments.
  Expression* condition = nullptr;
};

// A condition of a policy or of WITH CHECK OPTION, on Modification::checked_slots.
struct RowCheck {
  enum class Subject : uint8_t {
    kInsertedRow,
    kUpdatedRow,
    kConflictingRow,
    kWrittenRow,  // Inserted or updated, after its write.
  };

  Subject subject = Subject::kWrittenRow;
  Expression* condition = nullptr;
  Status error;
};

// A WHEN clause of MERGE.
struct MergeAction {
  bool is_matched = false;
  Expression* condition = nullptr;
  Query* write = nullptr;  // A modification of one row, without a FROM clause. Null for DO NOTHING.
};

struct Modification {
  CommandKind command = CommandKind::kInsert;
  // Its slots hold the old row while assignments are evaluated, and the new row for RETURNING.
  Source* target = nullptr;
  const WriteRules* rules = nullptr;
  ExpressionList inserted_values;  // One for each column.
  SlotRange inserted_slots;        // Receives inserted_values; EXCLUDED reads it.
  std::vector<Assignment> assignments;
  std::optional<ConflictClause> on_conflict;
  std::vector<const ReferentialTrigger*> triggers;
  std::vector<ObjectId> known_foreign_key_ids;  // A partition can gain others after the analysis.
  std::optional<SlotIndex> xmax_slot;  // Set if the RETURNING list of an INSERT reads xmax.
  // Each is null if it would be empty.
  const TriggerGroup* insert_triggers = nullptr;
  const TriggerGroup* change_triggers = nullptr;  // For UPDATE or DELETE.
  // An UPDATE that moves a row to another partition fires the row triggers of these two.
  const TriggerGroup* move_delete_triggers = nullptr;
  const TriggerGroup* move_insert_triggers = nullptr;

  std::vector<RowCheck> row_checks;
  SlotRange checked_slots;

  // The root of a MERGE reads the source. For each row it opens `match_query`, a kMerge that only
  // finds and locks the matching rows of `target`.
  Query* match_query = nullptr;
  std::vector<MergeAction> merge_actions;
  ExpressionList source_values;  // The slots of the source that those queries read.
};

// The members are in the order of their evaluation.
struct Query {
  int index = 0;                       // In AnalyzedStatement::queries.
  std::vector<SlotIndex> outer_slots;  // The slots of enclosing queries that this one reads.
  bool has_side_effects = false;       // Calls a volatile function, or locks or writes rows.
  // If `counts_invocations`, this slot changes each time the query is opened. It is an outer slot
  // of the nested queries whose stored rows must not be reused for the next outer row.
  SlotIndex invocation_slot = -1;
  bool counts_invocations = false;
  // The innermost enclosing query that is opened for each value of one of `outer_slots`, or null.
  Query* invoked_query = nullptr;
  // A subquery with side effects that runs again only when its `outer_slots` have changed.
  bool runs_once_per_invocation = false;
  bool is_existence_test = false;  // The subquery of EXISTS.
  bool is_row_subquery = false;    // One kScalarSubquery for each output reads its only row.
  bool has_with_clause = false;
  bool is_joinable = false;          // Set by MarkJoinableSubqueries.
  bool is_read_to_end = false;       // The subquery of ARRAY.
  bool is_set_difference = false;    // The grouping that implements EXCEPT.
  bool is_security_barrier = false;  // No condition that can fail may see a row that it hides.
  bool is_barrier_view = false;      // Its joins and its HAVING clause hide rows too.

  Source* from = nullptr;
  Expression* where = nullptr;
  // Set by the planner for rechecks: the conjuncts of `where` after its rewrites, and the slots
  // that hold the input row and the outputs.
  ExpressionList planned_conditions;
  std::vector<SlotIndex> planned_slots;
  std::optional<Modification> modification;
  bool is_grouped = false;
  std::vector<GroupKey> group_keys;
  // With several grouping sets, the last key is the index of the set. The sets without keys have a
  // group even if there is no input row.
  bool has_grouping_sets = false;
  std::vector<int> empty_set_indexes;
  std::vector<AggregateCall> aggregates;
  Expression* having = nullptr;
  std::vector<WindowCall> window_calls;
  std::vector<SetCall> set_calls;
  ExpressionList outputs;
  std::vector<ResultColumn> output_columns;
  SlotRange output_slots;
  std::vector<SortKey> sort_keys;
  bool has_order_by = false;  // Otherwise only DISTINCT ON has added sort_keys.
  bool is_distinct = false;
  bool is_distinct_on = false;
  size_t distinct_key_count = 0;        // DISTINCT ON compares this many leading sort_keys.
  std::vector<Source*> locked_sources;  // By FOR UPDATE and the like, or as the target.
  Expression* offset = nullptr;
  Expression* limit = nullptr;

  // Returns true if no result row depends on input rows outside its own group.
  bool CommutesWithFilter() const {
    return window_calls.empty() && !is_distinct_on && CommutesWithPartitionFilter();
  }
  // The same for a filter that accepts whole window partitions and groups of DISTINCT ON.
  bool CommutesWithPartitionFilter() const {
    return limit == nullptr && offset == nullptr && !modification && !has_grouping_sets &&
           set_calls.empty() && (!is_grouped || !group_keys.empty());
  }
};

bool AreSortKeysEqual(const std::vector<SortKey>& left, const std::vector<SortKey>& right);

// Recursive functions call this. Fails with 54001 if the stack is nearly full.
Status CheckStackDepth();
// Fails with 54011 above kMaximumListSize.
Status CheckListSize(size_t size, std::string_view item_name);

// These append references to the expressions of their first argument.
void AppendReferences(ExpressionList& expressions, ExpressionReferences& references);
void AppendReferences(std::vector<SortKey>& keys, ExpressionReferences& references);
void AppendReferences(AggregateCall& call, ExpressionReferences& references);
void AppendReferences(WindowCall& call, ExpressionReferences& references);
void AppendReferences(Modification& modification, ExpressionReferences& references);
// Returns the expressions that `query` evaluates after its grouping, except for LIMIT and OFFSET.
ExpressionReferences ListUpperExpressions(Query& query);

struct SlotDescription {
  std::string relation_name;
  std::string name;
  Type type;
  bool is_used = false;          // Some expression reads it.
  bool needs_privilege = false;  // An expression outside a policy reads it.
  Collation collation = Collation::kDefault;
  Expression* definition =
      nullptr;  // Replaces each reference: a computed column of a written view.
};

// Owns the nodes of one statement. Their addresses are stable.
struct AnalyzedStatement {
  StatementDescription description;
  Query* root = nullptr;
  std::vector<SlotDescription> slots;
  std::deque<ExpressionNode> expressions;
  std::deque<Source> sources;
  std::deque<Query> queries;
  std::deque<CommonTable> common_tables;
  std::deque<RoutineCall> routine_calls;
  std::vector<const RoutineCall*> inlined_calls;  // The planner has replaced these by their bodies.
  std::deque<WriteRules> write_rules;
  std::deque<ReferentialTrigger> triggers;
  std::deque<TriggerGroup> trigger_groups;
  // The domain checks of literals that need a session, and so run when an execution starts. Without
  // `runs_literal_checks`, each evaluation of such a literal checks it instead.
  ExpressionList literal_checks;
  bool runs_literal_checks = false;
  Arena constants;
  bool calls_volatile_function = false;
  bool calls_locking_function = false;  // A volatile routine, or an advisory lock.
  // Something reads the statement's snapshot, which must therefore precede every lock wait.
  bool needs_snapshot = false;
  bool exports_snapshot = false;
};

}  // namespace tallydb::sql
