#pragma once

// Conversions between OIDs and names: regclass and the other aliases of oid, and stored SQL text.

#include <optional>
#include <string>
#include <string_view>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

// `name` is a number, or is spelled as in SQL: it can be quoted and can have a schema.
Result<Oid> ResolveObjectName(const Catalog& catalog, TypeId alias_type, std::string_view name);
// Returns the number itself if no object has `oid`.
std::string FormatObjectName(const Catalog& catalog, TypeId alias_type, Oid oid);

// Returns whether the unqualified name of a relation, type or routine resolves to it, and nullopt
// if there is no such object.
std::optional<bool> IsObjectVisible(const Catalog& catalog, TypeId alias_type, Oid oid);

// Returns a spelling that resolves to exactly `type` in the search path of `catalog`.
std::string FormatTypeReference(const Catalog& catalog, const Type& type);
// The same for a routine's name, without its arguments.
std::string FormatRoutineName(const Catalog& catalog, const Routine& routine);

// Returns a stored expression in which every reference is bound, even if release 0.1.0 stored it.
std::string BindStoredText(const Catalog& catalog, std::string_view text);
// Returns a stored expression with names that resolve in the search path of `catalog`.
std::string FormatStoredText(const Catalog& catalog, std::string_view text);

}  // namespace tallydb::sql
