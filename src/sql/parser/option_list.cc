#include "sql/parser/option_list.h"

#include <set>
#include <vector>

#include "sql/types/text_format.h"

namespace tallydb::sql {

Result<std::string> GetConstantText(const ParseNode& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_STRING:
      return node.string->sval;
    case PG_QUERY__NODE__NODE_INTEGER:
      return std::to_string(node.integer->ival);
    case PG_QUERY__NODE__NODE_FLOAT:
      return node.float_->fval;
    case PG_QUERY__NODE__NODE_BOOLEAN:
      return node.boolean->boolval ? "true" : "false";
    case PG_QUERY__NODE__NODE_A_CONST: {
      const PgQuery__AConst& constant = *node.a_const;
      if (constant.val_case == PG_QUERY__A__CONST__VAL_SVAL) return constant.sval->sval;
      if (constant.val_case == PG_QUERY__A__CONST__VAL_FVAL) return constant.fval->fval;
      if (constant.val_case == PG_QUERY__A__CONST__VAL_IVAL) {
        return std::to_string(constant.ival->ival);
      }
      break;
    }
    default:
      break;
  }
  return MakeUnsupportedError(fmt::format("a value of kind {}", GetNodeTypeName(node)));
}

Result<std::string> GetOptionText(const PgQuery__DefElem& option) {
  if (option.arg == nullptr)
    return MakeError(StatusCode::kSyntaxError, "{} requires a parameter", option.defname);
  if (option.arg->node_case != PG_QUERY__NODE__NODE_TYPE_NAME) return GetConstantText(*option.arg);
  // The grammar reads a bare word as the name of a type.
  std::vector<std::string_view> parts;
  for (const ParseNode* part : PARSE_LIST(*option.arg->type_name, names))
    parts.push_back(GetStringValue(*part));
  return fmt::to_string(fmt::join(parts, "."));
}

Result<int64_t> GetOptionInteger(const PgQuery__DefElem& option) {
  ASSIGN_OR_RETURN(const std::string text, GetOptionText(option));
  EvaluationContext context;
  Value value;
  RETURN_IF_ERROR(ParseText(context, {TypeId::kInt8}, text, value));
  return value.GetInteger();
}

Result<bool> GetOptionBoolean(const PgQuery__DefElem& option) {
  if (option.arg == nullptr) return true;
  ASSIGN_OR_RETURN(const std::string text, GetOptionText(option));
  EvaluationContext context;
  Value value;
  if (ParseText(context, {TypeId::kBool}, text, value).IsOk()) return value.GetBool();
  return MakeError(StatusCode::kSyntaxError, "{} requires a Boolean value", option.defname);
}

Status CheckOptionsAreDistinct(ParseNodeList options) {
  std::set<std::string_view> names;
  for (const ParseNode* option : options) {
    if (!names.insert(option->def_elem->defname).second) {
      return MakeError(StatusCode::kSyntaxError, "conflicting or redundant options: {}",
                       option->def_elem->defname);
    }
  }
  return MakeOkStatus();
}

}  // namespace tallydb::sql
