#include "engine/rocks/engine.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>
#include <fcntl.h>
#include <rocksdb/utilities/transaction_db.h>
#include <rocksdb/utilities/write_batch_with_index.h>

#include <algorithm>
#include <cerrno>
#include <mutex>
#include <optional>

#include "base/file_system.h"
#include "base/socket.h"
#include "engine/engine_common.h"
#include "engine/rocks/compaction_pacer.h"
#include "engine/rocks/compaction_space_guard.h"
#include "engine/rocks/compatibility.h"
#include "engine/rocks/conversions.h"
#include "engine/rocks/directory_format.h"
#include "engine/rocks/durability_tracker.h"
#include "engine/rocks/empty_range_cache.h"
#include "engine/rocks/file_checksums.h"
#include "engine/rocks/guarded_file_system.h"
#include "engine/rocks/keyspace_reclaimer.h"
#include "engine/rocks/metadata.h"
#include "engine/rocks/orphan_files.h"
#include "engine/rocks/properties.h"
#include "engine/rocks/snapshot.h"
#include "engine/rocks/space_reclamation.h"
#include "engine/rocks/staging_area.h"
#include "engine/rocks/table_factory.h"
#include "engine/rocks/table_opener.h"
#include "engine/rocks/tree_memtable.h"
#include "engine/rocks/valid_prefix_reader.h"
#include "engine/rocks/wide_value_limiter.h"

namespace tallydb::rocks {
namespace {

constexpr std::string_view kStagingDirectoryName = "staging";

KeyspaceList ListDroppedKeyspaces(std::span<const Mutation> mutations) {
  KeyspaceList keyspaces;
  for (const Mutation& mutation : mutations) {
    if (mutation.type == MutationType::kDropKeyspace)
      keyspaces.push_back(GetKeyspace(mutation.key));
  }
  std::ranges::sort(keyspaces);
  keyspaces.erase(std::unique(keyspaces.begin(), keyspaces.end()), keyspaces.end());
  return keyspaces;
}

std::vector<KeyPrefix> ListKeyPrefixes(std::span<const Mutation> mutations) {
  std::vector<KeyPrefix> prefixes(mutations.size());
  std::ranges::transform(mutations, prefixes.begin(), MakeKeyPrefix, &Mutation::key);
  return prefixes;
}

Status AppendToBatch(rocksdb::WriteBatch& batch, std::span<const Mutation> mutations) {
  for (const Mutation& mutation : mutations) {
    if (mutation.type == MutationType::kPut) {
      RETURN_IF_ERROR(ConvertStatus(batch.Put(mutation.key, mutation.value)));
    } else if (mutation.type == MutationType::kDelete) {
      RETURN_IF_ERROR(ConvertStatus(batch.Delete(mutation.key)));
    } else {
      const KeyspaceId keyspace = GetKeyspace(mutation.key);
      RETURN_IF_ERROR(ConvertStatus(batch.Put(MakeDroppedKeyspaceKey(keyspace), {})));
    }
  }
  return MakeOkStatus();
}

class RocksDbEngine final : public Engine {
 public:
  RocksDbEngine(const std::string& directory, rocksdb::Options options,
                const std::shared_ptr<rocksdb::FileSystem>& base_file_system,
                uint64_t memory_size_bytes)
      : directory_(directory),
        preloader_(std::make_shared<MetadataPreloader>(memory_size_bytes)),
        base_file_system_(base_file_system),
        space_guard_(std::make_shared<CompactionSpaceGuard>(directory, options, base_file_system)),
        environment_(rocksdb::NewCompositeEnv(space_guard_->WrapFileSystem(CreateTablePathRecorder(
            CreateGuardedFileSystem(base_file_system, latch_, damage_, memory_size_bytes))))),
        options_(AddEnvironment(std::move(options))),
        staging_(JoinPath(directory, kStagingDirectoryName), options_, *latch_) {}

  ~RocksDbEngine() override {
    const auto pacing_suspension = SuspendFlushPacing(options_);
    reclaimer_.reset();
    table_opener_.reset();
    compaction_retry_thread_ = {};
    readers_->Close();
    prepared_.clear();  // Leaves the branches prepared in the write-ahead log.
    database_.reset();
    // The next open must not read the same corrupted page from the page cache.
    EvictReportedFiles(latch_->GetStatus());
    EvictReportedFiles(damage_->GetDamage());
  }

