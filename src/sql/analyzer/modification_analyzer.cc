#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <set>

#include "sql/analyzer/conflict_arbiters.h"
#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/properties.h"
#include "sql/analyzer/query_analyzer.h"
#include "sql/analyzer/record_analyzer.h"
#include "sql/analyzer/row_security.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/analyzer/view_access.h"
#include "sql/analyzer/write_rules.h"

namespace tallydb::sql {
namespace {

bool IsDefaultKeyword(const ParseNode& node) {
  return node.node_case == PG_QUERY__NODE__NODE_SET_TO_DEFAULT;
}

bool IsPlainValues(const PgQuery__SelectStmt& node) {
  return node.n_values_lists > 0 && node.with_clause == nullptr && node.n_sort_clause == 0 &&
         node.limit_count == nullptr && node.limit_offset == nullptr && node.n_locking_clause == 0;
}

// Gives every column without a value its default, and allocates the slots of the new row.
Status CompleteInsertedRow(StatementBuilder& builder, Modification& modification) {
  const Table& table = *modification.target->table;
  modification.inserted_values.resize(table.columns.size());
  for (size_t index = 0; index < table.columns.size(); ++index) {
    if (modification.inserted_values[index] != nullptr) continue;
    ASSIGN_OR_RETURN(modification.inserted_values[index],
                     MakeDefaultValue(builder, table.columns[index]));
  }
  modification.inserted_slots = builder.AddTableSlots("excluded", table);
  return {};
}

class ModificationAnalyzer {
 public:
  explicit ModificationAnalyzer(Scope& scope)
      : scope_(scope),
        builder_(scope.builder),
        query_(*scope.query),
        modification_(query_.modification.emplace()) {}

  Status AnalyzeInsert(const PgQuery__InsertStmt& node) {
    RETURN_IF_ERROR(AnalyzeWithClause(scope_, node.with_clause));
    RETURN_IF_ERROR(
        ResolveTarget(*node.relation, CommandKind::kInsert, kPrivilegeInsert, "INSERT"));
    overriding_ = node.override;
    RETURN_IF_ERROR(ResolveInsertColumns(PARSE_LIST(node, cols)));
    if (node.select_stmt != nullptr) {
      const PgQuery__SelectStmt& select = *node.select_stmt->select_stmt;
      std::vector<ParseNodeList> rows;
      for (const ParseNode* row : PARSE_LIST(select, values_lists))
        rows.push_back(PARSE_LIST(*row->list, items));
      RETURN_IF_ERROR(IsPlainValues(select) ? AnalyzeInsertValues(rows, rows.size() == 1)
                                            : AnalyzeInsertSelect(select));
    } else {
      insert_columns_.clear();
    }
    RETURN_IF_ERROR(CompleteInsertedRow(builder_, modification_));
    RETURN_IF_ERROR(AddTargetRelation());
    if (node.on_conflict_clause != nullptr) {
      RETURN_IF_ERROR(AnalyzeOnConflict(*node.on_conflict_clause));
    }
    scope_.is_insert_result = true;
    RETURN_IF_ERROR(AnalyzeReturning(PARSE_LIST(node, returning_list)));
    return Finish();
  }

  Status AnalyzeUpdate(const PgQuery__UpdateStmt& node) {
    RETURN_IF_ERROR(AnalyzeWithClause(scope_, node.with_clause));
    RETURN_IF_ERROR(
        ResolveTarget(*node.relation, CommandKind::kUpdate, kPrivilegeUpdate, "UPDATE"));
    RETURN_IF_ERROR(AnalyzeTargetRows(PARSE_LIST(node, from_clause), node.where_clause));
    // As in PostgreSQL, RETURNING precedes SET in the inference of parameter types.
    RETURN_IF_ERROR(AnalyzeReturning(PARSE_LIST(node, returning_list)));
    RETURN_IF_ERROR(AnalyzeAssignments(PARSE_LIST(node, target_list)));
    return Finish();
  }

