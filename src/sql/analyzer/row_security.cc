#include "sql/analyzer/row_security.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/properties.h"
#include "sql/analyzer/view_access.h"

namespace tallydb::sql {

namespace {

enum class PolicyClause : uint8_t { kUsing, kWithCheck };

// The policies of one table for the role that accesses it.
class TablePolicies {
 public:
  TablePolicies(StatementBuilder& builder, const Table& table, const Table* view)
      : builder_(builder),
        table_(table),
        is_view_owner_(UsesOwnerPrivileges(view)),
        role_id_(is_view_owner_ ? view->access.owner_id
                                : builder.GetCatalog().GetSearchPath().policy_role_id) {}

  bool AreApplied() const {
    return !builder_.IsCheckingDefinition() &&
           builder_.GetCatalog().AppliesPolicies(role_id_, table_);
  }

  // Returns the condition on `row` of one permissive and all restrictive policies of each command.
  Result<Expression*> MakeCondition(std::span<const PolicyCommand> commands, PolicyClause clause,
                                    SlotRange row) {
    if (builder_.GetCatalog().GetSearchPath().refuses_policies)
      return MakeError(StatusCode::kInsufficientPrivilege,
                       "query would be affected by row-level security policy for table \"{}\"",
                       table_.name);
    const ScopedValue level(builder_.GetSecurityLevel(), builder_.GetSecurityLevel() + 1);
    ExpressionList requirements;
    for (const PolicyCommand command : commands) {
      ExpressionList alternatives;
      for (const Policy& policy : table_.policies) {
        const bool uses_check = clause == PolicyClause::kWithCheck &&
                                command != PolicyCommand::kSelect &&
                                !policy.check_condition.text.empty();
        const PolicyCondition& condition =
            uses_check ? policy.check_condition : policy.using_condition;
        if (condition.text.empty() ||
            !builder_.GetCatalog().IsPolicyApplicable(role_id_, policy, command))
          continue;
        ASSIGN_OR_RETURN((policy.is_permissive ? alternatives : requirements).emplace_back(),
                         AnalyzePolicyText(condition, row));
      }
      if (alternatives.empty()) return builder_.MakeConstant(Value::MakeBool(false));
      requirements.push_back(
          builder_.CombineConditions(ExpressionKind::kOr, std::move(alternatives)));
    }
    return builder_.CombineConditions(ExpressionKind::kAnd, std::move(requirements));
  }

 private:
  Result<Expression*> AnalyzePolicyText(const PolicyCondition& condition, SlotRange row) {
    constexpr size_t kMaximumPolicyQueryCount = 2000;
    std::vector<ObjectId>& table_ids = builder_.GetPolicyTableIds();
    if (condition.has_subquery && std::ranges::count(table_ids, table_.id) > 0)
      return MakeError(StatusCode::kInvalidObjectDefinition,
                       "infinite recursion detected in policy for relation \"{}\"", table_.name);
    if (builder_.GetStatement().queries.size() > kMaximumPolicyQueryCount)
      return MakeError(StatusCode::kStatementTooComplex, "policies expand to more than {} queries",
                       kMaximumPolicyQueryCount);
    table_ids.push_back(table_.id);
    const absl::Cleanup remove_table = [&] { table_ids.pop_back(); };
    const ScopedValue exempt_slots(builder_.GetPrivilegeExemptSlots(), row);
    // A subquery reads with the privileges of the same role.
    const Table owner_view{.access = {role_id_}};
    const StoredDefinitionScope definition(builder_, condition.conversion_rules,
                                           is_view_owner_ ? &owner_view : nullptr);
    ASSIGN_OR_RETURN(const auto tree, ParseTree::ParseExpression(condition.text));
    Scope scope{.builder = builder_, .relations = {MakeTableRelation(table_.name, table_, row)}};
    ASSIGN_OR_RETURN(Expression* const value,
                     AnalyzeCondition(scope, &tree->GetExpression(), {"POLICY"}));
    // The planner must not turn a subquery, which other conditions can share, into a join.
    return condition.has_subquery
               ? builder_.MakeExpression(ExpressionKind::kIsTrue, kBoolType, {value})
               : value;
  }

