#include "sql/planner/row_order.h"

#include <algorithm>

#include "sql/analyzer/properties.h"
#include "sql/planner/slot_liveness.h"

namespace tallydb::sql {
namespace {

// How the operators above a node use it.
struct RowOrderUse {
  bool is_reopened = false;
  bool needs_stable_order = false;  // Implies is_reopened.
  bool has_limit = false;           // Its first rows can be all that is read.
};

bool HasLocatorOrder(const AccessPath& access) {
  return !access.is_backward &&
         (access.index == nullptr ||
          (access.equalities.size() == access.index->columns.size() && !access.HasArray()));
}

// Returns true if the index scan of the adaptive `lookup` has the order of its hash table, which
// keeps the rows of one key in the order of its other input.
bool HasOneOrderInBothMethods(const PlanNode& lookup) {
  const PlanNode& index_scan = *lookup.inputs[1]->SkipFilter();
  if (!index_scan.Is<TableScanPlan>()) return false;
  const AccessPath& path = index_scan.As<TableScanPlan>().access;
  const AccessPath& build_path = lookup.inputs[0]->As<TableScanPlan>().access;
  if (path.is_point && !path.HasArray()) return true;
  return HasLocatorOrder(path) && HasLocatorOrder(build_path) &&
         index_scan.As<TableScanPlan>().partitions.merge_keys.empty();
}

// Only the owner of the table may run the routines of an index, so a sequential `build` gets the
// order of `path` from the entries. Returns false if that is not possible.
bool BuildFromSameIndex(TableScanPlan& build, const AccessPath& path) {
  const Table& table = *build.source->table;
  AccessPath& access = build.access;
  if (table.IsPartitioned()) return false;
  if (access.index == path.index) return access.is_backward == path.is_backward;
  if (access.GetRelationId(table) != table.id || access.excludes_nulls) return false;
  access = {.index = path.index, .key_columns = path.key_columns, .is_backward = path.is_backward};
  return true;
}

// Makes the scans of `source` produce the id of each row, and returns its slot.
Expression* ReadRowId(StatementBuilder& builder, const Source& source) {
  std::ranges::find(builder.GetStatement().sources, &source, [](const Source& other) {
    return &other;
  })->reads_row_id = true;
  return builder.MakeSlot(source.key_slot);
}

// Returns true for the input of a gate, which has at most one row.
bool IsSingleEmptyRow(PlanNode& node) {
  const PlanNode& input = *node.SkipFilter();
  return input.Is<ValuesPlan>() && input.As<ValuesPlan>().source == nullptr;
}

RowOrderUse GetInputUse(PlanNode& node, size_t input_index, RowOrderUse use, bool is_repeated) {
  const RowOrderUse observed{use.is_reopened, use.is_reopened, use.has_limit};
  const RowOrderUse reopened{true, use.needs_stable_order, use.has_limit};
  return VisitPayload(
      node,
      [&](LimitPlan& plan) {
        return RowOrderUse{use.is_reopened, use.is_reopened,
                           use.has_limit || plan.limit != nullptr};
      },
      [&](UniquePlan&) { return observed; }, [&](WindowPlan&) { return observed; },
      [&](SortPlan&) {
        return RowOrderUse{use.is_reopened, use.needs_stable_order};
      },
      [&](AggregatePlan& plan) {
        const bool is_observed = std::ranges::any_of(plan.aggregates, DependsOnInputOrder)
                                     ? use.is_reopened
                                     : use.needs_stable_order && !plan.group_keys.empty();
        return RowOrderUse{use.is_reopened, is_observed, use.has_limit && plan.is_streamed};
      },
      [&](JoinPlan&) {
        return input_index == 1 && !IsSingleEmptyRow(*node.inputs[0]) ? reopened : use;
      },
      [&](RecursiveUnionPlan&) { return input_index == 1 ? reopened : use; },
      [&](HashLookupPlan& plan) {
        // Unlike a reopened subplan, another execution also builds each hash table again.
        const bool runs_once =
            !is_repeated && plan.outer_slots.empty() && !plan.is_lazy && input_index == 0;
        return runs_once ? RowOrderUse() : use;
      },
      [&](auto&) { return use; });
}

class RowOrderStabilizer {
 public:
  RowOrderStabilizer(StatementBuilder& builder, StatementPlan& plan, bool is_repeated)
      : builder_(builder), plan_(plan), is_repeated_(is_repeated) {}