  Status AnalyzeDelete(const PgQuery__DeleteStmt& node) {
    RETURN_IF_ERROR(AnalyzeWithClause(scope_, node.with_clause));
    RETURN_IF_ERROR(
        ResolveTarget(*node.relation, CommandKind::kDelete, kPrivilegeDelete, "DELETE"));
    RETURN_IF_ERROR(AnalyzeTargetRows(PARSE_LIST(node, using_clause), node.where_clause));
    RETURN_IF_ERROR(AnalyzeReturning(PARSE_LIST(node, returning_list)));
    return Finish();
  }

  Status AnalyzeMerge(const PgQuery__MergeStmt& node) {
    if (node.with_clause != nullptr && node.with_clause->recursive)
      return {StatusCode::kSyntaxError, "WITH RECURSIVE is not supported for MERGE statement"};
    RETURN_IF_ERROR(AnalyzeWithClause(scope_, node.with_clause));
    RETURN_IF_ERROR(ResolveWrittenRelation(*node.relation, CommandKind::kMerge, 0, "MERGE"));
    if (relation_.FindInnermostView() != nullptr) return MakeUnsupportedError("MERGE into a view");
    builder_.GetStatement().needs_snapshot = true;
    RETURN_IF_ERROR(AnalyzeFromList(scope_, {&node.source_relation, 1}));
    RETURN_IF_ERROR(AnalyzeMatchQuery(node));
    for (const ParseNode* item : PARSE_LIST(node, merge_when_clauses)) {
      ASSIGN_OR_RETURN(const MergeAction action, AnalyzeWhenClause(*item->merge_when_clause));
      modification_.merge_actions.push_back(action);
    }
    RETURN_IF_ERROR(ApplyAccessRules());
    ASSIGN_OR_RETURN(const auto column_indexes,
                     ListUpdatedColumns(builder_, modification_.merge_actions));
    for (const MergeAction& action : modification_.merge_actions) {
      if (action.write == nullptr) continue;
      RETURN_IF_ERROR(AttachWriteRules(builder_, *action.write, column_indexes));
      action.write->locked_sources.clear();  // The match query locks the row.
    }
    modification_.target->lock = RowLock{RowLockMode::kNoKeyUpdate};
    return {};
  }

 private:
  // Adds the target to the scope.
  Status AnalyzeMatchQuery(const PgQuery__MergeStmt& node) {
    Query& match = *(modification_.match_query = builder_.BeginQuery());
    const absl::Cleanup end_query = [&] { builder_.EndQuery(); };
    builder_.RecordSideEffect();
    RETURN_IF_ERROR(AddTargetSource(*node.relation));
    match.from = modification_.target;
    match.locked_sources = {match.from};
    match.modification = Modification{CommandKind::kMerge, match.from};
    RETURN_IF_ERROR(AddTargetRelation());
    ASSIGN_OR_RETURN(match.where, AnalyzeCondition(scope_, node.join_condition, {"JOIN/ON"}));
    if (match.counts_invocations)
      return MakeUnsupportedError("a subquery with side effects in the ON clause of MERGE");
    KeepSourceValues(match);
    return {};
  }

  void KeepSourceValues(const Query& reader) {
    for (const SlotIndex slot : std::vector(reader.outer_slots)) {
      if (query_.from->extent.Contains(slot))
        modification_.source_values.push_back(builder_.MakeSlot(slot));
    }
  }

  Result<MergeAction> AnalyzeWhenClause(const PgQuery__MergeWhenClause& node) {
    MergeAction action{.is_matched = node.matched != 0};
    for (const MergeAction& earlier : modification_.merge_actions) {
      if (earlier.is_matched == action.is_matched && earlier.condition == nullptr)
        return Status(StatusCode::kSyntaxError,
                      "unreachable WHEN clause specified after unconditional WHEN clause");
    }
    Scope scope = scope_;
    if (!action.is_matched) scope.relations.pop_back();
    ASSIGN_OR_RETURN(action.condition, AnalyzeCondition(scope, node.condition, {"WHEN"}));
    if (node.command_type == PG_QUERY__CMD_TYPE__CMD_NOTHING) return action;
    action.write = scope.query = builder_.BeginQuery();
    const absl::Cleanup end_query = [&] { builder_.EndQuery(); };
    RETURN_IF_ERROR(ModificationAnalyzer(scope).AnalyzeMergeWrite(*this, node));
    KeepSourceValues(*action.write);
    return action;
  }

