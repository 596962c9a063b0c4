#include "sql/names/name_resolver.h"

#include <algorithm>
#include <charconv>

#include "sql/catalog/bound_text.h"
#include "sql/names/builtin_functions.h"
#include "sql/names/hidden_objects.h"
#include "sql/names/system_tables.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

Status CheckQualifiers(const Catalog& catalog, const QualifiedName& name) {
  if (!name.database.empty() && name.database != catalog.GetDatabase().name) {
    return MakeUnsupportedError("a reference to another database");
  }
  if (!name.schema.starts_with(kTemporarySchemaPrefix)) return {};
  const Schema* schema = catalog.FindSchema(name.schema);
  if (schema == nullptr || schema->id == catalog.GetSearchPath().temporary_schema_id) return {};
  return MakeUnsupportedError("access to the temporary objects of another session");
}

std::optional<Type> FindTypeInSchema(const Catalog& catalog, ObjectId schema_id,
                                     std::string_view name) {
  if (const UserType* type = catalog.FindUserType(schema_id, name)) return type->type;
  if (const Relation relation = catalog.FindRelation(schema_id, name); relation.IsTable()) {
    return relation.table->row_type;
  }
  if (!name.starts_with('_')) return std::nullopt;
  const std::optional<Type> element = FindTypeInSchema(catalog, schema_id, name.substr(1));
  return element && !IsArrayType(element->id) ? std::optional(MakeArrayType(*element))
                                              : std::nullopt;
}

// Returns the type or table that defines the result of FindTypeInSchema, or kNoObjectId.
ObjectId FindTypeObjectId(const Catalog& catalog, ObjectId schema_id, std::string_view name) {
  if (const UserType* type = catalog.FindUserType(schema_id, name)) return type->id;
  if (const Relation relation = catalog.FindRelation(schema_id, name); relation.IsTable())
    return relation.table->id;
  return name.starts_with('_') ? FindTypeObjectId(catalog, schema_id, name.substr(1)) : kNoObjectId;
}

// An index is a part of its table.
ObjectId GetDefiningObjectId(const Relation& relation) {
  return relation.table != nullptr ? relation.table->id : relation.GetId();
}

ObjectId FindObjectOwnerId(const Catalog& catalog, ObjectId object_id) {
  const CatalogObject* object = catalog.FindObject(object_id);
  const AccessControl* access = object != nullptr ? FindObjectAccess(*object) : nullptr;
  return access != nullptr ? access->owner_id : kNoObjectId;
}

// A relation competes only with relations. A routine or type competes with every kind of object,
// because a call can be a cast, and a table is a type.
enum class NameLookupKind : uint8_t { kRelation, kRoutineOrType };

// Returns true if some search path resolves `name` to a temporary object or to one that does not
// belong to `owner_id`.
bool IsNameAmbiguous(const Catalog& catalog, std::string_view name, ObjectId owner_id,
                     NameLookupKind kind) {
  const bool counts_all_kinds = kind == NameLookupKind::kRoutineOrType;
  if (counts_all_kinds && (!FindBuiltinFunctions(name).empty() ||
                           ResolveTypeName(name, {}, /*is_array=*/false).GetStatus().GetCode() !=
                               StatusCode::kUndefinedObject))
    return true;
  // Its owner is irrelevant, because CREATE TEMPORARY TABLE IF NOT EXISTS accepts any owner's
  // table.
  const ObjectId temporary_schema_id = catalog.GetSearchPath().temporary_schema_id;
  if (temporary_schema_id != kNoObjectId &&
      (catalog.FindRelation(temporary_schema_id, name).Exists() ||
       FindTypeObjectId(catalog, temporary_schema_id, name) != kNoObjectId))
    return true;
  const auto has_other_owner = [&](ObjectId object_id) {
    return object_id != kNoObjectId && FindObjectOwnerId(catalog, object_id) != owner_id;
  };
  for (const auto& [schema_id, schema] : catalog.GetSchemas()) {
    if (schema->IsTemporary()) continue;
    const Relation relation = catalog.FindRelation(schema_id, name);
    if ((IsSystemSchema(schema_id) &&
         FindVirtualTable(catalog.GetDatabase(), schema_id, name) != nullptr) ||
        (relation.Exists() && has_other_owner(GetDefiningObjectId(relation))) ||
        (counts_all_kinds && (has_other_owner(FindTypeObjectId(catalog, schema_id, name)) ||
                              std::ranges::any_of(catalog.FindRoutines(schema_id, name),
                                                  has_other_owner, &Routine::id))))
      return true;
  }
  return false;
}

