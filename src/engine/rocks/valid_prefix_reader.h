#pragma once

#include <rocksdb/file_system.h>

#include <cstdint>
#include <memory>
#include <string>

namespace tallydb::rocks {

// Wraps a write-ahead or MANIFEST file so that it ends before its first damaged fragment. If that
// is before `synced_size_bytes`, the read fails instead. A read error ends only a file of which
// nothing is synced.
//
// Of a write-ahead file above 64 MiB, only the last 16 MiB are read, for their open branches, and
// no earlier file is. The replay of the replication log repeats the other writes anyway, and is
// faster.
//
// RocksDB 7.8 does not accept every result of a power loss. It refuses a MANIFEST whose last record
// has lost a sector. kPointInTimeRecovery fails if a table file is newer than a torn write-ahead
// file. kSkipAnyCorruptedRecords does not reset its running hash when it drops the start of a
// record, and then fails on the next intact record.
std::unique_ptr<rocksdb::FSSequentialFile> CreateValidPrefixReader(
    std::unique_ptr<rocksdb::FSSequentialFile> file, std::string path, uint64_t synced_size_bytes);

// Frees the disk space of what these readers skip in `directory`, if the file system supports
// holes. RocksDB deletes a write-ahead file only after a flush, which can need that space.
void ReleaseSkippedWriteAheadBytes(const std::string& directory);

// Returns the offset of the first damaged fragment in the `content` of such a file, or its size.
size_t FindValidPrefixSize(std::string_view content);

}  // namespace tallydb::rocks