  Status Open(EngineOpenMode mode) {
    ASSIGN_OR_RETURN(const bool exists, HasFormatFile(directory_));
    if (!exists && mode != EngineOpenMode::kCreate) {
      return MakeSystemError(ENOENT, "open the storage engine", directory_);
    }
    // RocksDB reports some damage to these files as an invalid argument.
    if (exists) RETURN_IF_ERROR(VerifyMetadataFiles());
    RETURN_IF_ERROR(
        latch_->Update(mode == EngineOpenMode::kReadOnly ? OpenReadOnly() : OpenWritable(!exists)));
    return AdoptFlushedState();
  }

  Status Prepare(BranchId id, std::span<const Mutation> mutations) override {
    RETURN_IF_ERROR(CheckIsWritable());
    // The batch is filled directly, which bypasses RocksDB's lock table and write index.
    Branch branch{
        .transaction = std::unique_ptr<rocksdb::Transaction>(transactions_->BeginTransaction({})),
        .dropped_keyspaces = ListDroppedKeyspaces(mutations),
        .key_prefixes = ListKeyPrefixes(mutations)};
    {
      const std::lock_guard lock(mutex_);
      if (!branch.transaction->SetName(FormatBranchId(id)).ok()) return MakeBranchExistsError(id);
    }
    RETURN_IF_ERROR(
        AppendToBatch(*branch.transaction->GetWriteBatch()->GetWriteBatch(), mutations));
    RETURN_IF_ERROR(CheckWrite(branch.transaction->Prepare()));
    const std::lock_guard lock(mutex_);
    prepared_.emplace(id, std::move(branch));
    return MakeOkStatus();
  }

  Status SyncPrepared() override {
    RETURN_IF_ERROR(CheckIsWritable());
    return CheckWrite(database_->SyncWAL());
  }

  Status Commit(BranchId id) override {
    ASSIGN_OR_RETURN(const Branch branch, ExtractBranch(id));
    const EmptyRangeCache::WriteScope scope(*empty_ranges_,
                                            branch.transaction->GetWriteBatch()->GetWriteBatch());
    const UpcomingKeysScope upcoming_keys(branch.key_prefixes);
    RETURN_IF_ERROR(WriteWithIndex(id.position.index,
                                   *branch.transaction->GetCommitTimeWriteBatch(),
                                   [&] { return branch.transaction->Commit(); }));
    return branch.dropped_keyspaces ? AddDroppedKeyspaces(*branch.dropped_keyspaces)
                                    : ReloadMetadata().GetStatus();
  }

  Status Rollback(BranchId id) override {
    ASSIGN_OR_RETURN(const Branch branch, ExtractBranch(id));
    return CheckWrite(branch.transaction->Rollback());
  }

  std::vector<BranchId> ListPrepared() const override {
    const std::lock_guard lock(mutex_);
    std::vector<BranchId> ids;
    ids.reserve(prepared_.size());
    for (const auto& [id, branch] : prepared_) ids.push_back(id);
    return ids;
  }

  Status Write(LogIndex index, std::span<const Mutation> mutations) override {
    return WriteRows(index, mutations, /*is_ingestion=*/false);
  }

  LogIndex GetHighestWrittenIndex() const override {
    const std::lock_guard lock(mutex_);
    return highest_written_index_;
  }

  void MarkApplied(LogIndex index) override {
    tracker_->MarkApplied(index, database_->GetLatestSequenceNumber());
  }

  LogIndex GetDurableIndex() const override { return tracker_->GetDurableIndex(); }

  Status Sync() override {
    RETURN_IF_ERROR(CheckIsWritable());
    const auto pacing_suspension = SuspendFlushPacing(options_);
    const rocksdb::SequenceNumber sequence = database_->GetLatestSequenceNumber();
    rocksdb::FlushOptions options;
    options.allow_write_stall = true;
    RETURN_IF_ERROR(CheckWrite(database_->Flush(options)));
    tracker_->MarkFlushed(sequence);
    return latch_->GetStatus();
  }

