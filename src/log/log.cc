#include "log/log.h"

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cerrno>
#include <mutex>

#include "log/end_marker_file.h"
#include "log/log_manifest.h"
#include "log/log_recovery.h"
#include "log/segment_directory.h"
#include "log/segment_file.h"

namespace tallydb {
namespace {

// A read scans at most about this many bytes before its first entry.
constexpr uint64_t kSeekPointIntervalBytes = 64 << 10;

// Returns nullopt if the file is not intact and a release before 0.3.0 started `last_segment`.
Result<std::optional<StoredEndMarker>> ReadExpectedEndMarker(FileSystem& file_system,
                                                             const std::string& directory,
                                                             const Segment& last_segment) {
  const Result<StoredEndMarker> marker = ReadEndMarkerFile(file_system, directory);
  if (marker.IsOk()) return std::optional(*marker);
  if (!HasEndMarkerTag(last_segment.salt)) return std::nullopt;
  return marker.GetStatus();
}

}  // namespace

class Log::Implementation {
 public:
  Implementation(FileSystem& file_system, LogOptions options)
      : file_system_(file_system),
        options_(std::move(options)),
        directory_(file_system, options_.directory) {}

  Status Recover() {
    ASSIGN_OR_RETURN(std::optional<LogManifest> manifest, LoadManifest());
    if (!manifest) return CreateEmptyLog();
    next_segment_number_ = manifest->segments.back().number + 1;
    if (!options_.is_read_only) {
      // The manifest can be the result of a rename that is not durable yet.
      RETURN_IF_ERROR(file_system_.SyncDirectory(options_.directory));
      RETURN_IF_ERROR(directory_.ReleaseUnlistedFiles(*manifest));
    }
    const Segment last_segment = manifest->segments.back();
    LogOptions options = options_;
    const auto stored = ReadExpectedEndMarker(file_system_, options_.directory, last_segment);
    if (!stored.IsOk() && !options_.is_read_only && !options_.discards_damaged_suffix &&
        !options_.accepts_lost_end_marker) {
      return MakeError(stored.GetStatus().GetCode(),
                       "{}, so the log can lack its last entries. If no other voter can repair the "
                       "node, `tallydb force-new-group --accept-missing-end-marker` accepts the "
                       "log as it is",
                       stored.GetStatus().GetMessage());
    }
    if (const auto marker = stored.IsOk() ? *stored : std::nullopt;
        marker && marker->DescribesSegment(last_segment)) {
      options.synced_index = std::max(options.synced_index, marker->end.last_position.index);
    }
    Result<LogRecoveryReport> report =
        RecoverSegments(file_system_, options, directory_, *manifest, next_salt_seed_);
    if (!report.IsOk())
      RETURN_IF_ERROR(CheckSegmentIsListed(last_segment, last_segment.first_index));
    ASSIGN_OR_RETURN(report_, std::move(report));
    manifest_ = *std::move(manifest);
    if (!options_.is_read_only) return StartSegmentAfter(manifest_.GetLastIndex());
    if (options_.keeps_segments_open) RETURN_IF_ERROR(OpenAllSegments());
    write_error_ = MakeError(StatusCode::kReadOnlySqlTransaction, "log {} is open read-only",
                             options_.directory);
    return MakeOkStatus();
  }

  // No retry after an error: a failed sync can mark unwritten pages clean, so a second one can
  // succeed although the data is not on the disk.
  Status RunWrite(absl::FunctionRef<Status()> operation) {
    std::unique_lock lock(mutex_);
    RETURN_IF_ERROR(write_error_);
    lock.unlock();
    Status status = operation();
    lock.lock();
    if (write_error_.IsOk()) write_error_ = std::move(status);
    return write_error_;
  }

  Status SyncEndMarker(bool is_forced = false) {
    const std::lock_guard file_lock(end_marker_file_mutex_);
    return RunWrite([this, is_forced] {
      std::unique_lock lock(mutex_);
      if (std::exchange(is_end_marker_current_, true) && !is_forced) return MakeOkStatus();
      const StoredEndMarker marker = end_marker_;
      lock.unlock();
      return WriteEndMarkerFile(*end_marker_file_, marker);
    });
  }

