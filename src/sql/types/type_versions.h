#pragma once

// DDL gives a composite type or an enum a new descriptor, which is a new version of the type. A
// value has its fields by position and contains its labels, so it belongs to one version.

#include "sql/types/user_type.h"

namespace tallydb::sql {

// Returns true if DDL has at most appended fields or added labels to `old_type`, so that a value of
// it means the same as one of `new_type`.
bool IsCompatibleVersion(const Type& old_type, const Type& new_type);

// Unlike operator==, also compares labels.
inline bool IsSameVersion(const Type& left, const Type& right) {
  return left == right && (left.descriptor == right.descriptor ||
                           (IsCompatibleVersion(left, right) && IsCompatibleVersion(right, left)));
}

// Converts `value` from `source` to `target`, another version of that type. A label gets its name
// in `target`. Trailing fields that `source` lacks are NULL. Fails if that NULL would replace a
// column's default, if `target` lacks a field of `source`, and after any other change of fields.
Result<Value> ConvertToVersion(const Value& value, const Type& source, const Type& target,
                               Arena& arena);
// Calls ConvertToVersion for each of `values` whose source and target type have the same OID.
Status ConvertToVersions(std::span<Value> values, std::span<const Type> source_types,
                         std::span<const Type> target_types, Arena& arena);

Status MakeChangedTypeError(const Type& type);

}  // namespace tallydb::sql
