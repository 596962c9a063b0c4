#pragma once

// Lets a replica learn the log index that it must apply before it reflects every commit that has
// been acknowledged so far (Raft's read index).

#include "commit/commit_node.h"
#include "replication/transport/transport.h"

namespace tallydb {

class ReadIndexService {
 public:
  ReadIndexService(Transport& transport, CommitNode& node);
  ~ReadIndexService();

  // Asks the primary, which confirms its epoch with a majority. Suspends the fiber for up to a
  // second. Fails if no primary is known or it does not answer.
  Result<LogIndex> FetchReadIndex() const;

 private:
  Transport& transport_;
  CommitNode& node_;
};

}  // namespace tallydb
