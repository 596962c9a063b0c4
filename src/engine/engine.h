#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/file_set.h"
#include "base/ids.h"
#include "base/status.h"
#include "engine/mutation.h"
#include "engine/snapshot.h"

namespace tallydb {

// How much memory the wide values in level 0 will need in their compaction. It is kNone unless a
// compaction runs, because nothing else ends a backlog.
enum class WideValueBacklog : uint8_t {
  kNone,
  kHigh,      // Their writers should wait.
  kCritical,  // Further ones exceed the memory bound.
};

// Names one native engine transaction: a part of the commit group logged at `position`.
struct BranchId {
  LogPosition position;
  uint32_t number = 0;

  auto operator<=>(const BranchId&) const = default;
};

// Names the staged files of one large transaction.
using StagingId = LogPosition;

// Builds the files of one large transaction. Must be destroyed before its engine; destruction
// before Finish discards the files. Not thread-safe.
class StagingWriter {
 public:
  virtual ~StagingWriter() = default;
  // Keys must ascend strictly over all calls; kDropKeyspace is not allowed.
  virtual Status AppendMutations(std::string_view mutation_list) = 0;
  // Makes the files durable. This is the engine prepare of a large transaction.
  virtual Status Finish() = 0;
};

struct EngineStatistics {
  uint64_t table_file_bytes = 0;
  uint64_t memtable_bytes = 0;
  uint64_t block_cache_bytes = 0;
  uint64_t level0_file_count = 0;
  uint64_t pending_compaction_bytes = 0;
  // With less free disk space, deletions may be unable to free any.
  uint64_t compaction_space_bytes = 0;
  // These count from Open.
  uint64_t flushed_bytes = 0;
  uint64_t compacted_bytes = 0;
  uint64_t write_stall_count = 0;
};

// An ordered map of byte strings with native two-phase commit. It takes no locks: the caller
// orders the writes of each key. In one span of mutations, the last one of a key takes effect.
// Thread-safe; methods can block on the disk unless
// stated otherwise.
//
// A crash keeps the rows of every entry up to GetDurableIndex, and what SyncPrepared covered. Of
// the other Prepare, Commit, Rollback and Write calls it keeps any subset. A branch whose decision
// was lost is prepared again, even if its rows are durable; committing it again would restore old
// rows. After any error, destroy the engine and open it again.
class Engine {
 public:
  // Waits for running reads. Snapshots and cursors that remain fail with kConnectionFailure.
  virtual ~Engine() = default;

  // Commit stage 2. `id` must not be prepared already. Not durable before SyncPrepared.
  virtual Status Prepare(BranchId id, std::span<const Mutation> mutations) = 0;
  // Makes every earlier Prepare and decision durable, until 16 MiB of later writes follow. A crash
  // can then lose a Prepare together with its decision.
  virtual Status SyncPrepared() = 0;
  // Commit stage 5: atomically writes the branch together with its log index. Unsynced.
  virtual Status Commit(BranchId id) = 0;
  virtual Status Rollback(BranchId id) = 0;
  // Returns the undecided branches in ascending order, those found by Open included.
  virtual std::vector<BranchId> ListPrepared() const = 0;

  // Atomically writes row images of the entries up to `index`, without a prepare and without the
  // write-ahead log: for replay and for replicas.
  virtual Status Write(LogIndex index, std::span<const Mutation> mutations) = 0;

  // The highest index of any Commit, Write or Ingest whose effect the engine holds. After Open,
  // the content is consistent only once replay has reached it. Does not block.
  virtual LogIndex GetHighestWrittenIndex() const = 0;

  // Declares that every Commit and Write of the entries up to `index` has returned. Does not block.
  virtual void MarkApplied(LogIndex index) = 0;
  // The highest MarkApplied index that survives a crash. Advances by itself with each memtable
  // flush. After Open it is the index of the last Ingest, or 0. Does not block.
  virtual LogIndex GetDurableIndex() const = 0;
  // Flushes the memtable, so that GetDurableIndex reaches the last MarkApplied index. Does not
  // block concurrent writers, but frequent calls create small files that cost compactions.
  virtual Status Sync() = 0;
  // Starts a flush unless one is running, and can return before its end. That flush can take some
  // seconds, so that it disturbs other work less than Sync.
  virtual Status StartSync() { return Sync(); }
  // A hint that the caller waits for compactions. It lasts a few seconds. Does not block.
  virtual void ExpediteCompactions() const {}

