#include "engine/rocks/staging_area.h"

#include <absl/cleanup/cleanup.h>
#include <rocksdb/sst_file_writer.h>

#include <algorithm>
#include <filesystem>
#include <map>

#include "base/file_system.h"
#include "base/hang_detector.h"
#include "engine/engine_common.h"
#include "engine/rocks/conversions.h"
#include "engine/rocks/file_checksums.h"
#include "engine/rocks/guarded_file_system.h"
#include "engine/rocks/keyspace_reclaimer.h"
#include "engine/rocks/metadata.h"

namespace tallydb::rocks {
namespace {

constexpr std::string_view kTemporarySuffix = ".tmp";
constexpr std::string_view kRecordSuffix = ".files";
// Reading more would stall all commits. The caller of Engine::Ingest verifies the whole set.
constexpr uint64_t kMaximumVerifiedSizeBytes = 32 << 20;
// Each file costs a descriptor and time in the ingestion, and 32 in level 0 stall all writers.
constexpr size_t kMaximumKeyspaceSplitCount = 16;

// Writes ascending mutations to table files that each hold one keyspace, so that a file overlaps
// no more of the database than it must. The system keyspaces share one, which goes to level 0
// anyway. The keyspaces after the first kMaximumKeyspaceSplitCount share their files too, unless
// they reach kLargeKeyspaceSizeBytes: a drop must be able to delete those without a compaction.
class TableSequenceWriter {
 public:
  TableSequenceWriter(std::string path_prefix, const rocksdb::Options& options)
      : path_prefix_(std::move(path_prefix)), options_(options) {}

  Status Append(const Mutation& mutation) {
    KeyspaceId keyspace = GetKeyspace(mutation.key);
    if (keyspace < kFirstUserKeyspace) keyspace = kEngineMetadataKeyspace;
    if (std::exchange(keyspace_, keyspace) != keyspace) {
      RETURN_IF_ERROR(WriteBufferedMutations());
      is_buffering_ = ++keyspace_change_count_ > kMaximumKeyspaceSplitCount;
      if (!is_buffering_ || keyspace_size_bytes_ >= kLargeKeyspaceSizeBytes)
        RETURN_IF_ERROR(FinishFile());
      keyspace_size_bytes_ = 0;
    }
    keyspace_size_bytes_ += mutation.key.size() + mutation.value.size();
    if (!is_buffering_) return WriteMutation(mutation);
    AppendMutation(buffer_, mutation);
    if (keyspace_size_bytes_ < kLargeKeyspaceSizeBytes) return MakeOkStatus();
    is_buffering_ = false;
    RETURN_IF_ERROR(FinishFile());
    return WriteBufferedMutations();
  }

  // Syncs the last file.
  Status Finish() {
    RETURN_IF_ERROR(WriteBufferedMutations());
    return FinishFile();
  }

  const std::vector<FileSetMember>& GetFinishedFiles() const { return files_; }

 private:
  Status WriteBufferedMutations() {
    ByteReader reader(buffer_);
    while (const auto mutation = ReadMutation(reader)) RETURN_IF_ERROR(WriteMutation(*mutation));
    buffer_.clear();
    return MakeOkStatus();
  }

  Status WriteMutation(const Mutation& mutation) {
    if (!table_ || table_->FileSize() >= options_.target_file_size_base) {
      RETURN_IF_ERROR(FinishFile());
      table_.emplace(rocksdb::EnvOptions(options_), options_, /*column_family=*/nullptr,
                     /*invalidate_page_cache=*/false);
      RETURN_IF_ERROR(
          ConvertStatus(table_->Open(fmt::format("{}{:06}.sst", path_prefix_, files_.size() + 1))));
    }
    return ConvertStatus(mutation.type == MutationType::kPut
                             ? table_->Put(mutation.key, mutation.value)
                             : table_->Delete(mutation.key));
  }

  Status FinishFile() {
    if (!table_) return MakeOkStatus();
    rocksdb::ExternalSstFileInfo file;
    Status status = ConvertStatus(table_->Finish(&file));
    table_.reset();
    files_.push_back({std::filesystem::path(file.file_path).filename(), file.file_size,
                      DecodeFileChecksum(file.file_checksum_func_name, file.file_checksum)});
    return status;
  }