  Status StartSync() override {
    RETURN_IF_ERROR(CheckIsWritable());
    if (GetNumericProperty(*database_, rocksdb::DB::Properties::kNumImmutableMemTable) > 0)
      return MakeOkStatus();
    rocksdb::FlushOptions options;
    options.wait = false;
    options.allow_write_stall = true;
    return CheckWrite(database_->Flush(options));
  }

  std::shared_ptr<const EngineSnapshot> TakeSnapshot() override {
    const uint64_t finished_write_number = empty_ranges_->GetFinishedWriteNumber();
    std::unique_ptr<rocksdb::Transaction> transaction;
    if (transactions_ != nullptr) {
      rocksdb::TransactionOptions options;
      options.set_snapshot = true;
      transaction.reset(transactions_->BeginTransaction({}, options));
    }
    return CreateSnapshot(readers_, damage_, *database_->GetRootDB(), std::move(transaction),
                          GetDroppedKeyspaces(), empty_ranges_, finished_write_number);
  }

  Result<std::unique_ptr<StagingWriter>> CreateStagingWriter(StagingId id) override {
    RETURN_IF_ERROR(CheckIsWritable());
    return staging_.CreateWriter(id);
  }

  Result<std::vector<StagingId>> ListStaged() override { return staging_.ListFinished(); }

  Result<std::vector<FileSetMember>> ListStagedFiles(StagingId id) override {
    ASSIGN_OR_RETURN(std::vector<FileSetMember> files, staging_.ListFiles(id));
    const std::string prefix = JoinPath(kStagingDirectoryName, FormatStagingName(id));
    for (FileSetMember& file : files) file.name = JoinPath(prefix, file.name);
    return files;
  }

  Status DiscardStaged(StagingId id) override {
    RETURN_IF_ERROR(CheckIsWritable());
    return staging_.Discard(id);
  }

  // The memtable is empty during the ingestion. RocksDB before 7.10 can misorder level-0 files if
  // the sequence numbers of a memtable enclose those of an ingested file.
  Status Ingest(LogIndex index, StagingId id, std::span<const Mutation> mutations) override {
    RETURN_IF_ERROR(CheckIsWritable());
    Result<std::vector<FileSetMember>> files = staging_.ListVerifiedFiles(id);
    if (!files.IsOk()) return MakeStagedFilesError(files.GetStatus());
    RETURN_IF_ERROR(table_opener_->ReserveDescriptors(files->size()));
    const auto paused_reclamation = reclaimer_->PauseWrites();
    RETURN_IF_ERROR(Sync());
    const auto exemption = space_guard_->ExemptIngestedFiles(*database_, files->size());
    RETURN_IF_ERROR(latch_->Update(exemption.GetStatus()));
    const EmptyRangeCache::WriteScope scope(*empty_ranges_, /*batch=*/nullptr);
    Status status = staging_.Ingest(*database_, index, id, *std::move(files), mutations);
    if (status.GetCode() == StatusCode::kObjectNotInPrerequisiteState) return status;
    RETURN_IF_ERROR(latch_->Update(std::move(status)));
    const rocksdb::SequenceNumber sequence = database_->GetLatestSequenceNumber();
    tracker_->MarkFlushed(sequence);
    tracker_->MarkApplied(index, sequence);
    RETURN_IF_ERROR(AddDroppedKeyspaces(ListDroppedKeyspaces(mutations)));
    // HasNewerVersion ignores table files for a snapshot that is younger than the memtable, so
    // replace the memtable. Only one that is not empty can be flushed.
    RETURN_IF_ERROR(Write(index, {}));
    return Sync();
  }

  // An unlogged write becomes durable only by a flush, together with every earlier write.
  Status IngestBatch(LogIndex index, std::span<const Mutation> mutations) override {
    return WriteRows(index, mutations, /*is_ingestion=*/true);
  }

  Result<LogIndex> CreateCheckpoint(const std::string& directory) override {
    RETURN_IF_ERROR(Sync());
    const LogIndex index = GetDurableIndex();
    RETURN_IF_ERROR(CreateCheckpointDirectory(*database_, directory, index));
    RETURN_IF_ERROR(latch_->GetStatus());
    return index;
  }