  // Contains the calls that have returned, so call it while no Commit, Write or Ingest runs. Does
  // not block.
  virtual std::shared_ptr<const EngineSnapshot> TakeSnapshot() = 0;

  // Replaces any staged files of `id`. Staged files survive a crash, but are not in checkpoints.
  virtual Result<std::unique_ptr<StagingWriter>> CreateStagingWriter(StagingId id) = 0;
  // Returns the finished ids in ascending order.
  virtual Result<std::vector<StagingId>> ListStaged() = 0;
  // Returns the recorded files of `id`, with names relative to the engine's directory.
  virtual Result<std::vector<FileSetMember>> ListStagedFiles(StagingId id) = 0;
  // Succeeds if `id` has no files.
  virtual Status DiscardStaged(StagingId id) = 0;
  // The engine commit of entry `index`: syncs, then atomically and durably adds the staged files
  // and `mutations`, and sets GetDurableIndex to `index`, also for later Opens. Every earlier entry
  // must be applied and no Commit or Write may run. A Sync shortly before keeps this call short.
  // The staged files stay until DiscardStaged. If they differ from their record, the call fails
  // with kObjectNotInPrerequisiteState, changes nothing, and can be repeated with new files. It
  // reads only a part of a large set, so the caller must have verified ListStagedFiles.
  virtual Status Ingest(LogIndex index, StagingId id, std::span<const Mutation> mutations) = 0;

  // As Ingest, for a large transaction whose `mutations` fit the memtable. Unsynced: a crash that
  // keeps it also keeps every earlier entry, and a crash that keeps a later Write also keeps it.
  virtual Status IngestBatch(LogIndex index, std::span<const Mutation> mutations) = 0;

  // Creates `directory`, on the engine's file system, as a durable flat set of files that Open
  // accepts, without prepared branches. Files named *.sst are immutable. Writers can continue:
  // the copy holds every entry up to the returned MarkApplied index, and parts of later entries
  // up to its own GetHighestWrittenIndex. checkpoint.h verifies it against its record of files.
  virtual Result<LogIndex> CreateCheckpoint(const std::string& directory) = 0;

  // Reads every file except the staged ones; a mismatch is kDataCorrupted.
  virtual Status VerifyChecksums() = 0;
  // The parts of that call, for a scrub. A listed file can be deleted at any time.
  virtual Status VerifyMetadataFiles() = 0;
  virtual std::vector<FileSetMember> ListTableFiles() = 0;

  // The first kDataCorrupted of any read, flush or compaction, or OK. Does not block.
  virtual Status GetDamage() const = 0;
  // Resets GetDamage until the next failed read. The error of a flush or compaction stays.
  virtual void ClearReadDamage() {}
  // Returns the names of the files in which a read has failed since the last call. Does not block.
  virtual std::vector<std::string> TakeSuspectFiles() = 0;
  // The first error of a flush or compaction, or OK. Does not block.
  virtual Status GetBackgroundError() const = 0;
  // While true, every flushed deletion is compacted until its space is free. Does not block.
  virtual void SetSpaceLow(bool is_low) = 0;
  // True while flushes or compactions are so far behind that writers should pause. Does not block.
  virtual bool IsOverloaded() const = 0;
  // Neither blocks. The second has the writers of wide rows wait for `duration`.
  virtual WideValueBacklog GetWideValueBacklog() const { return WideValueBacklog::kNone; }
  virtual void DelayWideRows(Duration /*duration*/) {}
  virtual EngineStatistics GetStatistics() const = 0;
};

enum class EngineOpenMode : uint8_t {
  kCreate,     // Creates the directory and an empty engine, or opens the existing one.
  kReadWrite,  // A missing engine is kUndefinedFile.
  kReadOnly,   // Changes no file; every writing method fails.
};

class EngineFactory {
 public:
  virtual ~EngineFactory() = default;
  virtual Result<std::unique_ptr<Engine>> OpenEngine(const std::string& directory,
                                                     EngineOpenMode mode) = 0;
  // Verifies a file whose FileSetMember has no checksum, by the checksums inside it.
  virtual Status VerifyInternalChecksums(const std::string& path) = 0;
};

}  // namespace tallydb
