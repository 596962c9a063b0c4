#pragma once

// The ways to run a routine. Each requires an open statement of `host`.

#include <memory>
#include <span>

#include "sql/routines/routine_host.h"
#include "sql/tree/query.h"

namespace tallydb::sql {

// Calls a procedure, or a function that does not return a set. The data of `result` is in `arena`.
Status CallRoutine(RoutineHost& host, const RoutineCall& call, Arguments arguments, Arena& arena,
                   Value& result, bool can_end_transaction = false);

// Returns, in `arena`, the input arguments of the CALL statement `plan`, whose tables are locked.
Result<std::span<const Value>> EvaluateCallArguments(RoutineHost& host,
                                                     const CompiledStatement& plan,
                                                     std::span<const Value> parameters,
                                                     Arena& arena);

Status RunInlineBlock(RoutineHost& host, const PgQuery__DoStmt& statement,
                      bool can_end_transaction);

// Checks the body of `routine`, which is in the catalog of `host`, without running it.
Status ValidateRoutine(RoutineHost& host, const Routine& routine);

// Fails with 0A000 for a language of PostgreSQL that is not supported, and otherwise with 42704.
Result<RoutineLanguage> ResolveLanguage(std::string_view name);

}  // namespace tallydb::sql
