#pragma once

// Sorts, hash tables and array functions compare records by their key encoding, which is right only
// if the fields at each position have one ordering. Operators check that for each pair of values.

#include <span>

#include "sql/tree/expression.h"

namespace tallydb::sql {

class StatementBuilder;

// The modifier of a record type, or of an array of it, whose values have different field types.
inline constexpr int32_t kMixedRecordModifier = 0;

// Returns true if values of the two types, or their elements, are known to have one key encoding.
bool HaveSameKeyEncoding(const Type& left, const Type& right);

// Returns true if `values` include records, or arrays of records, whose known field types differ.
bool HasMixedRecords(std::span<Expression* const> values);

// Fails with 42883 or 42804 unless `values`, or their elements, can be compared by their keys.
Status CheckKeysComparable(std::span<Expression* const> values);

// Fails with 42804 if the operands of a comparison are records whose fields differ in type.
Status CheckSameFieldTypes(const Type& left, const Type& right);

// Returns `left`, which fails like that only if the comparison reaches such a field.
Result<Expression*> GuardRecordComparison(StatementBuilder& builder, Expression* left,
                                          Expression* right);

}  // namespace tallydb::sql
