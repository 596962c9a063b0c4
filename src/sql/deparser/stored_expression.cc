#include "sql/deparser/stored_expression.h"

#include <algorithm>
#include <set>

#include "engine/keyspace.h"
#include "sql/analyzer/expression_analyzer.h"
#include "sql/catalog/bound_text.h"
#include "sql/names/system_tables.h"
#include "sql/parser/offloading.h"
#include "sql/parser/tree_walker.h"

namespace tallydb::sql {
namespace {

std::string PackNode(const ParseNode& node) {
  std::string bytes(protobuf_c_message_get_packed_size(&node.base), '\0');
  protobuf_c_message_pack(&node.base, reinterpret_cast<uint8_t*>(bytes.data()));
  return bytes;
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

template <typename Message>
Message* CopyToArena(Arena& arena, const Message& message) {
  return &(arena.AllocateArray<Message>(1)[0] = message);
}

char* CopyString(Arena& arena, std::string_view text) {
  char* copy = arena.AllocateArray<char>(text.size() + 1).data();
  std::ranges::copy(text, copy);
  return copy;
}

std::vector<ParseNode*> ListNodes(ParseNode& root) {
  std::vector<ParseNode*> nodes;
  VisitParseMessages(root.base, [&](const ProtobufCMessage& message) {
    if (message.descriptor != &pg_query__node__descriptor) return;
    nodes.push_back(reinterpret_cast<ParseNode*>(const_cast<ProtobufCMessage*>(&message)));
  });
  return nodes;
}

}  // namespace

class StoredExpression::Binder {
 public:
  Binder(Arena& arena, const NameBindings& bindings, Qualifiers qualifiers)
      : arena_(arena), bindings_(bindings), qualifiers_(qualifiers) {}

  // Call for a parent before its children.
  void BindNode(ParseNode& node) {
    switch (node.node_case) {
      case PG_QUERY__NODE__NODE_COLUMN_REF:
        return KeepLastNames(node.column_ref->fields, node.column_ref->n_fields,
                             qualifiers_ == Qualifiers::kKeep ? 2 : 1);
      case PG_QUERY__NODE__NODE_A_CONST:
        return BindLiteral(node);
      case PG_QUERY__NODE__NODE_TYPE_CAST:
        return BindCast(*node.type_cast);
      case PG_QUERY__NODE__NODE_FUNC_CALL:
        return BindCall(*node.func_call);
      case PG_QUERY__NODE__NODE_RANGE_VAR:
        return BindRelation(*node.range_var);
      case PG_QUERY__NODE__NODE_A_EXPR:
        return BindOperator(node.a_expr->location, node.a_expr->name, node.a_expr->n_name);
      case PG_QUERY__NODE__NODE_SUB_LINK:
        return BindOperator(node.sub_link->location, node.sub_link->oper_name,
                            node.sub_link->n_oper_name);
      // The next two cases take their names from nodes that can become OIDs.
      case PG_QUERY__NODE__NODE_RES_TARGET:
        if (*node.res_target->name == '\0' && HasBoundName(*node.res_target->val)) {
          node.res_target->name = CopyString(arena_, DeriveColumnName(*node.res_target->val));
        }
        return;
      case PG_QUERY__NODE__NODE_RANGE_FUNCTION:
        return BindFunctionColumns(*node.range_function);
      default:
        return;
    }
  }

 private:
  static void KeepLastNames(ParseNode**& names, size_t& name_count, size_t maximum_count) {
    if (name_count > maximum_count)
      names += std::exchange(name_count, maximum_count) - maximum_count;
  }

  // Returns 0 unless the node at `location` names a user's object.
  Oid FindUserObject(int location) const {
    const auto entry = bindings_.objects.find(location);
    return entry != bindings_.objects.end() && entry->second >= ToInteger(kFirstUserKeyspace)
               ? entry->second
               : 0;
  }

  bool HasBoundName(ParseNode& value) const {
    return !bindings_.objects.empty() &&
           std::ranges::any_of(ListNodes(value), [&](const ParseNode* node) {
             return (node->node_case == PG_QUERY__NODE__NODE_FUNC_CALL &&
                     FindUserObject(node->func_call->location) != 0) ||
                    (node->node_case == PG_QUERY__NODE__NODE_TYPE_CAST &&
                     FindUserObject(node->type_cast->type_name->location) != 0);
           });
  }

  void SetNames(ParseNode**& names, size_t& name_count,
                const std::vector<std::string_view>& parts) {
    names = arena_.AllocateArray<ParseNode*>(parts.size()).data();
    name_count = 0;
    for (const std::string_view part : parts) {
      ParseNode* node = names[name_count++] = CopyToArena<ParseNode>(arena_, PG_QUERY__NODE__INIT);
      node->node_case = PG_QUERY__NODE__NODE_STRING;
      node->string = CopyToArena<PgQuery__String>(arena_, PG_QUERY__STRING__INIT);
      node->string->sval = CopyString(arena_, part);
    }
  }