  Status AnalyzeMergeWrite(const ModificationAnalyzer& merge,
                           const PgQuery__MergeWhenClause& node) {
    table_ = merge.table_;
    target_row_ = merge.target_row_;
    modification_.target = merge.modification_.target;
    builder_.RecordSideEffect();
    PrivilegeSet privilege = kPrivilegeDelete;
    modification_.command = CommandKind::kDelete;
    if (node.command_type == PG_QUERY__CMD_TYPE__CMD_UPDATE) {
      privilege = kPrivilegeUpdate;
      modification_.command = CommandKind::kUpdate;
      RETURN_IF_ERROR(AnalyzeAssignments(PARSE_LIST(node, target_list)));
    } else if (node.command_type == PG_QUERY__CMD_TYPE__CMD_INSERT) {
      privilege = kPrivilegeInsert;
      modification_.command = CommandKind::kInsert;
      overriding_ = node.override;
      RETURN_IF_ERROR(ResolveInsertColumns(PARSE_LIST(node, target_list)));
      RETURN_IF_ERROR(AnalyzeInsertValues({PARSE_LIST(node, values)}));
      RETURN_IF_ERROR(CompleteInsertedRow(builder_, modification_));
    }
    builder_.GetTableUses().RecordTableUse(*table_, privilege, /*is_written=*/true);
    RecordColumnUses();
    return {};
  }

  Status ResolveTarget(const PgQuery__RangeVar& node, CommandKind command, PrivilegeSet privilege,
                       std::string_view command_name) {
    RETURN_IF_ERROR(ResolveWrittenRelation(node, command, privilege, command_name));
    return AddTargetSource(node);
  }

  Status AddTargetSource(const PgQuery__RangeVar& node) {
    modification_.target = builder_.MakeTableSource(*table_, GetRelationAlias(node));
    ASSIGN_OR_RETURN(target_row_, relation_.MapRow(builder_, GetRelationAlias(node),
                                                   modification_.target->columns));
    target_row_.relation.source = modification_.target;
    return {};
  }

  Status ResolveWrittenRelation(const PgQuery__RangeVar& node, CommandKind command,
                                PrivilegeSet privilege, std::string_view command_name) {
    if (FindTransitionTable(scope_, node).second != nullptr)
      return MakeUnsupportedError(fmt::format("writing to transition table \"{}\"", node.relname));
    const auto relation = WrittenRelation::Resolve(builder_.GetCatalog(), node);
    RETURN_IF_ERROR(builder_.AttachLocation(relation.GetStatus(), node.location));
    relation_ = *relation;
    table_ = &relation_.GetTable();
    RETURN_IF_ERROR(relation_.RequirePrivileges(builder_, privilege));
    builder_.RecordSideEffect();
    builder_.GetStatement().description.write_command_name = command_name;
    modification_.command = command;
    return {};
  }

  Status AddTargetRelation() { return scope_.AddRelation(target_row_.relation); }

  Status AnalyzeTargetRows(ParseNodeList from_list, const ParseNode* where) {
    RETURN_IF_ERROR(AddTargetRelation());
    query_.from = modification_.target;
    RETURN_IF_ERROR(AnalyzeFromList(scope_, from_list, /*hidden_count=*/1));
    ASSIGN_OR_RETURN(query_.where, AnalyzeCondition(scope_, where, {"WHERE"}));
    return {};
  }

  // Returns -1 for a computed column of a view.
  int GetTableColumnIndex(const ScopeColumn& column) const {
    const SlotRange slots = modification_.target->columns;
    return slots.Contains(column.slot) ? column.slot - slots.begin : -1;
  }

