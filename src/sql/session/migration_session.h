#pragma once

#include <absl/functional/function_ref.h>

#include <stop_token>

#include "sql/ddl/schema_editor.h"
#include "sql/session/node_state.h"

namespace tallydb::sql {

// Runs `edit` as the only DDL statement of a new session of the bootstrap superuser, and commits.
// The session has no client, no statement timeout and a lock timeout of 100 ms. Blocks the calling
// thread, which must not be that of an event loop. `stop_token` cancels the statement.
Status RunMigrationTransaction(NodeState& node, const SettingValues& settings,
                               const std::stop_token& stop_token,
                               absl::FunctionRef<Status(SchemaEditor&)> edit);

}  // namespace tallydb::sql
