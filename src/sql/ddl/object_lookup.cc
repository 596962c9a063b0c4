#include "sql/ddl/object_lookup.h"

#include <algorithm>

#include "sql/names/routine_names.h"

namespace tallydb::sql {
namespace {

Result<ObjectId> ResolveTypeObject(const Catalog& catalog, const ObjectReference& reference) {
  const ParseNode& node = *reference.node;
  ASSIGN_OR_RETURN(
      const Type type,
      node.node_case == PG_QUERY__NODE__NODE_TYPE_NAME
          ? ResolveTypeNode(catalog, *node.type_name)
          : ResolveType(catalog, QualifiedName::FromParts(PARSE_LIST(*node.list, items))));
  if (reference.type == PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN && !IsDomainType(type)) {
    return MakeError(StatusCode::kWrongObjectType, "{} is not a domain", FormatType(type));
  }
  const ObjectId id = GetTypeObjectId(GetTypeOid(type));
  const Table* table = catalog.FindTable(id);
  if (table == nullptr && catalog.FindUserType(id) == nullptr)
    return MakeUnsupportedError("changing a built-in type");
  if (IsArrayOfDescribedType(type) ||
      (table != nullptr && table->kind != TableKind::kCompositeType)) {
    return MakeError(StatusCode::kDependentObjectsStillExist, "type {} belongs to {}",
                     FormatType(type), DescribeAddress(catalog, {id}));
  }
  return id;
}

Result<ObjectId> ResolveWholeObject(const Catalog& catalog, const ObjectReference& reference) {
  const std::string_view name =
      reference.node != nullptr ? GetStringValue(*reference.node) : reference.name;
  switch (reference.type) {
    case PG_QUERY__OBJECT_TYPE__OBJECT_TYPE:
    case PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN:
      return ResolveTypeObject(catalog, reference);
    case PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA: {
      ASSIGN_OR_RETURN(const Schema* schema, ResolveSchema(catalog, name));
      if (IsSystemSchema(schema->id) || schema->IsTemporary())
        return MakeUnsupportedError("changing a system schema");
      return schema->id;
    }
    case PG_QUERY__OBJECT_TYPE__OBJECT_DATABASE:
      if (name == catalog.GetDatabase().name) return kDatabaseObjectId;
      return MakeError(StatusCode::kInvalidCatalogName, "database \"{}\" does not exist", name);
    case PG_QUERY__OBJECT_TYPE__OBJECT_EVENT_TRIGGER:
      for (const auto& [id, trigger] : catalog.GetEventTriggers()) {
        if (trigger->name == name) return id;
      }
      return MakeError(StatusCode::kUndefinedObject, "event trigger \"{}\" does not exist", name);
    case PG_QUERY__OBJECT_TYPE__OBJECT_PUBLICATION:
      if (const Publication* publication = FindPublication(catalog, name)) return publication->id;
      return MakeUndefinedPublicationError(name);
    case PG_QUERY__OBJECT_TYPE__OBJECT_EXTENSION:
      for (const auto& [id, extension] : catalog.GetExtensions()) {
        if (extension->name == name) return id;
      }
      if (name == "plpgsql") return MakeUnsupportedError("changing the extension plpgsql");
      return MakeError(StatusCode::kUndefinedObject, "extension \"{}\" does not exist", name);
    default:
      ASSIGN_OR_RETURN(
          const Routine* routine,
          ResolveRoutineSignature(catalog, *reference.node->object_with_args, reference.type));
      return routine->id;
  }
}

Result<ObjectAddress> LockNamedRelation(SchemaEditor& editor, const ObjectReference& reference,
                                        std::optional<RelationKind> kind, TableLockMode mode) {
  const PgQuery__RangeVar* variable = reference.relation;
  if (variable == nullptr && reference.node->node_case == PG_QUERY__NODE__NODE_RANGE_VAR)
    variable = reference.node->range_var;
  ASSIGN_OR_RETURN(
      const Relation relation,
      editor.LockRelation(variable != nullptr
                              ? QualifiedName::FromRangeVariable(*variable)
                              : QualifiedName::FromParts(PARSE_LIST(*reference.node->list, items)),
                          {.kind = kind,
                           .lock_mode = mode,
                           .missing_code = kind == RelationKind::kIndex && variable == nullptr
                                               ? StatusCode::kUndefinedObject
                                               : StatusCode::kUndefinedTable}));
  if (relation.index != nullptr)
    return ObjectAddress{relation.table->id, ObjectPart::kIndex, relation.index->id};
  return ObjectAddress{relation.GetId()};
}

// The last part of the name is that of a column, trigger or constraint of the table before it.
Result<ObjectAddress> LockTablePart(SchemaEditor& editor, const ObjectReference& reference,
                                    TableLockMode mode) {
  const ParseNodeList parts = PARSE_LIST(*reference.node->list, items);
  if (parts.size() == 1) return Status(StatusCode::kSyntaxError, "column name must be qualified");
  ASSIGN_OR_RETURN(const Relation relation,
                   editor.LockRelation(QualifiedName::FromParts(parts.first(parts.size() - 1)),
                                       {.kind = std::nullopt, .lock_mode = mode}));
  if (!relation.IsTable())
    return MakeError(StatusCode::kWrongObjectType, "\"{}\" is not a table", relation.GetName());
  return ResolveTablePart(*relation.table, reference.type, GetStringValue(*parts.back()));
}

Result<ObjectAddress> LockExistingObject(SchemaEditor& editor, const ObjectReference& reference,
                                         TableLockMode mode) {
  switch (reference.type) {
    case PG_QUERY__OBJECT_TYPE__OBJECT_TABLE: {
      // ALTER TABLE and GRANT, which name it with a RangeVar, accept every kind of relation.
      const bool is_dotted_name =
          reference.node != nullptr && reference.node->node_case == PG_QUERY__NODE__NODE_LIST;
      return LockNamedRelation(editor, reference,
                               is_dotted_name ? std::optional(RelationKind::kTable) : std::nullopt,
                               mode);
    }
    case PG_QUERY__OBJECT_TYPE__OBJECT_VIEW:
      return LockNamedRelation(editor, reference, RelationKind::kView, mode);
    case PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW:
      return LockNamedRelation(editor, reference, RelationKind::kMaterializedView, mode);
    case PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE:
      return LockNamedRelation(editor, reference, RelationKind::kSequence, mode);
    case PG_QUERY__OBJECT_TYPE__OBJECT_INDEX:
      return LockNamedRelation(editor, reference, RelationKind::kIndex, mode);
    case PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN:
    case PG_QUERY__OBJECT_TYPE__OBJECT_TRIGGER:
    case PG_QUERY__OBJECT_TYPE__OBJECT_POLICY:
    case PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT:
      return LockTablePart(editor, reference, mode);
    default:
      break;
  }
  ASSIGN_OR_RETURN(
      const ObjectId locked_id, editor.LockResolvedObject(mode, [&]() -> Result<ObjectId> {
        ASSIGN_OR_RETURN(const ObjectId id, ResolveWholeObject(editor.GetCatalog(), reference));
        RETURN_IF_ERROR(editor.CheckOwnership(id));
        return id;
      }));
  return ObjectAddress{locked_id};
}

}  // namespace

Result<std::string> GetObjectTypeKeyword(PgQuery__ObjectType type) {
  constexpr std::string_view kSupportedNames[] = {
      "TABLE",         "VIEW",      "SEQUENCE", "INDEX",     "COLUMN",    "TRIGGER",
      "TABCONSTRAINT", "TYPE",      "DOMAIN",   "SCHEMA",    "EXTENSION", "DATABASE",
      "FUNCTION",      "PROCEDURE", "ROUTINE",  "AGGREGATE", "POLICY",    "PUBLICATION"};
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW) return "MATERIALIZED VIEW";
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_EVENT_TRIGGER) return "EVENT TRIGGER";
  std::string name =
      protobuf_c_enum_descriptor_get_value(&pg_query__object_type__descriptor, type)->name;
  name.erase(0, name.find('_') + 1);
  if (std::ranges::count(kSupportedNames, name) != 0) return name;
  return MakeUnsupportedError(fmt::format("this statement for an object of type {}", name));
}

