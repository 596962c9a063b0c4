#include "engine/testing/memory_engine.h"

#include <algorithm>
#include <cerrno>
#include <map>
#include <mutex>

#include "base/state_file.h"
#include "base/testing/simulated_file_system.h"
#include "engine/engine_common.h"
#include "engine/testing/versioned_map.h"

namespace tallydb {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr std::string_view kImageName = "image";
// A flush follows this many records, once they are also as large as the last image.
constexpr size_t kMinimumRecordsPerFlush = 24;

// Each write-ahead record is its own file, so a simulated crash can lose any unsynced one.
enum class WriteAheadType : uint8_t { kPrepare, kCommit, kRollback, kWrite };

struct WriteAheadRecord {
  WriteAheadType type{};
  BranchId id;
  std::string_view mutation_list;
};

std::string EncodeMutations(std::span<const Mutation> mutations) {
  std::string mutation_list;
  for (const Mutation& mutation : mutations) AppendMutation(mutation_list, mutation);
  return mutation_list;
}

void AppendRecord(std::string& output, const WriteAheadRecord& record) {
  AppendVarint(output, ToInteger(record.type));
  AppendVarint(output, ToInteger(record.id.position.epoch));
  AppendVarint(output, ToInteger(record.id.position.index));
  AppendVarint(output, record.id.number);
  AppendLengthPrefixed(output, record.mutation_list);
}

WriteAheadRecord ReadRecord(ByteReader& reader) {
  return {static_cast<WriteAheadType>(reader.ReadVarint()),
          {{Epoch{reader.ReadVarint()}, LogIndex{reader.ReadVarint()}},
           static_cast<uint32_t>(reader.ReadVarint())},
          reader.ReadLengthPrefixed()};
}

Result<std::string> ReadRequiredState(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(std::optional<std::string> payload,
                   ReadStateFile(file_system, path, kFormatVersion));
  if (!payload) return MakeError(StatusCode::kDataCorrupted, "file {} is missing", path);
  return *std::move(payload);
}

class MemoryStagingWriter final : public StagingWriter {
 public:
  MemoryStagingWriter(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  Status AppendMutations(std::string_view mutation_list) override {
    return validator_.ForEachMutation(mutation_list, [this](const Mutation& mutation) {
      AppendMutation(mutation_list_, mutation);
      return MakeOkStatus();
    });
  }
  Status Finish() override {
    return WriteStateFile(file_system_, path_, kFormatVersion, mutation_list_);
  }

 private:
  FileSystem& file_system_;
  const std::string path_;
  StagingValidator validator_;
  std::string mutation_list_;
};

class MemoryEngine final : public Engine {
 public:
  MemoryEngine(FileSystem& file_system, std::string directory, EngineOpenMode mode,
               const bool* is_overloaded = nullptr)
      : file_system_(file_system),
        directory_(std::move(directory)),
        mode_(mode),
        is_overloaded_(is_overloaded) {}
  ~MemoryEngine() override { rows_->Close(); }

  Status Recover() {
    ASSIGN_OR_RETURN(const std::optional<std::string> image,
                     ReadStateFile(file_system_, JoinPath(directory_, kImageName), kFormatVersion));
    if (!image) {
      if (mode_ != EngineOpenMode::kCreate) return MakeSystemError(ENOENT, "open", directory_);
      RETURN_IF_ERROR(CreateDurableDirectory(file_system_, directory_));
      return Flush();
    }
    ByteReader reader(*image);
    first_record_number_ = next_record_number_ = reader.ReadVarint();
    durable_index_ = applied_index_ = ingested_index_ = LogIndex{reader.ReadVarint()};
    while (!reader.IsAtEnd()) ApplyRecord(ReadRecord(reader));
    RETURN_IF_ERROR(ReplayRecords());
    return mode_ == EngineOpenMode::kReadOnly ? MakeOkStatus() : Flush();
  }

  Status Prepare(BranchId id, std::span<const Mutation> mutations) override {
    const std::lock_guard lock(mutex_);
    if (prepared_.contains(id)) return MakeBranchExistsError(id);
    return ExecuteRecord({WriteAheadType::kPrepare, id, EncodeMutations(mutations)});
  }