bool IsTrustedObject(const Catalog& catalog, std::string_view name, ObjectId object_id,
                     NameLookupKind kind) {
  const NameTrust& trust = catalog.GetSearchPath().name_trust;
  const ObjectId owner_id = FindObjectOwnerId(catalog, object_id);
  const bool is_caller_object = std::ranges::any_of(
      trust.untrusted_role_ids,
      [&](ObjectId role_id) { return catalog.HasPrivilegesOfRole(role_id, owner_id); });
  if (owner_id == kNoObjectId || (is_caller_object && !trust.is_index_rebuild)) return false;
  if (std::ranges::any_of(trust.trusted_role_ids, [&](ObjectId role_id) {
        return !is_caller_object && catalog.HasPrivilegesOfRole(owner_id, role_id);
      }))
    return true;
  // The temporary schema is searched even if a SET clause omits it.
  return !catalog.IsTemporarySchema(GetObjectSchemaId(*catalog.FindObject(object_id))) &&
         (trust.is_path_fixed || !IsNameAmbiguous(catalog, name, owner_id, kind));
}

constexpr std::string_view kUntrustedNameMessage =
    "a function that runs as the owner of a table cannot use another role's object";

Status CheckNameLookup(const Catalog& catalog, const QualifiedName& name, ObjectId object_id,
                       NameLookupKind kind) {
  if (catalog.GetSearchPath().name_trust.untrusted_role_ids.empty() || !name.schema.empty() ||
      IsTrustedObject(catalog, name.name, object_id, kind))
    return {};
  return MakeError(StatusCode::kInsufficientPrivilege, "{} \"{}\" by an unqualified name",
                   kUntrustedNameMessage, name.name)
      .WithHint("Qualify the name with its schema.");
}

// The keys of a bound index must not depend on the temporary objects of its writer.
bool IsSkippedTemporarySchema(const Catalog& catalog, const QualifiedName& name,
                              ObjectId schema_id) {
  return !catalog.GetSearchPath().name_trust.visible_owner_ids.empty() && name.schema.empty() &&
         catalog.IsTemporarySchema(schema_id);
}

// Resolves table.column%TYPE.
Result<Type> ResolveColumnTypeReference(const Catalog& catalog, ParseNodeList names) {
  if (names.size() < 2) {
    return Status(StatusCode::kSyntaxError, "improper %TYPE reference (too few dotted names)");
  }
  ASSIGN_OR_RETURN(
      const Relation relation,
      ResolveRelation(catalog, QualifiedName::FromParts(names.first(names.size() - 1))));
  if (!relation.IsTable())
    return MakeUnsupportedError("%TYPE of an index, sequence or system table");
  ASSIGN_OR_RETURN(const int index, relation.table->ResolveColumn(GetStringValue(*names.back())));
  return relation.table->columns[index].type;
}

}  // namespace

QualifiedName QualifiedName::FromParts(ParseNodeList parts) {
  const auto get_part = [&](size_t position) {
    return parts.size() >= position ? GetStringValue(*parts[parts.size() - position]) : "";
  };
  // A name of more than three parts is in no database.
  return {get_part(2), get_part(1), parts.size() > 3 ? std::string_view("\0", 1) : get_part(3)};
}

std::string QualifiedName::Format() const {
  return fmt::format("{}{}{}", schema, schema.empty() ? "" : ".", name);
}

Result<const Schema*> ResolveSchema(const Catalog& catalog, std::string_view name) {
  if (const Schema* schema = name == kTemporarySchemaAlias
                                 ? catalog.FindSchema(catalog.GetSearchPath().temporary_schema_id)
                                 : catalog.FindSchema(name))
    return schema;
  return MakeError(StatusCode::kInvalidSchemaName, "schema \"{}\" does not exist", name);
}

Result<std::vector<ObjectId>> ListSearchedSchemas(const Catalog& catalog,
                                                  const QualifiedName& name) {
  RETURN_IF_ERROR(CheckQualifiers(catalog, name));
  const SearchPath& path = catalog.GetSearchPath();
  if (name.schema.empty()) {
    std::vector<ObjectId> ids = path.schema_ids;
    if (std::ranges::count(ids, kCatalogSchemaOid) == 0) ids.insert(ids.begin(), kCatalogSchemaOid);
    if (path.temporary_schema_id != kNoObjectId &&
        std::ranges::count(ids, path.temporary_schema_id) == 0)
      ids.insert(ids.begin(), path.temporary_schema_id);
    return ids;
  }

  ASSIGN_OR_RETURN(const Schema* schema, ResolveSchema(catalog, name.schema));
  if (std::ranges::binary_search(path.denied_schema_ids, schema->id)) {
    return MakeError(StatusCode::kInsufficientPrivilege, "permission denied for schema {}",
                     schema->name);
  }
  return std::vector{schema->id};
}

