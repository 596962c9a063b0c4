#include "sql/deparser/version1_text.h"

#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include <algorithm>
#include <deque>

#include "sql/analyzer/write_rules.h"
#include "sql/catalog/bound_text.h"
#include "sql/catalog/trigram_operators.h"
#include "sql/catalog/version1_expressions.h"
#include "sql/deparser/stored_expression.h"
#include "sql/functions/version1_functions.h"
#include "sql/names/object_names.h"
#include "sql/parser/offloading.h"
#include "sql/parser/tree_walker.h"
#include "sql/regex/version1_regex.h"

namespace tallydb::sql {
namespace {

// True if `~` has the same result with `pattern` in RE2 and in PostgreSQL, in every locale.
bool IsPortablePattern(std::string pattern) {
  if (!CompileVersion1Regex(pattern, /*ignores_case=*/false).IsOk() ||
      !CompileRegex(pattern, {}).IsOk())
    return false;
  static const RE2 kPortableEscape(R"(\\[dD[:punct:]])");
  static const RE2 kPortableItems(
      R"((?:[^\\\[\]{}]|\{(?:0|[1-9]\d*)(?:,(?:[1-9]\d*)?)?\}|\[(?:\^[^\\\[\]]|[^\\\[\]^])[^\\\[\]]*\])*)");
  RE2::GlobalReplace(&pattern, kPortableEscape, "a");
  absl::StrReplaceAll({{"(?:", "(a"}}, &pattern);
  return pattern.find("(?") == std::string::npos && RE2::FullMatch(pattern, kPortableItems);
}

bool IsPortableMatch(const PgQuery__AExpr& operation, std::string_view name) {
  if (operation.lexpr == nullptr) return true;  // The prefix operator `~` is no match.
  const ParseNode* pattern = operation.rexpr;
  if (pattern->node_case == PG_QUERY__NODE__NODE_TYPE_CAST &&
      GetStringValue(*PARSE_LIST(*pattern->type_cast->type_name, names).back()) == "text")
    pattern = pattern->type_cast->arg;
  // RE2 folds other letters: 'ſ' ~* 's'.
  return !name.ends_with('*') && operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP &&
         pattern->node_case == PG_QUERY__NODE__NODE_A_CONST &&
         pattern->a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL &&
         IsPortablePattern(pattern->a_const->sval->sval);
}

// The argument types distinguish a pattern from an offset.
Result<bool> HasPatternArgument(const Catalog& catalog, const Table* table, const ParseNode& call) {
  ASSIGN_OR_RETURN(const std::string text, StoredExpression(call).Format());
  AnalyzedStatement statement;
  StatementBuilder builder(statement, &catalog, /*text=*/{});
  const SlotRange slots = table ? builder.AddTableSlots(table->name, *table) : SlotRange();
  ASSIGN_OR_RETURN(
      const Expression* value,
      AnalyzeStoredExpression(builder, text, ConversionRules::kVersion2, table, slots));
  return FindVersion1Function(value->function) != nullptr;
}

// Returns the node of the unqualified name of a call or an operator, and otherwise null.
ParseNode* FindOperationName(const ParseNode& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL)
    return node.func_call->funcname[node.func_call->n_funcname - 1];
  if (node.node_case == PG_QUERY__NODE__NODE_SUB_LINK && node.sub_link->n_oper_name > 0)
    return node.sub_link->oper_name[node.sub_link->n_oper_name - 1];
  return node.node_case == PG_QUERY__NODE__NODE_A_EXPR ? node.a_expr->name[node.a_expr->n_name - 1]
                                                       : nullptr;
}

std::vector<const ParseNode*> ListOperations(const ParseNode& root) {
  std::vector<const ParseNode*> operations;
  VisitParseMessages(root.base, [&](const ProtobufCMessage& message) {
    if (message.descriptor != &pg_query__node__descriptor) return;
    if (const auto& node = reinterpret_cast<const ParseNode&>(message); FindOperationName(node))
      operations.push_back(&node);
  });
  return operations;
}

Result<std::string> RenameVersion1Operations(const Catalog& catalog, const Table* table,
                                             std::string_view text) {
  ASSIGN_OR_RETURN(const StoredExpression copy, StoredExpression::Parse(text));
  std::deque<std::string> new_names;
  for (const ParseNode* node : ListOperations(copy.GetNode())) {
    ParseNode& name_node = *FindOperationName(*node);
    const std::string_view name = GetStringValue(name_node);
    std::string new_name = GetVersion1FunctionName(name);
    if (new_name.empty()) continue;
    if (node->node_case == PG_QUERY__NODE__NODE_A_EXPR) {
      if (IsPortableMatch(*node->a_expr, name)) continue;
    } else {
      if (name == "substring") {
        ASSIGN_OR_RETURN(const bool has_pattern, HasPatternArgument(catalog, table, *node));
        if (!has_pattern) continue;
      }
      node->func_call->funcformat = PG_QUERY__COERCION_FORM__COERCE_EXPLICIT_CALL;
    }
    name_node.string->sval = new_names.emplace_back(std::move(new_name)).data();
  }
  return new_names.empty() ? std::string(text) : copy.Format();
}

}  // namespace

std::string ExpandVersion1Prefix(const Catalog& catalog, const Table* table,
                                 std::string_view text) {
  if (!text.starts_with(kVersion1Prefix)) return std::string(text);
  text.remove_prefix(kVersion1Prefix.size());
  if (!catalog.GetDatabase().has_version1_expressions) return std::string(text);
  Result<std::string> renamed =
      RunInlineIf(false, [&] { return RenameVersion1Operations(catalog, table, text); });
  // No such function exists, so a restore fails instead of changing the meaning.
  return renamed.IsOk() ? *std::move(renamed) : fmt::format("tallydb_version1({})", text);
}

bool AreChecksEqual(const Catalog& catalog, const Table& table, const CheckConstraint& left,
                    const CheckConstraint& right) {
  return left.conversion_rules == right.conversion_rules &&
         AreStoredExpressionsEqual(ExpandVersion1Prefix(catalog, &table, left.expression),
                                   ExpandVersion1Prefix(catalog, &table, right.expression));
}

}  // namespace tallydb::sql
