#pragma once

// The SQL text of a stored expression or view refers to each user-defined object by its OID, so
// that neither a rename nor the search path can change its meaning.

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>
#include <vector>

#include "sql/types/type.h"

namespace tallydb::sql {

// A name in this schema is an OID. Users cannot create a schema whose name starts with "pg_".
inline constexpr std::string_view kObjectIdSchemaName = "pg_oid";

struct BoundReference {
  Oid oid = 0;
  bool is_literal = false;  // It is the content of a string constant, such as a regclass.
  bool is_regproc = false;  // The type of that constant, whose input has no argument types.
};

// Returns pg_oid."<oid>".
std::string FormatBoundReference(Oid oid);

// Returns `text` with the result of `replace` for each reference, including a constant's quotes.
std::string ReplaceBoundReferences(std::string_view text,
                                   absl::FunctionRef<std::string(const BoundReference&)> replace);

std::vector<Oid> ListBoundReferences(std::string_view text);

// Replaces each `old_constant`, a quoted string with its cast, that does not start inside quotes.
std::string ReplaceConstant(std::string_view text, std::string_view old_constant,
                            std::string_view new_constant);

// Release 0.1.0 stores the name of a relation, as in nextval('numbers') or 'numbers'::regclass.
// Returns `text` with each such name bound to resolve(name), unless that is 0.
std::string BindSequenceNames(std::string_view text,
                              absl::FunctionRef<Oid(std::string_view)> resolve);

// Returns `text` with a cast through text on each such name for which `is_missing` is true, so that
// a restore does not resolve it. Release 0.1.0 kept the name of a renamed or dropped sequence.
std::string DeferMissingNames(std::string_view text,
                              absl::FunctionRef<bool(std::string_view)> is_missing);

}  // namespace tallydb::sql
