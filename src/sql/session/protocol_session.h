#pragma once

#include <memory>

#include "sql/session/session.h"
#include "sql/session/session_context.h"

namespace tallydb::sql {

// Returns the Session that translates protocol messages into statements on `context`.
std::unique_ptr<Session> CreateProtocolSession(std::unique_ptr<SessionContext> context,
                                               bool is_replication = false);

}  // namespace tallydb::sql
