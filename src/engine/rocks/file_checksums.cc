#include "engine/rocks/file_checksums.h"

#include <rocksdb/convenience.h>
#include <rocksdb/file_checksum.h>
#include <rocksdb/sst_file_reader.h>

#include <algorithm>
#include <functional>

#include "base/coding.h"
#include "engine/rocks/conversions.h"
#include "engine/rocks/guarded_file_system.h"

namespace tallydb::rocks {
namespace {

class TableChecksumGenerator final : public rocksdb::FileChecksumGenerator {
 public:
  void Update(const char* bytes, size_t size_bytes) override {
    checksum_.AppendBytes({bytes, size_bytes});
  }
  void Finalize() override {}
  std::string GetChecksum() const override { return EncodeFileChecksum(checksum_.GetChecksum()); }
  const char* Name() const override { return kFileChecksumName; }

 private:
  IncrementalChecksum checksum_;
};

class TableChecksumFactory final : public rocksdb::FileChecksumGenFactory {
 public:
  std::unique_ptr<rocksdb::FileChecksumGenerator> CreateFileChecksumGenerator(
      const rocksdb::FileChecksumGenContext& /*context*/) override {
    return std::make_unique<TableChecksumGenerator>();
  }
  const char* Name() const override { return "TableChecksumFactory"; }
};

}  // namespace

void EnableFileChecksums(rocksdb::Options& options) {
  options.file_checksum_gen_factory = std::make_shared<TableChecksumFactory>();
}

std::string EncodeFileChecksum(uint64_t checksum) {
  std::string bytes;
  AppendBigEndian(bytes, checksum);
  return bytes;
}

std::optional<uint64_t> DecodeFileChecksum(const std::string& name, const std::string& checksum) {
  if (name != kFileChecksumName || checksum.size() != sizeof(uint64_t)) return std::nullopt;
  return LoadBigEndian<uint64_t>(checksum.data());
}

std::vector<FileSetMember> DescribeTableFiles(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  std::ranges::sort(files, {}, &rocksdb::LiveFileMetaData::file_number);
  std::vector<FileSetMember> members;
  members.reserve(files.size());
  for (const rocksdb::LiveFileMetaData& file : files) {
    members.push_back({file.relative_filename, file.size,
                       DecodeFileChecksum(file.file_checksum_func_name, file.file_checksum)});
  }
  return members;
}

Status VerifyTableBlocks(const std::string& path) {
  rocksdb::ReadOptions options;
  options.readahead_size = 1 << 20;
  // This file system reports the read errors that RocksDB ignores.
  const auto latch = std::make_shared<ErrorLatch>();
  const std::unique_ptr<rocksdb::Env> environment =
      rocksdb::NewCompositeEnv(CreateGuardedFileSystem(rocksdb::FileSystem::Default(), latch,
                                                       std::make_shared<DamageTracker>()));
  rocksdb::Options database_options;
  database_options.env = environment.get();
  return latch->Update(
      ConvertStatus(rocksdb::VerifySstFileChecksum(database_options, {}, options, path)));
}

Status VerifyTableBounds(rocksdb::Env& environment, const std::string& path) {
  rocksdb::Options database_options;
  database_options.env = &environment;
  rocksdb::SstFileReader reader(database_options);
  RETURN_IF_ERROR(ConvertStatus(reader.Open(path)));
  rocksdb::ReadOptions options;
  options.max_skippable_internal_keys = 1;  // Otherwise each seek reads a whole file of deletions.
  const std::unique_ptr<rocksdb::Iterator> iterator(reader.NewIterator(options));
  for (const auto seek : {&rocksdb::Iterator::SeekToFirst, &rocksdb::Iterator::SeekToLast}) {
    std::invoke(seek, *iterator);
    if (!iterator->status().IsIncomplete()) RETURN_IF_ERROR(ConvertStatus(iterator->status()));
  }
  return MakeOkStatus();
}

}  // namespace tallydb::rocks
