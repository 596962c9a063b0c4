#include "sql/ddl/schema_statements.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "sql/ddl/domain_statements.h"
#include "sql/ddl/drop_statement.h"
#include "sql/ddl/enum_statements.h"
#include "sql/ddl/event_trigger_statements.h"
#include "sql/ddl/extension_statements.h"
#include "sql/ddl/index_statements.h"
#include "sql/ddl/object_lookup.h"
#include "sql/ddl/object_statements.h"
#include "sql/ddl/partition_statements.h"
#include "sql/ddl/policy_statements.h"
#include "sql/ddl/privilege_statements.h"
#include "sql/ddl/publication_statements.h"
#include "sql/ddl/role_memberships.h"
#include "sql/ddl/role_statements.h"
#include "sql/ddl/routine_statements.h"
#include "sql/ddl/sequence_statements.h"
#include "sql/ddl/subscription_statements.h"
#include "sql/ddl/table_statements.h"
#include "sql/ddl/trigger_statements.h"
#include "sql/ddl/view_statement.h"

namespace tallydb::sql {
namespace {

// Adapts a function that takes the message of one kind of node.
template <auto kFunction, auto kMember>
Status Execute(SchemaEditor& editor, const ParseNode& statement) {
  return kFunction(editor, *(statement.*kMember));
}

// Turns the grammar's "CreateTrigStmt" into "CREATE TRIGGER".
std::string GetCommandName(const ParseNode& statement) {
  std::string name;
  for (const char character : GetNodeTypeName(statement)) {
    if (absl::ascii_isupper(character) && !name.empty()) name.push_back(' ');
    name.push_back(absl::ascii_toupper(character));
  }
  return absl::StrReplaceAll(name, {{" STMT", ""},
                                    {"TRIG STMT", "TRIGGER"},
                                    {"CREATEDB", "CREATE DATABASE"},
                                    {"DROPDB", "DROP DATABASE"},

                                    {"RULE STMT", "CREATE RULE"}});
}

Result<SchemaCommand> ClassifyDrop(const PgQuery__DropStmt& statement) {
  ASSIGN_OR_RETURN(const std::string keyword, GetObjectTypeKeyword(statement.remove_type));
  return SchemaCommand{.tag = "DROP " + keyword,
                       .execute = Execute<DropNamedObjects, &ParseNode::drop_stmt>,
                       .is_nontransactional = statement.concurrent != 0};
}

Result<SchemaCommand> ClassifyAlter(PgQuery__ObjectType type,
                                    decltype(SchemaCommand::execute) execute) {
  ASSIGN_OR_RETURN(const std::string keyword, GetObjectTypeKeyword(type));
  return SchemaCommand{"ALTER " + keyword, execute};
}

Result<SchemaCommand> ClassifyAlterTable(const PgQuery__AlterTableStmt& statement) {
  ASSIGN_OR_RETURN(
      SchemaCommand command,
      ClassifyAlter(statement.objtype, Execute<AlterTable, &ParseNode::alter_table_stmt>));
  const PgQuery__AlterTableCmd& action = *statement.cmds[0]->alter_table_cmd;
  command.is_nontransactional = IsPartitionCommand(action) && action.def->partition_cmd->concurrent;
  return command;
}

}  // namespace

Result<SchemaCommand> ClassifySchemaStatement(const ParseNode& statement) {
  if (auto command = ClassifySubscriptionStatement(statement)) return *std::move(command);
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_STMT:
      return SchemaCommand{"CREATE TABLE", Execute<CreateTable, &ParseNode::create_stmt>};
    case PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT:
      return SchemaCommand{
          statement.create_table_as_stmt->objtype == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE
              ? "CREATE TABLE AS"
              : "CREATE MATERIALIZED VIEW",
          Execute<CreateTableForQuery, &ParseNode::create_table_as_stmt>};
    case PG_QUERY__NODE__NODE_REFRESH_MAT_VIEW_STMT:
      return SchemaCommand{"REFRESH MATERIALIZED VIEW",
                           Execute<EmptyMaterializedView, &ParseNode::refresh_mat_view_stmt>};
    case PG_QUERY__NODE__NODE_CREATE_POLICY_STMT:
      return SchemaCommand{"CREATE POLICY", Execute<CreatePolicy, &ParseNode::create_policy_stmt>};
    case PG_QUERY__NODE__NODE_ALTER_POLICY_STMT:
      return SchemaCommand{"ALTER POLICY", Execute<AlterPolicy, &ParseNode::alter_policy_stmt>};
    case PG_QUERY__NODE__NODE_CREATE_PUBLICATION_STMT:
      return SchemaCommand{"CREATE PUBLICATION",
                           Execute<CreatePublication, &ParseNode::create_publication_stmt>};
    case PG_QUERY__NODE__NODE_ALTER_PUBLICATION_STMT:
      return SchemaCommand{"ALTER PUBLICATION",
                           Execute<AlterPublication, &ParseNode::alter_publication_stmt>};
    case PG_QUERY__NODE__NODE_CREATE_EVENT_TRIG_STMT:
      return SchemaCommand{"CREATE EVENT TRIGGER",
                           Execute<CreateEventTrigger, &ParseNode::create_event_trig_stmt>};
    case PG_QUERY__NODE__NODE_ALTER_EVENT_TRIG_STMT:
      return SchemaCommand{"ALTER EVENT TRIGGER",
                           Execute<AlterEventTrigger, &ParseNode::alter_event_trig_stmt>};
    case PG_QUERY__NODE__NODE_DEFINE_STMT:
      if (statement.define_stmt->kind != PG_QUERY__OBJECT_TYPE__OBJECT_AGGREGATE)
        return MakeUnsupportedError(
            "defining a base type, operator, collation or text search object");
      return SchemaCommand{"CREATE AGGREGATE",
                           Execute<CreateUserAggregate, &ParseNode::define_stmt>};
    case PG_QUERY__NODE__NODE_ALTER_TABLE_STMT:
      return ClassifyAlterTable(*statement.alter_table_stmt);
    case PG_QUERY__NODE__NODE_RENAME_STMT:
      return ClassifyAlter(GetAlteredObjectType(*statement.rename_stmt),
                           Execute<RenameObject, &ParseNode::rename_stmt>);
    case PG_QUERY__NODE__NODE_DROP_STMT:
      return ClassifyDrop(*statement.drop_stmt);
    case PG_QUERY__NODE__NODE_TRUNCATE_STMT:
      return SchemaCommand{"TRUNCATE TABLE", Execute<TruncateTables, &ParseNode::truncate_stmt>};
    case PG_QUERY__NODE__NODE_INDEX_STMT:
      return SchemaCommand{.tag = "CREATE INDEX",
                           .execute = Execute<CreateIndex, &ParseNode::index_stmt>,
                           .is_nontransactional = statement.index_stmt->concurrent != 0};
    case PG_QUERY__NODE__NODE_CREATE_FUNCTION_STMT:
      return SchemaCommand{
          statement.create_function_stmt->is_procedure ? "CREATE PROCEDURE" : "CREATE FUNCTION",
          Execute<CreateRoutine, &ParseNode::create_function_stmt>};
    case PG_QUERY__NODE__NODE_ALTER_FUNCTION_STMT:
      return ClassifyAlter(statement.alter_function_stmt->objtype,
                           Execute<AlterRoutine, &ParseNode::alter_function_stmt>);
    case PG_QUERY__NODE__NODE_CREATE_TRIG_STMT:
      return SchemaCommand{"CREATE TRIGGER", Execute<CreateTrigger, &ParseNode::create_trig_stmt>};
    case PG_QUERY__NODE__NODE_CREATE_SEQ_STMT:
      return SchemaCommand{"CREATE SEQUENCE", Execute<CreateSequence, &ParseNode::create_seq_stmt>};
    case PG_QUERY__NODE__NODE_ALTER_SEQ_STMT:
      return SchemaCommand{"ALTER SEQUENCE", Execute<AlterSequence, &ParseNode::alter_seq_stmt>};
    case PG_QUERY__NODE__NODE_CREATE_ROLE_STMT:
      return SchemaCommand{"CREATE ROLE", Execute<CreateRole, &ParseNode::create_role_stmt>};
    case PG_QUERY__NODE__NODE_ALTER_ROLE_STMT:
      return SchemaCommand{"ALTER ROLE", Execute<AlterRole, &ParseNode::alter_role_stmt>};
    case PG_QUERY__NODE__NODE_ALTER_ROLE_SET_STMT:
      return SchemaCommand{"ALTER ROLE",
                           Execute<ChangeRoleSetting, &ParseNode::alter_role_set_stmt>};
    case PG_QUERY__NODE__NODE_ALTER_DATABASE_SET_STMT:
      return SchemaCommand{"ALTER DATABASE",
                           Execute<ChangeDatabaseSetting, &ParseNode::alter_database_set_stmt>};
    case PG_QUERY__NODE__NODE_CREATE_EXTENSION_STMT:
      return SchemaCommand{"CREATE EXTENSION",
                           Execute<CreateExtension, &ParseNode::create_extension_stmt>};

    case PG_QUERY__NODE__NODE_DROP_ROLE_STMT:
      return SchemaCommand{"DROP ROLE", Execute<DropRoles, &ParseNode::drop_role_stmt>};
    case PG_QUERY__NODE__NODE_GRANT_STMT:
      return SchemaCommand{statement.grant_stmt->is_grant ? "GRANT" : "REVOKE",
                           Execute<ChangePrivileges, &ParseNode::grant_stmt>};
    case PG_QUERY__NODE__NODE_GRANT_ROLE_STMT:
      return SchemaCommand{statement.grant_role_stmt->is_grant ? "GRANT ROLE" : "REVOKE ROLE",
                           Execute<ChangeMemberships, &ParseNode::grant_role_stmt>};
    case PG_QUERY__NODE__NODE_CREATE_SCHEMA_STMT:
      return SchemaCommand{"CREATE SCHEMA", Execute<CreateSchema, &ParseNode::create_schema_stmt>};
    case PG_QUERY__NODE__NODE_VIEW_STMT:
      return SchemaCommand{"CREATE VIEW", Execute<CreateView, &ParseNode::view_stmt>};
    case PG_QUERY__NODE__NODE_COMPOSITE_TYPE_STMT:
      return SchemaCommand{"CREATE TYPE",
                           Execute<CreateCompositeType, &ParseNode::composite_type_stmt>};
    case PG_QUERY__NODE__NODE_CREATE_ENUM_STMT:
      return SchemaCommand{"CREATE TYPE", Execute<CreateEnum, &ParseNode::create_enum_stmt>};
    case PG_QUERY__NODE__NODE_ALTER_ENUM_STMT:
      return SchemaCommand{"ALTER TYPE", Execute<AlterEnum, &ParseNode::alter_enum_stmt>};
    case PG_QUERY__NODE__NODE_CREATE_DOMAIN_STMT:
      return SchemaCommand{"CREATE DOMAIN", Execute<CreateDomain, &ParseNode::create_domain_stmt>};
    case PG_QUERY__NODE__NODE_ALTER_DOMAIN_STMT:
      return SchemaCommand{"ALTER DOMAIN", Execute<AlterDomain, &ParseNode::alter_domain_stmt>};
    case PG_QUERY__NODE__NODE_ALTER_DEFAULT_PRIVILEGES_STMT:
      return SchemaCommand{
          "ALTER DEFAULT PRIVILEGES",
          Execute<ChangeDefaultPrivileges, &ParseNode::alter_default_privileges_stmt>};
    case PG_QUERY__NODE__NODE_ALTER_OBJECT_SCHEMA_STMT:
      return ClassifyAlter(statement.alter_object_schema_stmt->object_type,
                           Execute<SetObjectSchema, &ParseNode::alter_object_schema_stmt>);
    case PG_QUERY__NODE__NODE_ALTER_OWNER_STMT:
      return ClassifyAlter(statement.alter_owner_stmt->object_type,
                           Execute<SetObjectOwner, &ParseNode::alter_owner_stmt>);
    case PG_QUERY__NODE__NODE_REINDEX_STMT:
      return SchemaCommand{.tag = "REINDEX",
                           .execute = Execute<RebuildIndexes, &ParseNode::reindex_stmt>,
                           .is_nontransactional = IsConcurrentRebuild(*statement.reindex_stmt)};
    case PG_QUERY__NODE__NODE_COMMENT_STMT:
      return SchemaCommand{"COMMENT", Execute<SetComment, &ParseNode::comment_stmt>};
    case PG_QUERY__NODE__NODE_LOCK_STMT:
      return SchemaCommand{.tag = "LOCK TABLE",
                           .execute = Execute<LockListedTables, &ParseNode::lock_stmt>,
                           .is_write = false};
    case PG_QUERY__NODE__NODE_VACUUM_STMT:
      return SchemaCommand{.tag = statement.vacuum_stmt->is_vacuumcmd ? "VACUUM" : "ANALYZE",
                           .execute = Execute<CheckVacuumTargets, &ParseNode::vacuum_stmt>,
                           .is_write = false,
                           .is_nontransactional = statement.vacuum_stmt->is_vacuumcmd != 0};
    default:
      return MakeUnsupportedError(GetCommandName(statement));
  }
}

}  // namespace tallydb::sql
