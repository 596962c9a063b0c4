#pragma once

#include <algorithm>
#include <set>

#include "sql/session/portal.h"
#include "sql/session/session_context.h"

namespace tallydb::sql {

// A part of one transaction in which a command calls the functions of a relation's owner. They must
// leave nothing that later runs with the privileges of the session's role.
class RestrictedOperation {
 public:
  RestrictedOperation(SessionContext& context, const PortalTable& portals)
      : context_(context), portals_(portals) {
    for (const auto& [name, portal] : portals.GetNamedPortals()) outer_portals_.insert(portal);
  }

  // Restores the settings. Fails with 42501 if a function has deferred a trigger or opened a
  // cursor.
  Status Finish() const {
    context_.GetSettings().RestoreState(settings_);
    const auto is_outer = [&](const auto& entry) { return outer_portals_.contains(entry.second); };
    if (GetEventCount() == event_count_ &&
        std::ranges::all_of(portals_.GetNamedPortals(), is_outer))
      return {};
    return {StatusCode::kInsufficientPrivilege,
            "a function of an index or materialized view cannot defer a trigger or leave a cursor "
            "open"};
  }

 private:
  // Cannot decrease, because SessionRoutineHost::RunUtility refuses SET CONSTRAINTS.
  uint64_t GetEventCount() const {
    return context_.GetBlock().GetDeferredChecks().GetEvents().GetEventCount();
  }

  SessionContext& context_;
  const PortalTable& portals_;
  const SessionSettings::State settings_ = context_.GetSettings().GetState();
  const uint64_t event_count_ = GetEventCount();
  std::set<std::shared_ptr<Portal>> outer_portals_;
};

}  // namespace tallydb::sql