  StatementBuilder& builder_;
  const Table& table_;
  const bool is_view_owner_;
  const ObjectId role_id_;
};

// Keeps the conditions of a query that can fail from seeing the hidden rows of one table.
struct ConditionGuard {
  StatementBuilder& builder;
  Expression* visibility;
  SlotRange row;
  bool is_nullable = false;  // An outer join can replace the row with NULLs.

  Expression* GuardValue(Expression* value) const {
    const ScopedValue<int> level(builder.GetSecurityLevel(), value->security_level);
    ExpressionList null_tests;
    if (is_nullable) {
      VisitSlots(*value, [&](SlotIndex slot) {
        if (row.Contains(slot))
          null_tests.push_back(
              builder.MakeExpression(ExpressionKind::kIsNull, kBoolType, {builder.MakeSlot(slot)}));
      });
    }
    Expression* is_allowed = builder.CombineConditions(
        ExpressionKind::kOr,
        {builder.CombineConditions(ExpressionKind::kAnd, std::move(null_tests)), visibility});
    return builder.MakeExpression(ExpressionKind::kCase, value->type,
                                  {is_allowed, value, builder.MakeConstant(Value(), value->type)});
  }

  void GuardConjuncts(Expression*& condition) const {
    ExpressionList conjuncts;
    AppendConjuncts(condition, conjuncts);
    for (Expression*& conjunct : conjuncts) {
      if (CanFailForSomeRow(conjunct, row)) conjunct = GuardValue(conjunct);
    }
    condition = builder.CombineConditions(ExpressionKind::kAnd, std::move(conjuncts));
  }

  void GuardJoins(Source& source) const {
    if (!source.IsJoin()) return;
    GuardConjuncts(source.condition);
    GuardJoins(*source.left);
    GuardJoins(*source.right);
  }

  // Marks every node, because constant folding can reduce `condition` to any of them.
  Expression* AttachToRow(const Expression& condition) const {
    ExpressionNode copy = condition;
    copy.guarded_slot = row.begin;
    for (Expression*& argument : copy.arguments) argument = AttachToRow(*argument);
    return &builder.GetStatement().expressions.emplace_back(std::move(copy));
  }

