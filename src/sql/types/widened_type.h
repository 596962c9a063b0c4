#pragma once

#include "sql/types/value.h"

namespace tallydb::sql {

// Returns a stored `value` with the type of its column, which can have been widened since its
// write.
inline Value ApplyWidenedType(const Value& value, TypeId type) {
  if (value.GetType() == type || value.IsNull()) return value;
  if (IsIntegerType(type) || type == TypeId::kTimestampTz)
    return Value::MakeInteger(type, value.GetInteger());
  if (type == TypeId::kText || type == TypeId::kVarchar)
    return Value::MakeBytes(type, value.GetBytes());
  return value;
}

}  // namespace tallydb::sql
