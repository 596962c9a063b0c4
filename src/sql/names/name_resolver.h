#pragma once

// The one resolver of the names of schemas, relations and types, in the catalog's search path.

#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/parser/parser.h"

namespace tallydb::sql {

struct QualifiedName {
  std::string_view schema;  // Can be empty.
  std::string_view name;
  std::string_view database;  // Can be empty.

  static QualifiedName FromRangeVariable(const PgQuery__RangeVar& variable) {
    return {variable.schemaname, variable.relname, variable.catalogname};
  }
  // `parts` is a non-empty dotted name.
  static QualifiedName FromParts(ParseNodeList parts);

  // Returns the name for an error message: with its schema, and without quotes.
  std::string Format() const;
};

// Fails with 3F000. Checks no privilege.
Result<const Schema*> ResolveSchema(const Catalog& catalog, std::string_view name);

// Call with the catalog object to which `name` has resolved. Under a NameTrust, fails with 42501 if
// a caller can define the object, or can have selected it in place of another through the path.
Status CheckObjectIsTrusted(const Catalog& catalog, const QualifiedName& name, ObjectId object_id);

// True if the owner of the object has the privileges of one of `role_ids`, which can include
// PUBLIC.
bool IsOwnedByAnyRole(const Catalog& catalog, ObjectId object_id,
                      std::span<const ObjectId> role_ids);
// False if the lookup of `name` must skip the object; see NameTrust::visible_owner_ids.
bool IsObjectVisible(const Catalog& catalog, const QualifiedName& name, ObjectId object_id);

// True for an error of CheckObjectIsTrusted. Code under a NameTrust must not catch it, or an index
// entry would depend on the role that writes it.
bool IsUntrustedNameError(const Status& status);

// Returns the schemas in which to look for `name`, in order. Fails with 3F000, with 42501 without
// USAGE, and with 0A000 for another database.
Result<std::vector<ObjectId>> ListSearchedSchemas(const Catalog& catalog,
                                                  const QualifiedName& name);

// Returns the schema of a new object with `name`. Fails with 3F000. Checks no privilege.
Result<const Schema*> FindCreationSchema(const Catalog& catalog, const QualifiedName& name);

// Returns the OID of a name in a stored definition (bound_text.h), and 0 for any other name.
Oid FindBoundOid(const Catalog& catalog, const QualifiedName& name);

// Returns an empty Relation if the searched schemas have none with the name. Fails with 0A000 for a
// system table of PostgreSQL that TallyDB lacks.
Result<Relation> LookUpRelation(const Catalog& catalog, const QualifiedName& name);
// The same, but fails with 42P01 if the relation or its schema does not exist.
Result<Relation> ResolveRelation(const Catalog& catalog, const QualifiedName& name);
// Also fails with 42809 unless the relation is a stored table.
Result<const Table*> ResolveTable(const Catalog& catalog, const QualifiedName& name);

// Also accepts a system table.
Oid GetRelationOid(const Relation& relation);

// Fails with 42704, or with 0A000 for a type of PostgreSQL that TallyDB lacks.
Result<Type> ResolveType(const Catalog& catalog, const QualifiedName& name,
                         std::span<const int32_t> modifiers = {}, bool is_array = false);
Result<Type> ResolveTypeNode(const Catalog& catalog, const PgQuery__TypeName& type_name);

// Returns the quoted "schema.name".
std::string FormatQualifiedName(const Catalog& catalog, ObjectId schema_id, std::string_view name);
// Returns the name of a schema that is being dropped as "???".
std::string_view GetSchemaName(const Catalog& catalog, ObjectId schema_id);

// Fails with 55000; see SearchPath::has_lost_temporary_schema.
Status CheckTemporarySchemaIsNotLost(const Catalog& catalog);

}  // namespace tallydb::sql