  Status VerifyChecksums() override {
    // Only a writable database supports this, and only it deletes files.
    const bool has_disabled_deletions = database_->DisableFileDeletions().ok();
    const absl::Cleanup enable_deletions = [&] {
      if (has_disabled_deletions) EnableFileDeletions(*database_);
    };
    RETURN_IF_ERROR(VerifyMetadataFiles());
    for (const FileSetMember& file : ListTableFiles()) {
      RETURN_IF_ERROR(FileVerifier(GetPosixFileSystem(), directory_, file).VerifyRemainingBlocks());
      if (!file.checksum) RETURN_IF_ERROR(VerifyTableBlocks(JoinPath(directory_, file.name)));
    }
    return MakeOkStatus();
  }

  Status VerifyMetadataFiles() override { return VerifyDirectoryMetadata(directory_); }
  std::vector<FileSetMember> ListTableFiles() override { return DescribeTableFiles(*database_); }

  Status GetDamage() const override {
    Status error = latch_->GetStatus();
    return error.GetCode() == StatusCode::kDataCorrupted ? error : damage_->GetDamage();
  }

  void ClearReadDamage() override {
    // A verification uses direct reads, so the page cache can still hold the corrupted page.
    EvictReportedFiles(damage_->GetDamage());
    damage_->ClearDamage();
  }

  std::vector<std::string> TakeSuspectFiles() override { return damage_->TakeSuspectFiles(); }
  Status GetBackgroundError() const override { return latch_->GetStatus(); }
  void SetSpaceLow(bool is_low) override { SetReclaimsEveryDeletion(options_, is_low); }
  void ExpediteCompactions() const override { rocks::ExpediteCompactions(options_); }
  bool IsOverloaded() const override { return tracker_->IsStalled(*database_); }

  WideValueBacklog GetWideValueBacklog() const override {
    return wide_values_ ? wide_values_->GetBacklog() : WideValueBacklog::kNone;
  }
  void DelayWideRows(Duration duration) override {
    if (wide_values_) wide_values_->DelayWideRows(duration);
  }

  EngineStatistics GetStatistics() const override {
    using Properties = rocksdb::DB::Properties;
    const auto get_property = [this](const std::string& name) {
      return GetNumericProperty(*database_, name);
    };
    return {.table_file_bytes = get_property(Properties::kLiveSstFilesSize),
            .memtable_bytes = get_property(Properties::kSizeAllMemTables),
            .block_cache_bytes = get_property(Properties::kBlockCacheUsage),
            .level0_file_count = get_property(Properties::kNumFilesAtLevelPrefix + "0"),
            .pending_compaction_bytes = get_property(Properties::kEstimatePendingCompactionBytes),
            .compaction_space_bytes = space_guard_->EstimateRequiredSpace(*database_),
            .flushed_bytes = tracker_->GetFlushedBytes(),
            .compacted_bytes = tracker_->GetCompactedBytes(),
            .write_stall_count = tracker_->GetStallCount()};
  }

 private:
  struct Branch {
    std::unique_ptr<rocksdb::Transaction> transaction;
    std::optional<KeyspaceList> dropped_keyspaces;  // Unknown for a recovered branch.
    std::vector<KeyPrefix> key_prefixes;
  };

  rocksdb::Options AddEnvironment(rocksdb::Options options) const {
    options.env = environment_.get();
    options.listeners.insert(options.listeners.begin(), space_guard_);
    options.listeners.push_back(tracker_);
    options.listeners.push_back(CreateIteratorReleaseListener(readers_));
    options.listeners.push_back(preloader_);
    ObservePointReads(options, readers_);
    return options;
  }

  // Evicts the files that a kDataCorrupted `status` names from the page cache.
  void EvictReportedFiles(const Status& status) const {
    if (status.GetCode() != StatusCode::kDataCorrupted) return;
    const Result<std::vector<std::string>> names = GetPosixFileSystem().ListDirectory(directory_);
    if (!names.IsOk()) return;
    for (const std::string& name : *names) {
      // Closing a descriptor of LOCK would release the process's lock.
      if (name == "LOCK" || status.GetMessage().find(name) == std::string::npos) continue;
      const UniqueDescriptor descriptor(
          open(JoinPath(directory_, name).c_str(), O_RDONLY | O_CLOEXEC));
      if (descriptor.IsOpen()) posix_fadvise(descriptor.Get(), 0, 0, POSIX_FADV_DONTNEED);
    }
  }

