#pragma once

#include <memory>
#include <string>

#include "transaction/primary_state.h"

namespace tallydb {

// Passes the chunks of one large write to the commit pipeline while the caller produces the next.
// Several are in flight only while no other transaction commits.
class ChunkUploader {
 public:
  ChunkUploader(const PrimaryState& primary, const Clock& clock, LargeWriteId id);

  // Both can suspend, and can return the error of an earlier chunk.
  Status AppendChunk(std::string mutation_list);
  // Returns when a record can name the write.
  Status Finish();

 private:
  struct Window;

  void YieldToOtherCommits();
  void CompressChunk(std::string& mutation_list);
  Status WaitForChunks(size_t maximum_in_flight_count);

  const PrimaryState& primary_;
  const Clock& clock_;
  const LargeWriteId id_;
  const std::shared_ptr<Window> window_;  // Shared with the callbacks.
  LogIndex observed_index_;
  MonotonicTime other_commit_time_;
  int skipped_chunk_count_;  // The next chunks that are not compressed.
};

}  // namespace tallydb
