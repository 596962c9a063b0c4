#include "sql/ddl/object_statements.h"

#include "sql/ddl/column_editor.h"
#include "sql/ddl/index_rebinding.h"
#include "sql/ddl/object_lookup.h"
#include "sql/ddl/partition_statements.h"
#include "sql/ddl/publication_statements.h"
#include "sql/ddl/sequence_statements.h"
#include "sql/names/object_names.h"

namespace tallydb::sql {
namespace {

Status ReserveSchemaName(SchemaEditor& editor, std::string_view name) {
  if (name.starts_with("pg_")) {
    return MakeError(StatusCode::kReservedName, "unacceptable schema name \"{}\"", name)
        .WithDetail("The prefix \"pg_\" is reserved for system schemas.");
  }
  if (editor.GetCatalog().FindSchema(name) == nullptr)
    RETURN_IF_ERROR(editor.LockName(kNoObjectId, name));
  if (editor.GetCatalog().FindSchema(name) == nullptr) return MakeOkStatus();
  return MakeError(StatusCode::kDuplicateSchema, "schema \"{}\" already exists", name);
}

Status CheckCanCreateSchema(const SchemaEditor& editor) {
  const DatabaseDefinition& database = editor.GetCatalog().GetDatabase();
  if ((editor.GetCatalog().GetPrivileges(editor.GetRoleId(), database.access) & kPrivilegeCreate) !=
      0)
    return MakeOkStatus();
  return MakeError(StatusCode::kInsufficientPrivilege, "permission denied for database {}",
                   database.name);
}

Status ReserveObjectName(SchemaEditor& editor, const CatalogObject& object, ObjectId schema_id,
                         std::string_view name) {
  if (const Routine* routine = std::get_if<Routine>(&object)) {
    RETURN_IF_ERROR(editor.LockName(schema_id, name));
    for (const Routine* other : editor.GetCatalog().FindRoutines(schema_id, name)) {
      if (other->ListInputTypeOids() != routine->ListInputTypeOids()) continue;
      return MakeError(StatusCode::kDuplicateFunction, "function {} already exists",
                       other->FormatSignature());
    }
    return MakeOkStatus();
  }
  if (std::holds_alternative<EventTrigger>(object)) return editor.ReserveEventTriggerName(name);
  if (std::holds_alternative<Publication>(object)) return ReservePublicationName(editor, name);
  if (!std::holds_alternative<UserType>(object))
    RETURN_IF_ERROR(editor.ReserveName(schema_id, name));
  return std::holds_alternative<Sequence>(object) ? MakeOkStatus()
                                                  : editor.ReserveTypeName(schema_id, name);
}

// Binds the expressions that refer to the relation `id` by name.
Status BindReferencesByName(SchemaEditor& editor, ObjectId id) {
  for (const Dependency& dependency : ListAllDependencies(editor.GetCatalog())) {
    const ObjectId table_id = dependency.dependent.id;
    const auto bind_copy = [&]() -> std::optional<Table> {
      const Table* table = editor.GetCatalog().FindTable(table_id);
      if (table == nullptr) return std::nullopt;
      Table copy = *table;
      const bool has_changed = TransformExpressions(
          copy, [&](const std::string& text) { return BindStoredText(editor.GetCatalog(), text); });
      return has_changed ? std::optional(std::move(copy)) : std::nullopt;
    };
    if (dependency.referenced.id != id || !bind_copy()) continue;
    RETURN_IF_ERROR(editor.LockObject(table_id, TableLockMode::kShareUpdateExclusive));
    if (std::optional<Table> table = bind_copy()) editor.Put(*std::move(table));
  }
  return MakeOkStatus();
}

// Gives the locked object `id`, which is in a schema, another schema or name.
Status MoveObject(SchemaEditor& editor, ObjectId id, ObjectId schema_id, const std::string& name) {
  const CatalogObject& object = *editor.GetCatalog().FindObject(id);
  RETURN_IF_ERROR(ReserveObjectName(editor, object, schema_id, name));
  if (std::holds_alternative<Sequence>(object)) RETURN_IF_ERROR(BindReferencesByName(editor, id));
  ModifyObject(editor, id, [&](auto& fields) {
    fields.name = name;
    if constexpr (requires { fields.schema_id; }) fields.schema_id = schema_id;
  });
  return MakeOkStatus();
}

Status RenameSchema(SchemaEditor& editor, std::string_view old_name, std::string_view new_name) {
  ASSIGN_OR_RETURN(
      const ObjectId id,
      editor.LockResolvedObject(TableLockMode::kAccessExclusive, [&]() -> Result<ObjectId> {
        ASSIGN_OR_RETURN(const Schema* schema, ResolveSchema(editor.GetCatalog(), old_name));
        if (IsSystemSchema(schema->id) || schema->IsTemporary() || old_name == kPublicSchemaName ||
            new_name == kPublicSchemaName) {
          return MakeUnsupportedError("renaming a built-in schema");
        }
        RETURN_IF_ERROR(editor.CheckOwnership(schema->id));
        RETURN_IF_ERROR(CheckCanCreateSchema(editor));
        return schema->id;
      }));
  RETURN_IF_ERROR(ReserveSchemaName(editor, new_name));
  ModifyObject(editor, id, [&](auto& fields) { fields.name = new_name; });
  // Each table repeats the name of its schema.
  for (const auto tables = editor.GetCatalog().GetTables();
       const auto& [table_id, table] : tables) {
    if (table->schema_id != id) continue;
    RETURN_IF_ERROR(editor.LockObject(table_id, TableLockMode::kAccessExclusive));
    if (const Table* locked_table = editor.GetCatalog().FindTable(table_id))
      editor.Put(*locked_table);
    RETURN_IF_ERROR(RenameSchemaInBindings(editor, table_id, old_name, new_name));
  }
  return MakeOkStatus();
}

Status RenameDomainConstraint(SchemaEditor& editor, UserType domain, std::string_view old_name,
                              std::string_view new_name) {
  CheckConstraint* check = FindByName(domain.checks, old_name);
  if (check == nullptr)
    return MakeError(StatusCode::kUndefinedObject, "constraint \"{}\" for domain {} does not exist",
                     old_name, domain.name);
  if (FindByName(domain.checks, new_name) != nullptr) {
    return MakeError(StatusCode::kDuplicateObject, "constraint \"{}\" for domain {} already exists",
                     new_name, domain.name);
  }
  check->name = new_name;
  std::ranges::sort(domain.checks, {}, &CheckConstraint::name);
  editor.Put(std::move(domain));
  return MakeOkStatus();
}

Result<ObjectId> ResolveNewOwner(SchemaEditor& editor, const PgQuery__RoleSpec& role) {
  ASSIGN_OR_RETURN(const ObjectId id, editor.ResolveRole(role));
  if (id == kPublicRoleId)
    return Status(StatusCode::kUndefinedObject, "role \"public\" does not exist");
  if (editor.GetCatalog().HasPrivilegesOfRole(editor.GetRoleId(), id)) return id;
  return MakeError(StatusCode::kInsufficientPrivilege, "must be member of role \"{}\"",
                   role.rolename);
}

}  // namespace

void SetOwner(SchemaEditor& editor, ObjectId id, ObjectId owner_id) {
  const ObjectId old_owner_id = FindObjectAccess(*editor.GetCatalog().FindObject(id))->owner_id;
  const auto move_grant = [&](std::map<ObjectId, PrivilegeSet>& grants) {
    const auto old_grant = grants.extract(old_owner_id);
    if (!old_grant.empty()) grants[owner_id] |= old_grant.mapped();
  };
  ModifyObject(editor, id, [&]<typename Object>(Object& fields) {
    if constexpr (requires { fields.access; }) {
      fields.access.owner_id = owner_id;
      move_grant(fields.access.grants);
    }
    if constexpr (std::is_same_v<Object, Table>) {
      for (Column& column : fields.columns) move_grant(column.grants);
    }
  });
}

PgQuery__ObjectType GetAlteredObjectType(const PgQuery__RenameStmt& statement) {
  switch (statement.rename_type) {
    case PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN:
      return statement.relation_type;
    case PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT:
      return PG_QUERY__OBJECT_TYPE__OBJECT_TABLE;
    case PG_QUERY__OBJECT_TYPE__OBJECT_ATTRIBUTE:
      return PG_QUERY__OBJECT_TYPE__OBJECT_TYPE;
    case PG_QUERY__OBJECT_TYPE__OBJECT_DOMCONSTRAINT:
      return PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN;
    default:
      return statement.rename_type;
  }
}

Status RenameObject(SchemaEditor& editor, const PgQuery__RenameStmt& statement) {
  PgQuery__ObjectType type = GetAlteredObjectType(statement);
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA)
    return RenameSchema(editor, statement.subname, statement.newname);
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_DATABASE)
    return MakeUnsupportedError("renaming the database");
  const bool is_attribute = statement.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_ATTRIBUTE;
  // No plan or log entry depends on the name of an index.
  const TableLockMode mode = type == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX
                                 ? TableLockMode::kShareUpdateExclusive
                                 : TableLockMode::kAccessExclusive;
  if (is_attribute || type == PG_QUERY__OBJECT_TYPE__OBJECT_TRIGGER ||
      type == PG_QUERY__OBJECT_TYPE__OBJECT_POLICY)
    type = PG_QUERY__OBJECT_TYPE__OBJECT_TABLE;
  ASSIGN_OR_RETURN(ObjectAddress address,
                   LockNamedObject(editor, {type, statement.object, statement.relation}, mode,
                                   statement.missing_ok));
  const CatalogObject* object = editor.GetCatalog().FindObject(address.id);
  if (object == nullptr) return MakeOkStatus();
  const Table* table = std::get_if<Table>(object);
  if (*statement.subname != '\0') {
    if (const UserType* domain = std::get_if<UserType>(object))
      return RenameDomainConstraint(editor, *domain, statement.subname, statement.newname);
    if (table == nullptr || address.part != ObjectPart::kWhole) {
      return MakeError(StatusCode::kWrongObjectType, "\"{}\" is not a table",
                       statement.relation->relname);
    }
    ASSIGN_OR_RETURN(address, ResolveTablePart(*table,
                                               is_attribute ? PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN
                                                            : statement.rename_type,
                                               statement.subname));
  } else if (!std::holds_alternative<UserType>(*object) &&
             (table == nullptr || table->kind != TableKind::kCompositeType) &&
             !std::holds_alternative<EventTrigger>(*object) &&
             !std::holds_alternative<Publication>(*object)) {
    RETURN_IF_ERROR(CheckCanCreateInSchema(editor, GetObjectSchemaId(*object)));
  }
  if (address.part == ObjectPart::kColumn ||
      (address.part == ObjectPart::kConstraint && table != nullptr &&
       std::ranges::count(table->checks, address.part_id, &CheckConstraint::id) > 0))
    RETURN_IF_ERROR(editor.CheckPartitionPrivileges(address.id));
  if (address.part == ObjectPart::kWhole)
    return MoveObject(editor, address.id, GetObjectSchemaId(*object), statement.newname);
  return TableEditor(editor, address.id)
      .RenamePart(address.part, address.part_id, statement.newname);
}

