#pragma once

#include "sql/executor/execution.h"

namespace tallydb::sql {

// Offers the commuting update `node` of the row `key` to StatementScope::TryDeferUpdate. Returns
// true if the transaction will apply it. Uses the arena of the evaluator.
Result<bool> TryDeferIncrements(const RowAccessPlan& node, Execution& execution,
                                std::string_view key);

}  // namespace tallydb::sql
