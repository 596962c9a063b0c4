#pragma once

#include <algorithm>

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// The name of an object in DROP, ALTER, COMMENT or GRANT. The grammar sets `node`, `relation` or
// `name`.
struct ObjectReference {
  PgQuery__ObjectType type;
  const ParseNode* node = nullptr;
  const PgQuery__RangeVar* relation = nullptr;
  std::string_view name;
};

// Returns, for example, "VIEW". Fails with 0A000 for a kind of object that TallyDB lacks.
Result<std::string> GetObjectTypeKeyword(PgQuery__ObjectType type);

// Resolves the object, checks that the role owns it, and locks it. If `is_missing_ok`, sends a
// notice and returns an address without an identifier for an unknown name.
Result<ObjectAddress> LockNamedObject(SchemaEditor& editor, const ObjectReference& reference,
                                      TableLockMode mode, bool is_missing_ok = false);

// Requires the CREATE privilege on the schema.
Status CheckCanCreateInSchema(const SchemaEditor& editor, ObjectId schema_id);

// Returns a copy of the locked enum or domain with the dotted `name`.
Result<UserType> LockUserType(SchemaEditor& editor, ParseNodeList name, TypeKind kind,
                              TableLockMode mode);
// Reserves the dotted `name`, and returns a type with its identifier, schema and owner.
Result<UserType> BeginCreateUserType(SchemaEditor& editor, ParseNodeList name, TypeKind kind);

// `type` is that of a column, trigger or constraint. A key constraint has the address of its index.
Result<ObjectAddress> ResolveTablePart(const Table& table, PgQuery__ObjectType type,
                                       std::string_view name);

// Returns nullptr if no element of `parts` has the name.
auto* FindByName(auto& parts, std::string_view name) {
  const auto entry = std::ranges::find_if(parts, [&](auto& part) { return part.name == name; });
  return entry == parts.end() ? nullptr : &*entry;
}

// Calls visit(part) for the check, foreign key, trigger or policy of `table` that has `id`.
void VisitTablePart(Table& table, ObjectId id, const auto& visit) {
  const auto visit_match = [&](auto& parts) {
    for (auto& part : parts) {
      if (part.id == id) visit(part);
    }
  };
  visit_match(table.checks);
  visit_match(table.foreign_keys);
  visit_match(table.triggers);
  visit_match(table.policies);
}

// Calls modify(fields) for a copy of the locked object `id`, and stores the copy.
void ModifyObject(SchemaEditor& editor, ObjectId id, const auto& modify) {
  CatalogObject object = *editor.GetCatalog().FindObject(id);
  std::visit(modify, object);
  editor.Put(std::move(object));
}

}  // namespace tallydb::sql
