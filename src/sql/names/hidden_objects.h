#pragma once

// The functions of a bound index must not use an object for which IsObjectVisible is false.

#include "sql/names/name_resolver.h"

namespace tallydb::sql {

// Returns the 42501 for a `name` with which a query selects such an object.
Status MakeHiddenObjectError(const QualifiedName& name);

// No EXCEPTION clause may catch that error, or the index would store a key that no query computes.
bool IsHiddenObjectError(const Status& status);

}  // namespace tallydb::sql
