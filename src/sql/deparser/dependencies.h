#pragma once

// Dependencies are derived from the definitions, not stored, so the two cannot disagree.

#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

// In the order in which a DROP removes them.
enum class ObjectPart : uint8_t {
  kPolicy,
  kTrigger,
  kConstraint,
  kDefault,
  kIndex,
  kColumn,
  kWhole
};

// A CatalogObject, or a part of a table or domain that can be dropped by itself.
struct ObjectAddress {
  ObjectId id = kNoObjectId;
  ObjectPart part = ObjectPart::kWhole;
  uint32_t part_id = 0;  // The column's index for kColumn and kDefault; otherwise an identifier.

  auto operator<=>(const ObjectAddress&) const = default;
};

inline ObjectAddress MakeColumnAddress(ObjectId table_id, size_t column_index) {
  return {table_id, ObjectPart::kColumn, static_cast<uint32_t>(column_index)};
}

// The values are those of pg_depend.deptype.
enum class DependencyKind : char {
  kNormal = 'n',     // Dropping the referenced object needs CASCADE.
  kAutomatic = 'a',  // The dependent object is dropped with the referenced one.
  kInternal = 'i',   // The same, and it cannot be dropped alone.
  kExtension = 'e',  // As kInternal.
};

struct Dependency {
  ObjectAddress dependent;
  ObjectAddress referenced;
  DependencyKind kind = DependencyKind::kNormal;
  Oid type_oid = 0;  // Set if the reference is to a type that `referenced` defines.
};

// Returns what `object` and its parts need of other objects.
std::vector<Dependency> ListDependencies(const Catalog& catalog, const CatalogObject& object);
// Returns those of every object. Linear in the size of the catalog.
std::vector<Dependency> ListAllDependencies(const Catalog& catalog);
// Returns what the parts of `table` need of its own columns. Parses its expressions.
Result<std::vector<Dependency>> ListColumnDependencies(const Table& table);

// Returns the indexes of the columns that a stored expression reads, in the order of first use.
Result<std::vector<int>> ListUsedColumns(const Table& table, std::string_view expression);

bool IsIdentitySequence(const Catalog& catalog, const Sequence& sequence);

// Returns, for example, "constraint positive on table accounts". Requires that it exists.
std::string DescribeAddress(const Catalog& catalog, const ObjectAddress& address);

}  // namespace tallydb::sql
