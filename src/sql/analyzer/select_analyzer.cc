#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <set>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/properties.h"
#include "sql/analyzer/query_analyzer.h"
#include "sql/analyzer/record_analyzer.h"
#include "sql/analyzer/routine_calls.h"
#include "sql/analyzer/row_security.h"
#include "sql/analyzer/variable_references.h"
#include "sql/names/name_resolver.h"
#include "sql/parser/offloading.h"
#include "sql/parser/tree_walker.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumCommonTableCount = 500;

Result<Query*> AnalyzeSelect(Scope& parent, const PgQuery__SelectStmt& node,
                             bool resolves_unknowns);

// Makes `source` the FROM clause of the query, and its columns the outputs.
Status SelectAllColumns(Scope& scope, Source* source, std::span<const ResultColumn> columns) {
  Query& query = *scope.query;
  query.from = source;
  query.output_columns.assign(columns.begin(), columns.end());
  for (SlotIndex slot = source->columns.begin; slot < source->columns.end; ++slot) {
    query.outputs.push_back(scope.builder.MakeSlot(slot));
  }
  return scope.AddRelation(MakeRelation("", columns, source->columns));
}

// Converts each column of `rows` to its common type, and stores that type in `columns`.
Status UnifyColumns(StatementBuilder& builder, std::vector<ExpressionList>& rows,
                    std::vector<ResultColumn>& columns, std::string_view construct_name) {
  ExpressionList values(rows.size());
  for (size_t column = 0; column < columns.size(); ++column) {
    for (size_t row = 0; row < rows.size(); ++row) values[row] = rows[row][column];
    ASSIGN_OR_RETURN(columns[column].type,
                     builder.GetCoercer().CoerceToCommonType(values, construct_name));
    for (size_t row = 0; row < rows.size(); ++row) rows[row][column] = values[row];
  }
  return {};
}

Status AnalyzeValues(Scope& scope, const PgQuery__SelectStmt& node) {
  const SlotIndex first_slot = scope.builder.GetSlotCount();
  const ScopedValue clause(scope.clause, Clause{"VALUES"});
  std::vector<ExpressionList> rows;
  for (const ParseNode* row : PARSE_LIST(node, values_lists)) {
    ASSIGN_OR_RETURN(rows.emplace_back(),
                     AnalyzeExpandedList(scope, PARSE_LIST(*row->list, items)));
    if (rows.back().size() != rows[0].size()) {
      return MakeError(StatusCode::kSyntaxError, "VALUES lists must all be the same length");
    }
  }
  RETURN_IF_ERROR(CheckListSize(rows[0].size(), "result columns"));
  std::vector<ResultColumn> columns(rows[0].size());
  for (size_t index = 0; index < columns.size(); ++index) {
    columns[index].name = fmt::format("column{}", index + 1);
  }
  RETURN_IF_ERROR(UnifyColumns(scope.builder, rows, columns, "VALUES"));
  return SelectAllColumns(
      scope, MakeRowSource(scope.builder, "VALUES", columns, std::move(rows), {}, first_slot),
      columns);
}

// INTERSECT and EXCEPT group the rows of both inputs, whose last column tells which input it is.
Status GroupSetOperation(Scope& scope, bool is_intersection) {
  StatementBuilder& builder = scope.builder;
  Query& query = *scope.query;
  Expression* is_left_row = query.outputs.back();
  query.outputs.pop_back();
  query.output_columns.pop_back();
  for (Expression* output : query.outputs) {
    RETURN_IF_ERROR(CheckComparable(*output));
    query.group_keys.push_back({output, output->index});
  }
  const auto add_aggregate = [&](std::string_view name) -> Result<Expression*> {
    ASSIGN_OR_RETURN(const ResolvedFunction function, ResolveFunction(name, {{TypeId::kBool}}));
    query.aggregates.push_back({.name = name,
                                .function = function.aggregate,
                                .result_type = kBoolType,
                                .arguments = {is_left_row},
                                .result_slot = builder.AddSlot("", name, kBoolType)});
    return builder.MakeSlot(query.aggregates.back().result_slot);
  };
  ASSIGN_OR_RETURN(Expression* const is_only_left, add_aggregate("bool_and"));
  ASSIGN_OR_RETURN(Expression* const is_in_left, add_aggregate("bool_or"));
  query.is_set_difference = !is_intersection;
  query.having = is_intersection
                     ? builder.CombineConditions(ExpressionKind::kAnd,
                                                 {is_in_left, builder.MakeNot(is_only_left)})
                     : is_only_left;
  return {};
}

