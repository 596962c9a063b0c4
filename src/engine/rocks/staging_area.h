#pragma once

#include <rocksdb/db.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "engine/engine.h"
#include "engine/rocks/error_latch.h"

namespace tallydb::rocks {

// The table files of large transactions: one subdirectory each, which gets its final name when all
// its files are durable, and then a record of these files. The record is beside the subdirectory,
// because release 0.1.0 ingests every file inside it. Calls for different ids can run concurrently.
class StagingArea {
 public:
  StagingArea(std::string directory, rocksdb::Options options, ErrorLatch& latch)
      : directory_(std::move(directory)), options_(std::move(options)), latch_(latch) {}

  // Creates the directory and removes what interrupted calls have left.
  Status Recover();
  Result<std::unique_ptr<StagingWriter>> CreateWriter(StagingId id);
  Result<std::vector<StagingId>> ListFinished() const;
  Status Discard(StagingId id);

  std::string GetPath(StagingId id) const;
  // The names are relative to GetPath.
  Result<std::vector<FileSetMember>> ListFiles(StagingId id) const;
  // As ListFiles, and verifies the files as far as a waiting commit allows.
  Result<std::vector<FileSetMember>> ListVerifiedFiles(StagingId id) const;
  // Adds the `files` of `id`, `mutations` and the ingested index in one MANIFEST record.
  Status Ingest(rocksdb::DB& database, LogIndex index, StagingId id,
                std::vector<FileSetMember> files, std::span<const Mutation> mutations);

 private:
  const std::string directory_;
  const rocksdb::Options options_;
  ErrorLatch& latch_;
};

}  // namespace tallydb::rocks
