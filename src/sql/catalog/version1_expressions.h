#pragma once

// The stored expressions that release 0.1.0 (GroupFormat::kVersion1) evaluates differently.

#include <string>

#include "sql/catalog/schema_objects.h"
#include "sql/parser/parser.h"

namespace tallydb::sql {

// A stored expression that starts with this comment is evaluated as in release 0.1.0: with its
// ASCII letter case, and with the functions of functions/version1_functions.h.
inline constexpr std::string_view kVersion1Prefix = "/* version 1 */ ";

// Returns kVersion1Prefix if the stored expression `text` has it, and otherwise an empty string.
inline std::string GetVersion1Prefix(std::string_view text) {
  return std::string(text.starts_with(kVersion1Prefix) ? kVersion1Prefix : "");
}

// Makes explicit what release 0.1.0 implied in its definition of `table`.
void ConvertVersion1Table(Table& table);

// True if release 0.1.0 can have written entries of `index`, and its predicate can select other
// rows in this release. No plan reads such an index, and
// CheckIndexIsTrusted precedes each test for a duplicate in it.
bool HasOutdatedEntries(const Index& index);

}  // namespace tallydb::sql
