#include "sql/catalog/version1_expressions.h"

#include <re2/re2.h>

#include <algorithm>

#include "sql/parser/offloading.h"
#include "sql/parser/tree_walker.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

// Functions and operators whose results have changed.
constexpr std::string_view kChangedFunctionNames =
    " hashtext hashtextextended initcap lower regexp_match regexp_replace upper"
    " ~ ~* !~ !~* ~~* !~~* ";

bool ContainsLastName(std::string_view names, ParseNodeList parts) {
  return names.find(fmt::format(" {} ", GetStringValue(*parts.back()))) != std::string_view::npos;
}

const ParseNode* FindParseNode(const ParseNode& root, bool (*is_match)(const ParseNode&)) {
  const ParseNode* match = nullptr;
  VisitParseMessages(root.base, [&](const ProtobufCMessage& message) {
    if (message.descriptor != &pg_query__node__descriptor) return;
    if (const auto& node = reinterpret_cast<const ParseNode&>(message); is_match(node))
      match = &node;
  });
  return match;
}

// The parse tree has no types, so only an integer constant is known not to be a pattern.
bool CanBePatternSubstring(const PgQuery__FuncCall& call) {
  if (!ContainsLastName(" substring ", PARSE_LIST(call, funcname)) || call.n_args < 2) return false;
  const ParseNode& argument = *call.args[1];
  return argument.node_case != PG_QUERY__NODE__NODE_A_CONST ||
         argument.a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL;
}

bool HasChangedResult(const ParseNode& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return ContainsLastName(kChangedFunctionNames, PARSE_LIST(*node.func_call, funcname)) ||
             CanBePatternSubstring(*node.func_call);
    case PG_QUERY__NODE__NODE_A_EXPR:
      return ContainsLastName(kChangedFunctionNames, PARSE_LIST(*node.a_expr, name));
    case PG_QUERY__NODE__NODE_TYPE_CAST:
      return node.type_cast->type_name->n_typmods != 0 &&
             ContainsLastName(" interval ", PARSE_LIST(*node.type_cast->type_name, names));
    case PG_QUERY__NODE__NODE_ROW_EXPR:       // In BETWEEN and IS NULL.
    case PG_QUERY__NODE__NODE_A_INDIRECTION:  // A jsonb subscript.
      return true;
    default:
      return false;
  }
}

// The letter case of a column follows lc_ctype, so it needs no kVersion1Prefix.
bool NeedsVersion1Prefix(const ParseNode& node) {
  const auto is_column = [](const ParseNode* operand) {
    return operand != nullptr && operand->node_case == PG_QUERY__NODE__NODE_COLUMN_REF;
  };
  if (node.node_case == PG_QUERY__NODE__NODE_A_EXPR) {
    return HasChangedResult(node) &&
           !(ContainsLastName(" ~~* !~~* ", PARSE_LIST(*node.a_expr, name)) &&
             is_column(node.a_expr->lexpr));
  }
  if (node.node_case != PG_QUERY__NODE__NODE_FUNC_CALL) return false;
  const PgQuery__FuncCall& call = *node.func_call;
  return HasChangedResult(node) &&
         !(ContainsLastName(" initcap lower upper ", PARSE_LIST(call, funcname)) &&
           call.n_args == 1 && is_column(call.args[0]));
}

void AddVersion1PrefixIfNeeded(std::string& text) {
  if (text.empty() || text.starts_with(kVersion1Prefix)) return;
  const auto tree = ParseTree::ParseExpression(text);
  if (!tree.IsOk() || RunInlineIf(text.size() <= kMaximumInlineSizeBytes, [&] {
        return FindParseNode((*tree)->GetExpression(), NeedsVersion1Prefix) != nullptr;
      })) {
    text.insert(0, kVersion1Prefix);
  }
}

}  // namespace

void ConvertVersion1Table(Table& table) {
  // Release 0.1.0 bound the sequence of a default through any casts, as in nextval('s'::text).
  static const RE2 kCastSequenceName(
      R"(\bnextval\((E?'[^']+'(?:'[^']*')*)(?:::[\w."]+(?:\(\d+\))?)+\))");
  for (Column& column : table.columns) {
    RE2::GlobalReplace(&column.default_expression, kCastSequenceName, R"(nextval(\1::regclass))");
    AddVersion1PrefixIfNeeded(column.default_expression);
  }
  for (CheckConstraint& check : table.checks) AddVersion1PrefixIfNeeded(check.expression);
  for (Index& index : table.indexes) AddVersion1PrefixIfNeeded(index.predicate);
}

bool HasOutdatedEntries(const Index& index) {
  if (index.predicate.starts_with(kVersion1Prefix)) return true;
  if (index.has_version2_entries || index.predicate.empty()) return false;
  const auto tree = ParseTree::ParseExpression(index.predicate);
  return !tree.IsOk() || RunInlineIf(index.predicate.size() <= kMaximumInlineSizeBytes, [&] {
    return FindParseNode((*tree)->GetExpression(), HasChangedResult) != nullptr;
  });
}

}  // namespace tallydb::sql