  // `filter` is the condition of `query` that gets `visibility`.
  void ApplyToQuery(Query& query, Expression*& filter) const {
    GuardConjuncts(query.where);
    GuardJoins(*query.from);
    filter = builder.CombineConditions(
        ExpressionKind::kAnd, {visibility != nullptr ? AttachToRow(*visibility) : nullptr, filter});
    query.is_security_barrier = true;
    // A lookup without a snapshot would lock a row before it tests the conditions.
    builder.GetStatement().needs_snapshot = true;
  }
};

bool HasLateralReference(const Source& source, SlotRange row) {
  if (source.IsJoin())
    return HasLateralReference(*source.left, row) || HasLateralReference(*source.right, row);
  const auto reads_row = [&](const SetCall& call) {
    return std::ranges::any_of(call.arguments,
                               [&](Expression* value) { return ReadsSlotIn(*value, row); });
  };
  return std::ranges::any_of(source.calls, reads_row) ||
         std::ranges::any_of(source.subqueries, [&](const Query* query) {
           return std::ranges::any_of(query->outer_slots,
                                      [&](SlotIndex slot) { return row.Contains(slot); });
         });
}

// `filter` is the condition of `query` that can remove rows of `source`, or null if there is none.
Status ApplySourcePolicies(StatementBuilder& builder, Query& query, Source& source,
                           Expression** filter) {
  if (source.IsJoin()) {
    if (source.kind == SourceKind::kFullJoin) filter = nullptr;
    RETURN_IF_ERROR(ApplySourcePolicies(builder, query, *source.left, filter));
    return ApplySourcePolicies(builder, query, *source.right,
                               source.kind == SourceKind::kLeftJoin ? &source.condition : filter);
  }
  if (source.kind != SourceKind::kTable ||
      (query.modification && query.modification->target == &source))
    return {};
  TablePolicies policies(builder, *source.table, FindEnclosingView(builder));
  if (!policies.AreApplied()) return {};
  if (filter == nullptr)
    return MakeUnsupportedError("FULL JOIN of a table with row-level security")
        .WithHint("Read the table in a subquery.");
  const PolicyCommand commands[] = {PolicyCommand::kSelect, PolicyCommand::kUpdate};
  ASSIGN_OR_RETURN(Expression* const visibility,
                   policies.MakeCondition({commands, source.lock ? 2U : 1U}, PolicyClause::kUsing,
                                          source.columns));
  // The planner can evaluate a volatile condition after the joins.
  if (!CanRepeat(visibility) && HasLateralReference(*query.from, source.columns))
    return MakeUnsupportedError("a lateral reference to a table with a volatile policy");
  ConditionGuard{builder, visibility, source.columns, filter != &query.where}.ApplyToQuery(query,
                                                                                           *filter);
  return {};
}

}  // namespace

void AddSecurityCondition(StatementBuilder& builder, Query& query, Expression* visibility,
                          SlotRange row) {
  ConditionGuard{builder, visibility, row}.ApplyToQuery(query, query.where);
}

Status ApplyReadPolicies(StatementBuilder& builder, Query& query) {
  if (query.from == nullptr || !builder.GetCatalog().HasRowSecurity()) return {};
  return ApplySourcePolicies(builder, query, *query.from, &query.where);
}

Status ApplyWritePolicies(StatementBuilder& builder, Query& query, const Table* view,
                          bool is_read) {
  using enum RowCheck::Subject;
  Modification& modification = *query.modification;
  const Table& table = *modification.target->table;
  TablePolicies policies(builder, table, view);
  if (!policies.AreApplied()) return {};
  if (modification.command == CommandKind::kMerge)
    return MakeUnsupportedError("MERGE into a table with row-level security");
  if (modification.checked_slots.end == 0)
    modification.checked_slots = builder.AddTableSlots(table.name, table);
  const auto make_condition = [&](PolicyCommand command, PolicyClause clause, SlotRange row) {
    const PolicyCommand commands[] = {command, PolicyCommand::kSelect};
    return policies.MakeCondition({commands, is_read ? 2U : 1U}, clause, row);
  };
  const auto add_check = [&](RowCheck::Subject subject) -> Status {
    ASSIGN_OR_RETURN(
        Expression* const condition,
        make_condition(subject == kInsertedRow ? PolicyCommand::kInsert : PolicyCommand::kUpdate,
                       subject == kConflictingRow ? PolicyClause::kUsing : PolicyClause::kWithCheck,
                       modification.checked_slots));
    modification.row_checks.push_back(
        {subject, condition,
         MakeError(StatusCode::kInsufficientPrivilege,
                   "new row violates row-level security policy for table \"{}\"", table.name)});
    return {};
  };
  if (modification.command == CommandKind::kInsert) {
    RETURN_IF_ERROR(add_check(kInsertedRow));
    if (!modification.on_conflict || !modification.on_conflict->is_update) return {};
    RETURN_IF_ERROR(add_check(kConflictingRow));
    return add_check(kUpdatedRow);
  }
  const bool is_update = modification.command == CommandKind::kUpdate;
  ASSIGN_OR_RETURN(Expression* const visibility,
                   make_condition(is_update ? PolicyCommand::kUpdate : PolicyCommand::kDelete,
                                  PolicyClause::kUsing, modification.target->columns));
  AddSecurityCondition(builder, query, visibility, modification.target->columns);
  return is_update ? add_check(kUpdatedRow) : Status();
}

}  // namespace tallydb::sql
