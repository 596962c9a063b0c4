#pragma once

// Resolves the names of routines, and of the types in their signatures and bodies.

#include <span>
#include <string_view>
#include <vector>

#include "sql/names/name_resolver.h"

namespace tallydb::sql {

// Returns the routines with `name`, in the order of the searched schemas.
Result<std::vector<const Routine*>> ListRoutines(const Catalog& catalog, const QualifiedName& name);
// Includes those for which IsObjectVisible is false.
Result<std::vector<const Routine*>> ListRoutinesOfAllOwners(const Catalog& catalog,
                                                            const QualifiedName& name);

// Resolves the routine that DROP, ALTER, GRANT or COMMENT names. `object_type` is OBJECT_FUNCTION,
// OBJECT_PROCEDURE or OBJECT_ROUTINE. Fails with 42883, 42725 or 42809.
Result<const Routine*> ResolveRoutineSignature(const Catalog& catalog,
                                               const PgQuery__ObjectWithArgs& node,
                                               PgQuery__ObjectType object_type);

// Also accepts pseudo-types and table.column%TYPE. Ignores SETOF.
Result<SignatureType> ResolveSignatureType(const Catalog& catalog, const PgQuery__TypeName& node);
// These resolve the dotted names of %ROWTYPE and %TYPE.
Result<Type> ResolveRowType(const Catalog& catalog, std::span<const std::string_view> names);
Result<const Column*> ResolveDottedColumn(const Catalog& catalog,
                                          std::span<const std::string_view> names);

Status CheckExecutePrivilege(const Catalog& catalog, ObjectId role_id, const Routine& routine);

}  // namespace tallydb::sql