  Status OpenReadOnly() {
    rocksdb::Options options = options_;
    options.avoid_unnecessary_blocking_io = false;  // Fails an assertion if read-only.
    // A server opens a checkpoint beside its own engine and its clients.
    const int open_file_count = getdtablesize() / 32;
    ASSIGN_OR_RETURN(const auto names, GetPosixFileSystem().ListDirectory(directory_));
    if (std::ssize(names) > open_file_count) {
      options.max_open_files = open_file_count;
      options.table_cache_numshardbits = 0;
      readers_->SetHasUnopenedTables(true);
    }
    const auto open_database = [&](auto* database) {
      return rocksdb::DB::OpenForReadOnly(options, directory_, database);
    };
    // RocksDB would terminate the process if a task limit refused one of these threads.
    options.max_file_opening_threads = 1;
    return ConvertStatus(OpenDatabase(database_, open_database));
  }

  // Precedes DB::Open, which cannot succeed if these files fill the volume.
  Status RemoveObsoleteFiles() {
    rocksdb::FileLock* lock = nullptr;
    RETURN_IF_ERROR(ConvertStatus(environment_->LockFile(JoinPath(directory_, "LOCK"), &lock)));
    const absl::Cleanup unlock = [&] { std::ignore = environment_->UnlockFile(lock); };
    ReleaseSkippedWriteAheadBytes(directory_);
    RETURN_IF_ERROR(RemoveOrphanTableFiles(directory_, base_file_system_, options_.info_log));
    return staging_.Recover();
  }

  Status OpenWritable(bool is_new) {
    if (is_new) RETURN_IF_ERROR(CreateDurableDirectory(GetPosixFileSystem(), directory_));
    // The files of a checkpoint change from here on.
    RETURN_IF_ERROR(GetPosixFileSystem().Remove(JoinPath(directory_, kFileSetRecordName)));
    RETURN_IF_ERROR(RemoveObsoleteFiles());
    rocksdb::Options options = options_;
    options.create_if_missing = is_new;
    DeferTableOpening(options);
    // TransactionDB::Open would retain flushed memtables, which costs memory and hides ingested
    // rows from HasNewerVersion.
    std::vector<rocksdb::ColumnFamilyHandle*> handles;
    RETURN_IF_ERROR(ConvertStatus(OpenDatabase(database_, [&](auto* database) {
      return rocksdb::DB::Open(options, directory_, {{rocksdb::kDefaultColumnFamilyName, options}},
                               &handles, database);
    })));
    // On an error, WrapDB deletes the handle and the database.
    RETURN_IF_ERROR(ConvertStatus(
        rocksdb::TransactionDB::WrapDB(database_.release(), {}, {}, handles, &transactions_)));
    transactions_->DestroyColumnFamilyHandle(handles.front());
    database_.reset(transactions_);

    std::vector<rocksdb::Transaction*> recovered;
    transactions_->GetAllPreparedTransactions(&recovered);
    for (rocksdb::Transaction* transaction : recovered) {
      const std::optional<BranchId> id = ParseBranchId(transaction->GetName());
      if (!id) {
        return MakeError(StatusCode::kDataCorrupted, "{} has a foreign prepared transaction: {}",
                         directory_, transaction->GetName());
      }
      transaction->SetWriteOptions({});  // Recovery enables a sync for each decision.
      prepared_[*id].transaction.reset(transaction);
    }
    reclaimer_.emplace(*database_->GetRootDB(), *latch_, [this] { return Sync(); });
    table_opener_.emplace(*database_, *readers_, *latch_, *preloader_);
    RETURN_IF_ERROR(reclaimer_->StartReclamationThread());
    RETURN_IF_ERROR(table_opener_->StartThreads());
    ASSIGN_OR_RETURN(compaction_retry_thread_, space_guard_->StartRetryThread(*database_, *latch_));
    RETURN_IF_ERROR(latch_->GetStatus());
    return is_new ? WriteFormatFile(directory_) : MakeOkStatus();
  }

