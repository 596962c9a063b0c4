#include "sql/planner/row_lock_planner.h"

#include <algorithm>

#include "sql/analyzer/properties.h"

namespace tallydb::sql {
namespace {

// PostgreSQL merges such a subquery into its parent, so its recheck covers the subquery's
// conditions and outputs. It keeps the row of any other subquery.
bool IsMergeableSubquery(const Query& query) {
  return query.CommutesWithFilter() && !query.is_grouped && !query.is_distinct &&
         query.sort_keys.empty() && query.locked_sources.empty() &&
         std::ranges::all_of(query.outputs, CanRepeat);
}

void MarkLateralSubqueries(StatementBuilder& builder, Source& source, SlotRange locking_extent) {
  if (source.kind == SourceKind::kFullJoin) return;  // A recheck keeps its row.
  if (source.IsJoin()) {
    MarkLateralSubqueries(builder, *source.left, locking_extent);
    return MarkLateralSubqueries(builder, *source.right, locking_extent);
  }
  if (source.is_distinct || source.recursive_table != nullptr) return;
  for (const Query* query : source.subqueries) {
    const bool is_lateral = std::ranges::any_of(
        query->outer_slots, [&](SlotIndex slot) { return locking_extent.Contains(slot); });
    if (!is_lateral || !IsMergeableSubquery(*query)) continue;
    if (!source.branch_slot) {
      source.branch_slot = builder.AddSlot(source.alias, "branch", {TypeId::kInt8});
    }
    if (query->from != nullptr) MarkLateralSubqueries(builder, *query->from, locking_extent);
  }
}

Recheck MakeSourceRecheck(StatementBuilder& builder, const Source& source, bool needs_original_row);

Recheck MakeQueryRecheck(StatementBuilder& builder, const Query& query) {
  Recheck recheck{.conditions = query.planned_conditions};
  if (query.from != nullptr) {
    recheck.inputs.push_back(MakeSourceRecheck(builder, *query.from, /*needs_original_row=*/true));
  }
  return recheck;
}

Recheck MakeBranchRecheck(StatementBuilder& builder, const Source& source, size_t index,
                          bool needs_original_row) {
  const Query& query = *source.subqueries[index];
  Recheck branch{.branch = builder.MakeSlot(*source.branch_slot),
                 .branch_number = static_cast<int>(index)};
  if (!IsMergeableSubquery(query)) return branch;
  Recheck& outputs = branch.inputs.emplace_back(MakeQueryRecheck(builder, query));
  outputs.values = query.outputs;
  outputs.slots = query.output_slots;
  branch.values = source.rows[index];
  branch.slots = source.columns;
  const Source* from = query.from;
  const bool is_single_row = from != nullptr && from->kind == SourceKind::kValues &&
                             from->rows.size() == 1 &&
                             std::ranges::all_of(from->rows[0], CanRepeat);
  if (is_single_row) outputs.inputs = {{.values = from->rows[0], .slots = from->columns}};
  branch.is_ambiguous = source.subqueries.size() > 1 && (from == nullptr || is_single_row);
  // Without a table, the subquery can have a row for the new version although it had none before.
  if (!needs_original_row && source.subqueries.size() == 1 && (from == nullptr || is_single_row)) {
    branch.branch = nullptr;
  }
  return branch;
}

Recheck MakeSourceRecheck(StatementBuilder& builder, const Source& source,
                          bool needs_original_row) {
  Recheck recheck;
  if (source.branch_slot) {
    recheck.is_union = true;
    for (size_t index = 0; index < source.subqueries.size(); ++index) {
      recheck.inputs.push_back(MakeBranchRecheck(builder, source, index, needs_original_row));
    }
  } else if (!source.merged_slots.empty()) {
    recheck.values = source.calls[0].arguments;
    recheck.slots = source.columns;
  } else if (source.IsJoin() && source.kind != SourceKind::kFullJoin) {
    const bool is_outer_join = source.kind != SourceKind::kInnerJoin;
    recheck.inputs.push_back(MakeSourceRecheck(builder, *source.left, /*needs_original_row=*/true));
    Recheck& right = recheck.inputs.emplace_back(Recheck{.is_optional = is_outer_join});
    right.inputs.push_back(MakeSourceRecheck(builder, *source.right, !is_outer_join));
    AppendConjuncts(source.condition, right.conditions);
    if (is_outer_join) right.nullable_slots = ListColumnSlots(*source.right);
  }
  return recheck;
}

bool IsCorrelated(const Source& source, SlotRange outer) {
  const auto reads_outer_row = [&](const Expression* value) {
    return value != nullptr && ReadsSlotIn(*value, outer);
  };
  const auto any_reads_outer_row = [&](const ExpressionList& values) {
    return std::ranges::any_of(values, reads_outer_row);
  };
  const auto is_correlated = [&](const Query* query) {
    return std::ranges::any_of(query->outer_slots,
                               [&](SlotIndex slot) { return outer.Contains(slot); });
  };
  if (source.IsJoin()) {
    return reads_outer_row(source.condition) || IsCorrelated(*source.left, outer) ||
           IsCorrelated(*source.right, outer);
  }
  return std::ranges::any_of(source.rows, any_reads_outer_row) ||
         std::ranges::any_of(source.calls, any_reads_outer_row, &SetCall::arguments) ||
         std::ranges::any_of(source.subqueries, is_correlated) ||
         (source.kind == SourceKind::kCommonTable && is_correlated(source.common_table->query));
}

// Omits the conjuncts that read the slots `preserved` of an outer join.
void MarkJoinableConjuncts(Expression* condition, SlotRange preserved) {
  ExpressionList conjuncts;
  AppendConjuncts(condition, conjuncts);
  for (const Expression* test : conjuncts) {
    if (test->kind == ExpressionKind::kNot) test = test->arguments[0];
    if (test->subquery != nullptr && !ReadsSlotIn(*test, preserved))
      test->subquery->is_joinable = true;
  }
}

void MarkJoinableJoinConditions(const Source& source) {
  if (!source.IsJoin()) return;
  if (source.kind != SourceKind::kFullJoin) {
    MarkJoinableConjuncts(source.condition,
                          source.kind == SourceKind::kLeftJoin ? source.left->extent : SlotRange());
  }
  MarkJoinableJoinConditions(*source.left);
  MarkJoinableJoinConditions(*source.right);
}

// PostgreSQL replaces such a call by the query of its function, which its recheck runs again.
bool IsInlinedByPostgresql(const SetCall& call) {
  if (call.routine == nullptr || !CanRepeatCall(call)) return false;
  const Routine& routine = *call.routine->routine;
  return routine.language == RoutineLanguage::kSql && routine.returns_set && !routine.is_strict &&
         !routine.is_security_definer && routine.settings.empty();
}

void AddInlinedCallSlots(const Source& source, std::vector<SlotIndex>& slots) {
  if (source.IsJoin()) {
    AddInlinedCallSlots(*source.left, slots);
    return AddInlinedCallSlots(*source.right, slots);
  }
  if (source.calls.size() == 1 && !source.ordinality_slot &&
      IsInlinedByPostgresql(source.calls[0])) {
    for (const Expression* argument : source.calls[0].arguments)
      VisitSlots(*argument, [&](SlotIndex slot) { slots.push_back(slot); });
  }
  if (!source.branch_slot) return;
  for (const Query* query : source.subqueries) {
    if (query->from != nullptr && IsMergeableSubquery(*query))
      AddInlinedCallSlots(*query->from, slots);
  }
}

std::vector<SlotIndex> ListFunctionArgumentSlots(const Source& from) {
  std::vector<SlotIndex> slots;
  AddInlinedCallSlots(from, slots);
  if (slots.empty()) return slots;
  const std::vector<SlotIndex> columns = ListColumnSlots(from);
  std::erase_if(slots, [&](SlotIndex slot) { return std::ranges::count(columns, slot) == 0; });
  return slots;
}

// Returns true if PostgreSQL always converts `test` to a join with the slots `outer`.
bool IsJoinedExistenceTest(const Expression& test, SlotRange outer) {
  if (test.kind != ExpressionKind::kExistsSubquery) return false;
  const Query& query = *test.subquery;
  return query.is_joinable && !query.has_with_clause && query.from != nullptr &&
         query.where != nullptr && query.outputs.empty() && !query.is_grouped &&
         query.offset == nullptr &&
         (query.limit == nullptr ||
          (IsImmutable(query.limit) && CanEvaluateBeforeExecution(query.limit))) &&
         CanInline(query) && ReadsSlotIn(*query.where, outer) && !IsCorrelated(*query.from, outer);
}

// Replaces each such test in `conditions` by its join conditions, and removes its negation.
void ExtractSemiJoins(ExpressionList& conditions, SlotRange outer,
                      std::optional<SemiJoinRecheck>& semi_joins) {
  for (Expression* condition : std::exchange(conditions, {})) {
    const bool is_negated = condition->kind == ExpressionKind::kNot;
    if (!IsJoinedExistenceTest(is_negated ? *condition->arguments[0] : *condition, outer)) {
      conditions.push_back(condition);
      continue;
    }
    if (!semi_joins) semi_joins.emplace();
    if (is_negated) continue;
    semi_joins->tests.push_back(condition);
    ExpressionList inner_conditions;
    AppendConjuncts(condition->subquery->where, inner_conditions);
    std::ranges::copy_if(inner_conditions, std::back_inserter(conditions),
                         [&](Expression* inner) { return ReadsSlotIn(*inner, outer); });
  }
}

void ExtractSemiJoins(Recheck& recheck, SlotRange outer,
                      std::optional<SemiJoinRecheck>& semi_joins) {
  if (recheck.is_union || recheck.is_optional) return;
  for (Recheck& input : recheck.inputs) ExtractSemiJoins(input, outer, semi_joins);
  ExtractSemiJoins(recheck.conditions, outer, semi_joins);
}

// Returns true if `scan` is one unique key lookup that needs no snapshot. With a second row or
// table, reading the newest versions one after another could see part of a transaction.
bool IsDirectLookup(const AnalyzedStatement& statement, const Query& query, const PlanNode& scan) {
  if (!scan.Is<TableScanPlan>()) return false;
  const TableScanPlan& lookup = scan.As<TableScanPlan>();
  if (!lookup.access.is_point ||
      std::ranges::any_of(lookup.access.equalities, [](const KeyEquality& equality) {
        return equality.kind != KeyEquality::Kind::kValue;
      })) {
    return false;
  }
  if (lookup.source->reads_latest) {
    // An action must find the row that its statement trigger has removed.
    const TriggerGroup* triggers =
        query.modification ? query.modification->change_triggers : nullptr;
    return triggers == nullptr || triggers->statement.before.empty();
  }
  if (statement.needs_snapshot) return false;
  // Such a function could wait before the lookup, which would then find a later row.
  if (statement.calls_volatile_function && !statement.common_tables.empty()) return false;
  // The locks of an assignment precede that of its row.
  if (statement.calls_locking_function && query.modification &&
      !std::ranges::all_of(query.modification->assignments, CanRepeat, &Assignment::value)) {
    return false;
  }
  const bool runs_once = &query == statement.root || query.modification;
  // The conditions run after the lock is taken.
  return runs_once && std::ranges::all_of(query.planned_conditions, CanRepeat) &&
         std::ranges::all_of(statement.sources, [&](const Source& source) {
           return &source == lookup.source || source.reads_latest ||
                  source.kind != SourceKind::kTable;
         });
}

}  // namespace

bool LocksScannedRows(const AnalyzedStatement& statement) {
  return std::ranges::any_of(
      statement.sources, [](const Source& source) { return source.lock && !source.reads_latest; });
}

void MarkJoinableSubqueries(const Query& query) {
  MarkJoinableConjuncts(query.where, {});
  if (query.from != nullptr) MarkJoinableJoinConditions(*query.from);
}

void MarkRecheckedSubqueries(StatementBuilder& builder, const Query& query) {
  if (!query.locked_sources.empty())
    MarkLateralSubqueries(builder, *query.from, query.from->extent);
}

void AddBranchNumbers(PlanBuilder& planner, const Source& source, std::span<PlanNode*> inputs) {
  StatementBuilder& builder = planner.GetStatementBuilder();
  Expression* null_value = builder.MakeConstant(Value());
  for (size_t index = 0; index < inputs.size(); ++index) {
    // A sort stores the slots of every branch, and the values of the others are no longer valid.
    std::vector<SlotIndex> slots = {*source.branch_slot};
    for (const Query* other : source.subqueries) {
      if (other == source.subqueries[index]) continue;
      std::ranges::copy(other->planned_slots, std::back_inserter(slots));
    }
    ExpressionList values(slots.size(), null_value);
    values[0] = builder.MakeConstant(Value::MakeInt8(static_cast<int64_t>(index)));
    inputs[index] = planner.MakeProject(inputs[index], std::move(values), std::move(slots));
  }
}

PlanNode* PlanRowLocks(PlanBuilder& planner, Query& query, PlanNode* input) {
  StatementBuilder& builder = planner.GetStatementBuilder();
  LockRowsPlan lock{{&query, query.planned_conditions}};
  PlanNode* scan = input->SkipFilter();
  ExpressionList rechecked_conditions = lock.conditions;
  ExtractSemiJoins(rechecked_conditions, query.from->extent, lock.semi_joins);
  if (!lock.semi_joins && IsDirectLookup(builder.GetStatement(), query, *scan) &&
      !query.locked_sources[0]->table->IsPartitioned()) {
    AccessPath& access = scan->As<TableScanPlan>().access;
    access.is_unread = true;
    lock.has_filter = input != scan;
    // The columns of a secondary index can change between its lookup and the lock of the row.
    if (access.index == nullptr) lock.conditions = input->GetFilterConditions();
    input = scan;
  } else {
    lock.from_recheck = MakeSourceRecheck(builder, *query.from, /*needs_original_row=*/true);
    lock.function_argument_slots = ListFunctionArgumentSlots(*query.from);
    ExtractSemiJoins(lock.from_recheck, query.from->extent, lock.semi_joins);
    if (lock.semi_joins) lock.semi_joins->conditions = std::move(rechecked_conditions);
  }
  return planner.MakeNode(std::move(lock), {input});
}

}  // namespace tallydb::sql