Status SetCommonTableColumns(CommonTable& table, const PgQuery__CommonTableExpr& node,
                             std::vector<ResultColumn> columns) {
  if (node.n_aliascolnames > columns.size()) {
    return MakeError(StatusCode::kInvalidColumnReference,
                     "WITH query \"{}\" has {} columns available but {} columns specified",
                     node.ctename, columns.size(), node.n_aliascolnames);
  }
  for (size_t index = 0; index < columns.size(); ++index) {
    if (index < node.n_aliascolnames)
      columns[index].name = GetStringValue(*node.aliascolnames[index]);
    if (columns[index].type.id == TypeId::kUnknown) columns[index].type = {TypeId::kText};
  }
  table.columns = std::move(columns);
  return {};
}

// Turns the UNION `source`, whose second operand reads `table`, into its iteration.
Status MakeRecursive(const CommonTable& table, const PgQuery__SelectStmt& node, Source& source,
                     std::span<const ResultColumn> columns) {
  if (node.n_sort_clause > 0 || node.limit_count != nullptr || node.limit_offset != nullptr) {
    return MakeUnsupportedError("ORDER BY, LIMIT or OFFSET in a recursive query");
  }

  for (size_t index = 0; index < columns.size(); ++index) {
    if (columns[index].type == table.columns[index].type) continue;
    return MakeError(
        StatusCode::kDatatypeMismatch,
        "recursive query \"{}\" column {} has type {} in non-recursive term but type {} overall",
        table.name, index + 1, FormatType(table.columns[index].type),
        FormatType(columns[index].type));
  }
  source.recursive_table = &table;
  source.is_distinct = !node.all;
  return {};
}

Status AnalyzeSetOperation(Scope& scope, const PgQuery__SelectStmt& node) {
  StatementBuilder& builder = scope.builder;
  const bool is_union = node.op == PG_QUERY__SET_OPERATION__SETOP_UNION;
  const bool is_intersection = node.op == PG_QUERY__SET_OPERATION__SETOP_INTERSECT;
  const std::string_view name = is_union ? "UNION" : (is_intersection ? "INTERSECT" : "EXCEPT");
  if (!is_union && node.all) return MakeUnsupportedError(fmt::format("{} ALL", name));
  const Scope& parent = *scope.parent;
  CommonTable* table = is_union && parent.recursive_table != nullptr &&
                               parent.recursive_node->ctequery->select_stmt == &node
                           ? parent.recursive_table
                           : nullptr;
  const SlotIndex first_slot = builder.GetSlotCount();
  std::vector<Query*> inputs;
  std::vector<ExpressionList> rows;
  for (const PgQuery__SelectStmt* operand : {node.larg, node.rarg}) {
    if (operand->n_locking_clause > 0) {
      return MakeUnsupportedError(fmt::format("FOR UPDATE with {}", name));
    }
    const bool is_subtracted = !is_union && !is_intersection && operand == node.rarg;
    const ScopedValue nesting(scope.nesting,
                              is_subtracted ? Nesting::kExceptOperand : Nesting::kNone);
    ASSIGN_OR_RETURN(Query* const input, AnalyzeUntypedSelect(scope, *operand));
    inputs.push_back(input);
    if (table != nullptr && operand == node.larg) {
      RETURN_IF_ERROR(SetCommonTableColumns(*table, *parent.recursive_node, input->output_columns));
      table->iteration_slot = builder.AddSlot("", "iteration", {TypeId::kInt8});
    }
    ExpressionList& row = rows.emplace_back();
    for (size_t index = 0; index < input->outputs.size(); ++index) {
      row.push_back(MakeOutputReference(builder, *input, index));
    }
  }
  if (rows[0].size() != rows[1].size()) {
    return MakeError(StatusCode::kSyntaxError, "each {} query must have the same number of columns",
                     name);
  }
  std::vector<ResultColumn> columns;
  for (const ResultColumn& column : inputs[0]->output_columns) columns.push_back({column.name});
  RETURN_IF_ERROR(UnifyColumns(builder, rows, columns, name));
  if (!is_union) {
    columns.push_back({"", kBoolType});
    rows[0].push_back(builder.MakeConstant(Value::MakeBool(true)));
    rows[1].push_back(builder.MakeConstant(Value::MakeBool(false)));
  }
  RETURN_IF_ERROR(SelectAllColumns(
      scope, MakeRowSource(builder, name, columns, std::move(rows), std::move(inputs), first_slot),
      columns));
  if (!is_union) return GroupSetOperation(scope, is_intersection);
  Query& query = *scope.query;
  for (const Expression* output : query.outputs) {
    if (!node.all) RETURN_IF_ERROR(CheckComparable(*output));
  }
  if (table != nullptr && table->is_recursive)
    return MakeRecursive(*table, node, *query.from, columns);
  query.is_distinct = !node.all;
  return {};
}

