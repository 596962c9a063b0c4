#pragma once

// Text input and output of regclass, regtype, regnamespace and regproc.

#include <string>
#include <string_view>

#include "base/status.h"
#include "sql/types/type.h"

namespace tallydb::sql {

class Catalog;

// `name` is spelled as in SQL: it can be quoted and can have a schema.
Result<Oid> ResolveObjectName(const Catalog& catalog, TypeId alias_type, std::string_view name);

// Returns the number itself if no object has `oid`.
std::string FormatObjectName(const Catalog& catalog, TypeId alias_type, Oid oid);

}  // namespace tallydb::sql