  Result<int> ResolveTargetColumn(const PgQuery__ResTarget& target) {
    const std::vector<ScopeColumn>& columns = target_row_.relation.columns;
    const auto column = std::ranges::find_if(
        columns, [&](const ScopeColumn& other) { return other.description.name == target.name; });
    if (column == columns.end()) {
      return builder_.AttachLocation(
          MakeError(StatusCode::kUndefinedColumn, "column \"{}\" of relation \"{}\" does not exist",
                    target.name, table_->name),
          target.location);
    }
    if (target.n_indirection > 0) return MakeUnsupportedError("assignment to an element or field");
    if (GetTableColumnIndex(*column) < 0)
      return MakeUnsupportedError("writing to a computed column of a view");
    return GetTableColumnIndex(*column);
  }

  Status ResolveInsertColumns(ParseNodeList targets) {
    has_column_list_ = !targets.empty();
    for (const ParseNode* target : targets) {
      ASSIGN_OR_RETURN(const int index, ResolveTargetColumn(*target->res_target));
      if (std::ranges::find(insert_columns_, index) != insert_columns_.end()) {
        return MakeError(StatusCode::kDuplicateColumn, "column \"{}\" specified more than once",
                         target->res_target->name);
      }
      insert_columns_.push_back(index);
    }
    for (const ScopeColumn& column : target_row_.relation.columns) {
      if (!has_column_list_) insert_columns_.push_back(GetTableColumnIndex(column));
    }
    modification_.inserted_values.resize(table_->columns.size());
    return {};
  }

  Status CheckValueCount(size_t value_count) {
    if (value_count > insert_columns_.size()) {
      return MakeError(StatusCode::kSyntaxError, "INSERT has more expressions than target columns");
    }
    if (value_count < insert_columns_.size() && has_column_list_) {
      return MakeError(StatusCode::kSyntaxError, "INSERT has more target columns than expressions");
    }
    insert_columns_.resize(value_count);
    if (relation_.FindInnermostView() == nullptr) return {};
    const std::set distinct_indexes(insert_columns_.begin(), insert_columns_.end());
    if (distinct_indexes.contains(-1))
      return MakeUnsupportedError("writing to a computed column of a view");
    if (distinct_indexes.size() < value_count)
      return {StatusCode::kSyntaxError, "multiple assignments to same column"};
    return {};
  }

  Result<Expression*> GetDefaultValue(int column_index) {
    default_values_.resize(table_->columns.size());
    Expression*& value = default_values_[column_index];
    if (value == nullptr) {
      ASSIGN_OR_RETURN(value, MakeDefaultValue(builder_, table_->columns[column_index]));
    }
    return value;
  }

  Result<Expression*> ConvertInsertedValue(Expression* value, int column_index) {
    const Column& column = table_->columns[column_index];
    ASSIGN_OR_RETURN(value, builder_.GetCoercer().CoerceToColumn(value, column));
    if (column.is_generated) {
      return MakeError(StatusCode::kGeneratedAlways,
                       "cannot insert a non-DEFAULT value into generated column \"{}\"",
                       column.name);
    }

    if (column.identity == IdentityKind::kNone) return value;
    if (overriding_ == PG_QUERY__OVERRIDING_KIND__OVERRIDING_USER_VALUE) {
      return GetDefaultValue(column_index);
    }
    if (column.identity == IdentityKind::kAlways &&
        overriding_ != PG_QUERY__OVERRIDING_KIND__OVERRIDING_SYSTEM_VALUE) {
      return MakeError(StatusCode::kGeneratedAlways,
                       "cannot insert a non-DEFAULT value into column \"{}\"", column.name)
          .WithHint("The column is GENERATED ALWAYS; OVERRIDING SYSTEM VALUE allows a value.");
    }
    return value;
  }

