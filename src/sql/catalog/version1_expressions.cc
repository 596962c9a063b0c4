#include "sql/catalog/version1_expressions.h"

#include <re2/re2.h>

#include <algorithm>

#include "sql/parser/offloading.h"
#include "sql/parser/tree_walker.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

constexpr std::string_view kVersion1FunctionNames =
    " abs age array_append array_cat array_length array_lower array_ndims array_position"
    " array_prepend array_remove array_to_string array_upper ascii bit_length bool bpchar btrim"
    " cardinality cbrt ceil ceiling char char_length character_length chr clock_timestamp"
    " col_description concat concat_ws convert_from convert_to current_database current_schema"
    " current_schemas current_setting current_user currval date date_bin date_part date_trunc"
    " decode div encode exp extract float4 float8 floor format format_type gen_random_uuid"
    " get_byte has_schema_privilege has_sequence_privilege has_table_privilege hashtext"
    " hashtextextended initcap int2 int4 int8 interval isfinite json_array_length"
    " json_build_array json_build_object json_extract_path json_extract_path_text json_typeof"
    " jsonb_array_length jsonb_build_array jsonb_build_object jsonb_exists jsonb_extract_path"
    " jsonb_extract_path_text jsonb_set jsonb_strip_nulls jsonb_typeof justify_days"
    " justify_hours justify_interval lastval left length like_escape ln log log10 lower lpad"
    " ltrim make_date make_interval make_timestamp make_timestamptz md5 mod name nextval now"
    " num_nonnulls num_nulls numeric obj_description octet_length oid overlay pg_advisory_lock"
    " pg_advisory_lock_shared pg_advisory_unlock pg_advisory_unlock_all"
    " pg_advisory_unlock_shared pg_advisory_xact_lock pg_advisory_xact_lock_shared"
    " pg_backend_pid pg_blocking_pids pg_cancel_backend pg_encoding_to_char"
    " pg_function_is_visible pg_get_constraintdef pg_get_expr pg_get_function_arguments"
    " pg_get_function_result pg_get_indexdef pg_get_partkeydef pg_get_ruledef"
    " pg_get_serial_sequence pg_get_statisticsobjdef_columns pg_get_triggerdef pg_get_userbyid"
    " pg_get_viewdef pg_has_role pg_is_in_recovery pg_relation_is_publishable pg_sleep"
    " pg_table_is_visible pg_terminate_backend pg_try_advisory_lock pg_try_advisory_lock_shared"
    " pg_try_advisory_xact_lock pg_try_advisory_xact_lock_shared pg_type_is_visible pg_typeof pi"
    " position pow power quote_ident quote_literal quote_nullable random regclass regexp_match"
    " regexp_replace repeat replace reverse right round rpad rtrim scale session_user set_config"
    " setval sha256 sha512 shobj_description sign split_part sqrt starts_with"
    " statement_timestamp string_to_array strpos substr substring text timestamp timestamptz"
    " timezone to_char to_hex to_json to_jsonb to_regclass to_regnamespace to_regtype"
    " to_timestamp transaction_timestamp translate trim_scale trunc upper varchar version xid ";
constexpr std::string_view kVersion2TypeNames =
    " bit cidr inet refcursor regprocedure regrole time varbit xid8 ";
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

bool CanCallVersion2Overload(const PgQuery__FuncCall& call) {
  if (call.n_args == 0) return false;
  const std::string_view name = GetStringValue(*PARSE_LIST(call, funcname).back());
  const ParseNode* last = PARSE_LIST(call, args).back();
  if (last->node_case == PG_QUERY__NODE__NODE_TYPE_CAST) last = last->type_cast->arg;
  const bool names_utf8 = last->node_case == PG_QUERY__NODE__NODE_A_CONST &&
                          last->a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL &&
                          ConvertToLowercase(last->a_const->sval->sval).starts_with("utf");
  return (name == "to_timestamp" && call.n_args == 2) ||
         (name == "array_position" && call.n_args == 3) ||
         (name.starts_with("convert_") && !names_utf8);
}

bool IsVersion2Node(const ParseNode& node) {
  const auto contains_kind = [](ParseNodeList nodes, auto kind) {
    return std::ranges::count(nodes, kind, &ParseNode::node_case) != 0;
  };
  if (node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST)
    return ContainsLastName(kVersion2TypeNames, PARSE_LIST(*node.type_cast->type_name, names));
  if (node.node_case == PG_QUERY__NODE__NODE_A_INDIRECTION)
    return contains_kind(PARSE_LIST(*node.a_indirection, indirection), PG_QUERY__NODE__NODE_STRING);
  if (node.node_case == PG_QUERY__NODE__NODE_A_INDICES) return node.a_indices->is_slice;
  if (node.node_case == PG_QUERY__NODE__NODE_A_CONST)
    return node.a_const->val_case == PG_QUERY__A__CONST__VAL_BSVAL;
  if (node.node_case != PG_QUERY__NODE__NODE_FUNC_CALL) return false;
  const PgQuery__FuncCall& call = *node.func_call;
  return !ContainsLastName(kVersion1FunctionNames, PARSE_LIST(call, funcname)) ||
         call.func_variadic || CanCallVersion2Overload(call) ||
         contains_kind(PARSE_LIST(call, args), PG_QUERY__NODE__NODE_ROW_EXPR);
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

std::string FindVersion2Name(const ParseNode& expression) {
  const ParseNode* node =
      RunInlineIf(false, [&] { return FindParseNode(expression, IsVersion2Node); });
  if (node == nullptr) return "";
  if (node->node_case == PG_QUERY__NODE__NODE_A_INDIRECTION) return "a field selection";
  if (node->node_case == PG_QUERY__NODE__NODE_A_INDICES) return "an array slice";
  if (node->node_case == PG_QUERY__NODE__NODE_A_CONST) return "a bit string";
  const ParseNodeList parts = node->node_case == PG_QUERY__NODE__NODE_FUNC_CALL
                                  ? PARSE_LIST(*node->func_call, funcname)
                                  : PARSE_LIST(*node->type_cast->type_name, names);
  return std::string(GetStringValue(*parts.back()));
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