  Status Append(std::span<const LogEntry> entries) {
    if (entries.empty()) return MakeOkStatus();
    LogPosition previous = GetLastPosition();
    for (const LogEntry& entry : entries) {
      CHECK(entry.GetIndex() == previous.index + 1 && entry.GetEpoch() >= previous.epoch,
            "entry epoch={}, index={} does not follow epoch={}, index={}", entry.GetEpoch(),
            entry.GetIndex(), previous.epoch, previous.index);
      previous = entry.GetPosition();
    }
    if (writer_->GetCursor().offset + GetBatchSizeBytes(entries) > options_.segment_size_bytes) {
      RETURN_IF_ERROR(Rotate());
    }
    return AppendBatch(entries);
  }

  Status ConfirmTail() {
    if (std::exchange(is_tail_confirmed_, true)) return MakeOkStatus();
    const Status status = WriteLogManifest(file_system_, options_.directory, manifest_);
    // Both manifests describe this log, so a full disk need not stop a node that only serves reads.
    return status.GetCode() == StatusCode::kDiskFull ? MakeOkStatus() : status;
  }

  Status Rotate() {
    if (manifest_.segments.back().IsEmpty()) return MakeOkStatus();
    return StartSegmentAfter(manifest_.GetLastIndex());
  }

  Status RewriteManifest() { return StartSegmentAfter(manifest_.GetLastIndex()); }

  Status VerifyManifest() const {
    ASSIGN_OR_RETURN(const auto manifest, ReadLogManifest(file_system_, options_.directory));
    if (manifest) return MakeOkStatus();
    return MakeError(StatusCode::kDataCorrupted, "log {} has no manifest", options_.directory);
  }

  Status TruncateAfter(LogIndex last_index) {
    CHECK(last_index >= manifest_.start.index, "last_index={}, start_index={}", last_index,
          manifest_.start.index);
    return last_index < manifest_.GetLastIndex() ? StartSegmentAfter(last_index) : MakeOkStatus();
  }

  Status PurgeThrough(LogIndex index) {
    if (manifest_.segments.size() == 1 || manifest_.segments.front().last_index > index) {
      return MakeOkStatus();
    }
    LogManifest manifest = manifest_;
    manifest.RemoveSegmentsThrough(index);
    return InstallManifest(std::move(manifest));
  }

  Status Reset(LogPosition start) { return StartSegment({.start = start}); }

  LogPosition GetLastPosition() const {
    return ReadManifest([](const LogManifest& manifest) {
      const LogIndex last_index = manifest.GetLastIndex();
      return LogPosition{*manifest.FindEpoch(last_index), last_index};
    });
  }

  template <typename Function>
  std::invoke_result_t<Function, const LogManifest&> ReadManifest(Function function) const {
    const std::lock_guard lock(mutex_);
    return function(manifest_);
  }

  const LogRecoveryReport& GetRecoveryReport() const { return report_; }

  // Reads from one segment only, so a concurrent truncation cannot mix two histories.
  Result<std::vector<LogEntry>> ReadEntries(LogIndex first_index, LogIndex last_index,
                                            size_t size_limit_bytes) {
    ASSIGN_OR_RETURN(const auto location, LocateEntry(first_index));
    const auto& [segment, cursor] = location;
    auto entries = ReadSegment(segment, cursor, first_index,
                               std::min(last_index, segment.last_index), size_limit_bytes);
    if (entries.IsOk()) return entries;
    // A purge or a truncation can have recycled the file during the read.
    RETURN_IF_ERROR(CheckSegmentIsListed(segment, first_index));
    ASSIGN_OR_RETURN(const auto current_location, LocateEntry(first_index));
    if (current_location.first.number == segment.number) return entries;
    return ReadEntries(first_index, last_index, size_limit_bytes);
  }