  // Returns null for each DEFAULT.
  Result<ExpressionList> AnalyzeInsertedRow(ParseNodeList items) {
    ExpressionList row;
    for (ParseNode* const& item : items) {
      ASSIGN_OR_RETURN(const ExpressionList values, IsDefaultKeyword(*item)
                                                        ? ExpressionList(1)
                                                        : AnalyzeExpandedList(scope_, {&item, 1}));
      row.insert(row.end(), values.begin(), values.end());
    }
    return row;
  }

  // Makes the statement insert `rows`; see MakeRowSource.
  void SetInsertedRows(std::vector<ExpressionList> rows, std::vector<Query*> subqueries,
                       SlotIndex first_slot) {
    ExpressionList values = rows[0];
    if (rows.size() > 1 || !subqueries.empty()) {
      std::vector<ResultColumn> columns;
      columns.reserve(insert_columns_.size());
      for (const int index : insert_columns_) {
        columns.push_back({table_->columns[index].name, table_->columns[index].type});
      }
      query_.from = MakeRowSource(builder_, "VALUES", columns, std::move(rows),
                                  std::move(subqueries), first_slot);
      SlotIndex slot = query_.from->columns.begin;
      for (Expression*& value : values) value = builder_.MakeSlot(slot++);
    }
    for (size_t index = 0; index < values.size(); ++index) {
      modification_.inserted_values[insert_columns_[index]] = values[index];
    }
  }

  Status AnalyzeInsertValues(const std::vector<ParseNodeList>& item_lists,
                             bool allows_set_functions = false) {
    const ScopedValue clause(
        scope_.clause, Clause{.name = "VALUES", .allows_set_functions = allows_set_functions});
    const SlotIndex first_slot = builder_.GetSlotCount();
    std::vector<ExpressionList> rows;
    for (const ParseNodeList items : item_lists) {
      ExpressionList& row = rows.emplace_back();
      ASSIGN_OR_RETURN(row, AnalyzeInsertedRow(items));
      if (row.size() != rows[0].size()) {
        return MakeError(StatusCode::kSyntaxError, "VALUES lists must all be the same length");
      }
      RETURN_IF_ERROR(CheckValueCount(row.size()));
      for (size_t i = 0; i < row.size(); ++i) {
        ASSIGN_OR_RETURN(row[i], row[i] == nullptr
                                     ? GetDefaultValue(insert_columns_[i])
                                     : ConvertInsertedValue(row[i], insert_columns_[i]));
      }
    }
    SetInsertedRows(std::move(rows), {}, first_slot);
    return {};
  }

  Status AnalyzeInsertSelect(const PgQuery__SelectStmt& node) {
    const SlotIndex first_slot = builder_.GetSlotCount();
    ASSIGN_OR_RETURN(Query* const select, AnalyzeUntypedSelect(scope_, node));
    RETURN_IF_ERROR(CheckValueCount(select->outputs.size()));
    ExpressionList row;
    for (const int column_index : insert_columns_) {
      Expression* value = MakeOutputReference(builder_, *select, row.size());
      ASSIGN_OR_RETURN(row.emplace_back(), ConvertInsertedValue(value, column_index));
    }
    SetInsertedRows({std::move(row)}, {select}, first_slot);
    return {};
  }

