#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

namespace tallydb::sql {

using Oid = uint32_t;

// The numbers are stored in rows and in the catalog: append new types, never renumber.
enum class TypeId : uint8_t {
  kUnknown = 0,  // A string literal, NULL or parameter whose type is not yet inferred.
  kBool = 1,
  kInt2 = 2,
  kInt4 = 3,
  kInt8 = 4,
  kFloat4 = 5,
  kFloat8 = 6,
  kNumeric = 7,
  kText = 8,
  kVarchar = 9,
  kBpchar = 10,  // character(n)
  kBytea = 11,
  kUuid = 12,
  kDate = 13,
  kTimestamp = 14,
  kTimestampTz = 15,
  kInterval = 16,
  kJson = 17,
  kJsonb = 18,
  kName = 19,
  kInternalChar = 20,  // "char"
  kOid = 21,
  kXid = 22,
  kRegclass = 23,
  kRegtype = 24,
  kRegnamespace = 25,
  kRegproc = 26,
  kInt2Vector = 27,
  kOidVector = 28,
  kVoid = 29,
  kRecord = 30,  // Every composite type.
  kEnum = 31,    // Every enumerated type.
  kRegprocedure = 32,
  kRegrole = 33,
  kTime = 34,  // Microseconds since midnight.
  kInet = 35,
  kCidr = 36,
  kBit = 37,
  kVarbit = 38,
  kLsn = 39,  // See lsn.h.
};
inline constexpr int kScalarTypeCount = 40;

// The TypeId of a one-dimensional array is that of its element with this bit set.
inline constexpr uint8_t kArrayTypeFlag = 0x80;

constexpr TypeId MakeArrayType(TypeId element) {
  return TypeId{static_cast<uint8_t>(static_cast<uint8_t>(element) | kArrayTypeFlag)};
}
// Also true for int2vector and oidvector, whose subscripts start at 0.
constexpr bool IsArrayType(TypeId type) {
  return (static_cast<uint8_t>(type) & kArrayTypeFlag) != 0 || type == TypeId::kInt2Vector ||
         type == TypeId::kOidVector;
}
// Returns `type` itself if it is not an array.
constexpr TypeId GetElementType(TypeId type) {
  if (type == TypeId::kInt2Vector) return TypeId::kInt2;
  if (type == TypeId::kOidVector) return TypeId::kOid;
  return TypeId{static_cast<uint8_t>(static_cast<uint8_t>(type) & ~kArrayTypeFlag)};
}
constexpr bool IsIntegerType(TypeId type) { return type >= TypeId::kInt2 && type <= TypeId::kInt8; }
constexpr bool IsFloatType(TypeId type) {
  return type == TypeId::kFloat4 || type == TypeId::kFloat8;
}
constexpr bool IsStringType(TypeId type) {
  return (type >= TypeId::kText && type <= TypeId::kBpchar) || type == TypeId::kName;
}
constexpr bool IsBitType(TypeId type) { return type == TypeId::kBit || type == TypeId::kVarbit; }
constexpr bool IsJsonType(TypeId type) { return type == TypeId::kJson || type == TypeId::kJsonb; }
constexpr bool IsNetworkType(TypeId type) { return type == TypeId::kInet || type == TypeId::kCidr; }

// True for the aliases of oid whose text form is the name of an object.
constexpr bool IsOidAliasType(TypeId type) {
  return (type >= TypeId::kRegclass && type <= TypeId::kRegproc) || type == TypeId::kRegprocedure ||
         type == TypeId::kRegrole;
}

inline constexpr int32_t kNoTypeModifier = -1;

struct TypeDescriptor;  // user_type.h

struct Type {
  TypeId id = TypeId::kUnknown;        // The physical tag: that of the base type for a domain.
  int32_t modifier = kNoTypeModifier;  // PostgreSQL's typmod, as sent in RowDescription.
  // The OID and definition of a composite type, enum or domain, or of an array's element type. Null
  // for a built-in type, and for a record whose fields are unknown.
  std::shared_ptr<const TypeDescriptor> descriptor;

  bool operator==(const Type& other) const;
};

// How a Value of a type holds its data.
enum class Representation : uint8_t { kInteger, kFloat, kNumeric, kBytes };

struct TypeProperties {
  std::string_view catalog_name;  // "int8"
  std::string_view sql_name;      // "bigint"
  Oid oid;
  Oid array_oid;       // 0 if the type has no array type.
  int16_t size_bytes;  // pg_type.typlen
  char category;       // pg_type.typcategory
  bool is_preferred;   // pg_type.typispreferred
  Representation representation;
};

// Requires that `type` does not have kArrayTypeFlag.
const TypeProperties& GetTypeProperties(TypeId type);
Representation GetRepresentation(TypeId type);
char GetTypeCategory(TypeId type);
bool IsPreferredType(TypeId type);
Oid GetTypeOid(TypeId type);
Oid GetTypeOid(const Type& type);
// Returns the data type size of RowDescription: negative for variable-length types.
int16_t GetTypeSizeBytes(TypeId type);
// Returns false if `type` was decoded from a byte that names no type.
bool IsValidType(TypeId type);
// Returns false for types without = and <, such as json.
bool IsComparableType(TypeId type);

std::optional<TypeId> FindTypeByOid(Oid oid);

// Resolves a built-in type name as the parser normalizes it ("int8", "bpchar"), without its schema.
// `modifiers` are the integers in parentheses. Fails with 0A000 for a PostgreSQL type that is not
// supported, and with 42704 for any other unknown name.
Result<Type> ResolveTypeName(std::string_view name, std::span<const int32_t> modifiers = {},
                             bool is_array = false);

// Returns the SQL spelling, such as "character varying(10)" or "bigint[]".
std::string FormatType(const Type& type);
inline std::string FormatType(TypeId type) { return FormatType(Type{type}); }
// The same without the modifier.
inline std::string FormatTypeName(const Type& type) {
  return FormatType({type.id, kNoTypeModifier, type.descriptor});
}

// Decodes the modifier of varchar(n) and character(n).
constexpr int32_t GetModifierLength(int32_t modifier) { return modifier - 4; }
// These decode the modifier of numeric(precision, scale). The scale can be negative.
constexpr int32_t GetModifierPrecision(int32_t modifier) { return (modifier - 4) >> 16; }
constexpr int32_t GetModifierScale(int32_t modifier) {
  return (((modifier - 4) & 0x7FF) ^ 0x400) - 0x400;
}

}  // namespace tallydb::sql