  // Can replace `node`. Returns true if reading it has side effects.
  bool VisitNode(PlanNode*& node, RowOrderUse use) {
    bool has_side_effects = false;
    for (size_t index = 0; index < node->inputs.size(); ++index) {
      has_side_effects |=
          VisitNode(node->inputs[index], GetInputUse(*node, index, use, is_repeated_));
      if (index == 0 && has_side_effects && node->Is<JoinPlan>())
        node->As<JoinPlan>().outer_sort.keys.clear();
    }
    has_side_effects |= HasOwnSideEffects(*node);
    if (use.needs_stable_order) node = StabilizeOrder(*node, use.has_limit);
    return has_side_effects;
  }

  bool HasNewSort() const { return has_new_sort_; }

 private:
  [[gnu::noinline]] PlanNode* StabilizeOrder(PlanNode& node, bool has_limit) {
    if (node.Is<JoinPlan>()) node.As<JoinPlan>().outer_sort.keys.clear();
    if (node.Is<FullJoinPlan>()) node.As<FullJoinPlan>().always_sorts = true;
    if (node.Is<AggregatePlan>()) return SortGroups(node);
    if (!node.Is<HashLookupPlan>() || node.inputs.size() == 1) return &node;
    if (!StoreInIndexOrder(builder_, node)) return has_limit ? node.inputs[1] : SortMatches(node);
    has_new_sort_ |= !node.As<HashLookupPlan>().order.empty();
    return &node;
  }

  PlanNode* AddSort(PlanNode& input, std::vector<SortKey> keys) {
    has_new_sort_ = true;
    return &plan_.nodes.emplace_back(
        PlanNode{SortPlan{std::move(keys)}, {&input}, input.depth + 1, input.estimated_row_count});
  }

  // Gives both methods of the adaptive `lookup` the order of the table's key.
  PlanNode* SortMatches(PlanNode& lookup) {
    const Source& source = *lookup.inputs[0]->As<TableScanPlan>().source;
    if (!source.table->primary_key) return AddSort(lookup, {{ReadRowId(builder_, source)}});
    std::vector<SortKey> keys;
    for (const IndexColumn& column : source.table->primary_key->columns)
      keys.push_back({builder_.MakeSlot(source.columns.begin + column.column_index)});
    return AddSort(lookup, std::move(keys));
  }

  // The groups after a spill are in another order than those before it.
  PlanNode* SortGroups(PlanNode& node) {
    const AggregatePlan& grouping = node.As<AggregatePlan>();
    if (grouping.group_keys.empty() || grouping.is_input_sorted || grouping.is_streamed)
      return &node;
    std::vector<SortKey> keys;
    for (const GroupKey& key : grouping.group_keys) {
      if (!key.is_dependent) keys.push_back({builder_.MakeSlot(key.slot)});
    }
    return AddSort(node, std::move(keys));
  }

