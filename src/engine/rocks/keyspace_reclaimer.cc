#include "engine/rocks/keyspace_reclaimer.h"

#include <rocksdb/compaction_filter.h>
#include <rocksdb/convenience.h>

#include <algorithm>
#include <optional>
#include <set>

#include "base/executor.h"
#include "base/thread_start.h"
#include "engine/rocks/compaction_space_guard.h"
#include "engine/rocks/conversions.h"
#include "engine/rocks/metadata.h"
#include "engine/rocks/stoppable_sleep.h"

namespace tallydb::rocks {
namespace {

constexpr Duration kSnapshotPollInterval = std::chrono::milliseconds(200);

// Set during the CompactFiles of DeleteContainedFiles, which runs on the calling thread.
thread_local const KeyRange* discarded_keys = nullptr;

// Removes the rows in `keys` without writing tombstones.
class DiscardingFilter final : public rocksdb::CompactionFilter {
 public:
  explicit DiscardingFilter(KeyRange keys) : keys_(std::move(keys)) {}

  const char* Name() const override { return "DiscardingFilter"; }
  Decision FilterV2(int /*level*/, const rocksdb::Slice& key, ValueType /*type*/,
                    const rocksdb::Slice& /*value*/, std::string* /*new_value*/,
                    std::string* skip_until) const override {
    if (key.compare(keys_.begin) < 0 || key.compare(keys_.end) >= 0) return Decision::kKeep;
    *skip_until = keys_.end;
    return Decision::kRemoveAndSkipUntil;
  }