Status AnalyzeSimpleSelect(Scope& scope, const PgQuery__SelectStmt& node) {
  Query& query = *scope.query;
  scope.window_definitions = PARSE_LIST(node, window_clause);
  if (node.n_group_clause > 0 || (node.n_distinct_clause > 0 && node.n_sort_clause > 0))
    scope.shared_subqueries.emplace();
  RETURN_IF_ERROR(AnalyzeFromList(scope, PARSE_LIST(node, from_clause)));
  RETURN_IF_ERROR(AnalyzeTargetList(scope, PARSE_LIST(node, target_list),
                                    {.name = "SELECT",
                                     .allows_aggregates = true,
                                     .allows_set_functions = true,
                                     .allows_windows = true}));
  ASSIGN_OR_RETURN(query.where, AnalyzeCondition(scope, node.where_clause, {"WHERE"}));
  ASSIGN_OR_RETURN(query.having, AnalyzeCondition(scope, node.having_clause,
                                                  {.name = "HAVING", .allows_aggregates = true}));
  return {};
}

Result<Query*> AnalyzeSelect(Scope& parent, const PgQuery__SelectStmt& node,
                             bool resolves_unknowns) {
  RETURN_IF_ERROR(CheckStackAndInterrupts());
  if (node.into_clause != nullptr) return MakeUnsupportedError("SELECT INTO");
  Scope scope = parent.MakeChild(parent.builder.BeginQuery());
  const absl::Cleanup end_query = [&] { parent.builder.EndQuery(); };
  scope.query->has_with_clause = node.with_clause != nullptr;
  RETURN_IF_ERROR(AnalyzeWithClause(scope, node.with_clause));
  if (node.n_values_lists > 0) {
    RETURN_IF_ERROR(AnalyzeValues(scope, node));
  } else if (node.larg != nullptr) {
    RETURN_IF_ERROR(AnalyzeSetOperation(scope, node));
  } else {
    RETURN_IF_ERROR(AnalyzeSimpleSelect(scope, node));
  }
  RETURN_IF_ERROR(AnalyzeSelectClauses(scope, node));
  if (scope.reads_working_table && !scope.query->aggregates.empty()) {
    return MakeError(StatusCode::kInvalidRecursion,
                     "aggregate functions are not allowed in a recursive query's recursive term");
  }
  RETURN_IF_ERROR(ApplyGrouping(scope));
  RETURN_IF_ERROR(ApplyReadPolicies(scope.builder, *scope.query));
  RETURN_IF_ERROR(FinishOutputs(scope, resolves_unknowns));
  return scope.query;
}

Status CheckCommonTableCount(size_t count) {
  if (count <= kMaximumCommonTableCount) return {};
  return MakeError(StatusCode::kStatementTooComplex, "statement has more than {} WITH queries",
                   kMaximumCommonTableCount);
}

Result<CommonTable*> DeclareCommonTable(StatementBuilder& builder,
                                        const PgQuery__CommonTableExpr& node,
                                        std::span<CommonTable* const> siblings) {
  std::deque<CommonTable>& tables = builder.GetStatement().common_tables;
  if (node.search_clause != nullptr || node.cycle_clause != nullptr) {
    return MakeUnsupportedError("a SEARCH or CYCLE clause");
  }
  if (std::ranges::find(siblings, node.ctename, &CommonTable::name) != siblings.end()) {
    return MakeError(StatusCode::kDuplicateAlias, "WITH query name \"{}\" specified more than once",
                     node.ctename);
  }
  RETURN_IF_ERROR(CheckCommonTableCount(tables.size() + 1));
  return &tables.emplace_back(CommonTable{static_cast<int>(tables.size()), node.ctename});
}

Status AnalyzeCommonTable(Scope& scope, const PgQuery__CommonTableExpr& node, CommonTable& table) {
  const bool is_top_level = scope.parent->query == nullptr;
  if (node.ctequery->node_case != PG_QUERY__NODE__NODE_SELECT_STMT && !is_top_level) {
    return MakeUnsupportedError("a data-modifying statement in a WITH clause below the top level");
  }
  ASSIGN_OR_RETURN(table.query, AnalyzeSubquery(scope, *node.ctequery));
  table.must_materialize = !CanInline(*table.query) ||
                           node.ctematerialized == PG_QUERY__CTEMATERIALIZE__CTEMaterializeAlways;
  return SetCommonTableColumns(table, node, table.query->output_columns);
}

