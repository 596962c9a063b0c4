#pragma once

// Assigns the statements of a client to the classes of StatementAdmission.

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "base/status.h"

namespace tallydb::sql {

class ParsedStatement;
class SessionContext;

// Call before each execution of a client's statement. `hash_arguments` covers the values that are
// not in its text, and is called only while many statements are suspended.
Status AdmitExecution(SessionContext& context, const ParsedStatement& statement,
                      absl::FunctionRef<uint64_t()> hash_arguments);
// Call before Parse or Describe compiles `statement`, which can wait for a table lock.
Status AdmitAnalysis(SessionContext& context, const ParsedStatement& statement);

}  // namespace tallydb::sql