Result<ObjectAddress> ResolveTablePart(const Table& table, PgQuery__ObjectType type,
                                       std::string_view name) {
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN) {
    ASSIGN_OR_RETURN(const int column_index, table.ResolveColumn(name));
    return MakeColumnAddress(table.id, column_index);
  }
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_POLICY) {
    if (const Policy* policy = FindByName(table.policies, name))
      return ObjectAddress{table.id, ObjectPart::kPolicy, policy->id};
    return MakeError(StatusCode::kUndefinedObject, "policy \"{}\" for table \"{}\" does not exist",
                     name, table.name);
  }
  const bool is_trigger = type == PG_QUERY__OBJECT_TYPE__OBJECT_TRIGGER;
  if (const Trigger* trigger = FindByName(table.triggers, name); trigger && is_trigger) {
    return ObjectAddress{table.id, ObjectPart::kTrigger, trigger->id};
  }
  if (!is_trigger) {
    if (const auto* check = FindByName(table.checks, name))
      return ObjectAddress{table.id, ObjectPart::kConstraint, check->id};
    if (const auto* key = FindByName(table.foreign_keys, name))
      return ObjectAddress{table.id, ObjectPart::kConstraint, key->id};
    for (const Index* index : table.ListIndexes()) {
      if (index->constraint_id != kNoObjectId && index->name == name)
        return ObjectAddress{table.id, ObjectPart::kIndex, index->id};
    }
  }
  return MakeError(StatusCode::kUndefinedObject, "{} \"{}\" for table \"{}\" does not exist",
                   is_trigger ? "trigger" : "constraint", name, table.name);
}

