#include "sql/analyzer/view_access.h"

#include <algorithm>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/query_analyzer.h"
#include "sql/analyzer/row_security.h"
#include "sql/catalog/bound_text.h"
#include "sql/names/name_resolver.h"

namespace tallydb::sql {

namespace {

Status MakeViewNotUpdatableError(const Table& view) {
  return MakeError(StatusCode::kObjectNotInPrerequisiteState, "cannot write to view \"{}\"",
                   view.name)
      .WithDetail(
          "An updatable view selects from one table or view, without grouping, windows, "
          "set-returning functions, DISTINCT, WITH, LIMIT or OFFSET.");
}

bool HasUpdatableClauses(const PgQuery__SelectStmt& query) {
  return query.n_from_clause == 1 &&
         query.from_clause[0]->node_case == PG_QUERY__NODE__NODE_RANGE_VAR &&
         query.n_group_clause == 0 && query.having_clause == nullptr &&
         query.n_distinct_clause == 0 && query.with_clause == nullptr &&
         query.limit_count == nullptr && query.limit_offset == nullptr;
}

// Replaces `row`, which is that of `source`, with that of `view`.
Status MapRowToView(StatementBuilder& builder, const Table& view, const PgQuery__SelectStmt& node,
                    const Table& source, WrittenRelation::Row& row) {
  const StoredDefinitionScope definition(builder, view.conversion_rules, &view);
  Query query;
  Scope root{builder};
  Scope scope = root.MakeChild(&query);
  row.relation.name = GetRelationAlias(*node.from_clause[0]->range_var);
  RestoreViewColumnNames(builder, &view, source, row.relation);
  RETURN_IF_ERROR(scope.AddRelation(row.relation, node.from_clause[0]->range_var->alias));
  RETURN_IF_ERROR(AnalyzeTargetList(scope, PARSE_LIST(node, target_list),
                                    {.name = "SELECT",
                                     .allows_aggregates = true,
                                     .allows_set_functions = true,
                                     .allows_windows = true}));
  if (!query.aggregates.empty() || !query.set_calls.empty() || !query.window_calls.empty())
    return MakeViewNotUpdatableError(view);
  ASSIGN_OR_RETURN(Expression* const condition,
                   AnalyzeCondition(scope, node.where_clause, {"WHERE"}));
  row.conditions.emplace_back(&view, condition);
  row.relation = MakeTableRelation(view.name, view, builder.AddTableSlots(view.name, view));
  for (auto output = query.outputs.begin(); ScopeColumn & column : row.relation.columns) {
    ASSIGN_OR_RETURN(Expression* const value, builder.GetCoercer().ResolveUnknown(*output++));
    builder.GetStatement().slots[column.slot].definition = value;
    if (value->kind == ExpressionKind::kSlot) column.slot = value->index;
  }
  return {};
}

}  // namespace

const Table* FindEnclosingView(const StatementBuilder& builder) {
  const StoredDefinitionScope* definition = builder.GetStoredDefinition();
  return definition != nullptr ? definition->GetView() : nullptr;
}

bool HasViewOption(const Table& view, std::string_view name_and_value) {
  return std::ranges::count(view.storage_parameters, name_and_value) > 0;
}

bool HasAddedOrDroppedColumns(const Table& table, const ViewSource& source) {
  for (size_t index = 0; index < table.columns.size(); ++index) {
    const bool is_known = index < source.column_names.size() && !source.column_names[index].empty();
    if (is_known == table.columns[index].is_dropped) return true;
  }
  return false;
}

bool UsesOwnerPrivileges(const Table* view) {
  return view != nullptr && !HasViewOption(*view, "security_invoker=true");
}

Status RecordAccess(StatementBuilder& builder, const Table* view, const Table& table,
                    PrivilegeSet privileges, bool is_written) {
  const bool uses_owner = UsesOwnerPrivileges(view);
  builder.GetTableUses().RecordTableUse(table, uses_owner ? 0 : privileges, is_written);
  if (!uses_owner ||
      (privileges & ~builder.GetCatalog().GetPrivileges(view->access.owner_id, table.access)) == 0)
    return {};
  return MakeError(StatusCode::kInsufficientPrivilege, "permission denied for table {}",
                   table.name);
}

void RestoreViewColumnNames(StatementBuilder& builder, const Table* view, const Table& table,
                            ScopeRelation& relation) {
  if (view == nullptr || view->view_sources.empty()) return;
  const ViewSource& source =
      *std::ranges::find(view->view_sources, table.id, &ViewSource::table_id);
  if (HasAddedOrDroppedColumns(table, source)) relation.current_columns = relation.columns;
  const std::vector<std::string>& names = source.column_names;
  std::erase_if(relation.columns, [&](const ScopeColumn& column) {
    return column.description.column_number > std::ssize(names);
  });
  for (ScopeColumn& column : relation.columns)
    column.description.name = names[column.description.column_number - 1];
  // Column aliases apply by position, so a column that has since been dropped keeps its position.
  // The view cannot read it.
  auto position = relation.columns.begin();
  for (size_t index = 0; index < names.size(); ++index) {
    if (names[index].empty()) continue;
    if (table.columns[index].is_dropped)
      position = relation.columns.insert(
          position,
          ScopeColumn{{names[index], kBoolType},
                      builder.AddSlot(kDroppedColumnRelationName, names[index], kBoolType),
                      /*is_dropped=*/true});
    ++position;
  }
}

Result<WrittenRelation> WrittenRelation::Resolve(const Catalog& catalog,
                                                 const PgQuery__RangeVar& name) {
  WrittenRelation result;
  const Catalog stored_catalog = catalog.CopyForStoredDefinitions();
  for (const PgQuery__RangeVar* variable = &name;;) {
    const Catalog& current_catalog = result.views_.empty() ? catalog : stored_catalog;
    const QualifiedName qualified_name = QualifiedName::FromRangeVariable(*variable);
    ASSIGN_OR_RETURN(const Relation relation, ResolveRelation(current_catalog, qualified_name));
    if (!relation.IsTable() || relation.table->kind != TableKind::kView) {
      const bool is_materialized = relation.IsTable() && relation.table->IsMaterializedView();
      if (!result.views_.empty() && (is_materialized || !relation.IsTable()))
        return MakeViewNotUpdatableError(*result.FindInnermostView());
      if (is_materialized)
        return MakeError(StatusCode::kWrongObjectType, "cannot change materialized view \"{}\"",
                         relation.GetName());
      ASSIGN_OR_RETURN(result.table_, ResolveTable(current_catalog, qualified_name));
      if (result.table_->IsPartitioned() && !variable->inh)
        return MakeUnsupportedError("ONLY with a partitioned table");
      return result;
    }
    const Table& view = *relation.table;
    if (std::ranges::any_of(result.views_, [&](const auto& outer) { return outer.first == &view; }))
      return MakeError(StatusCode::kInvalidObjectDefinition,
                       "infinite recursion detected in view \"{}\"", view.name);
    ASSIGN_OR_RETURN(const auto tree, ParseTree::Parse(view.view_query));
    const PgQuery__SelectStmt& query = *tree->GetStatement(0).select_stmt;
    if (!HasUpdatableClauses(query)) return MakeViewNotUpdatableError(view);
    result.views_.emplace_back(&view, tree);
    variable = query.from_clause[0]->range_var;
  }
}

int WrittenRelation::CountBarriers(size_t view_count) const {
  return static_cast<int>(
      std::ranges::count_if(std::span(views_).first(std::min(view_count, views_.size())),
                            [](const auto& entry) { return IsBarrierView(*entry.first); }));
}

Status WrittenRelation::RequirePrivileges(StatementBuilder& builder,
                                          PrivilegeSet privileges) const {
  if (views_.empty())
    return RecordAccess(builder, nullptr, *table_, privileges, /*is_written=*/true);
  for (size_t level = 0; level <= views_.size(); ++level) {
    const Table* outer_view = level > 0 ? views_[level - 1].first : nullptr;
    const Table& relation = level < views_.size() ? *views_[level].first : *table_;
    RETURN_IF_ERROR(RecordAccess(builder, outer_view, relation, privileges, /*is_written=*/true));
    if (outer_view == nullptr || UsesOwnerPrivileges(outer_view)) continue;
    // The columns are not traced through views, so each of them needs the privileges.
    for (int index = 0; index < std::ssize(relation.columns); ++index)
      builder.GetTableUses().RecordColumnUse(relation, index, privileges);
  }
  return {};
}

Result<WrittenRelation::Row> WrittenRelation::MapRow(StatementBuilder& builder,
                                                     std::string_view alias,
                                                     SlotRange slots) const {
  Row row{MakeTableRelation(alias, *table_, slots)};
  const Table* source = table_;
  for (auto level = views_.rbegin(); level != views_.rend(); source = level++->first) {
    const ScopedValue security_level(
        builder.GetSecurityLevel(),
        builder.GetSecurityLevel() + CountBarriers(views_.rend() - level));
    RETURN_IF_ERROR(MapRowToView(builder, *level->first,
                                 *level->second->GetStatement(0).select_stmt, *source, row));
  }
  row.relation.name = alias;
  // Only what the statement itself reads needs the SELECT privilege.
  for (SlotIndex slot = slots.begin; slot < slots.end; ++slot)
    builder.GetStatement().slots[slot].is_used = false;
  return row;
}

Status WrittenRelation::ApplyViewConditions(StatementBuilder& builder, const Row& target_row,
                                            Query& query) const {
  if (views_.empty()) return {};
  Modification& modification = *query.modification;
  modification.checked_slots = builder.AddTableSlots(table_->name, *table_);
  std::optional<Row> checked_row;
  bool is_cascaded = false;
  for (size_t index = target_row.conditions.size(); index-- > 0;) {
    const auto [view, condition] = target_row.conditions[index];
    is_cascaded |= HasViewOption(*view, "check_option=cascaded");
    if (condition == nullptr) continue;
    if (modification.command != CommandKind::kDelete &&
        (is_cascaded || HasViewOption(*view, "check_option=local"))) {
      if (!checked_row) {
        ASSIGN_OR_RETURN(checked_row, MapRow(builder, "", modification.checked_slots));
      }
      modification.row_checks.push_back(
          {RowCheck::Subject::kWrittenRow, checked_row->conditions[index].second,
           MakeError(StatusCode::kWithCheckOptionViolation,
                     "new row violates check option for view \"{}\"", view->name)});
    }
    if (modification.command == CommandKind::kInsert) continue;
    VisitSlots(*condition, [&](SlotIndex slot) { builder.RecordSlotUse(slot); });
    // A barrier also hides the rows that the views below it reject.
    if (const int barrier_count = CountBarriers(views_.size() - index); barrier_count > 0) {
      const ScopedValue level(builder.GetSecurityLevel(),
                              builder.GetSecurityLevel() + barrier_count);
      AddSecurityCondition(
          builder, query,
          ContainsSubquery(*condition)
              ? builder.MakeExpression(ExpressionKind::kIsTrue, kBoolType, {condition})
              : condition,
          modification.target->columns);
    } else {
      query.where = builder.CombineConditions(ExpressionKind::kAnd, {condition, query.where});
    }
  }
  return {};
}

bool IsUpdatableView(const Catalog& catalog, const Table& view,
                     std::optional<size_t> column_index) {
  std::string schema_name(kObjectIdSchemaName);
  std::string oid = std::to_string(view.id);
  PgQuery__RangeVar name = PG_QUERY__RANGE_VAR__INIT;
  name.schemaname = schema_name.data();
  name.relname = oid.data();
  const auto relation = WrittenRelation::Resolve(catalog.CopyForStoredDefinitions(), name);
  if (!relation.IsOk()) return false;
  AnalyzedStatement statement;
  StatementBuilder builder(statement, &catalog, /*text=*/{});
  const SlotRange slots = builder.AddTableSlots("", relation->GetTable());
  const auto row = relation->MapRow(builder, "", slots);
  if (!row.IsOk()) return false;
  const auto is_stored = [&](const ScopeColumn& column) { return slots.Contains(column.slot); };
  return column_index ? is_stored(row->relation.columns[*column_index])
                      : std::ranges::any_of(row->relation.columns, is_stored);
}

}  // namespace tallydb::sql
