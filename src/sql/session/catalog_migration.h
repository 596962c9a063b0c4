#pragma once

#include <stop_token>

#include "sql/session/node_state.h"

namespace tallydb::sql {

// Implements Database::MigrateCatalog. `settings` are those of a new session.
Status MigrateCatalog(NodeState& node, const SettingValues& settings,
                      const std::stop_token& stop_token);

}  // namespace tallydb::sql
