#pragma once

#include <absl/functional/function_ref.h>

// Descriptions of catalog objects that several system tables and functions share.

#include <string>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/deparser/expression_text.h"
#include "sql/types/evaluation_context.h"
#include "sql/types/value.h"

namespace tallydb::sql {

inline constexpr Oid kTypeTableOid = 1247;
inline constexpr Oid kClassTableOid = 1259;
inline constexpr Oid kDefaultTableOid = 2604;
inline constexpr Oid kConstraintTableOid = 2606;
inline constexpr Oid kRewriteTableOid = 2618;
inline constexpr Oid kTriggerTableOid = 2620;
inline constexpr Oid kPolicyTableOid = 3256;

// How PostgreSQL identifies an object: by a system table and the OID of a row in it.
struct CatalogRow {
  Oid table_oid = 0;
  Oid oid = 0;
  uint32_t column_number = 0;
};

CatalogRow LocateObject(const CatalogObject& object);
// Returns pg_attrdef.oid.
constexpr Oid MakeDefaultOid(ObjectId table_id, size_t column_index) {
  return table_id * 1601 + column_index;
}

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

  bool IsDeferrable() const {
    return index != nullptr ? index->is_deferrable
                            : foreign_key != nullptr && foreign_key->is_deferrable;
  }
  bool IsInitiallyDeferred() const {
    return index != nullptr ? index->is_initially_deferred
                            : foreign_key != nullptr && foreign_key->is_initially_deferred;
  }
};

std::vector<Constraint> ListConstraints(const Catalog& catalog);
std::optional<Constraint> FindConstraint(const Catalog& catalog, ObjectId constraint_id);
// Unlike Constraint::column_indexes, also lists the columns of a CHECK constraint.
Result<std::vector<int>> ListConstrainedColumns(const Constraint& constraint);

// Returns, for example, "SET NULL".
std::string_view GetActionName(ReferentialAction action);

// False for the nextval call of an identity column, which PostgreSQL does not show.
bool HasVisibleDefault(const Column& column);

// Returns the stored default of `column`, with the cast that release 0.1.0 omitted from a literal.
std::string GetTypedDefault(const Column& column);
Oid GetCollationOid(const Column& column);
// The modifier of a domain's base type is not that of the domain.
inline int32_t GetDeclaredModifier(const Type& type) {
  return type.descriptor ? kNoTypeModifier : type.modifier;
}

// Visits the comments on `object` and on its parts.
void VisitComments(const CatalogObject& object,
                   absl::FunctionRef<void(const CatalogRow&, const std::string&)> visit);

std::string GetRoleName(const Catalog& catalog, ObjectId role_id);

// Returns " WITH (name='value', ...)", or an empty string without parameters.
std::string FormatStorageParameters(const std::vector<std::string>& parameters);
// Returns a text[], or NULL if `texts` is empty.
Value MakeTextArray(const std::vector<std::string>& texts, Arena& arena);

// The results of pg_get_constraintdef and pg_get_indexdef.
std::string FormatConstraintDefinition(const SchemaContext& context, const Constraint& constraint,
                                       bool is_pretty);
std::string FormatCheckDefinition(const SchemaContext& context, const ExpressionSource& source,
                                  const CheckConstraint& check, bool is_pretty);
std::string FormatIndexDefinition(const SchemaContext& context, const Table& table,
                                  const Index& index, bool is_pretty);

struct PrivilegeName {
  PrivilegeSet privilege;
  std::string_view name;
  char letter;  // In an access control list.
};

// In the order in which PostgreSQL prints the letters.
inline constexpr PrivilegeName kPrivilegeNames[] = {
    {kPrivilegeInsert, "INSERT", 'a'},       {kPrivilegeSelect, "SELECT", 'r'},
    {kPrivilegeUpdate, "UPDATE", 'w'},       {kPrivilegeDelete, "DELETE", 'd'},
    {kPrivilegeTruncate, "TRUNCATE", 'D'},   {kPrivilegeReferences, "REFERENCES", 'x'},
    {kPrivilegeTrigger, "TRIGGER", 't'},     {kPrivilegeExecute, "EXECUTE", 'X'},
    {kPrivilegeUsage, "USAGE", 'U'},         {kPrivilegeCreate, "CREATE", 'C'},
    {kPrivilegeTemporary, "TEMPORARY", 'T'}, {kPrivilegeConnect, "CONNECT", 'c'}};

// Returns a text[] of items such as "alice=arw/alice".
Value MakeAccessList(const Catalog& catalog, const AccessControl& access, Arena& arena);

// The same for the object `id`, but NULL if it has the built-in default privileges.
Value MakeObjectAccessList(const Catalog& catalog, ObjectId id, Arena& arena);

// Returns the names of the key columns and the included columns of `index`, as in pg_attribute.
std::vector<std::string> ListIndexColumnNames(const Catalog& catalog, const Table& table,
                                              const Index& index);
// Returns the name or the expression of `column`, as in CREATE INDEX.
std::string FormatIndexColumn(const SchemaContext& context, const Table& table,
                              const IndexColumn& column, bool is_pretty);

// Returns "FOR VALUES FROM (1) TO (2)" or "DEFAULT", or an empty string unless `table` is a
// partition.
std::string FormatPartitionBound(const Table& table, const EvaluationContext& context);
// Returns the condition that the rows of a partition satisfy, or an empty string if there is none.
std::string FormatPartitionConstraint(const Catalog& catalog, const Table& table,
                                      const EvaluationContext& context);

inline constexpr Oid kPlpgsqlExtensionOid = 13002;

inline constexpr std::pair<PolicyCommand, std::string_view> kPolicyCommandNames[] = {
    {PolicyCommand::kAll, "ALL"},
    {PolicyCommand::kSelect, "SELECT"},
    {PolicyCommand::kInsert, "INSERT"},
    {PolicyCommand::kUpdate, "UPDATE"},
    {PolicyCommand::kDelete, "DELETE"}};

}  // namespace tallydb::sql