  const std::string path_prefix_;
  const rocksdb::Options& options_;
  std::optional<rocksdb::SstFileWriter> table_;
  KeyspaceId keyspace_{};
  size_t keyspace_change_count_ = 0;
  uint64_t keyspace_size_bytes_ = 0;
  bool is_buffering_ = false;
  std::string buffer_;  // The mutations of keyspace_ while it is below kLargeKeyspaceSizeBytes.
  std::vector<FileSetMember> files_;
};

// Removes `directory` if it exists. Each file is one operation of the hang detector.
Status RemoveStagedDirectory(const std::string& directory) {
  FileSystem& file_system = GetPosixFileSystem();
  const auto remove_path = [&](const std::string& path) {
    const HangDetector::OperationScope operation(GetEngineWriteHangDetector());
    return file_system.Remove(path);
  };
  if (const auto names = file_system.ListDirectory(directory); names.IsOk()) {
    for (const std::string& name : *names) RETURN_IF_ERROR(remove_path(JoinPath(directory, name)));
  }
  return remove_path(directory);
}

class RocksStagingWriter final : public StagingWriter {
 public:
  RocksStagingWriter(StagingId id, std::string temporary_path, std::string path,
                     const rocksdb::Options& options, ErrorLatch& latch)
      : id_(id),
        temporary_path_(std::move(temporary_path)),
        path_(std::move(path)),
        tables_(JoinPath(temporary_path_, "rows-"), options),
        latch_(latch) {}
  // StagingArea::Recover repeats a removal that fails.
  ~RocksStagingWriter() override { std::ignore = RemoveStagedDirectory(temporary_path_); }

  Status AppendMutations(std::string_view mutation_list) override {
    RETURN_IF_ERROR(validator_.ForEachMutation(
        mutation_list, [this](const Mutation& mutation) { return tables_.Append(mutation); }));
    return latch_.GetStatus();
  }

  Status Finish() override {
    RETURN_IF_ERROR(latch_.Update(tables_.Finish()));
    FileSystem& file_system = GetPosixFileSystem();
    HangDetector& detector = GetEngineWriteHangDetector();
    RETURN_IF_ERROR(
        RunWithHangDetector(detector, [&] { return file_system.SyncDirectory(temporary_path_); }));
    RETURN_IF_ERROR(
        RunWithHangDetector(detector, [&] { return file_system.Rename(temporary_path_, path_); }));
    const HangDetector::OperationScope operation(detector);  // Two syncs, like a log write.
    return WriteFileSet(file_system, path_ + std::string(kRecordSuffix),
                        {id_, tables_.GetFinishedFiles()});
  }