// Returns the indexes of the queries in the order of their analysis. In WITH RECURSIVE, a query
// follows those whose names it mentions, unless they form a cycle.
std::vector<size_t> OrderCommonTables(const PgQuery__WithClause& node) {
  std::vector<std::string_view> names;
  for (const ParseNode* item : PARSE_LIST(node, ctes))
    names.emplace_back(item->common_table_expr->ctename);
  std::map<size_t, std::set<size_t>> dependencies;
  for (size_t index = 0; index < names.size(); ++index) {
    std::set<size_t>& required_indexes = dependencies[index];
    if (!node.recursive || names.size() == 1) continue;
    VisitParseMessages(node.ctes[index]->base, [&](const ProtobufCMessage& message) {
      if (message.descriptor != &pg_query__range_var__descriptor) return;
      const auto& name = reinterpret_cast<const PgQuery__RangeVar&>(message);
      const size_t other = std::ranges::find(names, name.relname) - names.begin();
      if (*name.schemaname == '\0' && other < names.size() && other != index)
        required_indexes.insert(other);
    });
  }
  std::vector<size_t> order;
  while (!dependencies.empty()) {
    auto next =
        std::ranges::find_if(dependencies, [](const auto& entry) { return entry.second.empty(); });
    if (next == dependencies.end()) next = dependencies.begin();
    order.push_back(next->first);
    dependencies.erase(next);
    for (auto& [index, required_indexes] : dependencies) required_indexes.erase(order.back());
  }
  return order;
}

// `name` is a bound reference to a materialized view.
Result<Query*> AnalyzeMaterializedQuery(Scope& root, const PgQuery__RangeVar& name) {
  ASSIGN_OR_RETURN(const Table* view,
                   ResolveTable(root.builder.GetCatalog().CopyForStoredDefinitions(),
                                QualifiedName::FromRangeVariable(name)));
  ASSIGN_OR_RETURN(const auto tree, ParseTree::Parse(view->view_query));
  const StoredDefinitionScope definition(root.builder, view->conversion_rules, view);
  return RunInlineIf(false, [&] { return AnalyzeSubquery(root, tree->GetStatement(0)); });
}

// Copies the origin of a plain column reference into the description of its output.
ResultColumn DescribeOutput(Scope& scope, const PgQuery__ResTarget& target,
                            const Expression& value) {
  ResultColumn column;
  if (target.val->node_case == PG_QUERY__NODE__NODE_COLUMN_REF) {
    const auto source = scope.ResolveColumn(PARSE_LIST(*target.val->column_ref, fields));
    if (source.IsOk()) column = (*source)->description;
  }
  column.name = *target.name != '\0' ? target.name : DeriveColumnName(*target.val);
  // The parse tree does not have the name that * expands to.
  if (*target.name == '\0' && value.kind == ExpressionKind::kScalarSubquery &&
      target.val->node_case == PG_QUERY__NODE__NODE_SUB_LINK)
    column.name = value.subquery->output_columns[0].name;
  return column;
}

}  // namespace

Status AnalyzeStatement(StatementBuilder& builder, const ParseNode& node,
                        VariableResolver* variables) {
  AnalyzedStatement& statement = builder.GetStatement();
  Scope root{.builder = builder, .variables = variables};
  builder.GetUsesFieldCollations() = variables == nullptr || variables->PropagatesCollations();
  StatementDescription& description = statement.description;
  if (node.node_case == PG_QUERY__NODE__NODE_CALL_STMT) {
    ASSIGN_OR_RETURN(statement.root, AnalyzeCallStatement(root, *node.call_stmt));
  } else {
    ASSIGN_OR_RETURN(statement.root,
                     node.node_case == PG_QUERY__NODE__NODE_REFRESH_MAT_VIEW_STMT
                         ? AnalyzeMaterializedQuery(root, *node.refresh_mat_view_stmt->relation)
                         : AnalyzeSubquery(root, node));
    const std::optional<Modification>& modification = statement.root->modification;
    description.command = modification ? modification->command : CommandKind::kSelect;
    description.returns_rows = !modification || !statement.root->outputs.empty();
    description.result_columns = statement.root->output_columns;
    for (SlotIndex slot = statement.root->output_slots.begin;
         ResultColumn & column : description.result_columns)
      column.has_c_collation = HasOnlyAsciiLetters(statement.slots[slot++].collation);
  }
  for (ResultColumn& column : description.result_columns) {  // Hides kMixedRecordModifier.
    if (GetElementType(column.type.id) == TypeId::kRecord) column.type.modifier = kNoTypeModifier;
  }
  builder.GetTableUses().FinishColumnUses();
  const auto unknown = std::ranges::find(description.parameter_types, TypeId::kUnknown, &Type::id);
  if (unknown != description.parameter_types.end()) {
    return MakeError(StatusCode::kIndeterminateDatatype,
                     "could not determine data type of parameter ${}",
                     unknown - description.parameter_types.begin() + 1);
  }
  return {};
}

