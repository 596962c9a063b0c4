#include "log/log_recovery.h"

#include "base/checksum.h"
#include "log/end_marker_file.h"
#include "log/segment_file.h"

namespace tallydb {
namespace {

struct SegmentScan {
  BatchCursor end;  // After the last valid batch.
  BatchCursor last_batch_start;
  std::vector<LogEntry> last_batch_entries;
  bool has_torn_tail = false;
  bool has_later_batch = false;
};

// Adds the entries from `cursor` up to the valid batch `next_entries`, which ends at `next_cursor`,
// from `reference_log` to `manifest`. Returns whether the chain checksum proves that they are the
// skipped ones.
Result<bool> AddSkippedEntries(const Log& reference_log, BatchCursor cursor,
                               std::span<const LogEntry> next_entries,
                               const BatchCursor& next_cursor, LogManifest& manifest) {
  constexpr size_t kReadSizeBytes = size_t{4} << 20;
  const LogIndex last_index = next_cursor.next_index - (next_entries.size() + 1);
  while (cursor.next_index <= last_index) {
    const auto entries = reference_log.ReadEntries(cursor.next_index, last_index, kReadSizeBytes);
    if (entries.GetStatus().GetCode() == StatusCode::kObjectNotInPrerequisiteState) return false;
    RETURN_IF_ERROR(entries.GetStatus());
    cursor = AdvanceCursor(cursor, *entries);
    for (const LogEntry& entry : *entries) {
      if (entry.GetIndex() > manifest.GetLastIndex())
        manifest.AddEntry(entry.GetPosition(), entry.GetTime());
    }
  }
  return AdvanceCursor(cursor, next_entries).chain_checksum == next_cursor.chain_checksum;
}

// With `open_manifest`, scans to the first invalid batch and adds new entries to that manifest.
// Without it, scans to segment.last_index. After an error, `scan` describes the batches before it.
Status ScanSegment(FileSystem& file_system, const std::string& path, const Segment& segment,
                   LogManifest* open_manifest, const Log* reference_log, SegmentScan& scan) {
  scan = {.end = GetSegmentStart(segment)};
  ASSIGN_OR_RETURN(SegmentReader reader,
                   SegmentReader::Open(file_system, path, segment.GetKnownSalt(), scan.end));
  std::vector<LogEntry> entries;
  while (open_manifest != nullptr || scan.end.next_index <= segment.last_index) {
    ASSIGN_OR_RETURN(const BatchState state,
                     ReadBatchWithReference(reader, reference_log, entries));
    if (state != BatchState::kValid) {
      if (reference_log != nullptr) {
        ASSIGN_OR_RETURN(const bool has_skipped, reader.SkipDamagedBatches());
        if (has_skipped) continue;
      }
      if (scan.has_later_batch) break;
      // A later header proves that this batch was synced. Read it once more, because a running
      // writer can have completed it in the meantime.
      ASSIGN_OR_RETURN(scan.has_later_batch, reader.HasLaterBatch());
      if (scan.has_later_batch) continue;
      scan.has_torn_tail = state == BatchState::kInvalidBody;
      break;
    }
    // The epochs of skipped entries are known if the entries on both sides have the same one.
    if (open_manifest != nullptr && reference_log != nullptr &&
        reader.GetCursor().next_index != scan.end.next_index + entries.size() &&
        (entries.empty() ||
         open_manifest->FindEpoch(scan.end.next_index - 1) != entries.front().GetEpoch())) {
      ASSIGN_OR_RETURN(
          const bool has_epochs,
          AddSkippedEntries(*reference_log, scan.end, entries, reader.GetCursor(), *open_manifest));
      scan.has_later_batch = !has_epochs;
      if (scan.has_later_batch) break;
    }
    scan.has_later_batch = false;
    scan.last_batch_start = std::exchange(scan.end, reader.GetCursor());
    scan.last_batch_entries.swap(entries);
    if (open_manifest == nullptr) continue;
    for (const LogEntry& entry : scan.last_batch_entries) {
      if (entry.GetIndex() <= segment.last_index) continue;
      open_manifest->AddEntry(entry.GetPosition(), entry.GetTime());
    }
  }
  // After the last valid batch, only the end marker proves that an unreadable sector has no entry.
  return reader.GetMaskedReadError(scan.end.offset);
}

// After a process crash or a failed sync, the last batch can be in the page cache only, even marked
// clean. Writing the same bytes again makes it durable, and cannot damage it if it already was.
Status RewriteLastBatch(FileSystem& file_system, const std::string& path, const Segment& segment,
                        const SegmentScan& scan) {
  if (scan.last_batch_entries.empty()) return MakeOkStatus();
  ASSIGN_OR_RETURN(auto file, file_system.OpenFile(path, OpenMode::kDirect));
  ASSIGN_OR_RETURN(const auto writer,
                   SegmentWriter::Create(std::move(file), segment.salt, scan.last_batch_start,
                                         /*preallocation_limit_bytes=*/0));
  return writer->AppendBatch(scan.last_batch_entries);
}

// True if no Append of the entry at `index` has returned.
bool IsAfterEndMarker(FileSystem& file_system, const std::string& directory, LogIndex index) {
  const std::optional<LogEndMarker> marker = Log::ReadEndMarker(file_system, directory);
  return marker && index > marker->last_position.index;
}

// Returns a manifest of only `segment`, which is empty and starts after `index`.
LogManifest MakeManifestAfter(LogIndex index, Segment segment, const LogEndMarker& end) {
  // No entry has epoch 0, so an unknown start matches no other log.
  const Epoch epoch = index >= end.epoch_start_index ? end.last_position.epoch : Epoch{};
  segment.first_index = index + 1;
  segment.last_index = index;
  return {.start = {epoch, index}, .segments = {segment}};
}

// Returns whether the salt of `next_segment` proves that no entry was written between it and the
// segment `number`, which ends with `chain_checksum`.
Result<bool> IsDirectPredecessor(FileSystem& file_system, const SegmentDirectory& directory,
                                 uint64_t number, uint64_t chain_checksum,
                                 const Segment& next_segment) {
  uint64_t salt = chain_checksum;
  while (number < next_segment.number) salt = ComputeSegmentSalt(++number, salt);
  ASSIGN_OR_RETURN(
      SegmentReader reader,
      SegmentReader::Open(file_system, directory.GetPath(next_segment.number), salt, {}));
  ASSIGN_OR_RETURN(const std::optional<LogIndex> index, reader.ReadPreviousIndex());
  return index.has_value();
}

// Adds the segment `number` before those of `manifest`, and returns false unless its intact
// entries provably include that at manifest.start. It needs no salt: a closed segment is never
// empty, so its first batch is not the old content of a recycled file.
Result<bool> PrependClosedSegment(FileSystem& file_system, const SegmentDirectory& directory,
                                  uint64_t number, const LogEndMarker& end, LogManifest& manifest) {
  const std::string path = directory.GetPath(number);
  ASSIGN_OR_RETURN(SegmentReader reader, SegmentReader::Open(file_system, path, std::nullopt, {}));
  ASSIGN_OR_RETURN(const std::optional<LogIndex> index, reader.ReadPreviousIndex());
  if (!index || *index >= manifest.start.index) return false;
  LogManifest extended = MakeManifestAfter(*index, {.number = number, .is_salt_known = false}, end);
  const Segment segment = extended.segments.front();
  SegmentScan scan;
  RETURN_IF_ERROR(ScanSegment(file_system, path, segment, &extended, nullptr, scan));
  const std::optional<Epoch> epoch = extended.FindEpoch(manifest.start.index);
  if (!epoch || (manifest.start.epoch != Epoch{} && *epoch != manifest.start.epoch)) return false;
  // The file also holds truncated entries, whose replacements can have been in a lost segment.
  // An entry is not one of them if its epoch is that of the end marker or of the next entry.
  if (manifest.start.epoch == Epoch{} && manifest.FindEpoch(manifest.start.index + 1) != epoch) {
    ASSIGN_OR_RETURN(const bool is_predecessor,
                     IsDirectPredecessor(file_system, directory, number, scan.end.chain_checksum,
                                         manifest.segments.front()));
    if (!is_predecessor) return false;
  }
  extended.RemoveEntriesAfter(manifest.start.index);
  for (const LogPosition epoch_start : manifest.epoch_starts) {
    if (epoch_start.epoch < *epoch) return false;
    if (epoch_start.epoch > *epoch) extended.epoch_starts.push_back(epoch_start);
  }
  extended.segments.insert(extended.segments.end(), manifest.segments.begin(),
                           manifest.segments.end());
  manifest = std::move(extended);
  return true;
}

}  // namespace

uint64_t ComputeSegmentSalt(uint64_t segment_number, uint64_t previous_chain_checksum) {
  return AddEndMarkerTag(ComputeChecksum(std::to_string(segment_number), previous_chain_checksum));
}

Result<BatchState> ReadBatchWithReference(SegmentReader& reader, const Log* reference_log,
                                          std::vector<LogEntry>& entries) {
  if (reference_log != nullptr) reader.MaskReadErrors();
  ASSIGN_OR_RETURN(const BatchState state, reader.ReadBatch(entries));
  if (state == BatchState::kValid || reference_log == nullptr) return state;
  const auto read_entry = [&](LogIndex index) -> std::optional<LogEntry> {
    const auto copies = reference_log->ReadEntries(index, index, /*size_limit_bytes=*/1);
    if (!copies.IsOk()) return std::nullopt;
    return copies->front();
  };
  ASSIGN_OR_RETURN(const bool is_complete, reader.ReadDamagedBatch(read_entry, entries));
  return is_complete ? BatchState::kValid : state;
}

Result<LogRecoveryReport> RecoverSegments(FileSystem& file_system, const LogOptions& options,
                                          const SegmentDirectory& directory, LogManifest& manifest,
                                          uint64_t& chain_checksum) {
  LogRecoveryReport report;
  const size_t segment_count = manifest.segments.size();
  for (size_t segment_index = options.discards_damaged_suffix ? 0 : segment_count - 1;
       segment_index < segment_count; ++segment_index) {
    const Segment segment = manifest.segments[segment_index];
    const bool is_open = segment_index + 1 == segment_count;
    const std::string path = directory.GetPath(segment.number);
    SegmentScan scan;
    const Status status = ScanSegment(file_system, path, segment, is_open ? &manifest : nullptr,
                                      options.reference_log, scan);
    const bool is_missing = status.GetCode() == StatusCode::kUndefinedFile;
    const LogIndex synced_index =
        is_open ? std::max(segment.last_index, options.synced_index) : segment.last_index;
    const bool is_error_after_tail =
        is_open && IsReadError(status) && scan.end.next_index > synced_index &&
        IsAfterEndMarker(file_system, options.directory, scan.end.next_index);
    if (!is_missing && !is_error_after_tail) RETURN_IF_ERROR(status);
    chain_checksum = scan.end.chain_checksum;

    if (is_missing || scan.has_later_batch || scan.end.next_index <= synced_index) {
      report.damage =
          MakeError(StatusCode::kDataCorrupted, "log segment {} is {}: offset={}, index={}", path,
                    is_missing ? "missing" : "damaged inside its synced part", scan.end.offset,
                    scan.end.next_index);
      if (!options.discards_damaged_suffix) return report.damage;
      manifest.segments[segment_index].size_bytes = scan.end.offset;
      manifest.RemoveEntriesAfter(scan.end.next_index - 1);
      return report;
    }
    if (!is_open) continue;
    manifest.segments.back().size_bytes = scan.end.offset;
    report.has_torn_tail = scan.has_torn_tail;
    if (!options.is_read_only) RETURN_IF_ERROR(RewriteLastBatch(file_system, path, segment, scan));
  }
  return report;
}

Result<std::optional<LogManifest>> ReconstructManifest(FileSystem& file_system,
                                                       const std::string& directory) {
  if (!Log::ReadEndMarker(file_system, directory)) return std::nullopt;
  ASSIGN_OR_RETURN(const StoredEndMarker marker, ReadEndMarkerFile(file_system, directory));
  const SegmentDirectory segments(file_system, directory);
  ASSIGN_OR_RETURN(
      SegmentReader reader,
      SegmentReader::Open(file_system, segments.GetPath(marker.segment_number), marker.salt, {}));
  ASSIGN_OR_RETURN(const std::optional<LogIndex> previous_index, reader.ReadPreviousIndex());
  const LogIndex index = previous_index.value_or(marker.end.last_position.index);
  LogManifest manifest =
      MakeManifestAfter(index, {.number = marker.segment_number, .salt = marker.salt}, marker.end);
  for (uint64_t number = marker.segment_number - 1; number > 0; --number) {
    ASSIGN_OR_RETURN(const bool has_file, file_system.HasPath(segments.GetPath(number)));
    if (!has_file) continue;  // An empty or fully truncated segment leaves a gap in the numbers.
    // The reference log can hold the entries of an unreadable segment and of all earlier ones.
    const Result<bool> is_added =
        PrependClosedSegment(file_system, segments, number, marker.end, manifest);
    if (!is_added.IsOk() || !*is_added) break;
  }
  // The last segment is empty, and not damaged, only if a closed one holds the marker's position.
  if (!previous_index && manifest.segments.size() == 1) return std::nullopt;
  return manifest;
}

}  // namespace tallydb
