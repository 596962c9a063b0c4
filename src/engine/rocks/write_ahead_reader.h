#pragma once

#include <rocksdb/file_system.h>

#include <memory>

namespace tallydb::rocks {

// Wraps a write-ahead file so that it ends before its first damaged fragment.
//
// No recovery mode of RocksDB 7.8 accepts every result of a power loss. kPointInTimeRecovery fails
// if a table file is newer than a torn file. kSkipAnyCorruptedRecords does not reset its running
// hash when it drops the start of a record, and then fails on the next intact record.
std::unique_ptr<rocksdb::FSSequentialFile> CreateValidPrefixReader(
    std::unique_ptr<rocksdb::FSSequentialFile> file);

}  // namespace tallydb::rocks
