#pragma once

#include <cstdint>
#include <list>

#include "commit/commit_node.h"
#include "server/admin_protocol.h"
#include "server/log_formatter.h"

namespace tallydb {

// Serves `log dump --follow`. It keeps each follower's view of the schema between requests, so that
// a follower that lags decodes rows with the schema of their time. Not thread-safe; blocks.
class ChangeReader {
 public:
  explicit ChangeReader(CommitNode& node) : node_(node) {}

  Result<ChangeBatch> ReadChanges(const ChangeRequest& request);

 private:
  struct Stream {
    uint64_t id = 0;
    LogIndex next_index{};
    LogFormatter formatter{LogFormat::kJson};
  };

  // Removes and returns the stream that `request` continues, or starts one from `view`.
  Result<Stream> TakeStream(const ChangeRequest& request, const ReadView& view);

  CommitNode& node_;
  std::list<Stream> streams_;  // The most recently used is last.
};

}  // namespace tallydb