 private:
  Result<std::optional<LogManifest>> LoadManifest() const {
    auto manifest = ReadLogManifest(file_system_, options_.directory);
    if (options_.reference_log == nullptr || (manifest.IsOk() && *manifest)) return manifest;
    auto reconstructed = ReconstructManifest(file_system_, options_.directory);
    if (reconstructed.IsOk() && *reconstructed) return reconstructed;
    return manifest;
  }

  // The manifest_ of a read-only log does not follow the writer. Fails if the writer has removed
  // `segment`, from which `index` could not be read.
  Status CheckSegmentIsListed(const Segment& segment, LogIndex index) const {
    if (!options_.is_read_only) return MakeOkStatus();
    ASSIGN_OR_RETURN(const auto manifest, ReadLogManifest(file_system_, options_.directory));
    if (!manifest || std::ranges::count(manifest->segments, segment.number, &Segment::number) > 0) {
      return MakeOkStatus();
    }
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the running node {} log index {} during the read: the log now starts at {}",
                     index <= manifest->start.index ? "purged" : "truncated", index,
                     manifest->start.index + 1);
  }

  Status OpenAllSegments() {
    for (const Segment& segment : manifest_.segments) {
      auto file = file_system_.OpenFile(directory_.GetPath(segment.number), OpenMode::kReadOnly);
      if (!file.IsOk()) {
        open_segments_.clear();  // The cause can be the limit of descriptors.
        return CheckSegmentIsListed(segment, segment.first_index);
      }
      open_segments_.emplace(segment.number, *std::move(file));
    }
    return MakeOkStatus();
  }

  Status CreateEmptyLog() {
    if (options_.is_read_only) return MakeSystemError(ENOENT, "open the log", options_.directory);
    RETURN_IF_ERROR(CreateDurableDirectory(file_system_, options_.directory));
    ASSIGN_OR_RETURN(const bool has_data, directory_.HasData());
    if (has_data) {
      return MakeError(StatusCode::kDataCorrupted, "log {} has segments but no manifest",
                       options_.directory);
    }
    return Reset({});
  }

  Status AppendBatch(std::span<const LogEntry> entries) {
    // A write to an unlinked file would succeed.
    ASSIGN_OR_RETURN(const bool has_end_marker,
                     file_system_.HasPath(GetEndMarkerPath(options_.directory)));
    if (!has_end_marker) RETURN_IF_ERROR(RewriteManifest());
    RETURN_IF_ERROR(writer_->AppendBatch(entries));
    is_tail_confirmed_ = false;
    const std::lock_guard lock(mutex_);
    for (LogEndMarker& end = end_marker_.end; const LogEntry& entry : entries) {
      if (entry.GetEpoch() != end.last_position.epoch) end.epoch_start_index = entry.GetIndex();
      end.last_position = entry.GetPosition();
    }
    is_end_marker_current_ = false;
    for (const LogEntry& entry : entries) manifest_.AddEntry(entry.GetPosition(), entry.GetTime());
    manifest_.segments.back().size_bytes = writer_->GetCursor().offset;
    AddSeekPoint(manifest_.segments.back().number, writer_->GetCursor());
    return MakeOkStatus();
  }

  Status StartSegmentAfter(LogIndex last_index) {
    LogManifest manifest = manifest_;
    manifest.RemoveEntriesAfter(last_index);
    return StartSegment(std::move(manifest));
  }

  // Installs `manifest` with a new empty segment at its end. No byte of a segment is ever written
  // with two different batches, so discarded entries cannot reappear.
  Status StartSegment(LogManifest manifest) {
    const std::lock_guard file_lock(end_marker_file_mutex_);
    // A write of the marker can have failed during the wait for that mutex.
    return RunWrite([&] { return CreateSegment(std::move(manifest)); });
  }

