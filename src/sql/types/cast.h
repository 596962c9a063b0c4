#pragma once

#include <span>
#include <string_view>

#include "sql/types/evaluation_context.h"
#include "sql/types/value.h"

namespace tallydb::sql {

// Each context also allows the casts of the contexts before it.
enum class CastContext : uint8_t { kImplicit, kAssignment, kExplicit };

// How the result of a cast or function can change for the same arguments.
enum class Volatility : uint8_t {
  kImmutable,  // Never: it can be folded into a cached plan, and used in an index.
  kStable,     // Between statements, for example with the time zone or the catalog.
  kVolatile,   // Between calls, or the call has a side effect.
};

// kUnknown casts implicitly to every type.
bool CanCast(TypeId source, TypeId target, CastContext cast_context);
// The same for any types. Whether an anonymous record fits a composite type depends on its fields.
bool CanCoerce(const Type& source, const Type& target, CastContext cast_context);

// Requires CanCast. For a kUnknown or string `source`, this describes text input of `target`.
Volatility GetCastVolatility(TypeId source, TypeId target);

// As GetCastVolatility for one literal. A date or time is immutable unless it is relative, such as
// 'today', or is a timestamptz without a zone. `is_month_first` says that DateStyle does not apply.
Volatility GetLiteralVolatility(std::string_view text, const Type& target,
                                bool is_month_first = false);

// Converts `value` to `target` and enforces target.modifier: an explicit cast truncates a long
// string, the others fail. NULL stays NULL. Requires CanCast(value.GetType(), target.id, ...).
// `result` can alias `value`, and can be a view into its data or into context.arena.
Status CastValue(EvaluationContext& context, const Value& value, const Type& target,
                 CastContext cast_context, Value& result);

// Returns the result type of a CASE, COALESCE, UNION, VALUES, ARRAY, GREATEST or IN with inputs of
// `types`; text if all are kUnknown. `construct_name` appears in the error (42804 or 42846).
Result<TypeId> SelectCommonType(std::span<const TypeId> types, std::string_view construct_name);

// Returns the int4, int8 or numeric value of a number literal such as "12", "-1.50" or "1e3".
Status ParseNumberLiteral(std::string_view text, Arena& arena, Value& result);

}  // namespace tallydb::sql