 private:
  const StagingId id_;
  const std::string temporary_path_;
  const std::string path_;
  StagingValidator validator_;
  TableSequenceWriter tables_;
  ErrorLatch& latch_;
};

Result<std::vector<FileSetMember>> WriteCommitTables(const std::string& path_prefix,
                                                     const rocksdb::Options& options,
                                                     LogIndex index,
                                                     std::span<const Mutation> mutations) {
  std::map<std::string, Mutation> sorted;
  for (const Mutation& mutation : mutations) {
    if (mutation.type == MutationType::kDropKeyspace) {
      sorted[MakeDroppedKeyspaceKey(GetKeyspace(mutation.key))] = {};
    } else {
      sorted[std::string(mutation.key)] = mutation;
    }
  }
  const std::string encoded_index = EncodeIndex(index);
  sorted[MakeIngestedIndexKey()] = {.value = encoded_index};
  TableSequenceWriter tables(path_prefix, options);
  for (const auto& [key, mutation] : sorted) {
    RETURN_IF_ERROR(tables.Append({mutation.type, key, mutation.value}));
  }
  RETURN_IF_ERROR(tables.Finish());
  return tables.GetFinishedFiles();
}

// True if the sorted `names` have both the subdirectory and the record that `name` belongs to.
bool IsPartOfFinishedSet(const std::vector<std::string>& names, const std::string& name) {
  const std::string set_name = name.substr(0, name.find('.'));
  return std::ranges::binary_search(names, set_name) &&
         std::ranges::binary_search(names, set_name + std::string(kRecordSuffix));
}

}  // namespace

std::string StagingArea::GetPath(StagingId id) const {
  return JoinPath(directory_, FormatStagingName(id));
}

Status StagingArea::Recover() {
  FileSystem& file_system = GetPosixFileSystem();
  RETURN_IF_ERROR(CreateDurableDirectory(file_system, directory_));
  RETURN_IF_ERROR(file_system.SyncDirectory(directory_));
  ASSIGN_OR_RETURN(const auto names, file_system.ListDirectory(directory_));
  for (const std::string& name : names) {
    if (!name.ends_with(kTemporarySuffix) && IsPartOfFinishedSet(names, name)) continue;
    RETURN_IF_ERROR(file_system.Remove(JoinPath(directory_, name)));
  }
  return MakeOkStatus();
}

Result<std::unique_ptr<StagingWriter>> StagingArea::CreateWriter(StagingId id) {
  RETURN_IF_ERROR(RunWithHangDetector(GetEngineWriteHangDetector(), [&] {
    return GetPosixFileSystem().CreateDirectory(directory_);
  }));
  RETURN_IF_ERROR(Discard(id));
  const std::string temporary_path = GetPath(id).append(kTemporarySuffix);
  const HangDetector::OperationScope operation(GetEngineWriteHangDetector());
  RETURN_IF_ERROR(GetPosixFileSystem().CreateDirectory(temporary_path));
  return std::make_unique<RocksStagingWriter>(id, temporary_path, GetPath(id), options_, latch_);
}

Result<std::vector<StagingId>> StagingArea::ListFinished() const {
  const auto names = GetPosixFileSystem().ListDirectory(directory_);
  if (names.GetStatus().GetCode() == StatusCode::kUndefinedFile) return std::vector<StagingId>();
  RETURN_IF_ERROR(names.GetStatus());
  std::vector<StagingId> ids = ParseStagingNames(*names);
  std::erase_if(ids,
                [&](StagingId id) { return !IsPartOfFinishedSet(*names, FormatStagingName(id)); });
  return ids;
}

Result<std::vector<FileSetMember>> StagingArea::ListFiles(StagingId id) const {
  const std::string path = GetPath(id).append(kRecordSuffix);
  ASSIGN_OR_RETURN(std::optional<FileSet> set, ReadFileSet(GetPosixFileSystem(), path));
  if (set && set->position == id) return std::move(set->members);
  return MakeError(StatusCode::kDataCorrupted, "file list {} {}", path,
                   set ? "describes another transaction" : "is missing");
}

Result<std::vector<FileSetMember>> StagingArea::ListVerifiedFiles(StagingId id) const {
  ASSIGN_OR_RETURN(std::vector<FileSetMember> files, ListFiles(id));
  uint64_t total_size_bytes = 0;
  for (FileSetMember file : files) {
    total_size_bytes += file.size_bytes;
    if (total_size_bytes > kMaximumVerifiedSizeBytes) file.checksum.reset();
    RETURN_IF_ERROR(FileVerifier(GetPosixFileSystem(), GetPath(id), file, OpenMode::kReadOnly)
                        .VerifyRemainingBlocks());
  }
  return files;
}

// The rename comes first, so that a crash cannot leave a part of the files under the final name.
Status StagingArea::Discard(StagingId id) {
  FileSystem& file_system = GetPosixFileSystem();
  RETURN_IF_ERROR(RunWithHangDetector(GetEngineWriteHangDetector(), [&] {
    return file_system.Remove(GetPath(id).append(kRecordSuffix));
  }));
  ASSIGN_OR_RETURN(const bool exists, file_system.HasPath(GetPath(id)));
  if (!exists) return MakeOkStatus();
  const std::string temporary_path = GetPath(id).append(".discard").append(kTemporarySuffix);
  {
    const HangDetector::OperationScope operation(GetEngineWriteHangDetector());
    RETURN_IF_ERROR(file_system.Rename(GetPath(id), temporary_path));
    RETURN_IF_ERROR(file_system.SyncDirectory(directory_));
  }
  return RemoveStagedDirectory(temporary_path);
}

Status StagingArea::Ingest(rocksdb::DB& database, LogIndex index, StagingId id,
                           std::vector<FileSetMember> files, std::span<const Mutation> mutations) {
  FileSystem& file_system = GetPosixFileSystem();
  // The ingestion consumes its input names, so it gets hard links.
  const std::string input_path = GetPath(id).append(".ingest").append(kTemporarySuffix);
  RETURN_IF_ERROR(file_system.CreateDirectory(input_path));
  const absl::Cleanup remove_input = [&] { std::ignore = file_system.Remove(input_path); };
  for (const FileSetMember& file : files) {
    RETURN_IF_ERROR(
        CreateHardLink(JoinPath(GetPath(id), file.name), JoinPath(input_path, file.name)));
  }
  const auto commit_files =
      WriteCommitTables(JoinPath(input_path, "commit-"), options_, index, mutations);
  RETURN_IF_ERROR(latch_.Update(commit_files.GetStatus()));
  files.insert(files.end(), commit_files->begin(), commit_files->end());

  rocksdb::IngestExternalFileArg input;
  input.column_family = database.DefaultColumnFamily();
  input.options.move_files = true;
  input.options.write_global_seqno = false;
  input.options.verify_file_checksum = false;  // Stores the given checksums without a read.
  // The ingestion ignores the status of its reads of the first and the last key. It takes a file
  // with a bad first block for an empty one, and aborts the process at a bad last block.
  const RepeatableReadScope read_scope;
  for (const FileSetMember& file : files) {
    input.external_files.push_back(JoinPath(input_path, file.name));
    const ReadTierScope error_scope(ReadTier::kAllowDisk);
    Status status = VerifyTableBounds(*options_.env, input.external_files.back());
    if (status.IsOk()) status = error_scope.GetReadError();
    if (!status.IsOk()) return MakeStagedFilesError(status);
    input.files_checksums.push_back(EncodeFileChecksum(file.checksum.value()));
    input.files_checksum_func_names.emplace_back(kFileChecksumName);
  }
  return ConvertStatus(database.IngestExternalFiles({input}));
}

}  // namespace tallydb::rocks