  // Requires end_marker_file_mutex_.
  Status CreateSegment(LogManifest manifest) {
    if (writer_) next_salt_seed_ = writer_->GetCursor().chain_checksum;
    Segment segment{.number = next_segment_number_++,
                    .first_index = manifest.GetLastIndex() + 1,
                    .last_index = manifest.GetLastIndex()};
    segment.salt = ComputeSegmentSalt(segment.number, next_salt_seed_);
    ASSIGN_OR_RETURN(end_marker_file_,
                     OpenEndMarkerFile(file_system_, options_.directory, end_marker_));
    RETURN_IF_ERROR(directory_.CreateFile(segment.number));
    ASSIGN_OR_RETURN(auto file,
                     file_system_.OpenFile(directory_.GetPath(segment.number), OpenMode::kDirect));
    ASSIGN_OR_RETURN(writer_,
                     SegmentWriter::Create(std::move(file), segment.salt, GetSegmentStart(segment),
                                           options_.segment_size_bytes));
    is_tail_confirmed_ = is_end_marker_current_ = true;
    const LogPosition epoch_start =
        manifest.epoch_starts.empty() ? manifest.start : manifest.epoch_starts.back();
    end_marker_ = {
        segment.number, segment.salt, {{epoch_start.epoch, segment.last_index}, epoch_start.index}};
    manifest.segments.push_back(segment);
    RETURN_IF_ERROR(InstallManifest(std::move(manifest)));
    // A new log can replace a lost one, whose end must stay unknown.
    if (segment.last_index == LogIndex{}) return MakeOkStatus();
    return WriteEndMarkerFile(*end_marker_file_, end_marker_);
  }

  Status InstallManifest(LogManifest manifest) {
    RETURN_IF_ERROR(WriteLogManifest(file_system_, options_.directory, manifest));
    {
      const std::lock_guard lock(mutex_);
      manifest_ = std::move(manifest);
      seek_points_.erase(seek_points_.begin(),
                         seek_points_.lower_bound({manifest_.segments.front().number, LogIndex{}}));
    }
    return directory_.ReleaseUnlistedFiles(manifest_);
  }

  // Requires mutex_. Returns the last seek point of the segment at or before `index`, or nullptr.
  const BatchCursor* FindSeekPoint(uint64_t segment_number, LogIndex index) const {
    auto point = seek_points_.upper_bound({segment_number, index});
    if (point == seek_points_.begin() || (--point)->first.first != segment_number) return nullptr;
    return &point->second;
  }

  // Requires mutex_.
  void AddSeekPoint(uint64_t segment_number, const BatchCursor& cursor) {
    const BatchCursor* previous = FindSeekPoint(segment_number, cursor.next_index);
    if (cursor.offset >= (previous ? previous->offset : 0) + kSeekPointIntervalBytes) {
      seek_points_[{segment_number, cursor.next_index}] = cursor;
    }
  }

