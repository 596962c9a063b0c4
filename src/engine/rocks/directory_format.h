#pragma once

#include <rocksdb/db.h>

#include <string>

#include "base/ids.h"
#include "base/status.h"

namespace tallydb::rocks {

// The format file is written last, so it marks a complete engine directory. An unknown version is
// an error.
Result<bool> HasFormatFile(const std::string& directory);
Status WriteFormatFile(const std::string& directory);

// Verifies the format file, CURRENT and the MANIFEST. Can be used beside an open database.
Status VerifyDirectoryMetadata(const std::string& directory);

// Creates `directory` from the flushed state of `database`. Unlike RocksDB's Checkpoint, it has no
// write-ahead file, and so neither holes nor prepared transactions. Its record of files names
// `index`.
Status CreateCheckpointDirectory(rocksdb::DB& database, const std::string& directory,
                                 LogIndex index);

}  // namespace tallydb::rocks
