#pragma once

#include <memory>
#include <span>

#include "sql/plpgsql/body_summary.h"
#include "sql/routines/compiled_routine.h"

namespace tallydb::sql::plpgsql {

// Parses the body of `routine`, and resolves the types of its variables in `catalog`.
// `parameter_types` has the type of each parameter, with the polymorphic ones resolved.
Result<std::shared_ptr<CompiledRoutine>> CompileRoutine(const Catalog& catalog,
                                                        const Routine& routine,
                                                        std::span<const Type> parameter_types);

// Has the errors of CompileRoutine. After one, `summary` describes the body up to it.
Status SummarizeBody(const Catalog& catalog, const Routine& routine, BodySummary& summary);

}  // namespace tallydb::sql::plpgsql