  // Requires empty memtables, as after opening.
  Status AdoptFlushedState() {
    const rocksdb::SequenceNumber sequence = database_->GetLatestSequenceNumber();
    ASSIGN_OR_RETURN(const Metadata metadata, ReloadMetadata());
    tracker_->MarkFlushed(sequence);
    tracker_->MarkApplied(metadata.ingested_index, sequence);
    return latch_->GetStatus();
  }

  // Hides the dropped keyspaces from later snapshots, and writes their missing range tombstones. A
  // prepared batch cannot hold those: RocksDB fails to recover it.
  Result<Metadata> ReloadMetadata() {
    const std::lock_guard reload_lock(reload_mutex_);
    ASSIGN_OR_RETURN(Metadata metadata, ReadMetadata(*database_));
    {
      const std::lock_guard lock(mutex_);
      highest_written_index_ = std::max(highest_written_index_, metadata.highest_written_index);
      dropped_keyspaces_ = std::make_shared<const KeyspaceList>(metadata.dropped_keyspaces);
    }
    RETURN_IF_ERROR(ReclaimKeyspaces(metadata.unreclaimed_keyspaces));
    return metadata;
  }

  // As ReloadMetadata, after a write that has dropped `keyspaces`. Reads no row of an earlier drop.
  Status AddDroppedKeyspaces(const KeyspaceList& keyspaces) {
    if (keyspaces.empty()) return MakeOkStatus();
    const std::lock_guard reload_lock(reload_mutex_);
    const std::shared_ptr<const KeyspaceList> previous = GetDroppedKeyspaces();
    auto merged = std::make_shared<KeyspaceList>();
    merged->reserve(previous->size() + keyspaces.size());
    const auto merge_begin = std::ranges::lower_bound(*previous, keyspaces.front());
    merged->assign(previous->begin(), merge_begin);
    std::set_union(merge_begin, previous->end(), keyspaces.begin(), keyspaces.end(),
                   std::back_inserter(*merged));
    {
      const std::lock_guard lock(mutex_);
      dropped_keyspaces_ = std::move(merged);
    }
    return ReclaimKeyspaces(keyspaces);
  }

  Status ReclaimKeyspaces(const KeyspaceList& keyspaces) {
    if (!reclaimer_) return MakeOkStatus();
    for (const KeyspaceId keyspace : keyspaces)
      RETURN_IF_ERROR(latch_->Update(reclaimer_->ReclaimKeyspace(keyspace)));
    return MakeOkStatus();
  }

  std::shared_ptr<const KeyspaceList> GetDroppedKeyspaces() const {
    const std::lock_guard lock(mutex_);
    return dropped_keyspaces_;
  }

  Status WriteRows(LogIndex index, std::span<const Mutation> mutations, bool is_ingestion) {
    RETURN_IF_ERROR(CheckIsWritable());
    constexpr size_t kRecordOverheadBytes = 8;
    size_t size_bytes = 64;
    for (const Mutation& mutation : mutations) {
      size_bytes += kRecordOverheadBytes + mutation.key.size() + mutation.value.size();
    }
    rocksdb::WriteBatch batch(size_bytes);
    RETURN_IF_ERROR(AppendToBatch(batch, mutations));
    if (is_ingestion) {
      RETURN_IF_ERROR(ConvertStatus(batch.Put(MakeIngestedIndexKey(), EncodeIndex(index))));
    }
    const EmptyRangeCache::WriteScope scope(*empty_ranges_, &batch);
    const std::vector<KeyPrefix> key_prefixes = ListKeyPrefixes(mutations);
    const UpcomingKeysScope upcoming_keys(key_prefixes);
    RETURN_IF_ERROR(WriteWithIndex(index, batch, [&] { return WriteUnlogged(batch); }));
    return AddDroppedKeyspaces(ListDroppedKeyspaces(mutations));
  }

  rocksdb::Status WriteUnlogged(rocksdb::WriteBatch& batch) {
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    return database_->GetRootDB()->Write(options, &batch);
  }

