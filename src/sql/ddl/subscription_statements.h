#pragma once

#include <optional>

#include "sql/ddl/schema_statements.h"

namespace tallydb::sql {

// Returns nullopt unless `statement` creates, alters or drops a subscription.
std::optional<SchemaCommand> ClassifySubscriptionStatement(const ParseNode& statement);

// Fails with kDependentObjectsStillExist.
Status CheckRoleOwnsNoSubscription(SchemaEditor& editor, const Role& role);

// Set and clear Table::copying_subscription_id. The first waits for the writers of the table.
Status RefuseLocalWrites(SchemaEditor& editor, ObjectId table_id, ObjectId subscription_id);
Status AllowLocalWrites(SchemaEditor& editor, ObjectId table_id, ObjectId subscription_id);

}  // namespace tallydb::sql