Result<Query*> AnalyzeSubquery(Scope& parent, const ParseNode& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_SELECT_STMT) return AnalyzeModification(parent, node);
  return AnalyzeSelect(parent, *node.select_stmt, /*resolves_unknowns=*/true);
}

Result<Query*> AnalyzeUntypedSelect(Scope& parent, const PgQuery__SelectStmt& node) {
  return AnalyzeSelect(parent, node, /*resolves_unknowns=*/false);
}

Expression* MakeOutputReference(StatementBuilder& builder, const Query& query, size_t index) {
  Expression* output = query.outputs[index];
  if (output->type.id == TypeId::kUnknown) return output;  // The same in every row.
  return builder.MakeSlot(query.output_slots.begin + static_cast<int>(index));
}

Status AnalyzeWithClause(Scope& scope, const PgQuery__WithClause* node) {
  if (node == nullptr) return {};
  RETURN_IF_ERROR(CheckCommonTableCount(node->n_ctes));
  // The executor finishes unread writes from the last table to the first, so a reader follows its
  // input.
  const std::vector<size_t> order = OrderCommonTables(*node);
  std::vector<CommonTable*> tables;
  for (const size_t index : order) {
    ASSIGN_OR_RETURN(
        CommonTable* const table,
        DeclareCommonTable(scope.builder, *node->ctes[index]->common_table_expr, tables));
    tables.push_back(table);
  }
  if (node->recursive) scope.common_tables = tables;
  for (size_t index = 0; index < tables.size(); ++index) {
    const PgQuery__CommonTableExpr& definition = *node->ctes[order[index]]->common_table_expr;
    const ScopedValue table(scope.recursive_table, node->recursive ? tables[index] : nullptr);
    const ScopedValue table_node(scope.recursive_node, &definition);
    RETURN_IF_ERROR(AnalyzeCommonTable(scope, definition, *tables[index]));
    if (!node->recursive) scope.common_tables.push_back(tables[index]);
  }
  return {};
}

Status AnalyzeTargetList(Scope& scope, ParseNodeList targets, Clause clause) {
  Query& query = *scope.query;
  const bool is_client_result =
      query.index == 0 && scope.variables == nullptr && !scope.builder.IsCheckingDefinition();
  for (const ParseNode* item : targets) {
    const PgQuery__ResTarget& target = *item->res_target;
    const ScopedValue current_clause(scope.clause, clause);
    if (IsExpandable(*target.val)) {
      ASSIGN_OR_RETURN(const std::vector<ExpandedField> fields, ExpandFields(scope, *target.val));
      for (const ExpandedField& field : fields) {
        query.outputs.push_back(field.value);
        query.output_columns.push_back(field.description);
      }
    } else {
      ASSIGN_OR_RETURN(
          query.outputs.emplace_back(),
          AnalyzeExpression(scope, *target.val,
                            is_client_result ? ArrayUse::kClientResult : ArrayUse::kWholeValue));
      query.output_columns.push_back(DescribeOutput(scope, target, *query.outputs.back()));
    }
    RETURN_IF_ERROR(CheckListSize(query.outputs.size(), "result columns"));
  }
  return {};
}

Status FinishOutputs(Scope& scope, bool resolves_unknowns) {
  Query& query = *scope.query;
  for (size_t index = 0; index < query.outputs.size(); ++index) {
    Expression*& output = query.outputs[index];
    if (resolves_unknowns) {
      ASSIGN_OR_RETURN(output, scope.builder.GetCoercer().ResolveUnknown(output));
    }
    // A USING column is described without the modifier of its slot if its other input has another.
    Type& type = query.output_columns[index].type;
    if (output->kind != ExpressionKind::kSlot || type != RemoveModifier(output->type))
      type = output->type;
  }
  query.output_slots = scope.builder.AddColumnSlots("", query.output_columns);
  for (SlotIndex slot = query.output_slots.begin; const Expression* output : query.outputs)
    scope.builder.InheritCollation(slot++, *output);
  return {};
}

}  // namespace tallydb::sql
