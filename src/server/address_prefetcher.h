#pragma once

#include <memory>

#include "base/executor.h"
#include "commit/commit_node.h"
#include "replication/transport/transport.h"

namespace tallydb {

// Resolves the host names of the other members periodically. A replica connects to the other
// replicas only for an election, which must also succeed while DNS fails.
class AddressPrefetcher {
 public:
  AddressPrefetcher(CommitNode& node, Transport& transport);

 private:
  void PrefetchMemberAddresses();

  CommitNode& node_;
  Transport& transport_;
  const std::unique_ptr<Executor> executor_;  // Last, so that its thread stops first.
};

}  // namespace tallydb
