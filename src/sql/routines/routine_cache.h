#pragma once

#include <memory>
#include <span>

#include "sql/routines/compiled_routine.h"

namespace tallydb::sql {

// Everything besides the catalog that a compiled body depends on.
struct RoutineVariant {
  const Routine& routine;
  // The types of all parameters if they differ between calls, and otherwise empty.
  std::span<const Type> parameter_types;
  // Of a trigger function: its table or, if that has transition tables, its trigger.
  ObjectId trigger_owner_id = kNoObjectId;
  bool has_c_collation = false;
};

// Returns the body of `variant`, whose routine is in `catalog`, from a cache of the calling thread.
// Fails with 42501 unless `caller_role_id` has EXECUTE or is kNoObjectId. `compile_plpgsql` can be
// null for a SQL routine.
Result<std::shared_ptr<CompiledRoutine>> GetCompiledRoutine(
    const std::shared_ptr<const Catalog>& catalog, const RoutineVariant& variant,
    ObjectId caller_role_id, PlpgsqlCompiler compile_plpgsql);

}  // namespace tallydb::sql
