#include "sql/deparser/restorable_text.h"

#include <algorithm>
#include <deque>
#include <set>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/query_analyzer.h"
#include "sql/catalog/bound_text.h"
#include "sql/deparser/stored_expression.h"
#include "sql/names/name_resolver.h"
#include "sql/names/object_names.h"
#include "sql/names/routine_names.h"
#include "sql/parser/offloading.h"
#include "sql/parser/tree_walker.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

// Returns null unless `oid` is a routine that shares its name with another.
const Routine* FindOverloadedRoutine(const Catalog& catalog, Oid oid) {
  const Routine* routine = catalog.FindRoutine(oid);
  return routine != nullptr && catalog.FindRoutines(routine->schema_id, routine->name).size() > 1
             ? routine
             : nullptr;
}

// Owns the nodes that it adds to calls.
class ArgumentCaster {
 public:
  explicit ArgumentCaster(const Catalog& catalog) : catalog_(catalog) {}

  void CastArguments(PgQuery__FuncCall& call) {
    const Routine* routine = FindOverloadedRoutine(
        catalog_,
        FindBoundOid(bound_catalog_, QualifiedName::FromParts(PARSE_LIST(call, funcname))));
    if (routine == nullptr) return;
    size_t index = 0;
    for (const RoutineParameter& parameter : routine->parameters) {
      if (!parameter.IsInput()) continue;
      if (parameter.type.pseudo_type == PseudoType::kNone && IsStorableType(parameter.type.type))
        CastArgument(call, index, parameter);
      ++index;
    }
  }

 private:
  void CastArgument(PgQuery__FuncCall& call, size_t index, const RoutineParameter& parameter) {
    const Type& type = parameter.type.type;
    for (const ParseNode* argument : PARSE_LIST(call, args)) {
      if (IsNamedArgument(*argument) && argument->named_arg_expr->name == parameter.name)
        return AddCast(argument->named_arg_expr->arg, type);
    }
    if (index >= call.n_args || IsNamedArgument(*call.args[index])) return;
    if (parameter.mode != ParameterMode::kVariadic || call.func_variadic)
      return AddCast(call.args[index], type);
    if (ParseNode* cast = MakeEmptyArrayCast(type)) {
      PgQuery__AArrayExpr& array = *cast->type_cast->arg->a_array_expr;
      array.elements =
          element_lists_.emplace_back(call.args + index, call.args + call.n_args).data();
      array.n_elements = std::exchange(call.n_args, index + 1) - index;
      call.args[index] = cast;
      call.func_variadic = true;
    }
  }

  static bool IsNamedArgument(const ParseNode& node) {
    return node.node_case == PG_QUERY__NODE__NODE_NAMED_ARG_EXPR;
  }

  void AddCast(ParseNode*& argument, const Type& type) {
    if (argument->node_case == PG_QUERY__NODE__NODE_TYPE_CAST) {
      const auto cast_type = ResolveSignatureType(bound_catalog_, *argument->type_cast->type_name);
      if (cast_type.IsOk() && cast_type->GetOid() == GetTypeOid(type)) return;
    }
    if (ParseNode* cast = MakeEmptyArrayCast(type))
      cast->type_cast->arg = std::exchange(argument, cast);
  }

  // Returns null if the parser fails.
  ParseNode* MakeEmptyArrayCast(const Type& type) {
    const auto tree = ParseTree::ParseExpression("ARRAY[]::" + FormatTypeReference(catalog_, type));
    if (!tree.IsOk()) return nullptr;
    return const_cast<ParseNode*>(&casts_.emplace_back((*tree)->GetExpression()).GetNode());
  }

  const Catalog& catalog_;
  const Catalog bound_catalog_ = catalog_.CopyForStoredDefinitions();
  std::deque<StoredExpression> casts_;
  std::deque<std::vector<ParseNode*>> element_lists_;
};

Result<std::string> RewriteOverloadedCalls(const Catalog& catalog, const std::string& text,
                                           bool is_query) {
  ASSIGN_OR_RETURN(const auto tree,
                   is_query ? ParseTree::Parse(text) : ParseTree::ParseExpression(text));
  const StoredExpression copy(is_query ? tree->GetStatement(0) : tree->GetExpression());
  std::vector<PgQuery__FuncCall*> calls;
  VisitParseMessages(copy.GetNode().base, [&](const ProtobufCMessage& message) {
    if (message.descriptor == &pg_query__func_call__descriptor)
      calls.push_back(
          reinterpret_cast<PgQuery__FuncCall*>(const_cast<ProtobufCMessage*>(&message)));
  });
  ArgumentCaster caster(catalog);
  for (PgQuery__FuncCall* call : calls) caster.CastArguments(*call);
  return copy.Format();
}

using OutputNames = std::vector<std::string>;

std::string JoinOutputNames(OutputNames names) {
  for (std::string& name : names) name = QuoteIdentifier(name);
  return fmt::format("{}", fmt::join(names, ", "));
}

