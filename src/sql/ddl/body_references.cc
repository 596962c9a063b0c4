#include "sql/ddl/body_references.h"

#include "sql/names/name_resolver.h"
#include "sql/parser/tree_walker.h"
#include "sql/plpgsql/plpgsql_routine.h"

namespace tallydb::sql {
namespace {

NameReference MakeNameReference(ReferenceKind kind, const QualifiedName& name) {
  return {kind, std::string(name.schema), std::string(name.name)};
}

template <typename Message>
const Message* CastMessage(const ProtobufCMessage& message,
                           const ProtobufCMessageDescriptor& descriptor) {
  return message.descriptor == &descriptor ? reinterpret_cast<const Message*>(&message) : nullptr;
}

bool IsUntypedLiteral(const ParseNode& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_NAMED_ARG_EXPR)
    return IsUntypedLiteral(*node.named_arg_expr->arg);
  if (node.node_case == PG_QUERY__NODE__NODE_COLLATE_CLAUSE)
    return IsUntypedLiteral(*node.collate_clause->arg);
  if (node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST) {
    return GetStringValue(*PARSE_LIST(*node.type_cast->type_name, names).back()) == "unknown";
  }
  if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL)
    return GetStringValue(*PARSE_LIST(*node.func_call, funcname).back()) == "unknown";
  return node.node_case == PG_QUERY__NODE__NODE_A_CONST &&
         (node.a_const->isnull || node.a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL);
}

void AddMessageReferences(const ProtobufCMessage& message, BodyReferences& body) {
  if (const auto* call = CastMessage<PgQuery__FuncCall>(message, pg_query__func_call__descriptor)) {
    NameReference reference = MakeNameReference(
        ReferenceKind::kCall, QualifiedName::FromParts(PARSE_LIST(*call, funcname)));
    reference.argument_count = static_cast<int>(call->n_args);
    for (int position = 0; position < reference.argument_count; ++position) {
      const ParseNode& argument = *call->args[position];
      if (!IsUntypedLiteral(argument)) continue;
      const bool is_named = argument.node_case == PG_QUERY__NODE__NODE_NAMED_ARG_EXPR;
      body.untyped_arguments.emplace(reference.name,
                                     is_named ? BodyReferences::kAnyPosition : position);
    }
    // It can change the search path of later statements.
    if (reference.name == "set_config") body.references.insert({ReferenceKind::kDynamicSql});
    body.references.insert(std::move(reference));
  } else if (const auto* type =
                 CastMessage<PgQuery__TypeName>(message, pg_query__type_name__descriptor)) {
    body.references.insert(MakeNameReference(ReferenceKind::kType,
                                             QualifiedName::FromParts(PARSE_LIST(*type, names))));
  } else if (const auto* relation =
                 CastMessage<PgQuery__RangeVar>(message, pg_query__range_var__descriptor)) {
    body.references.insert(
        MakeNameReference(ReferenceKind::kRelation, QualifiedName::FromRangeVariable(*relation)));
  } else if (const auto* common_table = CastMessage<PgQuery__CommonTableExpr>(
                 message, pg_query__common_table_expr__descriptor)) {
    body.common_table_names.insert(common_table->ctename);
  } else if (message.descriptor == &pg_query__variable_set_stmt__descriptor ||
             message.descriptor == &pg_query__do_stmt__descriptor ||
             message.descriptor == &pg_query__execute_stmt__descriptor) {
    body.references.insert({ReferenceKind::kDynamicSql});
  }
}

void AddTreeReferences(const ParseTree& tree, BodyReferences& body) {
  for (size_t i = 0; i < tree.GetStatementCount(); ++i) {
    VisitParseMessages(tree.GetStatement(i).base, [&](const ProtobufCMessage& message) {
      AddMessageReferences(message, body);
    });
  }
}

void AddTypeReference(plpgsql::BodySummary::TypeReference type, BodyReferences& body) {
  NameReference reference{ReferenceKind::kRelation};
  for (std::string* part : {&reference.column_name, &reference.name, &reference.schema_name}) {
    if (type.names.empty() || (type.is_row_type && part == &reference.column_name)) continue;
    *part = std::move(type.names.back());
    type.names.pop_back();
  }
  if (type.is_row_type)
    body.references.insert({ReferenceKind::kType, reference.schema_name, reference.name});
  body.references.insert(std::move(reference));
}

// True for a lack of resources or an interrupt, after which another attempt can parse more.
bool IsTransientError(const Status& status) {
  const std::string sqlstate(FormatSqlState(status.GetCode()));
  return sqlstate.starts_with('5');
}

}  // namespace

NameReference MakeBodyContext(const Routine& routine, NameReference call) {
  if (routine.is_security_definer) call.definer_id = routine.access.owner_id;
  for (const auto& [name, value] : routine.settings) {
    if (name == "search_path") call.search_path = value;
  }
  return call;
}

Result<BodyReferences> ListBodyReferences(const Catalog& catalog, const Routine& routine) {
  if (routine.IsAggregate()) return BodyReferences();
  plpgsql::BodySummary summary;
  Status status;
  if (routine.language == RoutineLanguage::kSql) {
    const auto tree = ParseTree::Parse(routine.body);
    status = tree.GetStatus();
    if (tree.IsOk()) summary.trees.push_back(*tree);
  } else {
    status = plpgsql::SummarizeBody(catalog, routine, summary);
  }
  if (IsTransientError(status)) return status;
  BodyReferences body{.catches_errors = summary.has_exception_clause};
  for (const auto& tree : summary.trees) AddTreeReferences(*tree, body);
  for (auto& type : summary.type_references) AddTypeReference(std::move(type), body);
  if (summary.has_dynamic_sql) body.references.insert({ReferenceKind::kDynamicSql});
  return body;
}

Result<BodyReferences> ListQueryReferences(const std::string& query) {
  ASSIGN_OR_RETURN(const auto tree, ParseTree::Parse(query));
  BodyReferences body;
  AddTreeReferences(*tree, body);
  return body;
}

}  // namespace tallydb::sql
