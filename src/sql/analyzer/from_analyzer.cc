#include <algorithm>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/properties.h"
#include "sql/analyzer/query_analyzer.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/analyzer/variable_references.h"
#include "sql/analyzer/view_access.h"
#include "sql/evaluator/routine_caller.h"
#include "sql/functions/row_list.h"
#include "sql/names/name_resolver.h"
#include "sql/names/system_tables.h"
#include "sql/names/virtual_table.h"
#include "sql/parser/offloading.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

// A SetFunction. Its arguments are the OID of the running trigger, and whether to read the new
// rows.
Result<std::unique_ptr<RowGenerator>> OpenTransitionTable(EvaluationContext& context,
                                                          Arguments arguments) {
  return context.session->GetRoutineCaller().OpenTransitionTable(
      static_cast<ObjectId>(arguments[0].GetInteger()), arguments[1].GetBool());
}

// Join ordering takes time cubic in this number.
constexpr size_t kMaximumRelationCount = 128;
// A chain of views that each read the previous one twice grows exponentially.
constexpr size_t kMaximumExpandedQueryCount = 2000;

// The arguments are the sequence, and the owner of the view that reads it or kNoObjectId.
GeneratorResult ReadSequenceRow(EvaluationContext& context, Arguments arguments) {
  SessionServices::SequenceState state{};
  const auto read_state = [&]() -> Status {
    ASSIGN_OR_RETURN(state, context.session->ReadSequence(arguments[0].GetInteger(),
                                                          /*accepts_usage=*/false));
    return {};
  };
  const auto owner_id = static_cast<ObjectId>(arguments[1].GetInteger());
  RETURN_IF_ERROR(owner_id == kNoObjectId
                      ? read_state()
                      : context.session->GetRoutineCaller().RunAsRole(owner_id, read_state));
  std::string row;
  AppendRow(row, {{Value::MakeInt8(state.last_value), Value::MakeInt8(0),
                   Value::MakeBool(state.is_called)}});
  return std::make_unique<RowList>(std::move(row));
}

// Each function adds the relations of one FROM item to the scope. The last relation that it adds
// has all the columns of the item, and its source.
class FromAnalyzer {
 public:
  FromAnalyzer(Scope& scope, size_t hidden_count)
      : scope_(scope), builder_(scope.builder), hidden_count_(hidden_count) {}

  Status AnalyzeItem(const ParseNode& node) {
    RETURN_IF_ERROR(AddItemRelations(node));
    const StoredDefinitionScope* definition = builder_.GetStoredDefinition();
    if (definition == nullptr || !definition->GetVisitors().visit_from_item) return {};
    return definition->GetVisitors().visit_from_item(scope_, node);
  }

 private:
  Status AddItemRelations(const ParseNode& node) {
    if (scope_.relations.size() >= kMaximumRelationCount) {
      return MakeError(StatusCode::kStatementTooComplex,
                       "FROM clause has more than {} relations and joins", kMaximumRelationCount);
    }
    switch (node.node_case) {
      case PG_QUERY__NODE__NODE_RANGE_VAR:
        return builder_.AttachLocation(AnalyzeNamedRelation(*node.range_var),
                                       node.range_var->location);
      case PG_QUERY__NODE__NODE_RANGE_SUBSELECT:
        return AnalyzeDerivedTable(*node.range_subselect);
      case PG_QUERY__NODE__NODE_RANGE_FUNCTION:
        return AnalyzeFunctions(*node.range_function);
      case PG_QUERY__NODE__NODE_JOIN_EXPR:
        return AnalyzeJoin(*node.join_expr);
      default:
        return MakeUnsupportedError(fmt::format("the FROM item {}", GetNodeTypeName(node)));
    }
  }

  Status AddSource(Source* source, std::span<const ResultColumn> columns,
                   const PgQuery__Alias* alias) {
    ScopeRelation relation = MakeRelation(source->alias, columns, source->columns);
    relation.source = source;
    return scope_.AddRelation(std::move(relation), alias);
  }

