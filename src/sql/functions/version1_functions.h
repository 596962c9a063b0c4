#pragma once

// The functions of release 0.1.0 whose results have changed since: regular expressions, which were
// RE2's, and hashtext, which was XXH3. Only the stored expressions of that release call them.

#include "sql/functions/function.h"

namespace tallydb::sql {

// Returns the counterpart of the built-in `function` in release 0.1.0, or null if it is the same.
ScalarFunction FindVersion1Function(ScalarFunction function);

class FunctionRegistry;

void RegisterVersion1PatternFunctions(FunctionRegistry& registry);

}  // namespace tallydb::sql
