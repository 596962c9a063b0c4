#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"

namespace tallydb {

// A temporary file of checksummed blocks, for write sets, sorts and joins that exceed their memory.
// It has no name, so a crash leaves nothing behind. I/O suspends the calling fiber. Not
// thread-safe.
class SpillFile {
 public:
  struct BlockHandle {
    uint64_t offset = 0;
    uint64_t size_bytes = 0;
    uint64_t checksum = 0;
  };

  // What all spill files of the process leave to the log and the engine.
  struct Limits {
    uint64_t maximum_file_count = UINT64_MAX;
    // The files take at most half of the free space above this size.
    uint64_t reserved_space_bytes = 0;
    // This total is allowed on any disk, so that a deletion can run on a full one.
    uint64_t guaranteed_size_bytes = UINT64_MAX;
  };

  // Call before the first Create. Past a limit, Create or AppendBlock fails with class 53.
  static void SetLimits(const Limits& limits);
  static uint64_t GetTotalSizeBytes();
  static std::map<int, uint64_t> ListSizesByDescriptor();

  static Result<std::unique_ptr<SpillFile>> Create(const std::string& directory);
  SpillFile(const SpillFile&) = delete;
  ~SpillFile();

  // Calls WriteBack while the spill files of the process exceed 32 MiB.
  Result<BlockHandle> AppendBlock(std::string_view bytes);
  // Starts the writeback in steps of 256 KiB. For a file that can live longer than 30 s: the
  // kernel would then write all of it at once, which delays the log's syncs. Writes the shorter
  // last steps of other files too while those of all files exceed 16 MiB.
  Status WriteBack();
  // Replaces the content of `bytes`. A checksum mismatch is kDataCorrupted.
  Status ReadBlock(const BlockHandle& handle, std::string& bytes) const;

 private:
  SpillFile(int descriptor, std::string directory);
  Status ReserveSpace(uint64_t size_bytes) const;
  void UpdatePartialStepBytes();
  int WriteBackPartialStepsOfOtherFiles() const;  // Returns an errno value, or 0.

  const int descriptor_;
  const std::string directory_;
  std::atomic<uint64_t> size_bytes_ = 0;  // Other threads only read it.
  uint64_t written_back_bytes_ = 0;
  std::atomic<uint64_t> partial_step_bytes_ = 0;  // Its share of the process's total.
};

}  // namespace tallydb
