#pragma once

// Routines in the language SQL.

#include <memory>
#include <span>

#include "sql/routines/compiled_routine.h"

namespace tallydb::sql {

// `parameter_types` has the type of each parameter, with the polymorphic ones resolved.
Result<std::shared_ptr<CompiledRoutine>> CompileSqlRoutine(const Routine& routine,
                                                           std::span<const Type> parameter_types);

// Checks the syntax of the body and, unless the routine is polymorphic, its queries and result.
// With a `context`, also calls RunLiteralChecks.
Status ValidateSqlRoutine(const RoutineCall& call, const std::shared_ptr<const Catalog>& catalog,
                          const EvaluationContext* context = nullptr);

// Returns the body of `call` in call.catalog if it is one SQL expression that reads no table and
// calls only such functions, without SECURITY DEFINER or SET. Otherwise returns null.
std::shared_ptr<CompiledRoutine> FindInlinableRoutine(const RoutineCall& call);

}  // namespace tallydb::sql