// Returns the parts of a target that is a column reference or an indirection.
ParseNodeList GetTargetFields(const ParseNode& target) {
  const ParseNode& value = *target.res_target->val;
  ParseNodeList fields;
  if (value.node_case == PG_QUERY__NODE__NODE_COLUMN_REF)
    fields = PARSE_LIST(*value.column_ref, fields);
  if (value.node_case == PG_QUERY__NODE__NODE_A_INDIRECTION)
    fields = PARSE_LIST(*value.a_indirection, indirection);
  return fields;
}

// True for *, table.* and (value).*.
bool IsExpandedTarget(const ParseNode* target) {
  const ParseNodeList fields = GetTargetFields(*target);
  return !fields.empty() && fields.back()->node_case == PG_QUERY__NODE__NODE_A_STAR;
}

// Returns the operand of a set operation that names its outputs, or `select` itself.
const PgQuery__SelectStmt& GetNamingSelect(const PgQuery__SelectStmt* select) {
  while (select->larg != nullptr) select = select->larg;
  return *select;
}

Result<OutputNames> ListViewOutputNames(const Catalog& catalog, const Table& view,
                                        const ParseNode& query) {
  OutputNames names;
  const ParseNodeList targets = PARSE_LIST(GetNamingSelect(query.select_stmt), target_list);
  if (!targets.empty() && std::ranges::none_of(targets, IsExpandedTarget)) {
    for (const ParseNode* node : targets) {
      const PgQuery__ResTarget& target = *node->res_target;
      names.emplace_back(*target.name != '\0' ? target.name : DeriveColumnName(*target.val));
    }
    return names;
  }
  AnalyzedStatement statement;
  RETURN_IF_ERROR(AnalyzeStoredView(catalog, view, query, statement));
  for (const ResultColumn& column : statement.description.result_columns)
    names.push_back(column.name);
  return names;
}

// Returns the empty string unless `node` is an unqualified column name.
std::string_view GetUnqualifiedColumnName(const ParseNode& node) {
  return node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF && node.column_ref->n_fields == 1
             ? GetStringValue(*node.column_ref->fields[0])
             : std::string_view();
}

// Appends the keys in `nodes`, a list of ORDER BY or DISTINCT ON, that can name an output.
void AppendNamedKeys(ParseNodeList nodes, std::vector<const ParseNode*>& keys) {
  for (const ParseNode* node : nodes) {
    if (node->node_case == PG_QUERY__NODE__NODE_SORT_BY) node = node->sort_by->node;
    if (!GetUnqualifiedColumnName(*node).empty()) keys.push_back(node);
  }
}

// True if GROUP BY can refer to `target` by `name`. It prefers an input column of that name.
bool CanGroupByOutputName(const PgQuery__SelectStmt& select, const PgQuery__ResTarget& target,
                          std::string_view name) {
  if (GetUnqualifiedColumnName(*target.val) == name) return false;
  bool has_name = false;
  for (const ParseNode* key : PARSE_LIST(select, group_clause)) {
    VisitParseMessages(key->base, [&](const ProtobufCMessage& message) {
      has_name |= message.descriptor == &pg_query__node__descriptor &&
                  GetUnqualifiedColumnName(reinterpret_cast<const ParseNode&>(message)) == name;
    });
  }
  return has_name;
}

// Returns null unless FROM consists of one relation, as in every updatable view.
const PgQuery__RangeVar* FindOnlyFromRelation(const PgQuery__SelectStmt& select) {
  return select.n_from_clause == 1 &&
                 select.from_clause[0]->node_case == PG_QUERY__NODE__NODE_RANGE_VAR
             ? select.from_clause[0]->range_var
             : nullptr;
}

// Renames the outputs with AS. Fails where that can change what another clause refers to.
Result<std::string> RenameViewOutputs(const ParseNode& query, const OutputNames& old_names,
                                      OutputNames new_names) {
  const Status error = MakeUnsupportedError("renaming the outputs of this query");
  const StoredExpression copy(query);
  const PgQuery__SelectStmt& select = GetNamingSelect(copy.GetNode().select_stmt);
  const ParseNodeList targets = PARSE_LIST(select, target_list);
  if (targets.size() != new_names.size() || std::ranges::any_of(targets, IsExpandedTarget))
    return error;
  for (size_t index = 0; index < targets.size(); ++index) {
    if (old_names[index] == new_names[index]) continue;
    if (CanGroupByOutputName(select, *targets[index]->res_target, old_names[index])) return error;
    targets[index]->res_target->name = new_names[index].data();
  }
  std::vector<const ParseNode*> keys;
  for (const auto* level = copy.GetNode().select_stmt; level != nullptr; level = level->larg) {
    AppendNamedKeys(PARSE_LIST(*level, sort_clause), keys);
    AppendNamedKeys(PARSE_LIST(*level, distinct_clause), keys);
  }
  const PgQuery__RangeVar* relation = FindOnlyFromRelation(*copy.GetNode().select_stmt);
  std::deque<StoredExpression> qualified_keys;
  for (const ParseNode* key : keys) {
    char*& name = key->column_ref->fields[0]->string->sval;
    if (const auto output = std::ranges::find(old_names, name); output != old_names.end()) {
      name = new_names[output - old_names.begin()].data();
    } else if (std::ranges::count(new_names, name) > 0) {
      if (relation == nullptr || relation->alias == nullptr ||
          std::string_view(name) == relation->alias->aliasname)
        return error;
      ASSIGN_OR_RETURN(const auto tree, ParseTree::ParseExpression(fmt::format(
                                            "{}.{}", QuoteIdentifier(relation->alias->aliasname),
                                            QuoteIdentifier(name))));
      *key->column_ref = *qualified_keys.emplace_back(tree->GetExpression()).GetNode().column_ref;
    }
  }
  return copy.Format();
}

