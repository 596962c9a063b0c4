#pragma once

#include <rocksdb/db.h>

#include <optional>
#include <string>
#include <vector>

#include "base/file_set.h"

// RocksDB computes ComputeChecksum of each table file while it writes the file, and keeps it in the
// MANIFEST. A checkpoint therefore gets its record of files without reading them.
namespace tallydb::rocks {

inline constexpr const char* kFileChecksumName = "XXH3";

void EnableFileChecksums(rocksdb::Options& options);
std::string EncodeFileChecksum(uint64_t checksum);
// Returns nullopt for a file that was written without a checksum, as by release 0.1.0.
std::optional<uint64_t> DecodeFileChecksum(const std::string& name, const std::string& checksum);

// Returns the live table files, oldest first.
std::vector<FileSetMember> DescribeTableFiles(rocksdb::DB& database);

// Verifies the checksums of the blocks of a table file.
Status VerifyTableBlocks(const std::string& path);
// Verifies its metadata, and the blocks of its first and last key.
Status VerifyTableBounds(rocksdb::Env& environment, const std::string& path);

}  // namespace tallydb::rocks
