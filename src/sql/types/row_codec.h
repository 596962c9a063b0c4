#pragma once

// Compact encoding of a sequence of values, for table rows, spill files, arrays and records. Each
// value starts with its type, so a row decodes without the catalog. Rows can be concatenated.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/value.h"

namespace tallydb::sql {

// Appends the encoding of `values` to `row`.
void AppendRow(std::string& row, std::span<const Value> values);
// As AppendRow, with the result in `arena`.
std::string_view EncodeRow(std::span<const Value> values, Arena& arena);
// As AppendRow, for a row whose values can share their bytes, so that it can be far larger than the
// memory in use. Fails with 53200 or 54000.
Status TryAppendRow(std::string& row, std::span<const Value> values);
inline void AppendRowValue(std::string& row, const Value& value) { AppendRow(row, {&value, 1}); }

// Decodes at most values.size() leading values and returns their count. The other elements of
// `values` are unchanged: they belong to columns added after the row was written. The values are
// views into `row`. Fails with XX001.
Result<size_t> DecodeRow(std::string_view row, std::span<Value> values);

// Decodes one leading value for each of `indexes` into that element of `values`. Returns false if
// `row` is shorter or malformed.
bool DecodeRowAt(std::string_view row, std::span<const int> indexes, Value* values);

// Decodes every value of `row`.
Result<std::vector<Value>> DecodeEntireRow(std::string_view row);

// Decodes the first value of `row` and removes its bytes from `row`. Returns false if `row` is
// empty or malformed.
bool ReadRowValue(std::string_view& row, Value& value);
// Removes at most `count` leading values from `row`, and returns how many. A malformed value is not
// counted, and leaves `row` empty.
size_t SkipRowValues(std::string_view& row, size_t count);

}  // namespace tallydb::sql
