#pragma once

// Conversion of SQL values to JSON, for the constructor functions and the aggregates.

#include <string>

#include "sql/types/evaluation_context.h"
#include "sql/types/value.h"

namespace tallydb::sql {

Status AppendJsonValue(const EvaluationContext& context, const Value& value, std::string& output);

// Appends `"key" : value`. Fails if `key` is NULL or not a scalar.
Status AppendJsonPair(const EvaluationContext& context, const Value& key, const Value& value,
                      std::string& output);

// Stores a copy of the valid JSON `text` as `type`, which is json or jsonb.
Status StoreJson(EvaluationContext& context, TypeId type, std::string_view text, Value& result);

// A record has no field names, so AppendJsonValue takes each record, and each array of records, as
// the pair that this function makes of it and of the result of MakeJsonFieldNames for its type.
Status AttachJsonFieldNames(EvaluationContext& context, std::span<const Value> value_and_names,
                            Value& result);
Value MakeJsonFieldNames(const Type& type, Arena& arena);

}  // namespace tallydb::sql