  Source* MakeLeaf(SourceKind kind, std::string_view alias, std::span<const ResultColumn> columns) {
    Source* source = builder_.MakeSource(kind, alias);
    source->extent = source->columns = builder_.AddColumnSlots(alias, columns);
    return source;
  }

  Status AddWorkingTable(CommonTable& table, const PgQuery__RangeVar& node) {
    const Scope* definer = &scope_;
    bool is_nested = false;
    for (; definer != nullptr && definer->recursive_table != &table; definer = definer->parent)
      is_nested |= definer->nesting != Nesting::kNone;
    if (definer == nullptr) return MakeUnsupportedError("mutual recursion between WITH queries");
    if (!table.iteration_slot || std::exchange(table.is_recursive, true)) {
      return MakeError(StatusCode::kInvalidRecursion,
                       "WITH query \"{}\" can be referenced before its end only once, in the "
                       "second operand of its own UNION",
                       table.name);
    }
    if (is_nested) {
      return MakeError(StatusCode::kInvalidRecursion,
                       "recursive reference to query \"{}\" must not appear within a subquery, "
                       "an outer join or the second operand of EXCEPT",
                       table.name);
    }
    scope_.reads_working_table = true;
    builder_.RecordSlotUse(*table.iteration_slot);
    Source* source = MakeLeaf(SourceKind::kWorkingTable, GetRelationAlias(node), table.columns);
    source->common_table = &table;
    return AddSource(source, table.columns, node.alias);
  }

  Status AddCommonTable(CommonTable& table, const PgQuery__RangeVar& node) {
    if (table.query == nullptr) return AddWorkingTable(table, node);
    if (table.query->modification && table.columns.empty()) {
      return MakeError(StatusCode::kFeatureNotSupported,
                       "WITH query \"{}\" does not have a RETURNING clause", table.name);
    }
    ++table.reference_count;
    for (const SlotIndex slot : table.query->outer_slots) builder_.RecordSlotUse(slot);
    Source* source = MakeLeaf(SourceKind::kCommonTable, GetRelationAlias(node), table.columns);
    for (SlotIndex slot = source->columns.begin; const Expression* output : table.query->outputs)
      builder_.InheritCollation(slot++, *output);
    source->common_table = &table;
    return AddSource(source, table.columns, node.alias);
  }

  Status AddVirtualTable(const SystemTable& table, const PgQuery__RangeVar& node) {
    // The scan checks the current role.
    if (const Table* view = FindEnclosingView(builder_);
        table.HasPasswords() && UsesOwnerPrivileges(view) && !builder_.IsCheckingDefinition() &&
        !builder_.GetCatalog().IsSuperuser(view->access.owner_id))
      return MakeError(StatusCode::kInsufficientPrivilege, "permission denied for table {}",
                       table.name);
    std::vector<ResultColumn> columns;
    columns.reserve(table.columns.size());
    for (const VirtualTable::Column& column : table.columns) {
      columns.push_back({column.name, column.type});
    }
    Source* source = MakeLeaf(SourceKind::kVirtualTable, GetRelationAlias(node), columns);
    source->virtual_table = &table;
    ScopeRelation relation = MakeRelation(source->alias, columns, source->columns);
    relation.source = source;
    if (relation.columns.size() > table.stable_column_count &&
        (builder_.GetStoredDefinition() != nullptr || builder_.IsCheckingDefinition()))
      relation.columns.resize(table.stable_column_count);
    RETURN_IF_ERROR(scope_.AddRelation(std::move(relation), node.alias));
    if (node.alias == nullptr) scope_.relations.back().schema_id = table.schema_oid;
    return {};
  }

