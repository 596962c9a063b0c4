#pragma once

#include <memory>

#include "sql/session/session_context.h"
#include "transaction/exported_snapshots.h"

namespace tallydb::sql {

struct ReplicationCommand;

// Runs the replication commands of a connection with replication=database.
class ReplicationSession {
 public:
  explicit ReplicationSession(SessionContext& context) : context_(context) {}

  // Returns false if `text` is SQL.
  Result<bool> TryRunCommand(std::string_view text);

 private:
  Status IdentifySystem();
  Status RunCreateSlot(const ReplicationCommand& command, StatementScope& statement);
  Status StartReplication(const ReplicationCommand& command, StatementScope& statement);

  SessionContext& context_;
  std::shared_ptr<const ExportedSnapshot> exported_snapshot_;  // Until the next Query message.
};

}  // namespace tallydb::sql