Status SetObjectSchema(SchemaEditor& editor, const PgQuery__AlterObjectSchemaStmt& statement) {
  ASSIGN_OR_RETURN(
      const ObjectAddress address,
      LockNamedObject(editor, {statement.object_type, statement.object, statement.relation},
                      TableLockMode::kAccessExclusive, statement.missing_ok));
  const CatalogObject* object = editor.GetCatalog().FindObject(address.id);
  if (object == nullptr) return MakeOkStatus();
  if (address.part == ObjectPart::kIndex)
    return {StatusCode::kWrongObjectType, "cannot change the schema of an index"};
  const Sequence* sequence = std::get_if<Sequence>(object);
  if ((sequence != nullptr && sequence->owner_table_id != kNoObjectId) ||
      std::holds_alternative<Extension>(*object)) {
    return MakeUnsupportedError("moving an owned sequence or an extension into another schema");
  }
  ASSIGN_OR_RETURN(const ObjectId schema_id,
                   editor.ResolveCreationSchema({.schema = statement.newschema}));
  if (editor.GetCatalog().IsTemporarySchema(schema_id) ||
      editor.GetCatalog().IsTemporarySchema(GetObjectSchemaId(*object)))
    return MakeUnsupportedError("moving an object into or out of a temporary schema");
  if (schema_id == GetObjectSchemaId(*object)) return MakeOkStatus();
  if (const Table* table = std::get_if<Table>(object)) {
    for (const Index* index : table->ListIndexes())
      RETURN_IF_ERROR(editor.ReserveName(schema_id, index->name));
    // A publication of the new schema includes the partitions, whose writers need not lock `table`.
    for (const Table* partition : editor.GetCatalog().GetPartitions(table->id).ListAll())
      RETURN_IF_ERROR(editor.LockObject(partition->id, TableLockMode::kShare));
  }
  RETURN_IF_ERROR(MoveObject(editor, address.id, schema_id, GetObjectName(*object)));
  ASSIGN_OR_RETURN(const auto owned_sequences, LockOwnedSequences(editor, address.id));
  for (const Sequence& owned : owned_sequences)
    RETURN_IF_ERROR(MoveObject(editor, owned.id, schema_id, owned.name));
  return MakeOkStatus();
}