  Status SyncPrepared() override {
    const std::lock_guard lock(mutex_);
    RETURN_IF_ERROR(CheckIsWritable());
    last_committed_.clear();
    for (const auto& file : std::exchange(unsynced_files_, {})) RETURN_IF_ERROR(file->Sync());
    return file_system_.SyncDirectory(directory_);
  }

  Status Commit(BranchId id) override { return DecideBranch(WriteAheadType::kCommit, id); }
  Status Rollback(BranchId id) override { return DecideBranch(WriteAheadType::kRollback, id); }

  std::vector<BranchId> ListPrepared() const override {
    const std::lock_guard lock(mutex_);
    std::vector<BranchId> ids;
    for (const auto& [id, mutation_list] : prepared_) ids.push_back(id);
    return ids;
  }

  Status Write(LogIndex index, std::span<const Mutation> mutations) override {
    const std::lock_guard lock(mutex_);
    if (has_unflushed_ingestion_) RETURN_IF_ERROR(Flush());
    return ExecuteRecord({WriteAheadType::kWrite, {{.index = index}}, EncodeMutations(mutations)});
  }

  LogIndex GetHighestWrittenIndex() const override {
    const std::lock_guard lock(mutex_);
    return highest_written_index_;
  }

  void MarkApplied(LogIndex index) override {
    const std::lock_guard lock(mutex_);
    applied_index_ = std::max(applied_index_, index);
  }

  LogIndex GetDurableIndex() const override {
    const std::lock_guard lock(mutex_);
    return durable_index_;
  }

  Status Sync() override {
    const std::lock_guard lock(mutex_);
    return Flush();
  }

  std::shared_ptr<const EngineSnapshot> TakeSnapshot() override { return rows_->TakeSnapshot(); }

  Result<std::unique_ptr<StagingWriter>> CreateStagingWriter(StagingId id) override {
    RETURN_IF_ERROR(DiscardStaged(id));
    return std::make_unique<MemoryStagingWriter>(file_system_, GetStagingPath(id));
  }

  Result<std::vector<StagingId>> ListStaged() override {
    ASSIGN_OR_RETURN(const auto names, file_system_.ListDirectory(directory_));
    return ParseStagingNames(names);
  }

  Result<std::vector<FileSetMember>> ListStagedFiles(StagingId id) override {
    ASSIGN_OR_RETURN(const std::string content, ReadWholeFile(file_system_, GetStagingPath(id)));
    return std::vector<FileSetMember>{{FormatStagingName(id), content.size()}};
  }

  Status DiscardStaged(StagingId id) override {
    RETURN_IF_ERROR(CheckIsWritable());
    return file_system_.Remove(GetStagingPath(id));
  }

  Status Ingest(LogIndex index, StagingId id, std::span<const Mutation> mutations) override {
    const std::lock_guard lock(mutex_);
    RETURN_IF_ERROR(CheckIsWritable());
    const Result<std::string> staged = ReadRequiredState(file_system_, GetStagingPath(id));
    if (!staged.IsOk()) return MakeStagedFilesError(staged.GetStatus());
    ApplyRecord({WriteAheadType::kWrite, {{.index = index}}, *staged + EncodeMutations(mutations)});
    applied_index_ = ingested_index_ = index;
    return Flush();
  }

  Status IngestBatch(LogIndex index, std::span<const Mutation> mutations) override {
    const std::lock_guard lock(mutex_);
    RETURN_IF_ERROR(CheckIsWritable());
    ApplyRecord({WriteAheadType::kWrite, {{.index = index}}, EncodeMutations(mutations)});
    ingested_index_ = index;
    has_unflushed_ingestion_ = true;
    return MakeOkStatus();
  }

  Result<LogIndex> CreateCheckpoint(const std::string& directory) override {
    const std::lock_guard lock(mutex_);
    RETURN_IF_ERROR(Flush());
    RETURN_IF_ERROR(CreateDurableDirectory(file_system_, directory));
    const std::string image = EncodeState(kFormatVersion, EncodeImage({}));
    RETURN_IF_ERROR(WriteSyncedFile(file_system_, JoinPath(directory, kImageName), image));
    RETURN_IF_ERROR(
        WriteFileSet(file_system_, JoinPath(directory, kFileSetRecordName),
                     {{.index = applied_index_},
                      {{std::string(kImageName), image.size(), ComputeChecksum(image)}}}));
    return applied_index_;
  }