Result<ObjectAddress> LockNamedObject(SchemaEditor& editor, const ObjectReference& reference,
                                      TableLockMode mode, bool is_missing_ok) {
  constexpr StatusCode kMissingCodes[] = {StatusCode::kUndefinedTable, StatusCode::kUndefinedObject,
                                          StatusCode::kUndefinedFunction,
                                          StatusCode::kInvalidSchemaName};
  RETURN_IF_ERROR(GetObjectTypeKeyword(reference.type).GetStatus());
  Result<ObjectAddress> address = LockExistingObject(editor, reference, mode);
  if (address.IsOk()) return address;
  const Status& error = address.GetStatus();
  RETURN_IF_ERROR(editor.SkipErrorIf(
      is_missing_ok && std::ranges::count(kMissingCodes, error.GetCode()) != 0, error));
  return ObjectAddress{};
}

Status CheckCanCreateInSchema(const SchemaEditor& editor, ObjectId schema_id) {
  const Schema& schema = *editor.GetCatalog().FindSchema(schema_id);
  if (!IsSystemSchema(schema_id) &&
      (editor.GetCatalog().GetPrivileges(editor.GetRoleId(), schema.access) & kPrivilegeCreate) !=
          0)
    return {};
  return MakeError(StatusCode::kInsufficientPrivilege, "permission denied for schema {}",
                   schema.name);
}

Result<UserType> LockUserType(SchemaEditor& editor, ParseNodeList name, TypeKind kind,
                              TableLockMode mode) {
  ASSIGN_OR_RETURN(const ObjectId id, editor.LockResolvedObject(mode, [&]() -> Result<ObjectId> {
    ASSIGN_OR_RETURN(const Type type,
                     ResolveType(editor.GetCatalog(), QualifiedName::FromParts(name)));
    const UserType* definition = editor.GetCatalog().FindUserType(GetTypeOid(type));
    if (definition == nullptr || definition->kind != kind) {
      return MakeError(StatusCode::kWrongObjectType, "{} is not {}", FormatType(type),
                       kind == TypeKind::kEnum ? "an enum" : "a domain");
    }
    RETURN_IF_ERROR(editor.CheckOwnership(definition->id));
    return definition->id;
  }));
  return *editor.GetCatalog().FindUserType(id);
}

Result<UserType> BeginCreateUserType(SchemaEditor& editor, ParseNodeList name, TypeKind kind) {
  UserType type{.name = std::string(GetStringValue(*name.back())), .kind = kind};
  ASSIGN_OR_RETURN(type.schema_id, editor.ResolveCreationSchema(QualifiedName::FromParts(name)));
  RETURN_IF_ERROR(editor.ReserveTypeName(type.schema_id, type.name));
  ASSIGN_OR_RETURN(type.id, editor.AllocateId());
  ASSIGN_OR_RETURN(type.access, editor.MakeOwnerAccess(kTypePrivileges, type.schema_id));
  return type;
}

}  // namespace tallydb::sql
