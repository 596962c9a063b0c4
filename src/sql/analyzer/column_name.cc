#include "sql/analyzer/expression_analyzer.h"

namespace tallydb::sql {
namespace {

// A weak name, that of a type or of CASE, is used only if no operand has a strong one.
struct DerivedName {
  std::string_view text = "?column?";
  bool is_strong = false;
};

DerivedName DeriveName(const ParseNode& node);

DerivedName DeriveNameOr(const ParseNode* operand, std::string_view weak_name) {
  const DerivedName name = operand == nullptr ? DerivedName() : DeriveName(*operand);
  return name.is_strong ? name : DerivedName{weak_name};
}

DerivedName FindLastName(ParseNodeList fields) {
  DerivedName name;
  for (const ParseNode* field : fields) {
    if (field->node_case == PG_QUERY__NODE__NODE_STRING) name = {GetStringValue(*field), true};
  }
  return name;
}

DerivedName DeriveSubLinkName(const PgQuery__SubLink& link) {
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) return {"exists", true};
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK) return {"array", true};
  if (link.sub_link_type != PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK) return {};
  const PgQuery__SelectStmt* select = link.subselect->select_stmt;
  while (select->larg != nullptr) select = select->larg;
  if (select->n_target_list == 0) return {"column1", true};
  const PgQuery__ResTarget& target = *select->target_list[0]->res_target;
  return {*target.name != '\0' ? target.name : DeriveColumnName(*target.val), true};
}

DerivedName DeriveName(const ParseNode& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_COLUMN_REF:
      return FindLastName(PARSE_LIST(*node.column_ref, fields));
    case PG_QUERY__NODE__NODE_A_INDIRECTION: {
      const DerivedName field = FindLastName(PARSE_LIST(*node.a_indirection, indirection));
      return field.is_strong ? field : DeriveName(*node.a_indirection->arg);
    }
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return FindLastName(PARSE_LIST(*node.func_call, funcname));
    case PG_QUERY__NODE__NODE_A_EXPR:
      if (node.a_expr->kind == PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF) return {"nullif", true};
      return {};
    case PG_QUERY__NODE__NODE_TYPE_CAST:
      return DeriveNameOr(node.type_cast->arg,
                          FindLastName(PARSE_LIST(*node.type_cast->type_name, names)).text);
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
      return DeriveName(*node.collate_clause->arg);
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return DeriveSubLinkName(*node.sub_link);
    case PG_QUERY__NODE__NODE_CASE_EXPR:
      return DeriveNameOr(node.case_expr->defresult, "case");
    case PG_QUERY__NODE__NODE_A_ARRAY_EXPR:
      return {"array", true};
    case PG_QUERY__NODE__NODE_ROW_EXPR:
      return {"row", true};
    case PG_QUERY__NODE__NODE_COALESCE_EXPR:
      return {"coalesce", true};
    case PG_QUERY__NODE__NODE_GROUPING_FUNC:
      return {"grouping", true};
    case PG_QUERY__NODE__NODE_MIN_MAX_EXPR:
      return {node.min_max_expr->op == PG_QUERY__MIN_MAX_OP__IS_GREATEST ? "greatest" : "least",
              true};
    case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
      return {GetValueFunctionName(*node.sqlvalue_function), true};
    default:
      return {};
  }
}

}  // namespace

std::string_view DeriveColumnName(const ParseNode& node) { return DeriveName(node).text; }

std::string_view GetValueFunctionName(const PgQuery__SQLValueFunction& node) {
  switch (node.op) {
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_DATE:
      return "current_date";
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP_N:
      return "current_timestamp";
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP_N:
      return "localtimestamp";
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_ROLE:
      return "current_role";
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_USER:
      return "current_user";
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_USER:
      return "user";
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_SESSION_USER:
      return "session_user";
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_CATALOG:
      return "current_catalog";
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_SCHEMA:
      return "current_schema";
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIME:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIME_N:
      return "localtime";
    default:
      return "current_time";
  }
}

}  // namespace tallydb::sql