  void EnsureAlias(PgQuery__Alias*& alias, std::string_view name) {
    if (alias != nullptr) return;
    alias = CopyToArena<PgQuery__Alias>(arena_, PG_QUERY__ALIAS__INIT);
    alias->aliasname = CopyString(arena_, name);
  }

  void BindRelation(PgQuery__RangeVar& relation) {
    const auto entry = bindings_.objects.find(relation.location);
    if (entry == bindings_.objects.end()) return;
    relation.catalogname = CopyString(arena_, "");
    if (const SystemTable* table = FindVirtualTable(
            {.has_version1_view_oids = bindings_.has_version1_view_oids}, entry->second)) {
      relation.schemaname = CopyString(
          arena_, table->schema_oid == kCatalogSchemaOid ? "pg_catalog" : "information_schema");
      return;
    }
    EnsureAlias(relation.alias, relation.relname);
    relation.schemaname = CopyString(arena_, kObjectIdSchemaName);
    relation.relname = CopyString(arena_, std::to_string(entry->second));
  }

  void BindFunctionColumns(PgQuery__RangeFunction& relation) {
    ParseNode& first_call = *relation.functions[0]->list->items[0];
    if (HasBoundName(first_call)) EnsureAlias(relation.alias, DeriveColumnName(first_call));
    for (const ParseNode* item : PARSE_LIST(relation, functions)) {
      const ParseNode& call = *item->list->items[0];
      if (call.node_case != PG_QUERY__NODE__NODE_FUNC_CALL) continue;
      const auto entry = bindings_.function_column_names.find(call.func_call->location);
      if (entry == bindings_.function_column_names.end() || FindUserObject(entry->first) == 0)
        continue;
      EnsureAlias(relation.alias, DeriveColumnName(first_call));
      std::vector<std::string_view> names;
      for (const ParseNode* name : PARSE_LIST(*relation.alias, colnames))
        names.push_back(GetStringValue(*name));
      while (names.size() < entry->second.size()) names.push_back(entry->second[names.size()]);
      return SetNames(relation.alias->colnames, relation.alias->n_colnames, names);
    }
  }

  // Only the operators of trigram_operators.h have a binding.
  void BindOperator(int location, ParseNode**& names, size_t& name_count) {
    if (name_count > 0 && FindUserObject(location) != 0)
      SetNames(names, name_count, {kPublicSchemaName, GetStringValue(*names[name_count - 1])});
  }

  void BindCall(PgQuery__FuncCall& call) {
    if (const Oid oid = FindUserObject(call.location)) {
      SetNames(call.funcname, call.n_funcname, {kObjectIdSchemaName, std::to_string(oid)});
    }
    // Syntax such as EXTRACT(year FROM value) does not accept a cast. SUBSTRING does, and needs it
    // for ResolveStoredFunction.
    if (call.funcformat == PG_QUERY__COERCION_FORM__COERCE_SQL_SYNTAX &&
        GetStringValue(*PARSE_LIST(call, funcname).back()) != "substring") {
      typed_nodes_.insert(call.args, call.args + call.n_args);
    }
  }

  bool IsObjectNameLiteral(const ParseNode& node) const {
    if (node.node_case != PG_QUERY__NODE__NODE_A_CONST) return false;
    const auto entry = bindings_.literals.find(node.a_const->location);
    return entry != bindings_.literals.end() && IsOidAliasType(entry->second.type.id);
  }

  void BindCast(PgQuery__TypeCast& cast) {
    // A literal of a domain over regclass needs a cast to that type too; see ConsumeBoundReference.
    if (FindUserObject(cast.type_name->location) == 0 || !IsObjectNameLiteral(*cast.arg))
      typed_nodes_.insert(cast.arg);
    PgQuery__TypeName& type = *cast.type_name;
    if (const Oid oid = FindUserObject(type.location)) {
      SetNames(type.names, type.n_names, {kObjectIdSchemaName, std::to_string(oid)});
    }
    // The deparser rewrites a cast of a string to pg_catalog.bool as a bare constant, and a bound
    // constant is recognized by the unqualified name of its type.
    const std::string_view name = GetStringValue(*PARSE_LIST(type, names).back());
    if (name == "bool" || name.starts_with("reg")) KeepLastNames(type.names, type.n_names, 1);
  }