  Status AddSequence(const Sequence& sequence, const PgQuery__RangeVar& node) {
    const ResultColumn columns[] = {
        {"last_value", {TypeId::kInt8}}, {"log_cnt", {TypeId::kInt8}}, {"is_called", kBoolType}};
    Source* source = MakeLeaf(SourceKind::kFunctions, GetRelationAlias(node), columns);
    const Table* view = FindEnclosingView(builder_);
    const ObjectId owner_id = UsesOwnerPrivileges(view) ? view->access.owner_id : kNoObjectId;
    source->calls.push_back(
        {.name = builder_.CopyText(sequence.name),
         .create_generator = ReadSequenceRow,
         .arguments = {builder_.MakeConstant(Value::MakeInteger(TypeId::kOid, sequence.id)),
                       builder_.MakeConstant(Value::MakeInteger(TypeId::kOid, owner_id))},
         .slots = source->columns});
    return AddSource(source, columns, node.alias);
  }

  Result<bool> TryAddTransitionTable(const PgQuery__RangeVar& node) {
    const auto [table, trigger] = FindTransitionTable(scope_, node);
    if (trigger == nullptr) return false;
    std::vector<ResultColumn> columns;
    for (const Field& field : table->row_type.descriptor->fields)
      columns.push_back(DescribeField(field));
    Source* source = MakeLeaf(SourceKind::kFunctions, GetRelationAlias(node), columns);
    source->calls.push_back(
        {.name = builder_.CopyText(node.relname),
         .create_generator = OpenTransitionTable,
         .arguments = {builder_.MakeConstant(Value::MakeInteger(TypeId::kOid, trigger->id)),
                       builder_.MakeConstant(
                           Value::MakeBool(trigger->new_table_name == node.relname))},
         .slots = source->columns});
    RETURN_IF_ERROR(AddSource(source, columns, node.alias));
    return true;
  }

