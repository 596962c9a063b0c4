#pragma once

// Prints stored expressions as PostgreSQL does, with its casts and parentheses. Migration tools
// compare this text with their models, and parse it for the values of defaults.

#include <string>
#include <string_view>

#include "sql/analyzer/schema_expressions.h"

namespace tallydb::sql {

// What the column references of an expression name.
enum class ExpressionOwner : uint8_t { kTable, kTrigger, kDomain };

struct ExpressionSource {
  const Table* table = nullptr;  // For a domain, see MakeDomainValueTable.
  ExpressionOwner owner = ExpressionOwner::kTable;
};

inline Table MakeDomainValueTable(const UserType& domain) {
  return {.columns = {{"value", domain.base_type}}};
}

// `text` is a comma-separated list of stored expressions. `is_pretty` omits the parentheses that
// precedence makes redundant. A row constructor, a subquery or a very long text is printed as
// stored.
std::string FormatExpressionText(const SchemaContext& context, const ExpressionSource& source,
                                 std::string_view text, bool is_pretty = false);

}  // namespace tallydb::sql
