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

}  // namespace tallydb::sql