  Status AnalyzeNamedRelation(const PgQuery__RangeVar& node) {
    if (*node.schemaname == '\0') {
      if (CommonTable* table = scope_.FindCommonTable(node.relname)) {
        return AddCommonTable(*table, node);
      }
      ASSIGN_OR_RETURN(const bool is_transition_table, TryAddTransitionTable(node));
      if (is_transition_table) return {};
    }
    ASSIGN_OR_RETURN(const Relation named, ResolveRelation(builder_.GetCatalog(),
                                                           QualifiedName::FromRangeVariable(node)));
    builder_.GetBindings().RecordBinding(node.location, GetRelationOid(named));
    if (named.system_table != nullptr) return AddVirtualTable(*named.system_table, node);
    if (named.sequence != nullptr) return AddSequence(*named.sequence, node);
    if (!named.IsTable() || named.table->kind == TableKind::kCompositeType) {
      return MakeError(StatusCode::kWrongObjectType, "\"{}\" is not a table or view",
                       named.GetName());
    }
    const Table& table = *named.table;
    if (table.IsPartitioned() && !node.inh)
      return MakeUnsupportedError("ONLY with a partitioned table");

    if (!table.is_populated && !builder_.IsCheckingDefinition())
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "materialized view \"{}\" has not been populated", table.name)
          .WithHint("Use the REFRESH MATERIALIZED VIEW command.");
    const Table* view = FindEnclosingView(builder_);
    const Status access =
        RecordAccess(builder_, view, table, kPrivilegeSelect, /*is_written=*/false);
    TableUseRecorder::ExpandedView* expanded = builder_.GetTableUses().GetExpandedView();
    // The column privileges of the view's owner can still suffice.
    if (!table.has_column_grants || expanded == nullptr || expanded->view != view)
      RETURN_IF_ERROR(access);
    ScopeRelation relation;
    if (table.IsStored()) {
      relation.source = builder_.MakeTableSource(table, GetRelationAlias(node));
    } else {
      const bool is_barrier = IsBarrierView(table);
      const ScopedValue level(builder_.GetSecurityLevel(),
                              builder_.GetSecurityLevel() + (is_barrier ? 1 : 0));
      ASSIGN_OR_RETURN(relation, ExpandView(table, GetRelationAlias(node)));
      Query& query = *relation.source->subqueries[0];
      query.is_barrier_view = is_barrier;
      query.is_security_barrier |= is_barrier;
    }
    ScopeRelation named_relation =
        MakeTableRelation(relation.source->alias, table, relation.source->columns);
    named_relation.source = relation.source;
    named_relation.presence_slot = relation.presence_slot;
    RestoreViewColumnNames(builder_, view, table, named_relation);
    builder_.GetBindings().RecordSourceBinding(table, relation.source->columns);
    if (!access.IsOk()) expanded->owner_rows.push_back({&table, relation.source->columns});
    if (table.has_column_grants && !UsesOwnerPrivileges(view))
      builder_.GetTableUses().RecordReadableRow(table, relation.source->columns);
    return scope_.AddRelation(std::move(named_relation), node.alias);
  }

  Result<ScopeRelation> ExpandView(const Table& view, std::string_view alias) {
    if (const auto* outer = builder_.GetStoredDefinition();
        outer != nullptr && outer->IsInsideView(view)) {
      return MakeError(StatusCode::kInvalidObjectDefinition,
                       "infinite recursion detected in view \"{}\"", view.name);
    }
    if (builder_.GetStatement().queries.size() > kMaximumExpandedQueryCount) {
      return MakeError(StatusCode::kStatementTooComplex, "views expand to more than {} queries",
                       kMaximumExpandedQueryCount);
    }
    ASSIGN_OR_RETURN(const auto tree, ParseTree::Parse(view.view_query));
    const StoredDefinitionScope definition(builder_, view.conversion_rules, &view);
    Scope view_scope{builder_};
    TableUseRecorder::ExpandedView expanded{&view};
    const ScopedValue expanded_view(builder_.GetTableUses().GetExpandedView(), &expanded);
    Result<ScopeRelation> relation =
        RunInlineIf(view.view_query.size() <= kMaximumInlineSizeBytes,
                    [&] { return AnalyzeQuerySource(view_scope, tree->GetStatement(0), alias); });
    if (relation.IsOk())
      RETURN_IF_ERROR(builder_.GetTableUses().CheckOwnerRows(builder_.GetCatalog(), expanded));
    return relation;
  }

  // In the recursive term of a WITH query, keeps the rows of `query` from being stored for the next
  // iteration.
  void RepeatInEachIteration(Query& query) {
    const Scope* definer = &scope_;
    while (definer != nullptr && definer->recursive_table == nullptr) {
      if (definer->nesting == Nesting::kSubLink) return;
      definer = definer->parent;
    }
    if (definer == nullptr || !definer->recursive_table->iteration_slot) return;
    const SlotIndex slot = *definer->recursive_table->iteration_slot;
    builder_.RecordSlotUse(slot);
    query.outer_slots.push_back(slot);
    query.counts_invocations = true;
  }

  Result<ScopeRelation> AnalyzeQuerySource(Scope& parent, const ParseNode& node,
                                           std::string_view alias) {
    const SlotIndex first_slot = builder_.GetSlotCount();
    ASSIGN_OR_RETURN(Query* const query, AnalyzeSubquery(parent, node));
    if (MustRunInEachIteration(builder_.GetStatement(), *query)) RepeatInEachIteration(*query);
    ExpressionList row;
    for (size_t index = 0; index < query->outputs.size(); ++index) {
      row.push_back(MakeOutputReference(builder_, *query, index));
    }
    Source* source = MakeRowSource(builder_, alias, query->output_columns, {std::move(row)},
                                   {query}, first_slot);
    ScopeRelation relation = MakeRelation(alias, query->output_columns, source->columns);
    relation.source = source;
    relation.presence_slot = builder_.AddSlot(alias, "is_present", kBoolType);
    ++source->extent.end;
    return relation;
  }

  Status AnalyzeDerivedTable(const PgQuery__RangeSubselect& node) {
    const ScopedValue visibility(scope_.first_visible_relation,
                                 node.lateral ? hidden_count_ : scope_.relations.size());
    ASSIGN_OR_RETURN(ScopeRelation relation,
                     AnalyzeQuerySource(scope_, *node.subquery, node.alias->aliasname));
    return scope_.AddRelation(std::move(relation), node.alias);
  }

  // unnest(a, b) in FROM means ROWS FROM (unnest(a), unnest(b)).
  Status AnalyzeCalls(const ParseNode& node, ParseNodeList definitions,
                      std::string_view column_name, Source& source,
                      std::vector<ResultColumn>& columns) {
    if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && node.func_call->n_args > 1 &&
        DeriveColumnName(node) == "unnest") {
      PgQuery__FuncCall call = *node.func_call;
      ParseNode call_node = node;
      call_node.func_call = &call;
      for (call.n_args = 1; call.args != node.func_call->args + node.func_call->n_args;
           ++call.args) {
        RETURN_IF_ERROR(AnalyzeCalls(call_node, definitions, "unnest", source, columns));
      }
      return {};
    }
    const auto first_column = static_cast<int>(columns.size());
    ASSIGN_OR_RETURN(source.calls.emplace_back(),
                     AnalyzeTableFunction(scope_, node, definitions, column_name, columns));
    row_type_ = source.calls.size() == 1 && columns.size() == 1 ? columns[0].type : Type();
    if (const RoutineCall* routine = source.calls.back().routine) {
      if (source.calls.size() == 1) row_type_ = routine->result_type;
    } else if (std::ssize(columns) == first_column + 1 &&
               columns.back().type.id == TypeId::kRecord) {
      const Type record_type = columns.back().type;
      ASSIGN_OR_RETURN(const std::vector<Field>* fields, GetRecordFields(record_type));
      if (fields->empty()) return MakeUnsupportedError("a function in FROM without columns");
      columns.pop_back();
      for (const Field& field : *fields) columns.push_back(DescribeField(field));
      source.calls.back().expands_record = true;
    }
    source.calls.back().slots = {first_column, static_cast<int>(columns.size())};
    return {};
  }

  Status AnalyzeFunctions(const PgQuery__RangeFunction& node) {
    const SlotIndex first_slot = builder_.GetSlotCount();
    const ScopedValue visibility(scope_.first_visible_relation, hidden_count_);
    const std::string_view alias = node.alias != nullptr
                                       ? node.alias->aliasname
                                       : DeriveColumnName(*node.functions[0]->list->items[0]);
    Source* source = builder_.MakeSource(SourceKind::kFunctions, alias);
    std::vector<ResultColumn> columns;
    for (const ParseNode* item : PARSE_LIST(node, functions)) {
      const ParseNodeList parts = PARSE_LIST(*item->list, items);  // A call and its columns.
      const ParseNodeList definitions = parts.back()->node_case == PG_QUERY__NODE__NODE_LIST
                                            ? PARSE_LIST(*parts.back()->list, items)
                                            : PARSE_LIST(node, coldeflist);
      RETURN_IF_ERROR(AnalyzeCalls(*parts[0], definitions,
                                   node.n_functions == 1 ? alias : DeriveColumnName(*parts[0]),
                                   *source, columns));
    }
    if (!MustRunOnce(*source) && std::ranges::any_of(source->calls, MustRunCallOnce)) {
      return MakeUnsupportedError(
          "ROWS FROM with a lateral call and a volatile call that is not lateral");
    }
    if (HasSideEffects(*source)) builder_.RepeatCallsForEachOuterRow(*source);
    for (const ParseNode* item : PARSE_LIST(node, functions)) {
      if (const ParseNode& call = *item->list->items[0];
          node.n_functions > 1 && call.node_case == PG_QUERY__NODE__NODE_FUNC_CALL)
        builder_.GetBindings().RecordFunctionColumns(call.func_call->location, columns);
    }
    if (node.ordinality) columns.push_back({"ordinality", {TypeId::kInt8}});
    source->columns = builder_.AddColumnSlots(alias, columns);
    source->extent = {first_slot, source->columns.end};
    for (SetCall& call : source->calls) {
      call.slots = {source->columns.begin + call.slots.begin,
                    source->columns.begin + call.slots.end};
      for (const Expression* argument : call.arguments)
        builder_.InheritCollation(call.slots.begin, *argument);
    }
    if (node.ordinality) source->ordinality_slot = source->columns.end - 1;
    RETURN_IF_ERROR(AddSource(source, columns, node.alias));
    if (!node.ordinality) scope_.relations.back().row_type = row_type_;
    return {};
  }

  static std::vector<std::string> GetUsingNames(const PgQuery__JoinExpr& node,
                                                const ScopeRelation& left,
                                                const ScopeRelation& right) {
    std::vector<std::string> names;
    for (const ParseNode* name : PARSE_LIST(node, using_clause)) {
      names.emplace_back(GetStringValue(*name));
    }
    if (!node.is_natural) return names;
    for (const ScopeColumn& column : left.columns) {
      const auto has_same_name = [&](const ScopeColumn& other) {
        return other.description.name == column.description.name;
      };
      if (std::ranges::any_of(right.columns, has_same_name)) {
        names.push_back(column.description.name);
      }
    }
    return names;
  }

  static Result<ScopeColumn> ExtractUsingColumn(ScopeRelation& relation, std::string_view name,
                                                std::string_view side) {
    const auto has_name = [&](const ScopeColumn& column) {
      return column.description.name == name;
    };
    const auto match_count = std::ranges::count_if(relation.columns, has_name);
    if (match_count != 1) {
      return MakeError(
          match_count == 0 ? StatusCode::kUndefinedColumn : StatusCode::kAmbiguousColumn,
          "column \"{}\" of the USING clause appears {} times in the {} table", name, match_count,
          side);
    }
    const ScopeColumn column = *std::ranges::find_if(relation.columns, has_name);
    std::erase_if(relation.columns, has_name);
    return column;
  }

  // Returns the result column of a USING pair. Unless it shares the slot of one of the two, a
  // single-row source in conversions_ computes it.
  Result<ScopeColumn> MergeUsingColumns(PgQuery__JoinType join_type, const ScopeColumn& left,
                                        const ScopeColumn& right) {
    ExpressionList values = {MakeColumnReference(builder_, left),
                             MakeColumnReference(builder_, right)};
    if (join_type == PG_QUERY__JOIN_TYPE__JOIN_FULL)
      return CoalesceUsingColumns(left.description.name, std::move(values));
    const bool is_right_join = join_type == PG_QUERY__JOIN_TYPE__JOIN_RIGHT;
    const ScopeColumn& column = is_right_join ? right : left;
    Expression* const input = values[is_right_join ? 1 : 0];
    if (values[0]->type == values[1]->type) return column;
    ASSIGN_OR_RETURN(Type type, SelectCommonValueType(values, "JOIN/USING"));
    if (is_right_join) {
      // The view of an earlier release keeps the type that prefers the right input.
      const Result<Type> swapped_type =
          SelectCommonValueType({{values[1], values[0]}}, "JOIN/USING");
      if (swapped_type.IsOk() && *swapped_type != type &&
          builder_.GetCoercer().UsesVersion2Conversions())
        type = *swapped_type;
    }
    if (type == input->type) return column;
    if (type == values[1]->type && join_type == PG_QUERY__JOIN_TYPE__JOIN_INNER) return right;
    ASSIGN_OR_RETURN(Expression* const value,
                     builder_.GetCoercer().Coerce(input, type, CastContext::kImplicit));
    if (value != input) return AddComputedColumn(column.description.name, value);
    return ScopeColumn{.description = {column.description.name, type},
                       .slot = column.slot,
                       .using_conversion = SelectUsingConversion(input->type)};
  }

  UsingConversion SelectUsingConversion(const Type& input_type) const {
    if (!builder_.GetCoercer().UsesVersion2Conversions()) return UsingConversion::kCast;
    return IsUserDefinedType(input_type) ? UsingConversion::kNone
                                         : UsingConversion::kSynthesizedSlot;
  }

  Result<ScopeColumn> CoalesceUsingColumns(const std::string& name, ExpressionList values) {
    ASSIGN_OR_RETURN(const Type type,
                     builder_.GetCoercer().CoerceToCommonType(values, "JOIN/USING"));
    // Unlike a written COALESCE, PostgreSQL relabels an input that loses its type modifier.
    for (Expression*& value : values) {
      if (value->kind != ExpressionKind::kSlot || value->type == type) continue;
      value = builder_.GetCoercer().UsesVersion2Conversions()
                  ? builder_.MarkSynthesized(value)
                  : builder_.MakeExpression(ExpressionKind::kCast, type, {value});
    }
    return AddComputedColumn(
        name, builder_.MakeExpression(ExpressionKind::kCoalesce, type, std::move(values)));
  }

  ScopeColumn AddComputedColumn(const std::string& name, Expression* value) {
    const ResultColumn description{name, value->type};
    Source* conversion = MakeLeaf(SourceKind::kFunctions, "", {&description, 1});
    conversion->calls.push_back(
        {.name = "cast", .arguments = {value}, .slots = conversion->columns});
    VisitSlots(*value, [&](SlotIndex slot) { conversion->merged_slots.push_back(slot); });
    builder_.InheritCollation(conversion->columns.begin, *value);
    conversions_.push_back(conversion);
    return {description, conversion->columns.begin};
  }

  Status AnalyzeJoinInput(const ParseNode& node, bool is_nullable) {
    const ScopedValue nesting(scope_.nesting,
                              is_nullable ? Nesting::kNullableSide : scope_.nesting);
    return AnalyzeItem(node);
  }

  Status AnalyzeJoin(const PgQuery__JoinExpr& node) {
    if (node.join_using_alias != nullptr) return MakeUnsupportedError("an alias for USING");
    const bool is_inner_join = node.jointype == PG_QUERY__JOIN_TYPE__JOIN_INNER;
    const bool is_right_join = node.jointype == PG_QUERY__JOIN_TYPE__JOIN_RIGHT;
    const bool is_full_join = node.jointype == PG_QUERY__JOIN_TYPE__JOIN_FULL;
    const size_t first_relation = scope_.relations.size();
    RETURN_IF_ERROR(AnalyzeJoinInput(*node.larg, is_right_join || is_full_join));
    const size_t first_right_relation = scope_.relations.size();
    ScopeRelation left = scope_.relations.back();
    const auto mark_left_side = [&, end = scope_.relations.size()](bool is_reference_invalid) {
      for (size_t index = first_relation; index < end; ++index)
        scope_.relations[index].is_reference_invalid = is_reference_invalid;
    };
    mark_left_side(is_right_join || is_full_join);
    RETURN_IF_ERROR(AnalyzeJoinInput(*node.rarg, !is_inner_join && !is_right_join));
    mark_left_side(false);
    ScopeRelation right = scope_.relations.back();

    ScopeRelation result;
    ExpressionList conditions;
    for (const std::string& name : GetUsingNames(node, left, right)) {
      ASSIGN_OR_RETURN(const ScopeColumn left_column, ExtractUsingColumn(left, name, "left"));
      ASSIGN_OR_RETURN(const ScopeColumn right_column, ExtractUsingColumn(right, name, "right"));
      ASSIGN_OR_RETURN(result.columns.emplace_back(),
                       MergeUsingColumns(node.jointype, left_column, right_column));
      ASSIGN_OR_RETURN(conditions.emplace_back(),
                       builder_.MakeOperator("=", {builder_.MakeSlot(left_column.slot),
                                                   builder_.MakeSlot(right_column.slot)}));
    }
    const std::vector<Source*> conversions = std::exchange(conversions_, {});
    {
      const ScopedValue visibility(scope_.first_visible_relation, first_relation);
      ASSIGN_OR_RETURN(conditions.emplace_back(),
                       AnalyzeCondition(scope_, node.quals, {"JOIN/ON"}));
    }
    result.columns.insert(result.columns.end(), left.columns.begin(), left.columns.end());
    result.columns.insert(result.columns.end(), right.columns.begin(), right.columns.end());
    if (is_right_join) std::swap(left, right);

    const SourceKind outer_kind = is_full_join ? SourceKind::kFullJoin : SourceKind::kLeftJoin;
    result.source = builder_.MakeJoin(
        is_inner_join ? SourceKind::kInnerJoin : outer_kind, left.source, right.source,
        builder_.CombineConditions(ExpressionKind::kAnd, std::move(conditions)));
    for (Source* conversion : conversions) {
      result.source = builder_.MakeJoin(SourceKind::kInnerJoin, result.source, conversion, nullptr);
    }
    RETURN_IF_ERROR(builder_.CheckTreeDepth());
    for (ScopeRelation& input : std::span(scope_.relations).subspan(first_relation)) {
      input.are_columns_visible = false;
      input.is_nullable |=
          is_full_join ||
          (!is_inner_join && is_right_join == (&input < &scope_.relations[first_right_relation]));
    }
    if (node.alias != nullptr) {
      scope_.relations.resize(first_relation);
      result.name = node.alias->aliasname;
    }
    return scope_.AddRelation(std::move(result), node.alias);
  }

  Scope& scope_;
  StatementBuilder& builder_;
  const size_t hidden_count_;
  Type row_type_;  // From AnalyzeCalls: the result type of the only function of a FROM item.
  std::vector<Source*> conversions_;  // From MergeUsingColumn, for the current join.
};

}  // namespace

