#pragma once

// Descriptions of catalog objects that several system tables and functions share.

#include <string>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/types/value.h"

namespace tallydb::sql {

// A constraint of any kind. Exactly one of the three pointers is set.
struct Constraint {
  ObjectId id = kNoObjectId;
  std::string_view name;
  char kind = 0;  // pg_constraint.contype: 'p', 'u', 'c' or 'f'.
  const Table* table = nullptr;
  std::vector<int> column_indexes;  // Empty for a CHECK constraint.
  bool is_validated = true;
  const Index* index = nullptr;
  const CheckConstraint* check = nullptr;
  const ForeignKey* foreign_key = nullptr;
};

std::vector<Constraint> ListConstraints(const Catalog& catalog);
std::optional<Constraint> FindConstraint(const Catalog& catalog, ObjectId constraint_id);

// Returns, for example, "SET NULL".
std::string_view GetActionName(ReferentialAction action);

// False for the nextval call of an identity column, which PostgreSQL does not show.
bool HasVisibleDefault(const Column& column);

// Returns the comment on a relation or, unless `column_number` is 0, on its column. Empty if none.
std::string_view FindComment(const Catalog& catalog, ObjectId relation_id, int column_number);

std::string GetRoleName(const Catalog& catalog, ObjectId role_id);

// Returns " WITH (name='value', ...)", or an empty string without parameters.
std::string FormatStorageParameters(const std::vector<std::string>& parameters);
// Returns a text[], or NULL if `texts` is empty.
Value MakeTextArray(const std::vector<std::string>& texts, Arena& arena);

// The results of pg_get_constraintdef and pg_get_indexdef.
std::string FormatConstraintDefinition(const Catalog& catalog, const Constraint& constraint,
                                       bool is_pretty);
std::string FormatIndexDefinition(const Table& table, const Index& index, bool is_pretty);

struct PrivilegeName {
  PrivilegeSet privilege;
  std::string_view name;
  char letter;  // In an access control list.
};

// In the order in which PostgreSQL prints the letters.
inline constexpr PrivilegeName kPrivilegeNames[] = {
    {kPrivilegeInsert, "INSERT", 'a'},     {kPrivilegeSelect, "SELECT", 'r'},
    {kPrivilegeUpdate, "UPDATE", 'w'},     {kPrivilegeDelete, "DELETE", 'd'},
    {kPrivilegeTruncate, "TRUNCATE", 'D'}, {kPrivilegeReferences, "REFERENCES", 'x'},
    {kPrivilegeTrigger, "TRIGGER", 't'},   {kPrivilegeUsage, "USAGE", 'U'},
    {kPrivilegeCreate, "CREATE", 'C'}};

// Returns a text[] of items such as "alice=arw/alice".
Value MakeAccessList(const Catalog& catalog, const AccessControl& access, Arena& arena);

}  // namespace tallydb::sql
