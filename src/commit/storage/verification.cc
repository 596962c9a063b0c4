#include "commit/storage/verification.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/checksum.h"
#include "commit/large_write/chunk_codec.h"
#include "commit/large_write/large_write_rows.h"
#include "commit/pipeline/commit_group.h"
#include "commit/storage/data_directory.h"
#include "commit/storage/image_partitions.h"
#include "commit/storage/offline_log.h"
#include "engine/checkpoint.h"
#include "engine/null_engine.h"

namespace tallydb {
namespace {

// The memory for the keys of one partition of a LogModel.
constexpr uint64_t kModelBytesPerPartition = uint64_t{48} << 20;
constexpr uint64_t kModelOverheadBytesPerKey = 96;

// Each node deletes obsolete chunk rows at a time of its own.
bool IsComparable(KeyspaceId keyspace) {
  return keyspace != kEngineMetadataKeyspace && keyspace != kChunkKeyspace;
}

Status VisitComparableRows(const EngineSnapshot& snapshot,
                           absl::FunctionRef<Status(std::string_view, std::string_view)> visitor) {
  const KeyRange ranges[] = {
      {MakeKeyspaceRange(kEngineMetadataKeyspace).end, MakeKey(kChunkKeyspace)},
      {MakeKeyspaceRange(kChunkKeyspace).end, MakeKey(KeyspaceId{UINT32_MAX})}};
  for (const KeyRange& range : ranges) {
    const auto cursor = snapshot.OpenCursor(range, ScanDirection::kForward);
    while (true) {
      ASSIGN_OR_RETURN(const ReadOutcome outcome, cursor->Advance(ReadTier::kAllowDisk));
      if (outcome != ReadOutcome::kFound) break;
      RETURN_IF_ERROR(visitor(cursor->GetKey(), cursor->GetValue()));
    }
  }
  return MakeOkStatus();
}

// Computes from the log which images of each key the engine can hold. It shares no code with the
// applier beyond the decoders. It reads the log and the engine once, and then compares one
// partition of the keys at a time.
//
// Up to engine_durable_index the last image replaces all earlier ones. A crash can keep any later
// write up to the engine's highest written index, so each of those adds an alternative.
class LogModel {
 public:
  LogModel(const VerificationReport& report, size_t partition_count)
      : report_(report), partitions_(partition_count) {}

  Status AddEntry(const Log& log, const LogEntry& entry) {
    if (entry.GetType() != EntryType::kCommitGroup) return MakeOkStatus();
    CommitGroupReader reader(entry.GetPayload());
    while (const std::optional<GroupRecord> record = reader.ReadRecord()) {
      if (record->type == GroupRecordType::kLargeWriteChunk) {
        chunk_indexes_[*record->large_write_id].emplace(record->chunk_number, entry.GetIndex());
        continue;
      }
      if (record->CommitsLargeWrite()) RETURN_IF_ERROR(AddLargeWrite(log, *record, entry));
      RETURN_IF_ERROR(AddMutations(record->mutation_list, entry.GetIndex()));
    }
    return reader.GetStatus();
  }

  // Call after the last AddEntry, if the log is complete.
  Status AddEngineRows(const EngineSnapshot& snapshot) {
    return VisitComparableRows(snapshot, [&](auto key, auto value) {
      return partitions_.AddImage({key, ComputeChecksum(value)});
    });
  }

  Status ComparePartition(size_t partition_index, const EngineSnapshot& snapshot,
                          uint64_t& compared_key_count) {
    keys_.clear();
    RETURN_IF_ERROR(partitions_.VisitPartition(partition_index, [&](const KeyImage& image) {
      if (image.index != LogIndex{}) {
        AddImage(image);
        return MakeOkStatus();
      }
      const auto node = keys_.extract(absl::string_view(image.key.data(), image.key.size()));
      if (node.empty()) return MakeMismatchError(image.key, "no log entry wrote it");
      ++compared_key_count;
      return CheckImage(image.key, node.mapped(), image.image);
    }));
    compared_key_count += keys_.size();
    // In key order, each block is read from the disk once.
    std::vector<std::pair<std::string_view, const KeyHistory*>> sorted_keys;
    sorted_keys.reserve(keys_.size());
    for (const auto& [key, history] : keys_) sorted_keys.emplace_back(key, &history);
    std::ranges::sort(sorted_keys);
    std::string value;
    for (const auto& [key, history] : sorted_keys) {
      ASSIGN_OR_RETURN(const ReadOutcome outcome, snapshot.Get(key, ReadTier::kAllowDisk, value));
      RETURN_IF_ERROR(CheckImage(
          key, *history, outcome == ReadOutcome::kFound ? ComputeChecksum(value) : RowImage()));
    }
    return MakeOkStatus();
  }

 private:
  struct KeyHistory {
    LogIndex durable_index{};  // The last durable entry that wrote the key, if it is retained.
    absl::InlinedVector<RowImage, 1> images;
  };