std::pair<const Table*, const Trigger*> FindTransitionTable(const Scope& scope,
                                                            const PgQuery__RangeVar& name) {
  if (scope.variables == nullptr || *name.schemaname != '\0') return {};
  const auto [table_id, trigger_id] = scope.variables->GetTransitionTrigger();
  const Table* table = scope.builder.GetCatalog().FindTable(table_id);
  const Trigger* trigger = table != nullptr ? table->FindTrigger(trigger_id) : nullptr;
  if (trigger == nullptr ||
      (trigger->old_table_name != name.relname && trigger->new_table_name != name.relname))
    return {};
  return {table, trigger};
}

Status AnalyzeFromList(Scope& scope, ParseNodeList items, size_t hidden_count) {
  FromAnalyzer analyzer(scope, hidden_count);
  for (const ParseNode* item : items) {
    RETURN_IF_ERROR(analyzer.AnalyzeItem(*item));
    scope.query->from = scope.builder.MakeJoin(SourceKind::kInnerJoin, scope.query->from,
                                               scope.relations.back().source, nullptr);
  }
  return {};
}

Source* MakeRowSource(StatementBuilder& builder, std::string_view alias,
                      std::span<const ResultColumn> columns, std::vector<ExpressionList> rows,
                      std::vector<Query*> subqueries, SlotIndex first_slot) {
  Source* source =
      builder.MakeSource(subqueries.empty() ? SourceKind::kValues : SourceKind::kSubqueries, alias);
  source->rows = std::move(rows);
  source->subqueries = std::move(subqueries);
  source->columns = builder.AddColumnSlots(alias, columns);
  source->extent = {first_slot, source->columns.end};
  for (const ExpressionList& row : source->rows) {
    for (SlotIndex slot = source->columns.begin; const Expression* value : row)
      builder.InheritCollation(slot++, *value);
  }
  return source;
}

std::string_view GetRelationAlias(const PgQuery__RangeVar& node) {
  return node.alias != nullptr ? node.alias->aliasname : node.relname;
}

}  // namespace tallydb::sql
