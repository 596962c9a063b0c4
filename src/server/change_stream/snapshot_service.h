#pragma once

// Lets `log dump --follow` read the catalog and the open transactions of one state of a node.

#include <map>
#include <memory>
#include <string>

#include "base/executor.h"
#include "commit/commit_node.h"
#include "replication/transport/transport.h"

namespace tallydb {

inline constexpr std::string_view kSnapshotMethod = "read_snapshot";

bool IsSnapshotOpenRequest(std::string_view request);

// Serves the RPCs until it is destroyed. Releases a snapshot that is not read for five minutes.
// Also releases the least recently read one above a limit, and all when the disk becomes full.
class SnapshotService {
 public:
  SnapshotService(Transport& transport, CommitNode& node);
  SnapshotService(const SnapshotService&) = delete;
  ~SnapshotService();

 private:
  struct OpenView {
    std::shared_ptr<const ReadView> view;
    MonotonicTime expiry;
    bool was_space_low = false;  // At the last check.
  };

  Result<std::string> HandleRequest(std::string_view request);
  Result<std::string> OpenSnapshot();
  void ReleaseAtExpiry(uint64_t id);

  Transport& transport_;
  CommitNode& node_;
  std::map<uint64_t, OpenView> views_;  // Used only on the executor.
  const std::unique_ptr<Executor> executor_;
};

struct RemoteSnapshot {
  // Reads block on the network. Cursors scan only forward.
  std::unique_ptr<EngineSnapshot> snapshot;
  LogIndex applied_index{};
  LogIndex first_log_index{};
};

// Blocks. `transport` must outlive the result.
Result<RemoteSnapshot> OpenRemoteSnapshot(Transport& transport, const std::string& peer_address);

}  // namespace tallydb