bool IsOwnedByAnyRole(const Catalog& catalog, ObjectId object_id,
                      std::span<const ObjectId> role_ids) {
  const ObjectId owner_id = FindObjectOwnerId(catalog, object_id);
  return std::ranges::any_of(role_ids, [&](ObjectId role_id) {
    return role_id == owner_id || role_id == kPublicRoleId ||
           catalog.HasPrivilegesOfRole(owner_id, role_id);
  });
}

bool IsObjectVisible(const Catalog& catalog, const QualifiedName& name, ObjectId object_id) {
  const std::vector<ObjectId>& owner_ids = catalog.GetSearchPath().name_trust.visible_owner_ids;
  return owner_ids.empty() ||
         (IsOwnedByAnyRole(catalog, object_id, owner_ids) &&
          !IsSkippedTemporarySchema(catalog, name,
                                    GetObjectSchemaId(*catalog.FindObject(object_id))));
}

bool IsUntrustedNameError(const Status& status) {
  return status.GetCode() == StatusCode::kInsufficientPrivilege &&
         status.GetMessage().starts_with(kUntrustedNameMessage);
}

Status CheckObjectIsTrusted(const Catalog& catalog, const QualifiedName& name, ObjectId object_id) {
  return CheckNameLookup(catalog, name, object_id, NameLookupKind::kRoutineOrType);
}

Result<const Schema*> FindCreationSchema(const Catalog& catalog, const QualifiedName& name) {
  RETURN_IF_ERROR(CheckQualifiers(catalog, name));
  if (!name.schema.empty()) return ResolveSchema(catalog, name.schema);
  const std::vector<ObjectId>& ids = catalog.GetSearchPath().schema_ids;
  if (!ids.empty()) return catalog.FindSchema(ids.front());
  return Status(StatusCode::kInvalidSchemaName, "no schema has been selected to create in");
}

Oid FindBoundOid(const Catalog& catalog, const QualifiedName& name) {
  Oid oid = 0;
  if (catalog.GetSearchPath().accepts_object_ids && name.schema == kObjectIdSchemaName) {
    std::from_chars(name.name.begin(), name.name.end(), oid);
  }
  return oid;
}

Result<Relation> LookUpRelation(const Catalog& catalog, const QualifiedName& name) {
  if (const Oid oid = FindBoundOid(catalog, name)) return catalog.FindRelation(oid);
  if (name.schema.empty()) RETURN_IF_ERROR(CheckTemporarySchemaIsNotLost(catalog));
  ASSIGN_OR_RETURN(const std::vector<ObjectId> schema_ids, ListSearchedSchemas(catalog, name));
  for (const ObjectId schema_id : schema_ids) {
    const Relation relation = IsSystemSchema(schema_id)
                                  ? Relation{.system_table = FindVirtualTable(catalog.GetDatabase(),
                                                                              schema_id, name.name)}
                                  : catalog.FindRelation(schema_id, name.name);
    if (relation.system_table != nullptr) return relation;
    if (relation.Exists() && !IsSkippedTemporarySchema(catalog, name, schema_id)) {
      if (!IsObjectVisible(catalog, name, GetDefiningObjectId(relation)))
        return MakeHiddenObjectError(name);
      RETURN_IF_ERROR(
          CheckNameLookup(catalog, name, GetDefiningObjectId(relation), NameLookupKind::kRelation));
      return relation;
    }
    if (IsPostgresqlSystemTable(schema_id, name.name)) {
      return MakeUnsupportedError(fmt::format("system relation \"{}\"", name.Format()));
    }
  }
  return Relation{};
}

Result<Relation> ResolveRelation(const Catalog& catalog, const QualifiedName& name) {
  Result<Relation> relation = LookUpRelation(catalog, name);
  if (relation.IsOk() ? relation->Exists()
                      : relation.GetStatus().GetCode() != StatusCode::kInvalidSchemaName) {
    return relation;
  }
  return MakeError(StatusCode::kUndefinedTable, "relation \"{}\" does not exist", name.Format());
}

Result<const Table*> ResolveTable(const Catalog& catalog, const QualifiedName& name) {
  ASSIGN_OR_RETURN(const Relation relation, ResolveRelation(catalog, name));
  if (relation.IsTable() && relation.table->IsStored()) return relation.table;
  if (relation.system_table != nullptr) {
    return MakeError(StatusCode::kFeatureNotSupported,
                     "system relation \"{}\" supports only SELECT", name.name);
  }
  return MakeError(StatusCode::kWrongObjectType, "\"{}\" is not a table", name.name);
}

