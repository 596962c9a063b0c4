#pragma once

// Composite types, enums and domains.

#include <string>
#include <string_view>
#include <vector>

#include "sql/types/value.h"

namespace tallydb::sql {

enum class TypeKind : uint8_t { kComposite, kEnum, kDomain };

struct Field {
  std::string name;
  Type type;
  bool has_c_collation = false;  // Does not affect the values, so it is no part of the identity.

  bool operator==(const Field& other) const { return name == other.name && type == other.type; }
};

struct EnumLabel {
  Oid id = 0;
  std::string name;
  std::string sort_key;         // Orders the labels of one type bytewise, and never changes.
  bool is_uncommitted = false;  // Set by ADD VALUE, and not stored.
};

// Immutable once a Type refers to it.
struct TypeDescriptor {
  TypeKind kind = TypeKind::kComposite;
  Oid oid = 0;  // 0 for an anonymous record.
  Oid array_oid = 0;
  std::string sql_name;           // Quoted, and qualified unless its schema is "public".
  std::vector<Field> fields;      // Of a composite type, without the dropped columns.
  std::vector<EnumLabel> labels;  // Of an enum, in sort order.
  Type base_type;                 // Of a domain. The catalog has its constraints.
  // Of a table's row type: the index after the last field whose column can have a default.
  size_t default_field_end = 0;
  // MakeDescribedType derives these two from the tree of fields and base types.
  int depth = 0;
  uint64_t part_count = 0;
};

// A value of a composite type is a kRecord (array.h) with one element for each field.
Type MakeRecordType(std::vector<Field> fields);
// Returns the type that `descriptor` describes.
Type MakeDescribedType(TypeDescriptor descriptor);
// A built-in domain over text.
const Type& GetRefcursorType();
// The type of a transaction id, as a domain over bigint.
const Type& GetXid8Type();

// These keep the modifier and the descriptor.
Type MakeArrayType(const Type& element);
Type GetElementType(const Type& type);

// A domain keeps the modifier of its base type.
Type RemoveModifier(const Type& type);

// Distinguishes an array of a domain from a domain over an array.
bool IsArrayOfDescribedType(const Type& type);
bool IsDomainType(const Type& type);
// Returns `type` without its domains. An array of a domain stays as it is.
const Type& GetBaseType(const Type& type);
// Returns the type that RowDescription names: the base type for a user's domain.
const Type& GetResultType(const Type& type);
// Returns nullptr unless `type` is composite and its fields are known.
const std::vector<Field>* FindFields(const Type& type);

// Returns true if a value of `type` is or can contain a value of the user's type with `oid`.
bool ContainsType(const Type& type, Oid oid);
// Returns false for the pseudo-types, which no column can have.
bool IsStorableType(const Type& type);
// Like IsComparableType, but also checks the fields of a composite type.
bool HasComparisonOperators(const Type& type);

// The bytes of an enum value are the sort key of its label, a NUL and the name. It is therefore
// compared, indexed and printed without the catalog.
Status ParseEnum(const Type& type, std::string_view text, Arena& arena, Value& result);
Value MakeEnumValue(const EnumLabel& label, Arena& arena);
std::string_view GetEnumLabel(const Value& value);
// Returns a sort key between two others. An empty bound is infinite.
std::string MakeEnumSortKey(std::string_view lower_key, std::string_view upper_key);

// False also for refcursor and xid8, which are built in but have descriptors.
inline bool IsUserDefinedType(const Type& type) {
  constexpr Oid kFirstUserOid = 16384;
  return type.descriptor && type.descriptor->oid >= kFirstUserOid;
}

}  // namespace tallydb::sql
