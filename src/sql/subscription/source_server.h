#pragma once

#include "client/connection_string.h"
#include "sql/types/lsn.h"

namespace tallydb::sql {

using SourceConnection = std::unique_ptr<client::TargetConnection>;

// For the commands whose duration depends on the data or on other transactions.
inline constexpr Duration kUnlimitedResponseTimeout = std::chrono::days(20);

struct CreatedSlot {
  Lsn lsn = 0;
  std::string snapshot_name;
};

// A PostgreSQL server or a replica group. Its connections block, so they need a thread.
class SourceServer {
 public:
  static Result<SourceServer> Create(std::string_view connection_string,
                                     std::string_view application_name,
                                     std::stop_token stop_token = {});

  // The session has fixed text formats and no timeouts. After the first call, every connection
  // goes to the same node.
  Result<SourceConnection> OpenConnection(bool is_replication = false);
  // Both require OpenConnection.
  bool IsTallyDb() const { return is_tallydb_; }
  int GetMajorVersion() const { return major_version_; }

  // Returns a server with the same node.
  SourceServer CopyWithStopToken(std::stop_token stop_token) const;

  // `clauses` follow the name in the command. Waits for the open writers of the source. After a
  // failure or a stop request, ends the session of `connection` and drops the slot, unless the
  // source is unreachable.
  Result<CreatedSlot> CreateSlot(client::Connection& connection, std::string_view name,
                                 std::string_view clauses) const;

  struct Snapshot {
    Lsn lsn = 0;                                // The snapshot has exactly the commits before it.
    std::vector<SourceConnection> connections;  // Each in a transaction with the snapshot.
  };
  // Waits for the open writers of the source. Holds a temporary slot during the call.
  Result<Snapshot> TakeSnapshot(int connection_count);

 private:
  // `session_filter` selects the row of pg_stat_activity whose session has requested the slot.
  Status AbandonSlot(std::string_view name, std::string_view session_filter) const;

  client::ConnectionTarget target_;
  bool is_tallydb_ = false;
  int major_version_ = 0;
};

// Fails with kProgramLimitExceeded for a message that the node has no memory to apply. Each
// connection calls it, unless it has got another handler of large messages.
Status CheckSourceMessageSize(size_t size_bytes);
Status MakeSourceMessageSizeError(size_t size_bytes);

// These need a replication connection.
struct SourceIdentity {
  std::string system_id;
  uint32_t timeline = 0;
  Lsn end_lsn = 0;
};
Result<SourceIdentity> IdentifySource(client::Connection& connection);
// Returns the end of `earlier_timeline` in the history of `timeline`, or 0 if it is not an
// ancestor.
Result<Lsn> FetchTimelineEnd(client::Connection& connection, uint32_t timeline,
                             uint32_t earlier_timeline);
// Both wait up to 10 s while the slot is active, as it is just after its stream has been closed.
Status RunSlotCommand(client::Connection& connection, std::string_view command);
Status DropSourceSlot(client::Connection& connection, std::string_view name);

Result<Lsn> FetchConfirmedLsn(client::Connection& connection, std::string_view slot_name);
// Fails with kObjectInUse if the slot has a consumer.
Status CheckSlotIsInactive(client::Connection& connection, std::string_view slot_name);
// Fails if the slot has discarded commits after `applied_lsn`, which is 0 before the first start.
Status CheckSlotHasNoGap(std::string_view slot_name, Lsn confirmed_lsn, Lsn applied_lsn);
// For a source that no longer has the history of the subscriber.
Status MakeDivergenceError(std::string_view cause);
// Returns a position after every durable commit.
Result<Lsn> FetchEndLsn(client::TargetConnection& connection);

// Fails unless each row has `column_count` values. NULL becomes an empty string.
Result<std::vector<std::vector<std::string>>> QueryTextRows(client::Connection& connection,
                                                            std::string_view sql,
                                                            size_t column_count);
// Always quotes, because the keywords of another server can differ.
std::string QuoteRemoteName(std::string_view name);

}  // namespace tallydb::sql