  // Adds the highest written index to `batch` and calls `write`, which must write that batch.
  Status WriteWithIndex(LogIndex index, rocksdb::WriteBatch& batch,
                        absl::FunctionRef<rocksdb::Status()> write) {
    std::unique_lock lock(mutex_);
    index = highest_written_index_ = std::max(highest_written_index_, index);
    if (free_slots_.empty()) free_slots_.push_back(slot_count_++);
    const uint32_t slot = free_slots_.back();
    free_slots_.pop_back();
    lock.unlock();
    RETURN_IF_ERROR(ConvertStatus(batch.Put(MakeWrittenIndexKey(slot), EncodeIndex(index))));
    RETURN_IF_ERROR(CheckWrite(write()));
    lock.lock();
    free_slots_.push_back(slot);
    return MakeOkStatus();
  }

  Result<Branch> ExtractBranch(BranchId id) {
    RETURN_IF_ERROR(CheckIsWritable());
    const std::lock_guard lock(mutex_);
    auto node = prepared_.extract(id);
    if (!node) return MakeBranchMissingError(id);
    return std::move(node.mapped());
  }

  Status CheckIsWritable() const {
    return transactions_ == nullptr ? MakeEngineReadOnlyError() : latch_->GetStatus();
  }

  Status CheckWrite(const rocksdb::Status& status) { return latch_->Update(ConvertStatus(status)); }

  const std::string directory_;
  const std::shared_ptr<ErrorLatch> latch_ = std::make_shared<ErrorLatch>();
  const std::shared_ptr<DamageTracker> damage_ = std::make_shared<DamageTracker>();
  const std::shared_ptr<DurabilityTracker> tracker_ = std::make_shared<DurabilityTracker>(latch_);
  const std::shared_ptr<ReaderRegistry> readers_ = std::make_shared<ReaderRegistry>();
  const std::shared_ptr<EmptyRangeCache> empty_ranges_ = std::make_shared<EmptyRangeCache>();
  const std::shared_ptr<MetadataPreloader> preloader_;
  const std::shared_ptr<rocksdb::FileSystem> base_file_system_;
  const std::shared_ptr<CompactionSpaceGuard> space_guard_;
  const std::unique_ptr<rocksdb::Env> environment_;
  const rocksdb::Options options_;
  WideValueLimiter* const wide_values_ = FindWideValueLimiter(options_);
  StagingArea staging_;
  std::unique_ptr<rocksdb::DB> database_;
  rocksdb::TransactionDB* transactions_ = nullptr;  // database_, unless that is read-only.
  std::optional<TableOpener> table_opener_;
  std::optional<KeyspaceReclaimer> reclaimer_;
  std::jthread compaction_retry_thread_;

  std::mutex reload_mutex_;  // Acquired before mutex_.
  mutable std::mutex mutex_;
  absl::btree_map<BranchId, Branch> prepared_;
  std::shared_ptr<const KeyspaceList> dropped_keyspaces_;
  LogIndex highest_written_index_{};
  std::vector<uint32_t> free_slots_;
  uint32_t slot_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<Engine>> OpenEngine(
    const std::string& directory, EngineOpenMode mode, rocksdb::Options options,
    const std::shared_ptr<rocksdb::FileSystem>& base_file_system, uint64_t memory_size_bytes) {
  auto engine = std::make_unique<RocksDbEngine>(directory, std::move(options), base_file_system,
                                                memory_size_bytes);
  RETURN_IF_ERROR(engine->Open(mode));
  return engine;
}

}  // namespace tallydb::rocks

#ifdef __SANITIZE_THREAD__
// RocksDB is not instrumented, so its atomics are invisible. These functions initialize, free or
// copy memory that one thread hands over to another through one. See
// journal/decisions/long-tests.md. The atomic shared pointer of libstdc++ 12 unlocks with
// relaxed order after a load, which is a full barrier on x86-64.
extern "C" const char* __tsan_default_suppressions() {
  return "race:std::_Sp_atomic\n"
         "race:rocksdb::WriteBatchInternal::Append\n"
         "race:rocksdb::WriteThread::SetState\n"
         "race:rocksdb::FlushScheduler\n"
         "race:rocksdb::MemTable::MemTable\n"
         "race:rocksdb::MemTable::~MemTable\n"
         "race:rocksdb::Arena::~Arena\n"
         "race:rocksdb::BinarySearchIndexReader::~BinarySearchIndexReader\n"
         "race:rocksdb::BlockBasedTable::Rep::~Rep\n"
         "race:rocksdb::Version::Unref\n"
         "race:rocksdb::SuperVersion::Cleanup\n";
}
#endif
