#pragma once

#include "sql/session/portal.h"
#include "sql/session/session_context.h"

namespace tallydb::sql {

// A part of one transaction in which a command calls the functions of a relation's owner. They must
// leave nothing that later runs with the privileges of the session's role.
class RestrictedOperation {
 public:
  RestrictedOperation(SessionContext& context, const PortalTable& portals)
      : context_(context), portals_(portals) {}

  // Restores the settings. Fails with 42501 if a function has deferred a trigger or opened a
  // cursor.
  Status Finish() const {
    context_.GetSettings().RestoreState(settings_);
    if (CountDeferredWork() == deferred_work_count_) return {};
    return {StatusCode::kInsufficientPrivilege,
            "a function of an index or materialized view cannot defer a trigger or leave a cursor "
            "open"};
  }

 private:
  std::pair<uint64_t, size_t> CountDeferredWork() const {
    return {context_.GetBlock().GetDeferredChecks().GetEvents().GetEventCount(),
            portals_.ListUncommittedCursorPlans().size()};
  }

  SessionContext& context_;
  const PortalTable& portals_;
  const SessionSettings::State settings_ = context_.GetSettings().GetState();
  const std::pair<uint64_t, size_t> deferred_work_count_ = CountDeferredWork();
};

}  // namespace tallydb::sql
