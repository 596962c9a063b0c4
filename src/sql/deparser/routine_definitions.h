#pragma once

// The SQL text of routines and triggers, as PostgreSQL's pg_get_* functions return it.

#include <optional>
#include <string>
#include <string_view>

#include "sql/catalog/catalog.h"
#include "sql/deparser/expression_text.h"

namespace tallydb::sql {

std::string_view GetLanguageName(RoutineLanguage language);

std::string FormatRoutineParameters(const SchemaContext& context, const Routine& routine,
                                    bool includes_defaults);
// Returns nothing for a procedure.
std::optional<std::string> FormatRoutineResult(const Catalog& catalog, const Routine& routine);
std::string FormatRoutineDefinition(const SchemaContext& context, const Routine& routine);

// Returns "EXECUTE FUNCTION name(arguments)".
std::string FormatTriggerAction(const Catalog& catalog, const Trigger& trigger);
std::string FormatTriggerDefinition(const SchemaContext& context, const Table& table,
                                    const Trigger& trigger, bool is_pretty);

}  // namespace tallydb::sql
