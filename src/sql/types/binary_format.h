#pragma once

// PostgreSQL's binary input and output (format code 1).

#include <string>
#include <string_view>

#include "sql/types/evaluation_context.h"
#include "sql/types/value.h"

namespace tallydb::sql {

// Parses untrusted `bytes` and enforces type.modifier as an assignment does. The result can be a
// view into `bytes` or into context.arena.
Status ParseBinary(EvaluationContext& context, const Type& type, std::string_view bytes,
                   Value& result);

// Fails with 0A000 if the binary form of `value` needs the OID of an enum that `type` does not
// describe. An enum value does not identify its type.
// With `can_have_composite`, that also applies to a nested record, which is otherwise anonymous.
Status CheckBinaryFieldTypes(const Type& type, const Value& value, bool can_have_composite);

// Appends the binary form of `value`, which must not be NULL, without a length prefix. `type` is
// the type that the client was told.
void AppendBinary(const Type& type, const Value& value, std::string& output);

}  // namespace tallydb::sql