// Returns the number of columns of `target`, a star of `query`. Fails if two have the same name.
Result<size_t> CountStarColumns(const Catalog& catalog, const Table& view, const ParseNode& query,
                                const ParseNode& target) {
  const StoredExpression copy(query);
  PgQuery__SelectStmt& select = *copy.GetNode().select_stmt;
  select.target_list[0] = const_cast<ParseNode*>(&target);
  select.n_target_list = 1;
  select.n_sort_clause = select.n_distinct_clause = select.n_group_clause = 0;
  select.having_clause = nullptr;
  ASSIGN_OR_RETURN(const OutputNames names, ListViewOutputNames(catalog, view, copy.GetNode()));
  if (std::set(names.begin(), names.end()).size() < names.size())
    return MakeUnsupportedError("expanding a star with ambiguous column names");
  return names.size();
}

// As RenameViewOutputs, after replacing each star of a query of one relation with its columns.
Result<std::string> RenameExpandedOutputs(const Catalog& catalog, const Table& view,
                                          const ParseNode& query, OutputNames old_names,
                                          const OutputNames& new_names) {
  if (FindOnlyFromRelation(*query.select_stmt) == nullptr)
    return RenameViewOutputs(query, old_names, new_names);
  std::deque<StoredExpression> target_copies;
  std::deque<PgQuery__String> field_names;
  std::vector<ParseNode*> expanded_targets;
  for (const ParseNode* target : PARSE_LIST(*query.select_stmt, target_list)) {
    if (!IsExpandedTarget(target)) {
      expanded_targets.push_back(const_cast<ParseNode*>(target));
      continue;
    }
    ASSIGN_OR_RETURN(const size_t column_count, CountStarColumns(catalog, view, query, *target));
    for (size_t index = 0; index < column_count; ++index) {
      auto& column = const_cast<ParseNode&>(target_copies.emplace_back(*target).GetNode());
      auto& field = const_cast<ParseNode&>(*GetTargetFields(column).back());
      field.node_case = PG_QUERY__NODE__NODE_STRING;
      field.string = &field_names.emplace_back();
      pg_query__string__init(field.string);
      field.string->sval = old_names[expanded_targets.size()].data();
      column.res_target->name = const_cast<char*>(protobuf_c_empty_string);  // A star ignores AS.
      expanded_targets.push_back(&column);
    }
  }
  const StoredExpression copy(query);
  copy.GetNode().select_stmt->target_list = expanded_targets.data();
  copy.GetNode().select_stmt->n_target_list = expanded_targets.size();
  return RenameViewOutputs(copy.GetNode(), old_names, new_names);
}

// Returns `query` with `names` as its outputs, and without an enclosing query.
Result<std::string> NameViewOutputs(const Catalog& catalog, const Table& view,
                                    const std::string& query, const OutputNames& names) {
  ASSIGN_OR_RETURN(const auto tree, ParseTree::Parse(query));
  ASSIGN_OR_RETURN(const OutputNames old_names,
                   ListViewOutputNames(catalog, view, tree->GetStatement(0)));
  if (old_names == names) return query;
  return RenameExpandedOutputs(catalog, view, tree->GetStatement(0), old_names, names);
}

}  // namespace

std::string CastOverloadedArguments(const Catalog& catalog, std::string text, bool is_query) {
  if (std::ranges::none_of(ListBoundReferences(text),
                           [&](Oid oid) { return FindOverloadedRoutine(catalog, oid) != nullptr; }))
    return text;
  auto rewritten =
      RunInlineIf(false, [&] { return RewriteOverloadedCalls(catalog, text, is_query); });
  return rewritten.IsOk() ? *std::move(rewritten) : text;
}

std::string ApplyViewColumnNames(const Catalog& catalog, const Table& view, std::string query) {
  OutputNames names;
  for (const Column& column : view.columns) names.push_back(column.name);
  if (names.empty()) return query;
  auto renamed = RunInlineIf(false, [&] { return NameViewOutputs(catalog, view, query, names); });
  if (renamed.IsOk()) return *std::move(renamed);
  return fmt::format("SELECT {0} FROM ({1}) {2}({0})", JoinOutputNames(names), query,
                     QuoteIdentifier(view.name));
}

}  // namespace tallydb::sql