  Status AnalyzeOnConflict(const PgQuery__OnConflictClause& node) {
    ConflictClause& conflict = modification_.on_conflict.emplace();
    conflict.is_update = node.action == PG_QUERY__ON_CONFLICT_ACTION__ONCONFLICT_UPDATE;
    if (conflict.is_update && node.infer == nullptr) {
      return MakeError(StatusCode::kSyntaxError,
                       "ON CONFLICT DO UPDATE requires inference specification or constraint name");
    }
    conflict.has_target = node.infer != nullptr;

    for (const ScopeColumn& column : target_row_.relation.columns) {
      if (relation_.FindInnermostView() != nullptr &&
          table_->FindColumn(column.description.name).value_or(-1) != GetTableColumnIndex(column))
        return MakeUnsupportedError("ON CONFLICT with a view that renames a column");
    }
    ASSIGN_OR_RETURN(conflict.arbiters, InferArbiters(scope_, *modification_.target, node.infer));
    if (std::ranges::any_of(conflict.arbiters, &Index::is_deferrable))
      return {StatusCode::kObjectNotInPrerequisiteState,
              "ON CONFLICT does not support deferrable unique constraints as arbiters"};
    if (!conflict.is_update) return {};
    RETURN_IF_ERROR(relation_.RequirePrivileges(builder_, kPrivilegeUpdate));
    ASSIGN_OR_RETURN(const auto excluded_row,
                     relation_.MapRow(builder_, "excluded", modification_.inserted_slots));
    RETURN_IF_ERROR(scope_.AddRelation(excluded_row.relation));
    RETURN_IF_ERROR(AnalyzeAssignments(PARSE_LIST(node, target_list)));
    ASSIGN_OR_RETURN(conflict.condition, AnalyzeCondition(scope_, node.where_clause, {"WHERE"}));
    scope_.relations.pop_back();
    return {};
  }

  // Returns the part of SET (a, b) = (x, y) that belongs to one column.
  static Result<const ParseNode*> SelectAssignedField(const PgQuery__MultiAssignRef& node) {
    if (node.source->node_case != PG_QUERY__NODE__NODE_ROW_EXPR) {
      return MakeUnsupportedError("assignment of this expression to several columns");
    }
    if (std::ranges::any_of(PARSE_LIST(*node.source->row_expr, args),
                            [](const ParseNode* item) { return IsExpandable(*item); }))
      return MakeUnsupportedError("* in an assignment to several columns");
    if (node.source->row_expr->n_args != static_cast<size_t>(node.ncolumns)) {
      return MakeError(StatusCode::kSyntaxError,
                       "number of columns does not match number of values");
    }
    return node.source->row_expr->args[node.colno - 1];
  }

  // `fields` keeps the columns of the subquery for the later columns of its assignment.
  Result<Expression*> AnalyzeSubqueryField(const PgQuery__MultiAssignRef& node,
                                           ExpressionList& fields) {
    if (node.colno == 1) {
      ASSIGN_OR_RETURN(fields, AnalyzeRowSubquery(scope_, *node.source->sub_link, node.ncolumns));
    }
    return fields[node.colno - 1];
  }

  Result<Expression*> AnalyzeAssignedValue(const ParseNode* node, int column_index,
                                           ExpressionList& subquery_fields) {
    const Column& column = table_->columns[column_index];
    if (node->node_case == PG_QUERY__NODE__NODE_MULTI_ASSIGN_REF &&
        node->multi_assign_ref->source->node_case != PG_QUERY__NODE__NODE_SUB_LINK) {
      ASSIGN_OR_RETURN(node, SelectAssignedField(*node->multi_assign_ref));
    }
    // PostgreSQL assigns the default of the view, which is NULL, and not that of the table.
    if (IsDefaultKeyword(*node) && relation_.FindInnermostView() != nullptr)
      return MakeUnsupportedError("assigning DEFAULT to a column of a view");
    if (IsDefaultKeyword(*node)) return GetDefaultValue(column_index);
    ASSIGN_OR_RETURN(Expression* const value,
                     node->node_case == PG_QUERY__NODE__NODE_MULTI_ASSIGN_REF
                         ? AnalyzeSubqueryField(*node->multi_assign_ref, subquery_fields)
                         : AnalyzeExpression(scope_, *node, {"UPDATE"}));
    if (column.identity == IdentityKind::kAlways || column.is_generated) {
      return MakeError(StatusCode::kGeneratedAlways, "column \"{}\" can only be updated to DEFAULT",
                       column.name);
    }
    return builder_.GetCoercer().CoerceToColumn(value, column);
  }

