#pragma once

// PostgreSQL's text input and output, with DateStyle ISO and IntervalStyle postgres.

#include <string>
#include <string_view>
#include <vector>

#include "sql/types/evaluation_context.h"
#include "sql/types/value.h"

namespace tallydb::sql {

// Parses `text` and enforces type.modifier as an assignment does. `text` must be valid UTF-8 (see
// ValidateUtf8). The result can be a view into `text` or into context.arena.
Status ParseText(EvaluationContext& context, const Type& type, std::string_view text,
                 Value& result);

// Appends the text form of `value`, which must not be NULL. Does not use context.arena.
void AppendText(const EvaluationContext& context, const Value& value, std::string& output);

// Call before formatting a value that can be an array or record, whose text can be thousands of
// times larger than its bytes. Fails as CheckValueSize does.
Status CheckTextSize(const Value& value);

// Returns the text form of `value`, or "null" as PostgreSQL prints it in error details.
std::string FormatValue(const Value& value, const EvaluationContext& context = {});
// For the detail of an error: omits a value that CheckTextSize rejects.
inline std::string DescribeValue(const Value& value, const EvaluationContext& context) {
  return CheckTextSize(value).IsOk() ? FormatValue(value, context) : "...";
}

// Fails with 22021 if client-supplied `text` is not valid UTF-8 or contains a NUL byte.
Status ValidateUtf8(std::string_view text);

// Returns `identifier`, in double quotes if the parser requires them.
std::string QuoteIdentifier(std::string_view identifier);
// Returns the keywords of the grammar, in lower case.
std::vector<std::string> ListKeywords();
// Returns `text` as a SQL string literal.
std::string QuoteLiteral(std::string_view text);

}  // namespace tallydb::sql
