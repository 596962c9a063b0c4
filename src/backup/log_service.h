#pragma once

// The RPC through which a backup or a change stream reads committed entries from a node.

#include <string>
#include <vector>

#include "backup/entry_files.h"
#include "commit/commit_node.h"
#include "replication/transport/transport.h"

namespace tallydb::backup {

inline constexpr std::string_view kReadEntriesMethod = "read_entries";
// As above, but from the node's archive. LogArchiver serves it.
inline constexpr std::string_view kReadArchivedEntriesMethod = "read_archived_entries";
inline constexpr std::string_view kHoldEntriesMethod = "hold_entries";
inline constexpr Duration kReadEntriesTimeout = std::chrono::seconds(30);

// Applies if the node has purged the entry before the requested ones, and lacks its checksum.
// kReject requires GroupFormat::kVersion5.
enum class UncheckedHistory : uint8_t { kAccept, kReject };

// Serves the RPCs until it is destroyed. `node` must be destroyed before `transport`.
class LogService {
 public:
  LogService(Transport& transport, CommitNode& node);
  LogService(const LogService&) = delete;
  ~LogService();

 private:
  Transport& transport_;
  const std::unique_ptr<Executor> executor_;
};

struct RemoteEntries {
  LogIndex commit_index{};  // The node's, when the request arrived.
  // Empty if the node has not applied `first_index` yet.
  std::vector<LogEntry> entries;
};

std::string EncodeEntriesRequest(LogIndex first_index, EntryChecksum previous_checksum);
Result<std::string> EncodeEntriesResponse(LogIndex commit_index,
                                          const Result<std::vector<LogEntry>>& entries);
Result<RemoteEntries> DecodeEntriesResponse(std::string response);

// Blocks. Fails with kDataCorrupted if the node holds another entry than that of
// `previous_checksum` before `first_index`.
Result<RemoteEntries> ReadRemoteEntries(
    Transport& transport, const std::string& peer_address, LogIndex first_index,
    EntryChecksum previous_checksum = kUnknownChecksum, Duration timeout = kReadEntriesTimeout,
    UncheckedHistory unchecked_history = UncheckedHistory::kAccept);

// Calls CommitNode::HoldEntries on a node. Does not block, and ignores a failure. Requires
// GroupFormat::kVersion5.
void RequestEntryHold(Transport& transport, const std::string& peer_address, LogIndex first_index);

}  // namespace tallydb::backup
