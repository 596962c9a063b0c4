#pragma once

#include <optional>

#include "sql/ddl/schema_statements.h"

namespace tallydb::sql {

// Returns nullopt unless `statement` creates, alters or drops a subscription.
std::optional<SchemaCommand> ClassifySubscriptionStatement(const ParseNode& statement);

}  // namespace tallydb::sql
