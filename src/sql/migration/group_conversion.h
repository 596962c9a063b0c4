#pragma once

// The conversion of a group below kMinimumGroupFormat, which precedes the first write of a client.

#include "base/group_format.h"
#include "transaction/connection.h"

namespace tallydb::sql {

class SchemaEditor;

// Stores DatabaseDefinition::has_version1_origin, which the group's format has implied so far.
Status StoreVersion1Origin(SchemaEditor& editor);

// Returns the kCannotConnectNow of a node whose group still has `format`.
Status MakeUnconvertedGroupError(GroupFormat format);
// Returns the error for a prepared transaction that blocks StoreVersion1Origin.
Status MakeBlockedConversionError();

// Sessions exist before the conversion only if it is blocked.
inline Status CheckGroupIsConverted(const TransactionConnection& connection) {
  if (connection.GetGroupFormat() >= kMinimumGroupFormat) [[likely]]
    return {};
  return MakeBlockedConversionError();
}

}  // namespace tallydb::sql