  Status AddLargeWrite(const Log& log, const GroupRecord& commit, const LogEntry& entry) {
    const std::map<uint32_t, LogIndex>& chunks = chunk_indexes_[*commit.large_write_id];
    // Purged chunks can have overwritten any key, so earlier images prove nothing.
    if (!chunks.contains(0) && !report_.is_log_complete) unknown_write_index_ = entry.GetIndex();
    for (const auto& [number, index] : chunks) {
      ASSIGN_OR_RETURN(const std::vector<LogEntry> entries, log.ReadEntries(index, index, 1));
      CommitGroupReader reader(entries.front().GetPayload());
      while (const std::optional<GroupRecord> record = reader.ReadRecord()) {
        if (record->type == GroupRecordType::kLargeWriteChunk &&
            record->large_write_id == commit.large_write_id && record->chunk_number == number) {
          std::string buffer;
          ASSIGN_OR_RETURN(const auto mutation_list, DecodeChunk(record->mutation_list, buffer));
          RETURN_IF_ERROR(AddMutations(mutation_list, entry.GetIndex()));
        }
      }
    }
    return MakeOkStatus();
  }

  Status AddMutations(std::string_view mutation_list, LogIndex index) {
    ByteReader reader(mutation_list);
    while (const std::optional<Mutation> mutation = ReadMutation(reader)) {
      if (mutation->type == MutationType::kDropKeyspace) {
        drop_indexes_.emplace(GetKeyspace(mutation->key), index);
      } else if (IsComparable(GetKeyspace(mutation->key))) {
        const bool is_put = mutation->type == MutationType::kPut;
        RETURN_IF_ERROR(partitions_.AddImage(
            {mutation->key, is_put ? ComputeChecksum(mutation->value) : RowImage(), index}));
      }
    }
    if (!reader.HasFailed()) return MakeOkStatus();
    return MakeError(StatusCode::kDataCorrupted, "log entry {} has a malformed mutation list",
                     index);
  }

  void AddImage(const KeyImage& image) {
    const auto [found, is_new] = keys_.try_emplace(std::string(image.key));
    KeyHistory& history = found->second;
    if (image.index <= report_.engine_durable_index) {
      history.durable_index = image.index;
      history.images.clear();
    } else if (is_new) {
      history.images.emplace_back();
    }
    history.images.push_back(image.image);
  }

  Status CheckImage(std::string_view key, const KeyHistory& history, RowImage image) const {
    if (const auto drop = drop_indexes_.find(GetKeyspace(key)); drop != drop_indexes_.end()) {
      if (!image) return MakeOkStatus();
      if (drop->second <= report_.engine_durable_index) {
        return MakeMismatchError(key, "its keyspace was dropped");
      }
    }
    const bool is_durable_image_known =
        report_.is_log_complete ||
        (history.durable_index != LogIndex{} && history.durable_index >= unknown_write_index_);
    if (!is_durable_image_known || std::ranges::count(history.images, image) > 0) {
      return MakeOkStatus();
    }
    return MakeMismatchError(key, image ? "the value differs" : "the engine lacks it");
  }

  static Status MakeMismatchError(std::string_view key, std::string_view reason) {
    return MakeError(StatusCode::kDataCorrupted,
                     "the engine differs from a replay of the log at key {}: {}",
                     absl::BytesToHexString({key.data(), key.size()}), reason);
  }

