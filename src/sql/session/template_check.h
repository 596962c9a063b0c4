#pragma once

#include "sql/parser/parser.h"
#include "sql/session/literal_extractor.h"

namespace tallydb::sql {

// Returns whether `parameterized`, the parse tree of statement.text, has the meaning of `original`,
// that of statement.source_text. The result holds for all other literals of the same types.
bool IsTemplateEquivalent(const StatementTemplate& statement, const ParseNode& parameterized,
                          const ParseNode& original);

}  // namespace tallydb::sql