  Result<std::pair<Segment, BatchCursor>> LocateEntry(LogIndex index) const {
    const std::lock_guard lock(mutex_);
    const Segment* segment = manifest_.FindSegment(index);
    if (segment == nullptr) {
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "log index {} is {}: the log holds the indexes after {} up to {}", index,
                       index <= manifest_.start.index ? "purged" : "not written",
                       manifest_.start.index, manifest_.GetLastIndex());
    }
    const BatchCursor* point = FindSeekPoint(segment->number, index);
    return std::pair(*segment, point ? *point : GetSegmentStart(*segment));
  }

  Result<std::vector<LogEntry>> ReadSegment(const Segment& segment, BatchCursor cursor,
                                            LogIndex first_index, LogIndex last_index,
                                            size_t size_limit_bytes) {
    CHECK(first_index <= last_index, "first_index={}, last_index={}", first_index, last_index);
    const std::string path = directory_.GetPath(segment.number);
    const auto open_segment = open_segments_.find(segment.number);
    Result<SegmentReader> reader =
        open_segment != open_segments_.end()
            ? SegmentReader(file_system_, path, open_segment->second, segment.GetKnownSalt(),
                            cursor)
            : SegmentReader::Open(file_system_, path, segment.GetKnownSalt(), cursor);
    if (reader.GetStatus().GetCode() == StatusCode::kUndefinedFile) {
      return MakeError(StatusCode::kDataCorrupted, "log segment {} is missing", path);
    }
    RETURN_IF_ERROR(reader.GetStatus());
    std::vector<LogEntry> entries;
    std::vector<LogEntry> batch;
    for (size_t size_bytes = 0;;) {
      ASSIGN_OR_RETURN(const BatchState state,
                       ReadBatchWithReference(*reader, options_.reference_log, batch));
      if (state != BatchState::kValid) {
        const BatchCursor damaged = reader->GetCursor();
        if (options_.reference_log != nullptr) {
          ASSIGN_OR_RETURN(const bool has_skipped, reader->SkipDamagedBatches());
          if (has_skipped && reader->GetCursor().next_index <= first_index) continue;
        }
        return MakeError(StatusCode::kDataCorrupted,
                         "log segment {} is damaged: offset={}, index={}", path, damaged.offset,
                         damaged.next_index);
      }
      {
        const std::lock_guard lock(mutex_);
        AddSeekPoint(segment.number, reader->GetCursor());
      }
      for (LogEntry& entry : batch) {
        const LogIndex index = entry.GetIndex();
        if (index < first_index) continue;
        size_bytes += entry.GetEncoded().size();
        entries.push_back(std::move(entry));
        if (index == last_index || size_bytes >= size_limit_bytes) return entries;
      }
    }
  }

  FileSystem& file_system_;
  const LogOptions options_;
  LogRecoveryReport report_;
  absl::btree_map<uint64_t, std::shared_ptr<File>> open_segments_;  // By number; set in Recover.

  // Used by the writing methods only.
  SegmentDirectory directory_;
  std::unique_ptr<SegmentWriter> writer_;
  uint64_t next_segment_number_ = 1;
  uint64_t next_salt_seed_ = 0;
  bool is_tail_confirmed_ = true;

  std::mutex end_marker_file_mutex_;  // Held during the file's I/O. Precedes mutex_.
  std::unique_ptr<File> end_marker_file_;

  mutable std::mutex mutex_;
  Status write_error_;
  // SyncEndMarker holds both mutexes for these two, and the other writing methods one of them.
  StoredEndMarker end_marker_;
  bool is_end_marker_current_ = true;
  LogManifest manifest_;  // Only the writing methods change it, so they read it without mutex_.
  // (segment number, next index) -> cursor. Reads fill in the segments that Open did not write.
  absl::btree_map<std::pair<uint64_t, LogIndex>, BatchCursor> seek_points_;
};

Result<std::unique_ptr<Log>> Log::Open(FileSystem& file_system, LogOptions options) {
  CHECK(options.is_read_only || options.reference_log == nullptr,
        "reference_log requires is_read_only");
  auto implementation = std::make_unique<Implementation>(file_system, std::move(options));
  RETURN_IF_ERROR(implementation->Recover());
  return std::unique_ptr<Log>(new Log(std::move(implementation)));
}

std::optional<LogEndMarker> Log::ReadEndMarker(FileSystem& file_system,
                                               const std::string& directory) {
  const Result<StoredEndMarker> marker = ReadEndMarkerFile(file_system, directory);
  if (!marker.IsOk()) return std::nullopt;
  if (const auto manifest = ReadLogManifest(file_system, directory); manifest.IsOk() && *manifest) {
    if (!marker->DescribesSegment((*manifest)->segments.back())) return std::nullopt;
    return marker->end;
  }
  const Result<uint64_t> number = SegmentDirectory(file_system, directory).FindHighestNumber();
  if (!number.IsOk() || *number != marker->segment_number) return std::nullopt;
  return marker->end;
}

