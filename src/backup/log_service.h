#pragma once

// The RPC through which a backup or a change stream reads committed entries from a node.

#include <string>
#include <vector>

#include "backup/entry_files.h"
#include "commit/commit_node.h"
#include "replication/transport/transport.h"

namespace tallydb::backup {

inline constexpr std::string_view kReadEntriesMethod = "read_entries";

// Serves the RPC until it is destroyed. `node` must be destroyed before `transport`.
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

// Blocks. Fails with kDataCorrupted if the node holds another entry than that of
// `previous_checksum` before `first_index`.
Result<RemoteEntries> ReadRemoteEntries(Transport& transport, const std::string& peer_address,
                                        LogIndex first_index,
                                        EntryChecksum previous_checksum = kUnknownChecksum);

}  // namespace tallydb::backup
