#pragma once

// The stored expressions that release 0.1.0 (GroupFormat::kVersion1) evaluates differently.

#include <string>

#include "sql/catalog/schema_objects.h"
#include "sql/parser/parser.h"

namespace tallydb::sql {

// Returns a function, type or syntax in `expression` that release 0.1.0 lacks, or an empty string.
std::string FindVersion2Name(const ParseNode& expression);

// True if release 0.1.0 can have written entries of `index`, and its predicate can select other
// rows in this release. No plan reads such an index, and CheckIndexIsTrusted precedes each
// test for a duplicate in it.
bool HasOutdatedEntries(const Index& index);

}  // namespace tallydb::sql