Status SetObjectOwner(SchemaEditor& editor, const PgQuery__AlterOwnerStmt& statement) {
  ASSIGN_OR_RETURN(const ObjectAddress address,
                   LockNamedObject(editor, {statement.object_type, statement.object},
                                   TableLockMode::kShareUpdateExclusive));
  return ChangeOwner(editor, address.id, *statement.newowner);
}

Status ChangeOwner(SchemaEditor& editor, ObjectId id, const PgQuery__RoleSpec& new_owner) {
  ASSIGN_OR_RETURN(const ObjectId owner_id, ResolveNewOwner(editor, new_owner));
  const Catalog& catalog = editor.GetCatalog();
  const CatalogObject& object = *catalog.FindObject(id);
  if (FindObjectAccess(object)->owner_id == owner_id) return MakeOkStatus();
  if (std::holds_alternative<Schema>(object)) RETURN_IF_ERROR(CheckCanCreateSchema(editor));
  if (std::holds_alternative<EventTrigger>(object) && !catalog.IsSuperuser(owner_id))
    return {StatusCode::kInsufficientPrivilege,
            "the owner of an event trigger must be a superuser"};
  if (const auto* publication = std::get_if<Publication>(&object);
      publication != nullptr && (publication->has_all_tables || !publication->schemas.empty()) &&
      !catalog.IsSuperuser(owner_id)) {
    return {StatusCode::kInsufficientPrivilege,
            "the owner of a publication of all tables or of a schema must be a superuser"};
  }
  if (id == kDatabaseObjectId && !catalog.IsSuperuser(editor.GetRoleId()))
    return {StatusCode::kInsufficientPrivilege, "permission denied to change owner of database"};
  if (const Sequence* sequence = std::get_if<Sequence>(&object);
      sequence != nullptr && sequence->owner_table_id != kNoObjectId) {
    return MakeUnsupportedError("changing the owner of a sequence that is linked to a table");
  }
  if (const Schema* schema = catalog.FindSchema(GetObjectSchemaId(object));
      schema != nullptr && !catalog.IsSuperuser(editor.GetRoleId()) &&
      (catalog.GetPrivileges(owner_id, schema->access) & kPrivilegeCreate) == 0) {
    return MakeError(StatusCode::kInsufficientPrivilege, "permission denied for schema {}",
                     schema->name);
  }
  RETURN_IF_ERROR(CheckOwnerOfNewUnboundIndexes(editor, id, owner_id));
  SetOwner(editor, id, owner_id);
  ASSIGN_OR_RETURN(const auto sequences, LockOwnedSequences(editor, id));
  for (const Sequence& sequence : sequences) SetOwner(editor, sequence.id, owner_id);
  // These partitions would refuse writes with their old owner.
  std::vector<ObjectId> partition_ids;
  for (const Table* partition : editor.GetCatalog().GetPartitions(id).ListAll()) {
    if (!CheckPartitionIndexes(editor.GetCatalog(), *partition).IsOk())
      partition_ids.push_back(partition->id);
  }
  for (const ObjectId partition_id : partition_ids) {
    RETURN_IF_ERROR(editor.LockObject(partition_id, TableLockMode::kAccessExclusive));
    const Table* partition = editor.GetCatalog().FindTable(partition_id);
    if (partition == nullptr || partition->partition_bound.parent_id != id) continue;
    RETURN_IF_ERROR(editor.CheckOwnership(partition_id));
    editor.SendNotice(fmt::format(
        "partition \"{}\" gets that owner too, because an index can call a user-defined function",
        partition->name));
    RETURN_IF_ERROR(ChangeOwner(editor, partition_id, new_owner));
  }
  return MakeOkStatus();
}