  Status AnalyzeAssignments(ParseNodeList targets) {
    std::vector<Assignment>& assignments = modification_.assignments;
    ExpressionList subquery_fields;
    for (const ParseNode* item : targets) {
      const PgQuery__ResTarget& target = *item->res_target;
      ASSIGN_OR_RETURN(const int index, ResolveTargetColumn(target));
      if (std::ranges::find(assignments, index, &Assignment::column_index) != assignments.end()) {
        return MakeError(StatusCode::kSyntaxError, "multiple assignments to same column \"{}\"",
                         target.name);
      }
      ASSIGN_OR_RETURN(Expression* const value,
                       AnalyzeAssignedValue(target.val, index, subquery_fields));
      assignments.push_back({index, value});
    }
    std::ranges::sort(assignments, {}, &Assignment::column_index);
    return {};
  }

  Status AnalyzeReturning(ParseNodeList returning_list) {
    RETURN_IF_ERROR(AnalyzeTargetList(scope_, returning_list, {"RETURNING"}));
    return FinishOutputs(scope_, /*resolves_unknowns=*/true);
  }

  Status Finish() {
    RETURN_IF_ERROR(ApplyAccessRules());
    return AttachWriteRules(builder_, query_);
  }

  // Columns of `view` that show the same column of the table need the same privileges.
  void RecordViewColumnUses(const Table& view) {
    for (int view_index = 0; const ScopeColumn& column : target_row_.relation.columns) {
      const int index = GetTableColumnIndex(column);
      // The uses of the excluded row and of the arbiters are not traced.
      PrivilegeSet privileges = modification_.on_conflict ? kColumnPrivileges : 0;
      if (builder_.GetStatement().slots[column.slot].is_used) privileges |= kPrivilegeSelect;
      if (std::ranges::count(insert_columns_, index) > 0) privileges |= kPrivilegeInsert;
      if (std::ranges::count(modification_.assignments, index, &Assignment::column_index) > 0)
        privileges |= kPrivilegeUpdate;
      builder_.GetTableUses().RecordColumnUse(view, view_index++, privileges);
    }
  }

  void RecordColumnUses() {
    if (const Table* view = relation_.FindOutermostView()) {
      if (view->has_column_grants) RecordViewColumnUses(*view);
      return;
    }
    if (!table_->has_column_grants) return;
    builder_.GetTableUses().RecordUsedColumns(*table_, modification_.target->columns);
    builder_.GetTableUses().RecordUsedColumns(*table_, modification_.inserted_slots);
    for (const int index : insert_columns_)
      builder_.GetTableUses().RecordColumnUse(*table_, index, kPrivilegeInsert);
    for (const Assignment& assignment : modification_.assignments)
      builder_.GetTableUses().RecordColumnUse(*table_, assignment.column_index, kPrivilegeUpdate);
    if (!modification_.on_conflict || !modification_.on_conflict->has_target) return;
    for (const Index* arbiter : modification_.on_conflict->arbiters) {
      for (const IndexColumn& column : arbiter->columns) {
        if (!column.IsExpression())
          builder_.GetTableUses().RecordColumnUse(*table_, column.column_index, kPrivilegeSelect);
      }
    }
  }

  // Call after every expression of the statement is analyzed.
  Status ApplyAccessRules() {
    RecordColumnUses();
    const auto is_used = [&](SlotRange range) {
      return std::ranges::any_of(
          std::span(builder_.GetStatement().slots).subspan(range.begin, range.GetSize()),
          &SlotDescription::is_used);
    };
    // A computed column of a view need not read a column of the table.
    const auto is_column_used = [&](const ScopeColumn& column) {
      return is_used({column.slot, column.slot + 1});
    };
    const bool is_read =
        std::ranges::any_of(target_row_.relation.columns, is_column_used) ||
        is_used(modification_.target->columns) || is_used(modification_.inserted_slots) ||
        (modification_.on_conflict && modification_.on_conflict->has_target) ||
        std::ranges::count(modification_.merge_actions, nullptr, &MergeAction::write) > 0;
    if (is_read) RETURN_IF_ERROR(relation_.RequirePrivileges(builder_, kPrivilegeSelect));
    RETURN_IF_ERROR(relation_.ApplyViewConditions(builder_, target_row_, query_));
    RETURN_IF_ERROR(ApplyReadPolicies(builder_, query_));
    const ScopedValue level(builder_.GetSecurityLevel(),
                            builder_.GetSecurityLevel() + relation_.CountBarriers());
    return ApplyWritePolicies(builder_, query_, relation_.FindInnermostView(), is_read);
  }

