#pragma once

#include <map>
#include <mutex>
#include <string>

#include "commit/node_context.h"

namespace tallydb {

// The primary's side of large writes: numbers their chunks and sequences their records. The methods
// are those of CommitService. Thread-safe.
class LargeWriteUploader {
 public:
  explicit LargeWriteUploader(NodeContext& context) : context_(context) {}

  Result<LargeWriteId> BeginWrite(Epoch epoch, std::string_view schema_mutations);
  void AppendChunk(LargeWriteId id, std::string_view mutation_list, StatusCallback callback);
  // Returns the index of the seal record. Each node builds the staged files when it applies it.
  Result<LogIndex> SealWrite(LargeWriteId id);
  void AbortWrite(LargeWriteId id);

 private:
  struct Upload {
    uint32_t chunk_count = 0;
    std::string schema_mutations;
  };

  Result<LogIndex> SequenceChunk(LargeWriteId id, std::string_view mutation_list);
  // Removes and returns the upload, so that its chunk is sequenced without the mutex.
  Result<Upload> TakeUpload(LargeWriteId id);

  NodeContext& context_;
  std::mutex mutex_;
  LogIndex last_number_{};  // An epoch has one primary process, so (epoch, number) is unique.
  std::map<LargeWriteId, Upload> uploads_;
};

}  // namespace tallydb
