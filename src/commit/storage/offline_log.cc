#include "commit/storage/offline_log.h"

#include "commit/large_write/large_write_rows.h"
#include "commit/pipeline/mutation_batch.h"
#include "commit/storage/data_directory.h"

namespace tallydb {

Result<std::unique_ptr<Log>> OpenLogReadOnly(FileSystem& file_system,
                                             const std::string& data_directory,
                                             bool keeps_segments_open) {
  const DataDirectory directory(file_system, data_directory);
  RETURN_IF_ERROR(directory.ReadNodeId().GetStatus());
  return Log::Open(file_system, {.directory = directory.GetLogPath(),
                                 .is_read_only = true,
                                 .keeps_segments_open = keeps_segments_open});
}

Status VisitEntries(const Log& log, LogIndex first_index, LogIndex last_index,
                    absl::FunctionRef<Status(const LogEntry&)> visitor) {
  constexpr size_t kReadSizeBytes = size_t{4} << 20;
  while (first_index <= last_index) {
    ASSIGN_OR_RETURN(const std::vector<LogEntry> entries,
                     log.ReadEntries(first_index, last_index, kReadSizeBytes));
    for (const LogEntry& entry : entries) RETURN_IF_ERROR(visitor(entry));
    first_index = first_index + entries.size();
  }
  return MakeOkStatus();
}

Status ReplayEntry(Engine& engine, const LogEntry& entry) {
  // The chunks of an ingestion that a checkpoint already holds can be gone.
  if (entry.GetIndex() <= engine.GetDurableIndex()) return MakeOkStatus();
  MutationBatch batch;
  RETURN_IF_ERROR(batch.AddEntry(entry));
  if (const std::optional<LargeWriteId> id = FindCommittedLargeWrite(entry)) {
    RETURN_IF_ERROR(
        StagedFileBuilder(engine, *id).FinishFiles(*engine.TakeSnapshot(), MakeOkStatus));
    RETURN_IF_ERROR(engine.Ingest(entry.GetIndex(), *id, batch.Coalesce()));
    RETURN_IF_ERROR(engine.DiscardStaged(*id));
  } else if (batch.GetAddedCount() > 0) {
    RETURN_IF_ERROR(engine.Write(entry.GetIndex(), batch.Coalesce()));
  }
  engine.MarkApplied(entry.GetIndex());
  return MakeOkStatus();
}

}  // namespace tallydb
