#pragma once

#include <rocksdb/options.h>

#include <memory>

#include "base/clock.h"

namespace tallydb::rocks {

// Computes the bytes per second that compactions may write together. The rate rises with the
// backlog, so it settles where it equals the demand. RocksDB's estimate of the backlog jumps by
// gigabytes whenever level 0 reaches its trigger, so the rate follows an average of it.
class CompactionRateController {
 public:
  explicit CompactionRateController(size_t memtable_bytes);

  // `pending_bytes` counts as the backlog from `now` until the next call.
  uint64_t UpdateRate(MonotonicTime now, uint64_t pending_bytes, int64_t excess_level0_file_count);

 private:
  const double backlog_seconds_;
  MonotonicTime update_time_;
  double pending_bytes_ = 0;
  double average_pending_bytes_ = 0;
};

// By default RocksDB alternates between one compaction and, once that has fallen behind, as many
// as it has threads, which saturate the disk and delay the log. This limits their total rate. It
// also spreads a flush over up to 3.5 s, unless another memtable or a caller waits for it. See
// journal/decisions/engine-stalls.md.
void EnableCompactionPacing(rocksdb::Options& options);

// Raises the minimum rate of compactions for the next seconds.
void ExpediteCompactions(const rocksdb::Options& options);

// Flushes run at full speed as long as the result lives.
[[nodiscard]] std::shared_ptr<void> SuspendFlushPacing(const rocksdb::Options& options);

// RocksDB runs one compaction until the backlog reaches a quarter of the soft limit, unless that
// limit is 0. One cannot follow a busy ledger, so level 0 grows and each lookup becomes slower.
// Returns the limit that replaces `current_limit_bytes`: 0 while the backlog is moderate.
uint64_t ChooseSoftBacklogLimit(uint64_t pending_bytes, uint64_t current_limit_bytes,
                                uint64_t configured_limit_bytes);

}  // namespace tallydb::rocks