  void BindLiteral(ParseNode& node) {
    const auto entry = bindings_.literals.find(node.a_const->location);
    if (entry == bindings_.literals.end() || node.a_const->val_case != PG_QUERY__A__CONST__VAL_SVAL)
      return;
    const auto& [text, type] = entry->second;
    node.a_const->sval->sval = CopyString(arena_, text);
    if (typed_nodes_.contains(&node) || type.id == TypeId::kUnknown) return;
    auto& name = *CopyToArena<PgQuery__TypeName>(arena_, PG_QUERY__TYPE_NAME__INIT);
    name.typemod = kNoTypeModifier;
    if (type.descriptor && !IsUserDefinedType(type)) {
      SetNames(name.names, name.n_names, {type.descriptor->sql_name});
    } else if (type.descriptor) {
      SetNames(name.names, name.n_names,
               {kObjectIdSchemaName, std::to_string(type.descriptor->oid)});
    } else if (const TypeId element = GetElementType(type.id);
               element == TypeId::kNumeric || element == TypeId::kVarchar ||
               element == TypeId::kTimestamp || element == TypeId::kTime ||
               element == TypeId::kInterval) {
      // The deparser prints a keyword without quotes only if it has this schema.
      SetNames(name.names, name.n_names, {"pg_catalog", GetTypeProperties(element).catalog_name});
    } else if (type.id == TypeId::kInt2Vector || type.id == TypeId::kOidVector) {
      SetNames(name.names, name.n_names, {GetTypeProperties(type.id).catalog_name});
    } else {
      SetNames(name.names, name.n_names, {GetTypeProperties(element).catalog_name});
    }
    if (type.id == MakeArrayType(type.id)) {
      ParseNode* bound = CopyToArena<ParseNode>(arena_, PG_QUERY__NODE__INIT);
      bound->node_case = PG_QUERY__NODE__NODE_INTEGER;
      bound->integer = CopyToArena<PgQuery__Integer>(arena_, PG_QUERY__INTEGER__INIT);
      bound->integer->ival = -1;
      name.array_bounds = CopyToArena(arena_, bound);
      name.n_array_bounds = 1;
    }
    auto* cast = CopyToArena<PgQuery__TypeCast>(arena_, PG_QUERY__TYPE_CAST__INIT);
    cast->arg = CopyToArena(arena_, node);
    cast->type_name = &name;
    node.node_case = PG_QUERY__NODE__NODE_TYPE_CAST;
    node.type_cast = cast;
  }

  Arena& arena_;
  const NameBindings& bindings_;
  const Qualifiers qualifiers_;
  std::set<const ParseNode*> typed_nodes_;  // Literals among them get no cast.
};

StoredExpression::StoredExpression(const ParseNode& expression, const NameBindings& bindings,
                                   Qualifiers qualifiers) {
  RunBlocking([&] {  // A deep tree needs more than a fiber's stack.
    ProtobufCAllocator allocator = MakeArenaAllocator(arena_);
    const std::string bytes = PackNode(expression);
    root_ = reinterpret_cast<ParseNode*>(
        protobuf_c_message_unpack(&pg_query__node__descriptor, &allocator, bytes.size(),
                                  reinterpret_cast<const uint8_t*>(bytes.data())));
    CHECK(root_ != nullptr, "cannot unpack a packed expression: size_bytes={}", bytes.size());
    Binder binder(arena_, bindings, qualifiers);
    for (ParseNode* node : ListNodes(*root_)) binder.BindNode(*node);
    NormalizeMessages(root_->base, [](ProtobufCMessage&) {});
  });
}

Result<StoredExpression> StoredExpression::Parse(std::string_view text) {
  ASSIGN_OR_RETURN(const auto tree, ParseTree::ParseExpression(text));
  return StoredExpression(tree->GetExpression());
}

Result<std::string> StoredExpression::Format() const {
  if (root_->node_case != PG_QUERY__NODE__NODE_SELECT_STMT)
    return RunInlineIf(false, [&] { return FormatOnThisStack(); });
  PgQuery__SubLink subquery = PG_QUERY__SUB_LINK__INIT;
  subquery.sub_link_type = PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK;
  subquery.subselect = root_;
  ParseNode node = PG_QUERY__NODE__INIT;
  node.node_case = PG_QUERY__NODE__NODE_SUB_LINK;
  node.sub_link = &subquery;
  ASSIGN_OR_RETURN(const std::string text, StoredExpression(node).Format());
  return text.substr(1, text.size() - 2);
}

Result<std::string> StoredExpression::FormatOnThisStack() const {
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
  std::set<const ParseNode*> indirection_operands;
  for (ParseNode* node : ListNodes(*root_)) {
    if (node->node_case == PG_QUERY__NODE__NODE_A_INDIRECTION)
      indirection_operands.insert(node->a_indirection->arg);
    const bool has_operator_syntax =
        node->node_case == PG_QUERY__NODE__NODE_FUNC_CALL && DeriveColumnName(*node) == "timezone";
    if (node == root_ ||
        !(IsOperatorNode(*node) || has_operator_syntax || indirection_operands.contains(node)))
      continue;
    auto* row = CopyToArena<PgQuery__RowExpr>(arena_, PG_QUERY__ROW_EXPR__INIT);
    row->row_format = PG_QUERY__COERCION_FORM__COERCE_IMPLICIT_CAST;
    row->n_args = 1;
    row->args = CopyToArena(arena_, CopyToArena(arena_, *node));
    node->node_case = PG_QUERY__NODE__NODE_ROW_EXPR;
    node->row_expr = row;
  }
}

void StoredExpression::RenameColumn(std::string_view old_name, std::string_view new_name) {
  for (const ParseNode* node : RunInlineIf(false, [&] { return ListNodes(*root_); })) {
    if (node->node_case != PG_QUERY__NODE__NODE_COLUMN_REF) continue;
    const ParseNode& name = *PARSE_LIST(*node->column_ref, fields).back();
    if (GetStringValue(name) == old_name) name.string->sval = CopyString(arena_, new_name);
  }
}

}  // namespace tallydb::sql