Status SetComment(SchemaEditor& editor, const PgQuery__CommentStmt& statement) {
  ASSIGN_OR_RETURN(const ObjectAddress address,
                   LockNamedObject(editor, {statement.objtype, statement.object},
                                   TableLockMode::kShareUpdateExclusive));
  const auto set_comment = [&](auto& fields) {
    if constexpr (requires { fields.comment; }) fields.comment = statement.comment;
  };
  if (address.part == ObjectPart::kWhole) {
    ModifyObject(editor, address.id, set_comment);
    return MakeOkStatus();
  }
  Table table = *editor.GetCatalog().FindTable(address.id);
  if (address.part == ObjectPart::kColumn) {
    set_comment(table.columns[address.part_id]);
  } else if (address.part == ObjectPart::kIndex) {
    Index& index = table.GetMutableIndex(address.part_id);
    (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX ? index.comment
                                                              : index.constraint_comment) =
        statement.comment;
  } else {
    VisitTablePart(table, address.part_id, set_comment);
  }
  editor.Put(std::move(table));
  return MakeOkStatus();
}

Status CreateSchema(SchemaEditor& editor, const PgQuery__CreateSchemaStmt& statement) {
  if (statement.n_schema_elts != 0)
    return MakeUnsupportedError("CREATE SCHEMA with schema elements");
  RETURN_IF_ERROR(CheckCanCreateSchema(editor));
  ObjectId owner_id = kNoObjectId;
  if (statement.authrole != nullptr) {
    ASSIGN_OR_RETURN(owner_id, ResolveNewOwner(editor, *statement.authrole));
  }
  Schema schema{.name = *statement.schemaname != '\0'
                            ? statement.schemaname
                            : editor.GetCatalog().FindRole(owner_id)->name};
  if (Status status = ReserveSchemaName(editor, schema.name); !status.IsOk()) {
    return editor.SkipErrorIf(
        statement.if_not_exists && status.GetCode() == StatusCode::kDuplicateSchema, status);
  }
  ASSIGN_OR_RETURN(schema.id,
                   schema.name == kPublicSchemaName ? kPublicSchemaOid : editor.AllocateId());
  ASSIGN_OR_RETURN(schema.access, editor.MakeOwnerAccess(kSchemaPrivileges, kNoObjectId, owner_id));
  RETURN_IF_ERROR(editor.LockObject(schema.id, TableLockMode::kAccessExclusive));
  editor.Put(std::move(schema));
  return MakeOkStatus();
}

}  // namespace tallydb::sql
