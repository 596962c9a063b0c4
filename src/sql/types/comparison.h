#pragma once

#include <cstdint>

#include "sql/types/value.h"

namespace tallydb::sql {

// Returns a negative number, zero or a positive number. Requires HaveSameOrdering for the two
// types. NULL equals NULL and is greater than any other value. Strings are in byte order.
int CompareValues(const Value& left, const Value& right);

// Returns true if values of the two types can be compared and key-encoded together without
// a cast: int4 and int8, or varchar and text. An index on one type then serves the other.
bool HaveSameOrdering(TypeId left, TypeId right);

// The analyzer does not know the field types of every record. Fails with 42804 if CompareValues of
// two records, or arrays of records, would reach fields that have no common ordering.
Status CheckRecordsComparable(const Value& left, const Value& right);

}  // namespace tallydb::sql
