#pragma once

// The functions of release 0.1.0 whose results have changed since: regular expressions, which were
// RE2's, and hashtext, which was XXH3. The stored expressions of that release call them by the
// current names. Anything else, such as a restored dump, needs those of GetVersion1FunctionName.

#include "sql/functions/function.h"

namespace tallydb::sql {

// Returns the counterpart of the built-in `function` in release 0.1.0, or null if it is the same.
ScalarFunction FindVersion1Function(ScalarFunction function);

// Returns the SQL name for the behavior of the function or operator `name` in release 0.1.0, or an
// empty string if it is the same.
std::string GetVersion1FunctionName(std::string_view name);
// True for a non-empty result of GetVersion1FunctionName.
bool IsVersion1FunctionName(std::string_view name);

class FunctionRegistry;

void RegisterVersion1Functions(FunctionRegistry& registry);
void RegisterVersion1PatternFunctions(FunctionRegistry& registry);

}  // namespace tallydb::sql
