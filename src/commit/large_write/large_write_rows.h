#pragma once

// Large writes are staged as ordinary rows of kChunkKeyspace, so that purge, seeds and backups
// carry them like any other data. Each has one row per chunk, a chunk count row and a state row.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"
#include "commit/pipeline/commit_group.h"
#include "engine/engine.h"

namespace tallydb {

enum class LargeWriteState : uint8_t {
  kUploading = 0,  // No state row yet.
  kSealed = 1,
  kPrepared = 2,  // An external prepare retains it until its decision.
  kFinished = 3,  // Committed, rolled back or aborted.
};

struct LargeWriteSummary {
  LargeWriteId id;
  uint32_t chunk_count = 0;
  LargeWriteState state = LargeWriteState::kUploading;

  // True if no entry after one of `applied_epoch` can commit this write.
  bool IsObsolete(Epoch applied_epoch) const {
    return state == LargeWriteState::kFinished ||
           (state != LargeWriteState::kPrepared && id.epoch < applied_epoch);
  }
};

std::string MakeChunkKey(LargeWriteId id, uint32_t chunk_number);

// Appends the change that `record`, which names a large write, makes to its count or state row.
void AppendLargeWriteMutation(std::string& mutation_list, const GroupRecord& record);
// Appends the deletion of every row of `write`.
void AppendLargeWriteDeletions(std::string& mutation_list, const LargeWriteSummary& write);

// Returns the large writes in ascending order, without reading their chunks.
Result<std::vector<LargeWriteSummary>> ListLargeWrites(const EngineSnapshot& snapshot);

// Returns the mutation lists of `id`, or nullopt if their rows need more than `limit_bytes` of a
// memtable.
Result<std::optional<std::vector<std::string>>> ReadChunks(const EngineSnapshot& snapshot,
                                                           LargeWriteId id, uint64_t limit_bytes);

// Calls `visitor` with the key and mutation list of each chunk of each write in kPrepared. These
// rows are equal on all nodes. A missing one is kDataCorrupted.
Status VisitPreparedChunks(const EngineSnapshot& snapshot,
                           absl::FunctionRef<Status(std::string_view, std::string_view)> visitor);

// The engine prepare of a large write: builds its staged files from its chunk rows. Both methods
// call `before_chunk` for each chunk, and stop at its first error.
class StagedFileBuilder {
 public:
  StagedFileBuilder(Engine& engine, LargeWriteId id) : engine_(engine), id_(id) {}

  // Adds those of the first `chunk_count` chunks that the files lack.
  Status AppendChunks(const EngineSnapshot& snapshot, uint32_t chunk_count,
                      absl::FunctionRef<Status()> before_chunk);
  // Adds the remaining chunks of the sealed write, and makes the files durable.
  Status FinishFiles(const EngineSnapshot& snapshot, absl::FunctionRef<Status()> before_chunk);

  // True if the open file holds copies of a wide row.
  bool HasWideChunk() const { return has_wide_chunk_; }

 private:
  Engine& engine_;
  const LargeWriteId id_;
  std::unique_ptr<StagingWriter> writer_;
  uint32_t next_chunk_number_ = 0;
  bool has_wide_chunk_ = false;
};

}  // namespace tallydb