Oid GetRelationOid(const Relation& relation) {
  return relation.system_table != nullptr ? relation.system_table->oid : relation.GetId();
}

Result<Type> ResolveType(const Catalog& catalog, const QualifiedName& name,
                         std::span<const int32_t> modifiers, bool is_array) {
  std::optional<Type> type = catalog.FindType(FindBoundOid(catalog, name));
  if (!type) {
    // An unbound name in a stored definition is built in. Release 0.1.0 ignored its schema.
    ASSIGN_OR_RETURN(const std::vector<ObjectId> schema_ids,
                     ListSearchedSchemas(catalog, catalog.GetSearchPath().accepts_object_ids
                                                      ? QualifiedName{"pg_catalog", name.name}
                                                      : name));
    for (auto id = schema_ids.begin(); !type && id != schema_ids.end(); ++id) {
      if (*id == kCatalogSchemaOid) {
        Result<Type> builtin = ResolveTypeName(name.name, modifiers, is_array);
        if (builtin.IsOk() && GetElementType(builtin->id) == TypeId::kLsn) {
          RETURN_IF_ERROR(RequireGroupFormat(catalog.GetDatabase().catalog_format,
                                             GroupFormat::kVersion4, "the type pg_lsn"));
        }
        if (builtin.GetStatus().GetCode() != StatusCode::kUndefinedObject) return builtin;
      }
      if (IsPostgresqlSystemTable(*id, name.name) ||
          (*id == kInformationSchemaOid && !name.schema.empty())) {
        return MakeUnsupportedError(fmt::format("type \"{}\"", name.Format()));
      }
      const ObjectId object_id = FindTypeObjectId(catalog, *id, name.name);
      if (object_id == kNoObjectId || IsSkippedTemporarySchema(catalog, name, *id)) continue;
      if (!IsObjectVisible(catalog, name, object_id)) return MakeHiddenObjectError(name);
      type = FindTypeInSchema(catalog, *id, name.name);
      if (type) RETURN_IF_ERROR(CheckObjectIsTrusted(catalog, name, object_id));
    }
  }
  if (!type)
    return MakeError(StatusCode::kUndefinedObject, "type \"{}{}\" does not exist", name.Format(),
                     is_array ? "[]" : "");
  if (!modifiers.empty()) {
    return MakeError(StatusCode::kSyntaxError, "type modifier is not allowed for type \"{}\"",
                     name.Format());
  }
  if (is_array && IsArrayType(type->id)) return MakeUnsupportedError("an array of arrays");
  return is_array ? MakeArrayType(*type) : *type;
}

Result<Type> ResolveTypeNode(const Catalog& catalog, const PgQuery__TypeName& type_name) {
  if (type_name.setof) return MakeUnsupportedError("SETOF in this context");
  if (type_name.pct_type) return ResolveColumnTypeReference(catalog, PARSE_LIST(type_name, names));
  std::vector<int32_t> modifiers;
  for (const ParseNode* modifier : PARSE_LIST(type_name, typmods)) {
    if (modifier->node_case != PG_QUERY__NODE__NODE_A_CONST ||
        modifier->a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL) {
      return MakeError(StatusCode::kSyntaxError, "type modifiers must be integer constants");
    }
    modifiers.push_back(modifier->a_const->ival->ival);
  }
  return ResolveType(catalog, QualifiedName::FromParts(PARSE_LIST(type_name, names)), modifiers,
                     type_name.n_array_bounds > 0);
}

std::string FormatQualifiedName(const Catalog& catalog, ObjectId schema_id, std::string_view name) {
  return QuoteIdentifier(GetSchemaName(catalog, schema_id)) + '.' + QuoteIdentifier(name);
}

std::string_view GetSchemaName(const Catalog& catalog, ObjectId schema_id) {
  const Schema* schema = catalog.FindSchema(schema_id);
  return schema != nullptr ? std::string_view(schema->name) : "???";
}

Status CheckTemporarySchemaIsNotLost(const Catalog& catalog) {
  if (!catalog.GetSearchPath().has_lost_temporary_schema) return {};
  return Status(StatusCode::kObjectNotInPrerequisiteState,
                "the temporary objects of this session were dropped after a change of the primary")
      .WithHint("Run DISCARD TEMP, or connect again.");
}

}  // namespace tallydb::sql
