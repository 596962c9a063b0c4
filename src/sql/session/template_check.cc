#include "sql/session/template_check.h"

#include <algorithm>
#include <cstring>

#include "base/fiber.h"
#include "sql/parser/option_list.h"

namespace tallydb::sql {
namespace {

template <typename T>
const T& GetMessageField(const void* message, size_t offset) {
  return *reinterpret_cast<const T*>(static_cast<const char*>(message) + offset);
}

// Walks both trees at once, through the reflection data of protobuf-c.
class TemplateComparison {
 public:
  explicit TemplateComparison(std::span<const Literal> literals) : literals_(literals) {}

  bool CompareMessages(const ProtobufCMessage* actual, const ProtobufCMessage* expected) {
    if (actual == nullptr || expected == nullptr) return actual == expected;
    if (IsStackNearlyFull()) return false;
    if (actual->descriptor != &pg_query__node__descriptor) return CompareFields(*actual, *expected);
    const auto& node = *reinterpret_cast<const ParseNode*>(actual);
    const auto& expected_node = *reinterpret_cast<const ParseNode*>(expected);
    if (expected_node.node_case == PG_QUERY__NODE__NODE_A_CONST) {
      ++constant_count_;
      if (node.node_case != PG_QUERY__NODE__NODE_A_CONST)
        return CompareParameter(node, expected_node);
    }
    return !ResolvesStringTwice(node) && node.node_case == expected_node.node_case &&
           (node.node_case == PG_QUERY__NODE__NODE__NOT_SET ||
            CompareMessages(
                GetMessageField<ProtobufCMessage*>(&node, offsetof(ParseNode, alias)),
                GetMessageField<ProtobufCMessage*>(&expected_node, offsetof(ParseNode, alias))));
  }

 private:
  // The grammar merges a minus sign with a number, but not with a parameter.
  bool CompareParameter(const ParseNode& node, const ParseNode& constant) {
    const ParseNode* operand = &node;
    bool is_negated = false;
    for (; operand->node_case == PG_QUERY__NODE__NODE_A_EXPR && operand->a_expr->lexpr == nullptr &&
           GetStringValue(*operand->a_expr->name[0]) == "-";
         operand = operand->a_expr->rexpr) {
      is_negated = !is_negated;
    }
    const Literal* literal = FindLiteral(*operand);
    const Result<std::string> expected_text = GetConstantText(constant);
    if (literal == nullptr || !expected_text.IsOk()) return false;
    ++parameter_count_;
    if (constant.a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL) {
      return literal->type == TypeId::kUnknown && !is_negated &&
             literal->Unescape() == *expected_text;
    }
    if (constant.a_const->val_case == PG_QUERY__A__CONST__VAL_IVAL) {
      return literal->type == TypeId::kInt4 &&
             constant.a_const->ival->ival == (is_negated ? -literal->integer : literal->integer);
    }
    std::string text(literal->text);
    if (is_negated) text = text.starts_with('-') ? text.substr(1) : '-' + text;
    return literal->type != TypeId::kUnknown && text == *expected_text;
  }

  const Literal* FindLiteral(const ParseNode& node) const {
    if (node.node_case != PG_QUERY__NODE__NODE_PARAM_REF) return nullptr;
    const auto index = static_cast<size_t>(node.param_ref->number - 1);
    return index < literals_.size() ? &literals_[index] : nullptr;
  }

  bool HasStringParameter(const ParseNode* node) const {
    if (node->node_case == PG_QUERY__NODE__NODE_ROW_EXPR) {
      return std::ranges::any_of(PARSE_LIST(*node->row_expr, args),
                                 [&](const ParseNode* field) { return HasStringParameter(field); });
    }
    const Literal* literal = FindLiteral(*node);
    return literal != nullptr && literal->type == TypeId::kUnknown;
  }

  // A string gets a type for each comparison of BETWEEN or IN, but a parameter has only one.
  bool ResolvesStringTwice(const ParseNode& node) const {
    if (node.node_case != PG_QUERY__NODE__NODE_A_EXPR) return false;
    const PgQuery__AExpr& expression = *node.a_expr;
    return expression.lexpr != nullptr && expression.rexpr != nullptr &&
           expression.rexpr->node_case == PG_QUERY__NODE__NODE_LIST &&
           HasStringParameter(expression.lexpr);
  }

