#pragma once

#include <absl/functional/function_ref.h>
#include <rocksdb/db.h>

#include <atomic>
#include <cstdint>

#include "base/status.h"

namespace tallydb::rocks {

// A database that uses StepwiseCompaction needs this in its options.
void EnableStepwiseCompaction(rocksdb::Options& options);

// A file of level 0 can overlap the whole base level, so their compaction needs the space of both.
// This does the same work in steps that each free their input: it splits the oldest files of level
// 0 into a level above the base level, and merges each part with one file of the base
// level. Use it while automatic compactions are disabled. Not thread-safe.
class StepwiseCompaction {
 public:
  struct Callbacks {
    // True if a compaction with an output of this size fits the free space.
    absl::FunctionRef<bool(uint64_t size_bytes)> has_space;
    // Calls its argument, which is one compaction. Returns false if that was canceled or skipped.
    absl::FunctionRef<Result<bool>(absl::FunctionRef<rocksdb::Status()>)> run_step;
  };

  // Runs the steps that fit, with output files of `file_size_bytes`. Returns true if a part has
  // reached the last level, so that another call can do all that automatic compactions could.
  Result<bool> RunSteps(rocksdb::DB& database, uint64_t file_size_bytes,
                        const Callbacks& callbacks);

  // Returns the level into which the last steps have merged, or 0. Thread-safe.
  int GetBaseLevel() const { return base_level_; }

 private:
  std::atomic<int> base_level_ = 0;
  bool has_parts_ = false;  // Those whose merge did not fit remain above base_level_.
};

}  // namespace tallydb::rocks