 private:
  const KeyRange keys_;
};

class DiscardingFilterFactory final : public rocksdb::CompactionFilterFactory {
 public:
  const char* Name() const override { return "DiscardingFilterFactory"; }
  std::unique_ptr<rocksdb::CompactionFilter> CreateCompactionFilter(
      const rocksdb::CompactionFilter::Context& /*context*/) override {
    if (discarded_keys == nullptr) return nullptr;
    return std::make_unique<DiscardingFilter>(*discarded_keys);
  }
};

}  // namespace

void EnableLevel0FileDeletion(rocksdb::Options& options) {
  options.compaction_filter_factory = std::make_shared<DiscardingFilterFactory>();
  options.periodic_compaction_seconds = 0;  // A filter factory would enable them.
}

KeyspaceReclaimer::KeyspaceReclaimer(rocksdb::DB& database, ErrorLatch& latch,
                                     std::function<Status()> flush_memtable)
    : database_(database),
      latch_(latch),
      flush_memtable_(std::move(flush_memtable)),
      minimum_deleted_size_bytes_(
          std::min(kLargeKeyspaceSizeBytes, 2 * database.GetOptions().target_file_size_base)) {}

Status KeyspaceReclaimer::StartReclamationThread() {
  ASSIGN_OR_RETURN(thread_, StartThread("drop-files", [this](const std::stop_token& stop_token) {
                     Run(stop_token);
                   }));
  return MakeOkStatus();
}

Status KeyspaceReclaimer::ReclaimKeyspace(KeyspaceId keyspace) {
  const std::lock_guard lock(mutex_);
  if (drop_sequences_.contains(keyspace)) return MakeOkStatus();
  const KeyRange keys = MakeKeyspaceRange(keyspace);
  const rocksdb::Range range(keys.begin, keys.end);
  uint64_t size_bytes = 0;
  RETURN_IF_ERROR(ConvertStatus(database_.GetApproximateSizes(&range, 1, &size_bytes)));
  if (size_bytes < minimum_deleted_size_bytes_) return WriteRangeTombstone(keyspace);
  drop_sequences_[keyspace] = database_.GetLatestSequenceNumber();
  drop_added_.notify_one();
  return MakeOkStatus();
}

void KeyspaceReclaimer::Run(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  std::optional<rocksdb::SequenceNumber> tombstone_sequence;  // Of the last unflushed tombstone.
  const auto has_work = [&] { return !drop_sequences_.empty() || tombstone_sequence; };
  while (drop_added_.wait(lock, stop_token, has_work) && !stop_token.stop_requested()) {
    const rocksdb::SequenceNumber oldest_sequence = GetOldestSnapshotSequence();
    // The flush starts the compactions of the files that hold other keyspaces too. They would copy
    // the dropped rows for any snapshot that is older than the tombstone.
    if (tombstone_sequence && oldest_sequence >= *tombstone_sequence) {
      tombstone_sequence.reset();
      lock.unlock();
      if (!latch_.Update(flush_memtable_()).IsOk()) return;
      lock.lock();
      continue;
    }
    std::vector<KeyspaceId> keyspaces;
    for (const auto& [keyspace, sequence] : drop_sequences_) {
      if (oldest_sequence >= sequence) keyspaces.push_back(keyspace);
    }
    if (keyspaces.empty()) {
      drop_added_.wait_for(lock, stop_token, kSnapshotPollInterval, [] { return false; });
      continue;
    }
    lock.unlock();
    if (!latch_.Update(DeleteFiles(keyspaces, stop_token)).IsOk()) return;
    tombstone_sequence = database_.GetLatestSequenceNumber();
    lock.lock();
    for (const KeyspaceId keyspace : keyspaces) drop_sequences_.erase(keyspace);
  }
}

// Returns the highest possible number if there is no snapshot.
rocksdb::SequenceNumber KeyspaceReclaimer::GetOldestSnapshotSequence() const {
  uint64_t snapshot_count = 1;
  uint64_t oldest_sequence = 0;  // 0 without a snapshot, and for one of an empty database.
  database_.GetIntProperty(rocksdb::DB::Properties::kNumSnapshots, &snapshot_count);
  database_.GetIntProperty(rocksdb::DB::Properties::kOldestSnapshotSequence, &oldest_sequence);
  return snapshot_count == 0 ? UINT64_MAX : oldest_sequence;
}

Status KeyspaceReclaimer::DeleteFiles(const std::vector<KeyspaceId>& keyspaces,
                                      const std::stop_token& stop_token) {
  // Neither a crash nor a checkpoint may keep the deletion without the row that hides the keyspace.
  RETURN_IF_ERROR(flush_memtable_());
  for (const KeyspaceId keyspace : keyspaces) {
    const KeyRange keys = MakeKeyspaceRange(keyspace);
    RETURN_IF_ERROR(DeleteContainedFiles(keys, stop_token));
    const std::lock_guard lock(write_mutex_);
    RETURN_IF_ERROR(WriteRangeTombstone(keyspace));
  }
  return MakeOkStatus();
}

// DeleteFilesInRange skips level 0 and the input of running compactions, which can be canceled. A
// compaction of one file within level 0, which discards all its rows, has no output and so needs no
// free space. The exception is a file that starts with deletions, which bypass the filter. Its
// output, or the file itself if the output does not fit, is left to the range tombstone.
Status KeyspaceReclaimer::DeleteContainedFiles(const KeyRange& keys,
                                               const std::stop_token& stop_token) {
  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kNoCompression;
  options.max_subcompactions = 1;
  bool was_idle = false;
  std::set<uint64_t> skipped_file_numbers;
  while (!stop_token.stop_requested() && !latch_.HasError()) {
    const rocksdb::Slice begin(keys.begin);
    const rocksdb::Slice end(keys.end);
    RETURN_IF_ERROR(ConvertStatus(rocksdb::DeleteFilesInRange(
        &database_, database_.DefaultColumnFamily(), &begin, &end, /*include_end=*/false)));
    std::vector<rocksdb::LiveFileMetaData> files;
    database_.GetLiveFilesMetaData(&files);
    std::erase_if(files, [&](const rocksdb::LiveFileMetaData& candidate) {
      return candidate.smallestkey < keys.begin || candidate.largestkey >= keys.end ||
             skipped_file_numbers.contains(candidate.file_number);
    });
    if (files.empty()) break;
    const auto file = std::ranges::find(files, 0, &rocksdb::LiveFileMetaData::level);
    if (file == files.end()) {
      // A file that shares a boundary key with its neighbor remains without a compaction too.
      const bool is_idle = std::ranges::none_of(files, &rocksdb::LiveFileMetaData::being_compacted);
      if (std::exchange(was_idle, is_idle) && is_idle) break;
      if (!SleepUnlessStopped(kSnapshotPollInterval, stop_token)) break;
      continue;
    }
    rocksdb::CompactionJobInfo job{};
    discarded_keys = &keys;
    const rocksdb::Status status =
        database_.CompactFiles(options, {file->name}, /*output_level=*/0, /*output_path_id=*/-1,
                               /*output_file_names=*/nullptr, &job);
    discarded_keys = nullptr;
    if (status.ok() || CompactionSpaceGuard::IsCancellation(status)) {
      skipped_file_numbers.insert(file->file_number);
      for (const auto& output : job.output_file_infos)
        skipped_file_numbers.insert(output.file_number);
      continue;
    }
    // These mean that another compaction has taken, moved or deleted the file.
    if (!status.IsAborted() && !status.IsInvalidArgument()) return ConvertStatus(status);
    if (!SleepUnlessStopped(kSnapshotPollInterval, stop_token)) break;
  }
  return MakeOkStatus();
}

Status KeyspaceReclaimer::WriteRangeTombstone(KeyspaceId keyspace) {
  const KeyRange keys = MakeKeyspaceRange(keyspace);
  rocksdb::WriteBatch batch;
  RETURN_IF_ERROR(ConvertStatus(batch.DeleteRange(keys.begin, keys.end)));
  RETURN_IF_ERROR(ConvertStatus(batch.Put(MakeDroppedKeyspaceKey(keyspace), "reclaimed")));
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  return ConvertStatus(database_.Write(options, &batch));
}

}  // namespace tallydb::rocks