  // A constant key is a column number, which a parameter is not. And the analyzer identifies a key
  // with an equal expression of the select list, but two literals become different parameters.
  bool CompareKey(const ParseNode& key, const ParseNode& expected_key,
                  bool& has_key_with_constant) {
    const size_t constant_count = constant_count_;
    if (!CompareMessages(&key.base, &expected_key.base)) return false;
    const auto get_kind = [](const ParseNode& node) {
      return node.node_case == PG_QUERY__NODE__NODE_SORT_BY ? node.sort_by->node->node_case
                                                            : node.node_case;
    };
    if (get_kind(expected_key) == PG_QUERY__NODE__NODE_A_CONST)
      return get_kind(key) == PG_QUERY__NODE__NODE_A_CONST;
    has_key_with_constant |= constant_count_ > constant_count;
    return true;
  }

  bool CompareFields(const ProtobufCMessage& actual, const ProtobufCMessage& expected) {
    const bool is_select = actual.descriptor == &pg_query__select_stmt__descriptor;
    bool has_key_with_constant = false;
    bool has_parameter_in_output = false;
    for (const ProtobufCFieldDescriptor& field :
         std::span(actual.descriptor->fields, actual.descriptor->n_fields)) {
      if (field.label != PROTOBUF_C_LABEL_REPEATED) {
        if (!CompareSingleField(field, actual, expected)) return false;
        continue;
      }
      const size_t count = GetMessageField<size_t>(&actual, field.quantifier_offset);
      if (count != GetMessageField<size_t>(&expected, field.quantifier_offset)) return false;
      if (count > 0 && field.descriptor != &pg_query__node__descriptor) return false;
      const std::string_view name = field.name;
      const bool is_key_list = is_select && (name == "sort_clause" || name == "group_clause" ||
                                             name == "distinct_clause");
      const size_t parameter_count = parameter_count_;
      for (size_t i = 0; i < count; ++i) {
        const ParseNode& item = *GetMessageField<ParseNode**>(&actual, field.offset)[i];
        const ParseNode& expected_item = *GetMessageField<ParseNode**>(&expected, field.offset)[i];
        if (is_key_list ? !CompareKey(item, expected_item, has_key_with_constant)
                        : !CompareMessages(&item.base, &expected_item.base))
          return false;
      }
      if (is_key_list || name == "target_list")
        has_parameter_in_output |= parameter_count_ > parameter_count;
    }
    return !has_key_with_constant || !has_parameter_in_output;
  }

  bool CompareSingleField(const ProtobufCFieldDescriptor& field, const ProtobufCMessage& actual,
                          const ProtobufCMessage& expected) {
    if ((field.flags & PROTOBUF_C_FIELD_FLAG_ONEOF) != 0) {
      const auto selected_id = GetMessageField<uint32_t>(&actual, field.quantifier_offset);
      if (selected_id != GetMessageField<uint32_t>(&expected, field.quantifier_offset))
        return false;
      if (selected_id != field.id) return true;
    }
    switch (field.type) {
      case PROTOBUF_C_TYPE_MESSAGE:
        return CompareMessages(GetMessageField<ProtobufCMessage*>(&actual, field.offset),
                               GetMessageField<ProtobufCMessage*>(&expected, field.offset));
      case PROTOBUF_C_TYPE_STRING:
        return std::strcmp(GetMessageField<char*>(&actual, field.offset),
                           GetMessageField<char*>(&expected, field.offset)) == 0;
      case PROTOBUF_C_TYPE_INT32:
      case PROTOBUF_C_TYPE_UINT32:
      case PROTOBUF_C_TYPE_BOOL:
      case PROTOBUF_C_TYPE_ENUM:
        return GetMessageField<int32_t>(&actual, field.offset) ==
                   GetMessageField<int32_t>(&expected, field.offset) ||
               std::string_view(field.name) == "location";
      default:
        return false;  // No query has such a field.
    }
  }

  const std::span<const Literal> literals_;
  size_t constant_count_ = 0;   // In the original tree so far.
  size_t parameter_count_ = 0;  // In the template so far.
};

bool IsPlainArgument(const ParseNode* argument) {
  if (argument->node_case == PG_QUERY__NODE__NODE_A_EXPR && argument->a_expr->lexpr == nullptr)
    argument = argument->a_expr->rexpr;
  return argument->node_case == PG_QUERY__NODE__NODE_PARAM_REF ||
         argument->node_case == PG_QUERY__NODE__NODE_A_CONST;
}

}  // namespace

bool IsTemplateEquivalent(const StatementTemplate& statement, const ParseNode& parameterized,
                          const ParseNode& original) {
  // EXECUTE has no plan that could tell whether a parameter differs from its literal.
  if (parameterized.node_case == PG_QUERY__NODE__NODE_EXECUTE_STMT &&
      !std::ranges::all_of(PARSE_LIST(*parameterized.execute_stmt, params), IsPlainArgument))
    return false;
  return TemplateComparison(statement.literals)
      .CompareMessages(&parameterized.base, &original.base);
}

}  // namespace tallydb::sql
