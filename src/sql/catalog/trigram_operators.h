#pragma once

// The operators of pg_trgm are built in, but belong to the extension and its schema. Stored text
// has them as OPERATOR(public.%) for every schema, which release 0.2.0 accepts too.

#include <string>
#include <string_view>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

// Returns null unless pg_trgm is installed.
const Extension* FindTrigramExtension(const Catalog& catalog);

bool IsTrigramOperation(std::string_view operator_name, TypeId result_type);
bool ContainsTrigramOperator(std::string_view stored_text);
// Ignores the schema of these operators, which release 0.2.0 did not store.
bool AreStoredExpressionsEqual(std::string left, std::string right);

// Returns `name`, with the schema of the extension unless that is in the search path.
std::string FormatTrigramOperator(const Catalog& catalog, std::string_view name);
// Gives each such operator in `stored_text` the schema of the extension.
std::string QualifyTrigramOperators(const Catalog& catalog, std::string stored_text);

}  // namespace tallydb::sql
