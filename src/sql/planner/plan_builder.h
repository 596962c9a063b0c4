#pragma once

// The state and the steps of planning one statement.

#include <absl/container/flat_hash_map.h>

#include "sql/analyzer/statement_builder.h"
#include "sql/planner/estimator.h"

namespace tallydb::sql {

struct PlannedSource {
  PlanNode* node = nullptr;
  bool is_ordered = false;         // Its rows are in the requested order.
  size_t presorted_key_count = 0;  // See ScanChoice.

  bool HasUsefulOrder(RequestedOrder order) const {
    return !order.keys.empty() && (is_ordered || presorted_key_count > 0);
  }
};

// The planner recurses once for each level of a subquery or set operation. Its noinline functions
// keep their local variables out of the stack frames of that recursion.
class PlanBuilder {
 public:
  // Without `estimator`, every choice follows rules.
  PlanBuilder(StatementBuilder& builder, StatementPlan& plan, Estimator* estimator)
      : builder_(builder), plan_(plan), estimator_(estimator) {}

  StatementBuilder& GetStatementBuilder() { return builder_; }
  void AddCorrelatedRoot(const PlanNode* root) { plan_.correlated_roots.push_back(root); }
  // True if an execution of the plan can be abandoned for a plan by cost.
  bool CanBeReplaced() const { return estimator_ == nullptr && plan_.has_guessed; }
  // Returns null unless the current query is planned by cost.
  Estimator* FindEstimator() const { return chooses_by_cost_ ? estimator_ : nullptr; }
  void AssignJoinPosition(Source& source) { source.join_position = ++last_join_position_; }

  // A template, so that the caller's frame has no PlanPayload.
  template <typename Payload>
  [[gnu::noinline]] PlanNode* MakeNode(Payload payload, std::vector<PlanNode*> inputs = {}) {
    return AppendNode(PlanPayload(std::move(payload)), std::move(inputs));
  }
  // These return `input` itself if there is nothing to do.
  [[gnu::noinline]] PlanNode* MakeFilter(PlanNode* input, ExpressionList conditions);
  [[gnu::noinline]] PlanNode* MakeProject(PlanNode* input, ExpressionList values,
                                          std::vector<SlotIndex> slots);
  // Removes duplicates of the slots `range`.
  [[gnu::noinline]] PlanNode* MakeDistinct(PlanNode* input, SlotRange range);
  // Stores `input` by the keys of MatchHashKeys.
  [[gnu::noinline]] PlanNode* MakeHashLookup(PlanNode* input, const ExpressionList& conditions,
                                             SlotRange inner);

  // query_planner.cc

  // `pushed_conditions` are added to the WHERE clause; see CanPushCondition.
  Result<PlanNode*> PlanQuery(Query& query, ExpressionList pushed_conditions = {});
  // Also requests `order` from the FROM clause, if it has keys. The query must keep that order.
  Result<PlannedSource> PlanOrderedQuery(Query& query, ExpressionList pushed_conditions,
                                         RequestedOrder order);

  // join_planner.cc

  // Joins `sources`, and filters by `conditions`. The result is reopened with new values in
  // `outer_slots`, if there are any.
  Result<PlannedSource> PlanJoin(const std::vector<Source*>& sources, ExpressionList conditions,
                                 RequestedOrder order, std::span<const SlotIndex> outer_slots = {});
  [[gnu::noinline]] Estimate EstimateSource(Source& source, const ExpressionList& conditions,
                                            RequestedOrder order = {});

  // source_planner.cc

  // Compiles the index predicates of the tables in `source` and its subqueries, and inlines its
  // WITH queries.
  [[gnu::noinline]] Status PrepareSource(Source& source);
  // Returns true if a plan of `source` would evaluate one of `conditions` inside a subquery.
  bool CanPushIntoSubquery(const Source& source, const ExpressionList& conditions);
  // PlanLeaf and EstimateLeaf are for a source that is not a join.
  Result<PlannedSource> PlanLeaf(Source& source, const ExpressionList& conditions,
                                 RequestedOrder order);
  Estimate EstimateLeaf(Source& source, const ExpressionList& conditions, RequestedOrder order);

 private:
  PlanNode* AppendNode(PlanPayload payload, std::vector<PlanNode*> inputs);

  // scan_choice.cc

  // The scans whose concatenation reads a table: one, or one for each operand of an OR.
  std::vector<ScanChoice> ChooseScans(const Source& source, ExpressionList conditions,
                                      RequestedOrder order);
  ScanChoice ChooseAccessPath(const Source& source, const ExpressionList& conditions,
                              RequestedOrder order);
  // Replaces the estimates of the rules.
  void EstimateChoices(const Source& source, const ExpressionList& conditions, RequestedOrder order,
                       std::vector<ScanChoice>& choices);
  double EstimateMatchingRowCount(const Source& source, ExpressionList conditions);

  // source_planner.cc

  [[gnu::noinline]] PlannedSource PlanTable(const Source& source, const ExpressionList& conditions,
                                            RequestedOrder order);
  // For a source that is neither a table nor a list of subqueries.
  [[gnu::noinline]] PlanNode* PlanScan(Source& source, const ExpressionList& conditions);
  // Filters `rows`, which are those of `source`, and stores them if they must be computed once.
  [[gnu::noinline]] PlanNode* FilterSourceRows(const Source& source, PlanNode* rows,
                                               ExpressionList conditions);
  Estimate EstimateSubquery(const Source& source, size_t index, const ExpressionList& conditions,
                            RequestedOrder order);
  Result<PlannedSource> PlanSubqueries(const Source& source, const ExpressionList& conditions,
                                       RequestedOrder order);

  StatementBuilder& builder_;
  StatementPlan& plan_;
  Estimator* const estimator_;
  bool chooses_by_cost_ = false;
  int last_join_position_ = 0;
  // Has an entry for each prepared source.
  absl::flat_hash_map<const Source*, std::vector<IndexExpressions>> index_expressions_;
};

// Returns the keys and values of those `conditions` that equate a value of the slots `inner` with a
// value of other slots.
HashLookupPlan MatchHashKeys(const ExpressionList& conditions, SlotRange inner);
// Sets Source::is_reopened on every input of `source`.
void MarkReopened(Source& source);
std::vector<SlotIndex> ListSlots(SlotRange range);
// Returns the column slots of every input of `source`, and the slots that their recheck reads.
std::vector<SlotIndex> ListColumnSlots(const Source& source);

}  // namespace tallydb::sql