  StatementBuilder& builder_;
  StatementPlan& plan_;
  const bool is_repeated_;
  bool has_new_sort_ = false;
};

// Returns true if the ORDER BY clause of the query that reads `source` has its whole primary key.
bool IsSortedByKey(const AnalyzedStatement& statement, const Source& source) {
  const std::optional<Index>& key = source.table->primary_key;
  return key && std::ranges::any_of(statement.queries, [&](const Query& query) {
           const auto is_sort_key = [&](const IndexColumn& column) {
             const SlotIndex slot = source.columns.begin + column.column_index;
             return query.from->extent.Contains(slot) &&
                    std::ranges::any_of(query.sort_keys, [&](const SortKey& sort_key) {
                      return sort_key.value->IsSlot(slot);
                    });
           };
           return query.from != nullptr && !query.is_grouped && query.window_calls.empty() &&
                  std::ranges::all_of(key->columns, is_sort_key);
         });
}

bool HasObservedScan(const AnalyzedStatement& statement, PlanNode& node, RowOrderUse use) {
  if (node.Is<TableScanPlan>()) {
    const TableScanPlan& scan = node.As<TableScanPlan>();
    return use.needs_stable_order && (!scan.access.is_point || scan.access.HasArray()) &&
           !IsSortedByKey(statement, *scan.source);
  }
  // Both methods of an adaptive lookup find the rows of its index scan.
  if (node.Is<HashLookupPlan>() && node.inputs.size() > 1)
    return HasObservedScan(statement, *node.inputs[1], use);
  for (size_t index = 0; index < node.inputs.size(); ++index) {
    const RowOrderUse input_use = GetInputUse(node, index, use, /*is_repeated=*/true);
    if (HasObservedScan(statement, *node.inputs[index], input_use)) return true;
  }
  return false;
}

// A reader of a WITH query resumes by its position; see CommonTableRows::Reader.
bool HasOrderedResult(const AnalyzedStatement& statement, const Query& query) {
  if (&query == statement.root) return statement.description.returns_rows;
  return query.is_read_to_end ||
         std::ranges::count(statement.common_tables, &query, &CommonTable::query) > 0;
}

}  // namespace

bool HasOwnSideEffects(const PlanNode& node) {
  bool has_side_effects = VisitPayload(
      node, [](const LockRowsPlan&) { return true; },
      [](const StoredRowScanPlan& plan) { return HasSideEffects(*plan.source); },
      [](const FunctionScanPlan& plan) { return !std::ranges::all_of(plan.calls, CanRepeatCall); },
      [](const auto&) { return false; });
  VisitNodeExpressions(
      node, [&](const Expression& expression) { has_side_effects |= !CanRepeat(&expression); });
  return has_side_effects;
}

bool StoreInIndexOrder(StatementBuilder& builder, PlanNode& lookup) {
  if (!lookup.As<HashLookupPlan>().order.empty() || HasOneOrderInBothMethods(lookup)) return true;
  PlanNode& index_scan = *lookup.inputs[1]->SkipFilter();
  if (!index_scan.Is<TableScanPlan>()) return false;
  TableScanPlan& scan = index_scan.As<TableScanPlan>();
  const AccessPath& path = scan.access;
  const Table& table = *scan.source->table;
  if ((!table.primary_key && table.IsPartitioned()) || !path.token_conditions.empty() ||
      path.key_columns.empty()) {
    return false;
  }
  std::vector<SortKey> order;
  for (size_t position = 0; position < path.key_columns.size(); ++position) {
    const IndexColumn& column = path.key_columns[position];
    const KeyOrder key_order{column.is_descending != path.is_backward,
                             column.is_nulls_first != path.is_backward};
    if (!column.IsExpression()) {
      order.push_back(
          {builder.MakeSlot(scan.source->columns.begin + column.column_index), key_order});
    } else if (!path.key_expressions.empty()) {
      order.push_back({path.key_expressions[position], key_order});
    } else if (position >= path.equalities.size() ||
               path.equalities[position].kind == KeyEquality::Kind::kAnyElement) {
      return BuildFromSameIndex(lookup.inputs[0]->As<TableScanPlan>(), path);
    }
  }
  // Rows with equal sort keys keep the order of the build.
  if (!table.primary_key &&
      (path.is_backward || !HasLocatorOrder(lookup.inputs[0]->As<TableScanPlan>().access)))
    order.push_back({ReadRowId(builder, *scan.source), {.is_descending = path.is_backward}});
  if (table.IsPartitioned()) scan.partitions.merge_keys = order;
  lookup.As<HashLookupPlan>().order = std::move(order);
  return true;
}

bool DependsOnScanOrder(StatementPlan& plan) {
  const AnalyzedStatement& statement = plan.statement;
  return std::ranges::any_of(statement.queries, [&](const Query& query) {
    PlanNode* const root = plan.query_plans[query.index];
    return root != nullptr &&
           HasObservedScan(statement, *root, {true, HasOrderedResult(statement, query)});
  });
}

void StabilizeRowOrders(StatementBuilder& builder, StatementPlan& plan, bool is_repeated) {
  const AnalyzedStatement& statement = plan.statement;
  RowOrderStabilizer stabilizer(builder, plan, is_repeated);
  for (const Query& query : statement.queries) {
    PlanNode*& root = plan.query_plans[query.index];
    if (root == nullptr) continue;
    const bool is_reopened = is_repeated || !query.outer_slots.empty();
    stabilizer.VisitNode(root, {is_reopened, is_reopened && HasOrderedResult(statement, query)});
  }
  if (stabilizer.HasNewSort()) AssignStoredSlots(plan);
}

}  // namespace tallydb::sql
