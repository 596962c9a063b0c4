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

}  // namespace tallydb::rocks