  Status VerifyChecksums() override { return VerifyMetadataFiles(); }

  Status VerifyMetadataFiles() override {
    const std::lock_guard lock(mutex_);
    return ReadRequiredState(file_system_, JoinPath(directory_, kImageName)).GetStatus();
  }

  std::vector<FileSetMember> ListTableFiles() override { return {}; }
  Status GetDamage() const override { return MakeOkStatus(); }
  std::vector<std::string> TakeSuspectFiles() override { return {}; }
  Status GetBackgroundError() const override { return MakeOkStatus(); }
  void SetSpaceLow(bool /*is_low*/) override {}
  bool IsOverloaded() const override { return is_overloaded_ != nullptr && *is_overloaded_; }

  EngineStatistics GetStatistics() const override {
    const std::lock_guard lock(mutex_);
    return {.table_file_bytes = image_size_bytes_, .memtable_bytes = unflushed_bytes_};
  }

 private:
  using PreparedBranches = std::map<BranchId, std::string>;

  Status CheckIsWritable() const {
    return mode_ == EngineOpenMode::kReadOnly ? MakeEngineReadOnlyError() : MakeOkStatus();
  }

  std::string GetStagingPath(StagingId id) const {
    return JoinPath(directory_, FormatStagingName(id));
  }

  std::string GetRecordPath(uint64_t number) const {
    return fmt::format("{}/{:012}.wal", directory_, number);
  }

  Status ReplayRecords() {
    ASSIGN_OR_RETURN(const auto names, file_system_.ListDirectory(directory_));
    for (const std::string& name : names) {
      if (!name.ends_with(".wal")) continue;
      const uint64_t number = std::stoull(name);
      first_record_number_ = std::min(first_record_number_, number);
      if (number < next_record_number_) continue;
      next_record_number_ = number + 1;
      ASSIGN_OR_RETURN(const auto content, ReadWholeFile(file_system_, GetRecordPath(number)));
      const Result<std::string_view> payload = DecodeState(name, kFormatVersion, content);
      if (!payload.IsOk()) continue;  // A torn record is a hole.
      ByteReader reader(*payload);
      ApplyRecord(ReadRecord(reader));
    }
    return MakeOkStatus();
  }

  Status DecideBranch(WriteAheadType type, BranchId id) {
    const std::lock_guard lock(mutex_);
    if (!prepared_.contains(id)) return MakeBranchMissingError(id);
    if (type == WriteAheadType::kCommit) last_committed_ = {*prepared_.find(id)};
    return ExecuteRecord({type, id});
  }

  Status WriteRecord(const WriteAheadRecord& record) {
    RETURN_IF_ERROR(CheckIsWritable());
    std::string payload;
    AppendRecord(payload, record);
    ASSIGN_OR_RETURN(
        auto file, file_system_.OpenFile(GetRecordPath(next_record_number_++), OpenMode::kCreate));
    RETURN_IF_ERROR(file->Write(0, EncodeState(kFormatVersion, payload)));
    unsynced_files_.push_back(std::move(file));
    unflushed_bytes_ += payload.size();
    return MakeOkStatus();
  }

  Status ExecuteRecord(const WriteAheadRecord& record) {
    RETURN_IF_ERROR(WriteRecord(record));
    ApplyRecord(record);
    const bool is_full = next_record_number_ - first_record_number_ >= kMinimumRecordsPerFlush &&
                         unflushed_bytes_ >= image_size_bytes_ / 2;
    return is_full ? Flush() : MakeOkStatus();
  }

  void ApplyRecord(const WriteAheadRecord& record) {
    if (record.type == WriteAheadType::kPrepare) {
      prepared_[record.id] = record.mutation_list;
      return;
    }
    if (record.type == WriteAheadType::kWrite) {
      rows_->ApplyMutations(record.mutation_list);
    } else {
      const auto branch = prepared_.extract(record.id);
      if (record.type == WriteAheadType::kRollback) return;
      // As in RocksDB, a commit record whose prepare record was lost still stores its index.
      if (branch) rows_->ApplyMutations(branch.mapped());
    }
    highest_written_index_ = std::max(highest_written_index_, record.id.position.index);
  }