  const VerificationReport& report_;
  ImagePartitions partitions_;
  absl::flat_hash_map<std::string, KeyHistory> keys_;  // Of the partition that is being compared.
  std::map<KeyspaceId, LogIndex> drop_indexes_;
  std::map<LargeWriteId, std::map<uint32_t, LogIndex>> chunk_indexes_;
  LogIndex unknown_write_index_{};
};

Status MeasureEntry(const LogEntry& entry, uint64_t& record_count, uint64_t& model_size_bytes) {
  if (entry.GetType() != EntryType::kCommitGroup) return MakeOkStatus();
  CommitGroupReader reader(entry.GetPayload());
  while (const std::optional<GroupRecord> record = reader.ReadRecord()) {
    ++record_count;
    std::string buffer;
    ASSIGN_OR_RETURN(const auto mutation_list, DecodeChunk(record->mutation_list, buffer));
    ByteReader mutations(mutation_list);
    while (const std::optional<Mutation> mutation = ReadMutation(mutations)) {
      model_size_bytes += kModelOverheadBytesPerKey + mutation->key.size();
    }
  }
  return reader.GetStatus();
}

// A later commit needs either the staged files of a large write or its chunks. Both are checked.
Status VerifyLargeWrites(FileSystem& file_system, EngineFactory& engine_factory,
                         const DataDirectory& directory, Engine& engine, bool is_engine_exact) {
  ASSIGN_OR_RETURN(const std::vector<StagingId> staged_ids, engine.ListStaged());
  for (const StagingId id : staged_ids) {
    RETURN_IF_ERROR(
        VerifyStagedSet(file_system, engine_factory, engine, directory.GetEnginePath(), id)
            .WithHint("The node builds these files again before it commits them."));
  }
  // After a crash, the replay of the log supplies the missing chunks.
  if (!is_engine_exact) return MakeOkStatus();
  return VisitPreparedChunks(*engine.TakeSnapshot(), [](auto, auto) { return MakeOkStatus(); });
}

}  // namespace

Result<std::map<KeyspaceId, KeyspaceChecksum>> ComputeKeyspaceChecksums(
    const EngineSnapshot& snapshot, GroupFormat group_format) {
  std::map<KeyspaceId, KeyspaceChecksum> checksums;
  const auto add_row = [&](std::string_view key, std::string_view value) {
    KeyspaceChecksum& keyspace = checksums[GetKeyspace(key)];
    ++keyspace.row_count;
    keyspace.checksum = ComputeChecksum(value, ComputeChecksum(key, keyspace.checksum));
    return MakeOkStatus();
  };
  RETURN_IF_ERROR(VisitComparableRows(snapshot, add_row));
  if (group_format >= GroupFormat::kVersion2)
    RETURN_IF_ERROR(VisitPreparedChunks(snapshot, add_row));
  return checksums;
}

Result<VerificationReport> VerifyDataDirectory(
    FileSystem& file_system, EngineFactory& engine_factory, const std::string& data_directory,
    const std::function<void(double)>& report_progress,
    const std::function<Status(const EngineSnapshot&, GroupFormat)>& verify_rows) {
  const DataDirectory directory(file_system, data_directory);
  ASSIGN_OR_RETURN(const bool is_installing_seed, directory.IsInstallingSeed());
  if (is_installing_seed) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "node {} stopped while it installed a seed; start it once before verify",
                     data_directory);
  }
  ASSIGN_OR_RETURN(const bool is_waiting_for_seed, directory.IsWaitingForSeed());
  if (is_waiting_for_seed) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "node {} has no engine; let it finish its seed before verify", data_directory);
  }
  ASSIGN_OR_RETURN(const std::unique_ptr<Log> log, OpenLogReadOnly(file_system, data_directory));
  RETURN_IF_ERROR(Log::VerifyEndMarker(file_system, directory.GetLogPath()));
  RETURN_IF_ERROR(directory.VerifyStateFiles());
  RETURN_IF_ERROR(directory.ReadRaftState().GetStatus());
  ASSIGN_OR_RETURN(const DurablePoint point, directory.ReadDurablePoint());
  ASSIGN_OR_RETURN(const bool is_log_only, directory.IsLogOnly());
  ASSIGN_OR_RETURN(const std::unique_ptr<Engine> engine,
                   is_log_only ? CreateNullEngine()
                               : engine_factory.OpenEngine(directory.GetEnginePath(),
                                                           EngineOpenMode::kReadOnly));
  RETURN_IF_ERROR(engine->VerifyChecksums());

  VerificationReport report{
      .first_log_index = log->GetStartPosition().index + 1,
      .last_log_index = log->GetLastPosition().index,
      .engine_durable_index = std::max(point.position.index, engine->GetDurableIndex()),
      .is_log_complete = log->GetStartPosition().index == LogIndex{},
      .prepared_branch_count = engine->ListPrepared().size()};
  if (log->FindEpoch(point.position.index) != point.position.epoch) {
    return MakeError(
        StatusCode::kDataCorrupted,
        "the log holds entries {} to {}, which do not continue engine_durable_index {}",
        report.first_log_index, report.last_log_index, point.position.index);
  }
  uint64_t model_size_bytes = 0;
  RETURN_IF_ERROR(
      VisitEntries(*log, report.first_log_index, report.last_log_index, [&](const LogEntry& entry) {
        return MeasureEntry(entry, report.record_count, model_size_bytes);
      }));
  if (is_log_only) return report;

  RETURN_IF_ERROR(CheckEngineHoldsPoint(*engine, point));
  const LogIndex held_index =
      std::max(report.engine_durable_index, engine->GetHighestWrittenIndex());
  // A new seed holds rows of entries that its log has not received yet.
  if (held_index > report.last_log_index) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the engine holds entry {}, but the log ends at entry {}; the node must catch "
                     "up from its peers before verify",
                     held_index, report.last_log_index);
  }
  RETURN_IF_ERROR(VerifyLargeWrites(file_system, engine_factory, directory, *engine,
                                    /*is_engine_exact=*/held_index == report.engine_durable_index));
  const std::shared_ptr<const EngineSnapshot> snapshot = engine->TakeSnapshot();
  {
    const size_t partition_count = model_size_bytes / kModelBytesPerPartition + 1;
    LogModel model(report, partition_count);
    RETURN_IF_ERROR(
        VisitEntries(*log, report.first_log_index, held_index,
                     [&](const LogEntry& entry) { return model.AddEntry(*log, entry); }));
    if (report.is_log_complete) RETURN_IF_ERROR(model.AddEngineRows(*snapshot));
    for (size_t i = 0; i < partition_count; ++i) {
      if (report_progress) report_progress(static_cast<double>(i + 1) / (partition_count + 1));
      RETURN_IF_ERROR(model.ComparePartition(i, *snapshot, report.compared_key_count));
    }
  }
  if (verify_rows && held_index == report.engine_durable_index)
    RETURN_IF_ERROR(verify_rows(*snapshot, point.membership.membership.group_format));
  if (report_progress) report_progress(1);
  return report;
}

}  // namespace tallydb