  Scope& scope_;
  StatementBuilder& builder_;
  Query& query_;
  Modification& modification_;
  WrittenRelation relation_;
  WrittenRelation::Row target_row_;
  const Table* table_ = nullptr;
  std::vector<int> insert_columns_;
  bool has_column_list_ = false;
  PgQuery__OverridingKind overriding_ = PG_QUERY__OVERRIDING_KIND__OVERRIDING_NOT_SET;
  ExpressionList default_values_;  // By column; compiled at first use.
};

}  // namespace

Result<Query*> AnalyzeModification(Scope& parent, const ParseNode& node) {
  Scope scope = parent.MakeChild(parent.builder.BeginQuery());
  const absl::Cleanup end_query = [&] { parent.builder.EndQuery(); };
  ModificationAnalyzer analyzer(scope);
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_INSERT_STMT:
      RETURN_IF_ERROR(analyzer.AnalyzeInsert(*node.insert_stmt));
      break;
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
      RETURN_IF_ERROR(analyzer.AnalyzeUpdate(*node.update_stmt));
      break;
    case PG_QUERY__NODE__NODE_DELETE_STMT:
      RETURN_IF_ERROR(analyzer.AnalyzeDelete(*node.delete_stmt));
      break;
    case PG_QUERY__NODE__NODE_MERGE_STMT:
      if (parent.query != nullptr) return MakeUnsupportedError("MERGE in a WITH query");
      RETURN_IF_ERROR(analyzer.AnalyzeMerge(*node.merge_stmt));
      break;
    default:
      return MakeUnsupportedError(fmt::format("{} in this position", GetNodeTypeName(node)));
  }
  return scope.query;
}

Result<Query*> AnalyzeRowWrite(StatementBuilder& builder, CommandKind command, const Table& table,
                               std::span<const int> column_indexes, ObjectId subscription_id) {
  Query* query = builder.BeginQuery();
  const absl::Cleanup end_query = [&] { builder.EndQuery(); };
  const bool is_insert = command == CommandKind::kInsert;
  const PrivilegeSet privilege = is_insert                         ? kPrivilegeInsert
                                 : command == CommandKind::kUpdate ? kPrivilegeUpdate
                                                                   : kPrivilegeDelete;
  builder.GetTableUses().RecordTableUse(table, is_insert ? privilege : privilege | kPrivilegeSelect,
                                        /*is_written=*/true);
  Modification& modification = query->modification.emplace();
  modification.command = command;
  modification.target = builder.MakeTableSource(table, table.name);
  if (is_insert) modification.inserted_values.resize(table.columns.size());
  int parameter_index = 0;
  for (const int index : column_indexes) {
    builder.GetTableUses().RecordColumnUse(table, index, privilege);
    const Type& type = table.columns[index].type;
    Expression* value =
        builder.Add({.kind = ExpressionKind::kParameter, .type = type, .index = parameter_index++});
    ASSIGN_OR_RETURN(value, CheckContainedDomains(builder, value, type));
    if (is_insert) {
      modification.inserted_values[index] = value;
    } else {
      modification.assignments.push_back({index, value});
    }
  }
  std::ranges::sort(modification.assignments, {}, &Assignment::column_index);
  if (is_insert) RETURN_IF_ERROR(CompleteInsertedRow(builder, modification));
  RETURN_IF_ERROR(AttachWriteRules(builder, *query, {}, subscription_id));
  query->locked_sources.clear();
  return query;
}

}  // namespace tallydb::sql