  std::string EncodeImage(const PreparedBranches& branches) const {
    std::string image;
    AppendVarint(image, next_record_number_);
    AppendVarint(image, ToInteger(ingested_index_));
    AppendRecord(
        image, {WriteAheadType::kWrite, {{.index = highest_written_index_}}, rows_->EncodeRows()});
    for (const auto& [id, mutation_list] : branches) {
      AppendRecord(image, {WriteAheadType::kPrepare, id, mutation_list});
    }
    return image;
  }

  Status Flush() {
    RETURN_IF_ERROR(CheckIsWritable());
    // As in RocksDB, a flush makes the rows of a commit durable, but not its decision.
    PreparedBranches branches = prepared_;
    branches.insert(last_committed_.begin(), last_committed_.end());
    const std::string image = EncodeImage(branches);
    RETURN_IF_ERROR(
        WriteStateFile(file_system_, JoinPath(directory_, kImageName), kFormatVersion, image));
    durable_index_ = applied_index_;
    has_unflushed_ingestion_ = false;
    image_size_bytes_ = image.size();
    unflushed_bytes_ = 0;
    unsynced_files_.clear();
    for (; first_record_number_ < next_record_number_; ++first_record_number_) {
      RETURN_IF_ERROR(file_system_.Remove(GetRecordPath(first_record_number_)));
    }
    for (const auto& [id, mutation_list] : std::exchange(last_committed_, {})) {
      RETURN_IF_ERROR(WriteRecord({WriteAheadType::kRollback, id}));
    }
    return MakeOkStatus();
  }

  FileSystem& file_system_;
  const std::string directory_;
  const EngineOpenMode mode_;
  const bool* const is_overloaded_;
  const std::shared_ptr<VersionedMap> rows_ = std::make_shared<VersionedMap>();

  mutable std::mutex mutex_;
  PreparedBranches prepared_;
  PreparedBranches last_committed_;  // At most one, since the last sync or flush.
  std::vector<std::unique_ptr<File>> unsynced_files_;
  uint64_t first_record_number_ = 0;
  uint64_t next_record_number_ = 0;
  uint64_t image_size_bytes_ = 0;
  uint64_t unflushed_bytes_ = 0;
  LogIndex highest_written_index_{};
  LogIndex applied_index_{};
  LogIndex durable_index_{};
  LogIndex ingested_index_{};
  bool has_unflushed_ingestion_ = false;

  friend std::unique_ptr<Engine> tallydb::CreateMemoryEngine();
  std::unique_ptr<FileSystem> owned_file_system_;
};

class MemoryEngineFactory final : public EngineFactory {
 public:
  MemoryEngineFactory(FileSystem& file_system, const bool* is_overloaded)
      : file_system_(file_system), is_overloaded_(is_overloaded) {}

  Result<std::unique_ptr<Engine>> OpenEngine(const std::string& directory,
                                             EngineOpenMode mode) override {
    auto engine = std::make_unique<MemoryEngine>(file_system_, directory, mode, is_overloaded_);
    RETURN_IF_ERROR(engine->Recover());
    return engine;
  }

  Status VerifyInternalChecksums(const std::string& path) override {
    return ReadRequiredState(file_system_, path).GetStatus();
  }

 private:
  FileSystem& file_system_;
  const bool* const is_overloaded_;
};

}  // namespace

std::unique_ptr<EngineFactory> CreateMemoryEngineFactory(FileSystem& file_system,
                                                         const bool* is_overloaded) {
  return std::make_unique<MemoryEngineFactory>(file_system, is_overloaded);
}

std::unique_ptr<Engine> CreateMemoryEngine() {
  auto file_system = std::make_unique<SimulatedFileSystem>();
  auto engine = std::make_unique<MemoryEngine>(*file_system, "/engine", EngineOpenMode::kCreate);
  engine->owned_file_system_ = std::move(file_system);
  const Status status = engine->Recover();
  CHECK(status.IsOk(), "{}", status.ToString());
  return engine;
}

}  // namespace tallydb
