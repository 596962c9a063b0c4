#pragma once

#include <rocksdb/options.h>

namespace tallydb::rocks {

// Returns the bytes per second that compactions may write together. The rate rises with the
// backlog, so it settles where it equals the demand.
uint64_t ComputeCompactionRate(uint64_t pending_bytes, int64_t excess_level0_file_count);

// By default RocksDB alternates between one compaction and, once that has fallen behind, as many
// as it has threads, which saturate the disk and delay the log. This limits their total
// rate; see journal/decisions/large-data.md. Flushes are not paced.
void EnableCompactionPacing(rocksdb::Options& options);

// RocksDB runs one compaction until the backlog reaches a quarter of the soft limit, unless that
// limit is 0. One cannot follow a busy ledger, so level 0 grows and each lookup becomes slower.
// Returns the limit that replaces `current_limit_bytes`: 0 while the backlog is moderate.
uint64_t ChooseSoftBacklogLimit(uint64_t pending_bytes, uint64_t current_limit_bytes,
                                uint64_t configured_limit_bytes);

}  // namespace tallydb::rocks
