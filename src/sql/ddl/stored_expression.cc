#include "sql/ddl/stored_expression.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstddef>

#include "sql/parser/tree_walker.h"
#include "sql/system/object_names.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

std::string PackNode(const ParseNode& node) {
  std::string bytes(protobuf_c_message_get_packed_size(&node.base), '\0');
  protobuf_c_message_pack(&node.base, reinterpret_cast<uint8_t*>(bytes.data()));
  return bytes;
}

// Returns the string constant that is the argument of a nextval call, or nullptr.
PgQuery__String* FindSequenceArgument(const PgQuery__FuncCall& call) {
  if (GetStringValue(*call.funcname[call.n_funcname - 1]) != "nextval" || call.n_args != 1) {
    return nullptr;
  }
  const ParseNode* argument = call.args[0];
  while (argument->node_case == PG_QUERY__NODE__NODE_TYPE_CAST) argument = argument->type_cast->arg;
  const bool is_string = argument->node_case == PG_QUERY__NODE__NODE_A_CONST &&
                         argument->a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL;
  return is_string ? argument->a_const->sval : nullptr;
}

bool IsOperatorNode(const ParseNode& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_A_CONST) {  // The sign of a number is an operator.
    const PgQuery__AConst& constant = *node.a_const;
    return (constant.val_case == PG_QUERY__A__CONST__VAL_IVAL && constant.ival->ival < 0) ||
           (constant.val_case == PG_QUERY__A__CONST__VAL_FVAL && *constant.fval->fval == '-');
  }
  return node.node_case == PG_QUERY__NODE__NODE_A_EXPR ||
         node.node_case == PG_QUERY__NODE__NODE_BOOL_EXPR ||
         node.node_case == PG_QUERY__NODE__NODE_NULL_TEST ||
         node.node_case == PG_QUERY__NODE__NODE_BOOLEAN_TEST ||
         node.node_case == PG_QUERY__NODE__NODE_COLLATE_CLAUSE;
}

}  // namespace

StoredExpression::StoredExpression(const ParseNode& expression,
                                   const std::map<int, std::string>& resolved_literals) {
  ProtobufCAllocator allocator = MakeArenaAllocator(arena_);
  const std::string bytes = PackNode(expression);
  root_ = reinterpret_cast<ParseNode*>(
      protobuf_c_message_unpack(&pg_query__node__descriptor, &allocator, bytes.size(),
                                reinterpret_cast<const uint8_t*>(bytes.data())));
  CHECK(root_ != nullptr, "cannot unpack a packed expression: size_bytes={}", bytes.size());
  NormalizeMessages(root_->base, [&](ProtobufCMessage& message) {
    if (message.descriptor != &pg_query__node__descriptor) return;
    auto& node = reinterpret_cast<ParseNode&>(message);
    if (node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF) {
      PgQuery__ColumnRef& reference = *node.column_ref;
      reference.fields += std::exchange(reference.n_fields, 1) - 1;
      if (reference.fields[0]->node_case == PG_QUERY__NODE__NODE_STRING) {
        column_names_.push_back(reference.fields[0]->string);
      }
    } else if (node.node_case == PG_QUERY__NODE__NODE_A_CONST) {
      const auto literal = resolved_literals.find(node.a_const->location);
      if (literal != resolved_literals.end() &&
          node.a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL) {
        node.a_const->sval->sval = CopyString(literal->second);
      }
    } else if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL) {
      if (auto* name = FindSequenceArgument(*node.func_call)) sequence_names_.push_back(name);
    } else if (node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST) {
      // The deparser rewrites a cast of a string to pg_catalog.bool as a bare constant.
      PgQuery__TypeName& type = *node.type_cast->type_name;
      if (type.n_names == 2 && GetStringValue(*type.names[1]) == "bool") {
        type.names += std::exchange(type.n_names, 1) - 1;
      }
    } else if (IsOperatorNode(node)) {
      operator_nodes_.push_back(&node);
    }
  });
}

Result<StoredExpression> StoredExpression::Parse(std::string_view text) {
  ASSIGN_OR_RETURN(const auto tree, ParseTree::ParseExpression(text));
  return StoredExpression(tree->GetExpression());
}

Result<std::string> StoredExpression::Format() const {
  // The library omits some necessary parentheses: it prints (a OR b) IS NULL as a OR b IS NULL.
  StoredExpression copy(*root_);
  for (const bool should_add_parentheses : {false, true}) {
    if (should_add_parentheses) copy.ParenthesizeOperands();
    ASSIGN_OR_RETURN(std::string text, DeparseExpression(*copy.root_));
    const Result<StoredExpression> parsed = Parse(text);
    if (parsed.IsOk() && PackNode(parsed->GetNode()) == PackNode(*root_)) return text;
  }
  return MakeUnsupportedError("storing an expression of this form");
}

// An implicit row of one element prints as that element in parentheses.
void StoredExpression::ParenthesizeOperands() {
  for (ParseNode* node : operator_nodes_) {
    if (node == root_) continue;
    PgQuery__RowExpr& row = arena_.AllocateArray<PgQuery__RowExpr>(1)[0];
    row = PG_QUERY__ROW_EXPR__INIT;
    row.row_format = PG_QUERY__COERCION_FORM__COERCE_IMPLICIT_CAST;
    row.n_args = 1;
    row.args = arena_.AllocateArray<ParseNode*>(1).data();
    row.args[0] = &(arena_.AllocateArray<ParseNode>(1)[0] = *node);
    node->node_case = PG_QUERY__NODE__NODE_ROW_EXPR;
    node->row_expr = &row;
  }
}

bool StoredExpression::UsesColumn(std::string_view name) const {
  return std::ranges::any_of(column_names_, [&](const auto* node) { return node->sval == name; });
}

void StoredExpression::RenameColumn(std::string_view old_name, std::string_view new_name) {
  for (PgQuery__String* name : column_names_) {
    if (name->sval == old_name) name->sval = CopyString(new_name);
  }
}

bool StoredExpression::UsesSequence(const Catalog& catalog, ObjectId sequence_id) const {
  return !FindSequenceNames(catalog, sequence_id).empty();
}

void StoredExpression::RenameSequence(const Catalog& catalog, ObjectId sequence_id,
                                      std::string_view new_name) {
  for (PgQuery__String* name : FindSequenceNames(catalog, sequence_id)) {
    name->sval = CopyString(QuoteIdentifier(new_name));
  }
}

std::vector<PgQuery__String*> StoredExpression::FindSequenceNames(const Catalog& catalog,
                                                                  ObjectId id) const {
  std::vector<PgQuery__String*> names = sequence_names_;
  std::erase_if(names, [&](const PgQuery__String* name) {
    const Result<Oid> oid = ResolveObjectName(catalog, TypeId::kRegclass, name->sval);
    return !oid.IsOk() || *oid != id;
  });
  return names;
}

char* StoredExpression::CopyString(std::string_view text) {
  char* copy = arena_.AllocateArray<char>(text.size() + 1).data();
  std::ranges::copy(text, copy);
  return copy;
}

}  // namespace tallydb::sql