bool Log::HasUsableEndMarker(FileSystem& file_system, const std::string& directory) {
  if (ReadEndMarker(file_system, directory)) return true;
  const Result<StoredEndMarker> marker = ReadEndMarkerFile(file_system, directory);
  const auto manifest = ReadLogManifest(file_system, directory);
  if (!marker.IsOk() || !manifest.IsOk() || !*manifest) return false;
  const Segment& segment = (*manifest)->segments.back();
  const LogIndex last_index = marker->end.last_position.index;
  if (!HasEndMarkerTag(segment.salt) || !segment.IsEmpty() ||
      marker->segment_number >= segment.number || last_index == LogIndex{} ||
      last_index != segment.last_index)
    return false;
  Result<SegmentReader> reader = SegmentReader::Open(
      file_system, SegmentDirectory(file_system, directory).GetPath(segment.number), segment.salt,
      {});
  if (!reader.IsOk()) return false;
  const Result<std::optional<LogIndex>> previous_index = reader->ReadPreviousIndex();
  return previous_index.IsOk() && !*previous_index;
}

Status Log::VerifyEndMarker(FileSystem& file_system, const std::string& directory) {
  ASSIGN_OR_RETURN(const auto manifest, ReadLogManifest(file_system, directory));
  if (!manifest || !HasEndMarkerTag(manifest->segments.back().salt)) return MakeOkStatus();
  return VerifyEndMarkerFile(file_system, directory);
}

Log::Log(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

Log::~Log() = default;

Status Log::Append(std::span<const LogEntry> entries) {
  RETURN_IF_ERROR(AppendWithoutEndMarker(entries));
  return SyncEndMarker();
}

Status Log::SyncEndMarker() { return implementation_->SyncEndMarker(); }

Status Log::RewriteEndMarker() { return implementation_->SyncEndMarker(/*is_forced=*/true); }

Status Log::AppendWithoutEndMarker(std::span<const LogEntry> entries) {
  return implementation_->RunWrite([&] { return implementation_->Append(entries); });
}

Status Log::ConfirmTail() {
  return implementation_->RunWrite([&] { return implementation_->ConfirmTail(); });
}

Status Log::TruncateAfter(LogIndex last_index) {
  return implementation_->RunWrite([&] { return implementation_->TruncateAfter(last_index); });
}

Status Log::PurgeThrough(LogIndex index) {
  return implementation_->RunWrite([&] { return implementation_->PurgeThrough(index); });
}

Status Log::Rotate() {
  return implementation_->RunWrite([&] { return implementation_->Rotate(); });
}

Status Log::RewriteManifest() {
  return implementation_->RunWrite([&] { return implementation_->RewriteManifest(); });
}

Status Log::VerifyManifest() const { return implementation_->VerifyManifest(); }

Status Log::Reset(LogPosition start) {
  return implementation_->RunWrite([&] { return implementation_->Reset(start); });
}

LogPosition Log::GetStartPosition() const {
  return implementation_->ReadManifest([](const LogManifest& manifest) { return manifest.start; });
}

LogPosition Log::GetLastPosition() const { return implementation_->GetLastPosition(); }

std::optional<Epoch> Log::FindEpoch(LogIndex index) const {
  return implementation_->ReadManifest(
      [index](const LogManifest& manifest) { return manifest.FindEpoch(index); });
}

std::vector<LogPosition> Log::ListEpochStarts() const {
  return implementation_->ReadManifest(
      [](const LogManifest& manifest) { return manifest.epoch_starts; });
}

std::vector<SegmentSummary> Log::ListSegments() const {
  return implementation_->ReadManifest([](const LogManifest& manifest) {
    std::vector<SegmentSummary> summaries;
    summaries.reserve(manifest.segments.size());
    for (const Segment& segment : manifest.segments) {
      summaries.push_back(
          {segment.first_index, segment.last_index, segment.last_entry_time, segment.size_bytes});
    }
    return summaries;
  });
}

const LogRecoveryReport& Log::GetRecoveryReport() const {
  return implementation_->GetRecoveryReport();
}

Result<std::vector<LogEntry>> Log::ReadEntries(LogIndex first_index, LogIndex last_index,
                                               size_t size_limit_bytes) const {
  return implementation_->ReadEntries(first_index, last_index, size_limit_bytes);
}

}  // namespace tallydb
