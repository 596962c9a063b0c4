#pragma once

// Temporary objects are stored and replicated like any other. This file limits their lifetime.

#include "sql/session/portal.h"
#include "sql/session/session_context.h"

namespace tallydb::sql {

// Call before the catalog changes of a commit are written. Applies ON COMMIT, and drops the
// temporary schema if it is empty.
Status FinishTemporaryObjects(SessionContext& context);

// Call before a prepare. Fails with 0A000 if the transaction has locked or changed a temporary
// object.
Status CheckNoTemporaryObjectIsUsed(SessionContext& context);

// DISCARD TEMP, in the current transaction.
Status DiscardTemporaryObjects(SessionContext& context, const PortalTable& portals);

// Each function runs its own transactions, and logs a failure: a later login repeats the work.
// Drops the session's objects, after a rollback of its open transaction.
void DropOwnTemporaryObjects(SessionContext& context);
// Drops the objects that no session of this node uses, which a failover or restart leaves.
void DropOrphanedTemporaryObjects(SessionContext& context);

}  // namespace tallydb::sql
