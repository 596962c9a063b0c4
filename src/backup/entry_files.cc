#include "backup/entry_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <zstd.h>

#include <algorithm>
#include <set>

#include "base/state_file.h"

namespace tallydb::backup {
namespace {

// Each subdirectory holds this many consecutive indexes, which bounds the cost of a listing.
constexpr uint64_t kBucketIndexCount = 100'000;
constexpr std::string_view kFileSuffix = ".entries";

uint64_t GetBucket(LogIndex index) { return ToInteger(index) / kBucketIndexCount; }

uint64_t EncodeTime(WallTime time) {
  return static_cast<uint64_t>(time.time_since_epoch().count());
}
WallTime DecodeTime(uint64_t number) {
  return WallTime(WallTime::duration(static_cast<int64_t>(number)));
}

// Release 0.1.0 reads the two indexes, and ignores the third field.
std::string MakeFileName(std::span<const LogEntry> entries, EntryChecksum previous_checksum,
                         NodeId writer_id) {
  const auto [earliest, latest] = std::ranges::minmax_element(entries, {}, &LogEntry::GetTime);
  return fmt::format("{:014}-{:014}-{}_{}_{}_{}_{}{}", entries.front().GetIndex(),
                     entries.back().GetIndex(), writer_id, previous_checksum,
                     entries.back().GetChecksum(), EncodeTime(earliest->GetTime()),
                     EncodeTime(latest->GetTime()), kFileSuffix);
}

constexpr int kCompressionLevel = 3;  // See journal/decisions/backup.md.

Result<std::string> CompressEntries(std::string_view entries) {
  std::string frame(ZSTD_compressBound(entries.size()), '\0');
  const size_t size_bytes =
      ZSTD_compress(frame.data(), frame.size(), entries.data(), entries.size(), kCompressionLevel);
  if (ZSTD_isError(size_bytes) != 0)
    return MakeError(StatusCode::kOutOfMemory, "cannot compress entries: {}",
                     ZSTD_getErrorName(size_bytes));
  frame.resize(size_bytes);
  return frame;
}

Result<std::string> DecompressEntries(std::string_view frame, const std::string& path) {
  const uint64_t size_bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size_bytes <= 2 * LogEntry::kMaximumPayloadSizeBytes) {
    std::string entries(size_bytes, '\0');
    if (ZSTD_decompress(entries.data(), entries.size(), frame.data(), frame.size()) == size_bytes)
      return entries;
  }
  return MakeError(StatusCode::kDataCorrupted, "cannot decompress {}", path);
}

// Returns no number unless `name` is that of an entry file.
std::vector<uint64_t> ParseFileName(std::string_view name) {
  if (!name.ends_with(kFileSuffix)) return {};
  name.remove_suffix(kFileSuffix.size());
  const std::vector<std::string> fields = absl::StrSplit(std::string(name), absl::ByAnyChar("-_"));
  std::vector<uint64_t> numbers;
  for (const std::string& field : fields) {
    if (!absl::SimpleAtoi(field, &numbers.emplace_back())) return {};
  }
  return numbers;
}

}  // namespace

Result<std::vector<std::string>> ListIfPresent(FileSystem& file_system, const std::string& path) {
  auto names = file_system.ListDirectory(path);
  if (names.GetStatus().GetCode() == StatusCode::kUndefinedFile) return std::vector<std::string>();
  return names;
}

bool IsFileDamage(const Status& status) {
  return status.GetCode() == StatusCode::kDataCorrupted ||
         status.GetCode() == StatusCode::kUndefinedFile || IsReadError(status);
}

Status CheckSameHistory(LogIndex index, EntryChecksum left, EntryChecksum right,
                        std::string_view subject) {
  if (left == right || left == kUnknownChecksum || right == kUnknownChecksum) return MakeOkStatus();
  return MakeHistoryError(index, subject);
}

Status MakeHistoryError(LogIndex index, std::string_view subject) {
  return MakeError(StatusCode::kDataCorrupted,
                   "{} have different histories at index {}: the group has returned to an older "
                   "state since one of them was written",
                   subject, index);
}

std::string EntryFiles::GetBucketPath(uint64_t bucket, size_t path_number) const {
  return JoinPath(paths_[path_number], fmt::format("{:014}", bucket * kBucketIndexCount));
}

Status EntryFiles::AddFile(std::span<const LogEntry> entries, EntryChecksum previous_checksum,
                           NodeId writer_id, GroupFormat format) const {
  RETURN_IF_ERROR(CreateDurableDirectory(file_system_, paths_.front()));
  while (!entries.empty()) {
    const LogIndex first_index = entries.front().GetIndex();
    const size_t entry_count = std::min<size_t>(
        entries.size(), kBucketIndexCount - ToInteger(first_index) % kBucketIndexCount);
    std::string payload;
    for (const LogEntry& entry : entries.first(entry_count)) payload += entry.GetEncoded();
    if (format >= GroupFormat::kVersion2) {
      ASSIGN_OR_RETURN(payload, CompressEntries(payload));
    }
    const std::string bucket_path = GetBucketPath(GetBucket(first_index));
    const std::string name = MakeFileName(entries.first(entry_count), previous_checksum, writer_id);
    RETURN_IF_ERROR(CreateDurableDirectory(file_system_, bucket_path));
    const std::string path = JoinPath(bucket_path, name);
    if (Status status = WriteStateFile(file_system_, path, ToInteger(format), payload);
        !status.IsOk()) {
      // A retry with more entries has another name, and so does not replace the temporary file.
      std::ignore = file_system_.Remove(path + ".tmp");
      return status;
    }
    previous_checksum = entries[entry_count - 1].GetChecksum();
    entries = entries.subspan(entry_count);
  }
  return MakeOkStatus();
}

Status EntryFiles::SyncFileNames(LogIndex first_index, LogIndex last_index) const {
  for (uint64_t bucket = GetBucket(first_index); bucket <= GetBucket(last_index); ++bucket)
    RETURN_IF_ERROR(file_system_.SyncDirectory(GetBucketPath(bucket)));
  RETURN_IF_ERROR(file_system_.SyncDirectory(paths_.front()));
  return file_system_.SyncDirectory(GetParentDirectory(paths_.front()));
}

Result<std::vector<uint64_t>> EntryFiles::ListBuckets() const {
  std::set<uint64_t> buckets;
  for (const std::string& path : paths_) {
    ASSIGN_OR_RETURN(const auto names, ListIfPresent(file_system_, path));
    for (const std::string& name : names) {
      if (uint64_t index = 0; absl::SimpleAtoi(name, &index))
        buckets.insert(GetBucket(LogIndex{index}));
    }
  }
  return std::vector(buckets.begin(), buckets.end());
}

Result<std::vector<EntryFiles::FileSummary>> EntryFiles::ListFiles(uint64_t bucket) const {
  std::vector<FileSummary> files;
  for (size_t path_number = 0; path_number < paths_.size(); ++path_number) {
    const std::string bucket_path = GetBucketPath(bucket, path_number);
    ASSIGN_OR_RETURN(const auto names, ListIfPresent(file_system_, bucket_path));
    for (const std::string& name : names) {
      std::vector<uint64_t> numbers = ParseFileName(name);
      if (numbers.size() != 3 && numbers.size() != 7) continue;
      numbers.resize(7);
      files.push_back({{LogIndex{numbers[0]}, LogIndex{numbers[1]}, DecodeTime(numbers[5]),
                        DecodeTime(numbers[6])},
                       JoinPath(bucket_path, name),
                       numbers[3],
                       numbers[4],
                       path_number});
    }
  }
  std::ranges::stable_sort(files, {}, &FileSummary::first_index);
  return files;
}

Result<size_t> EntryFiles::RemoveFilesBefore(LogIndex index) const {
  CHECK(paths_.size() == 1, "path_count={}", paths_.size());
  ASSIGN_OR_RETURN(const LogIndex last_index, FindLastIndex());
  index = std::min(index, last_index);
  ASSIGN_OR_RETURN(const std::vector<uint64_t> buckets, ListBuckets());
  size_t file_count = 0;
  for (const uint64_t bucket : buckets) {
    if (bucket > GetBucket(index)) break;
    ASSIGN_OR_RETURN(const std::vector<FileSummary> files, ListFiles(bucket));
    for (const FileSummary& file : files) {
      if (file.last_index >= index) continue;
      RETURN_IF_ERROR(file_system_.Remove(file.path));
      ++file_count;
    }
    if (bucket < GetBucket(index)) RETURN_IF_ERROR(file_system_.Remove(GetBucketPath(bucket)));
  }
  return file_count;
}

Result<LogIndex> EntryFiles::FindLastIndex() const {
  ASSIGN_OR_RETURN(std::vector<uint64_t> buckets, ListBuckets());
  for (; !buckets.empty(); buckets.pop_back()) {
    ASSIGN_OR_RETURN(const std::vector<FileSummary> files, ListFiles(buckets.back()));
    if (!files.empty())
      return std::ranges::max_element(files, {}, &FileSummary::last_index)->last_index;
  }
  return LogIndex{};
}

Result<LogIndex> EntryFiles::FindNextIndex(LogIndex index) const {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> buckets, ListBuckets());
  for (const uint64_t bucket : buckets) {
    if (bucket < GetBucket(index + 1)) continue;
    ASSIGN_OR_RETURN(const std::vector<FileSummary> files, ListFiles(bucket));
    for (const FileSummary& file : files) {
      if (file.last_index > index) return std::max(file.first_index, index + 1);
    }
  }
  return LogIndex{};
}

Result<LogIndex> EntryFiles::FindContiguousEnd(LogIndex index, LogIndex limit_index) const {
  for (uint64_t bucket = GetBucket(index + 1);
       bucket == GetBucket(index + 1) && index < limit_index; ++bucket) {
    ASSIGN_OR_RETURN(const std::vector<FileSummary> files, ListFiles(bucket));
    for (const FileSummary& file : files) {
      if (file.first_index <= index + 1) index = std::max(index, file.last_index);
    }
  }
  return index;
}

Result<LogIndex> EntryFiles::FindIntactEnd(LogIndex index, LogIndex limit_index) {
  while (index < limit_index) {
    const auto entries = ReadEntries(index + 1, kUnknownChecksum);
    if (IsFileDamage(entries.GetStatus())) break;
    RETURN_IF_ERROR(entries.GetStatus());
    if (entries->empty()) break;
    index = entries->back().GetIndex();
  }
  return index;
}

Result<EntryChecksum> EntryFiles::FindChecksum(LogIndex index) const {
  ASSIGN_OR_RETURN(const std::vector<FileSummary> files, ListFiles(GetBucket(index)));
  for (const FileSummary& file : files) {
    if (file.last_index == index && file.last_checksum != kUnknownChecksum)
      return file.last_checksum;
  }
  ASSIGN_OR_RETURN(const auto entries, ReadAnyFile(files, index, kUnknownChecksum));
  return entries.empty() ? kUnknownChecksum : entries.front().GetChecksum();
}

Status EntryFiles::VisitTimeRanges(WallTime split_time,
                                   absl::FunctionRef<void(const EntryTimeRange&)> visit) const {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> buckets, ListBuckets());
  for (const uint64_t bucket : buckets) {
    ASSIGN_OR_RETURN(const std::vector<FileSummary> files, ListFiles(bucket));
    for (const FileSummary& file : files) {
      if (file.last_checksum != kUnknownChecksum &&
          (file.maximum_time <= split_time || file.minimum_time > split_time)) {
        visit(file);
        continue;
      }
      // The entries of a damaged file count as missing, unless another file has them.
      const Result<std::vector<LogEntry>> entries = ReadFile(file, file.first_index);
      if (entries.GetStatus().GetCode() == StatusCode::kDataCorrupted) continue;
      RETURN_IF_ERROR(entries.GetStatus());
      for (const LogEntry& entry : *entries) {
        visit({entry.GetIndex(), entry.GetIndex(), entry.GetTime(), entry.GetTime()});
      }
    }
  }
  return MakeOkStatus();
}

Result<std::vector<LogEntry>> EntryFiles::ReadFile(const FileSummary& file, LogIndex first_index,
                                                   EntryChecksum previous_checksum) const {
  ASSIGN_OR_RETURN(const std::string content, ReadWholeFile(file_system_, file.path));
  ASSIGN_OR_RETURN(const auto payload, DecodeState(file.path, kLatestBackupFormatVersion, content));
  const bool is_compressed =
      GroupFormat{LoadBigEndian<uint32_t>(content.data())} >= GroupFormat::kVersion2;
  ASSIGN_OR_RETURN(std::string encoded,
                   is_compressed ? DecompressEntries(payload, file.path) : std::string(payload));
  const auto owner = std::make_shared<const std::string>(std::move(encoded));
  std::vector<LogEntry> entries;
  RETURN_IF_ERROR(LogEntry::DecodeEntries(owner, *owner, entries));
  if (entries.empty() || entries.size() != file.last_index - file.first_index + 1 ||
      entries.front().GetIndex() != file.first_index ||
      (file.last_checksum != kUnknownChecksum &&
       entries.back().GetChecksum() != file.last_checksum)) {
    return MakeError(StatusCode::kDataCorrupted, "the entries in {} do not match its name",
                     file.path);
  }
  const auto first_entry = entries.begin() + (first_index - file.first_index);
  RETURN_IF_ERROR(CheckSameHistory(
      first_index - 1, previous_checksum,
      first_entry == entries.begin() ? file.previous_checksum : first_entry[-1].GetChecksum(),
      file.path + " and the state before it"));
  entries.erase(entries.begin(), first_entry);
  return entries;
}

// An overlapping file of another node can replace a damaged one.
Result<std::vector<LogEntry>> EntryFiles::ReadAnyFile(std::span<const FileSummary> files,
                                                      LogIndex first_index,
                                                      EntryChecksum previous_checksum) const {
  Result<std::vector<LogEntry>> entries = std::vector<LogEntry>();
  for (const FileSummary& file : files) {
    if (first_index < file.first_index || first_index > file.last_index) continue;
    entries = ReadFile(file, first_index, previous_checksum);
    if (entries.IsOk()) break;
  }
  return entries;
}

Result<std::vector<LogEntry>> EntryFiles::ReadEntries(LogIndex first_index,
                                                      EntryChecksum previous_checksum) {
  if (listed_files_.empty() || GetBucket(listed_files_[0].first_index) != GetBucket(first_index)) {
    ASSIGN_OR_RETURN(listed_files_, ListFiles(GetBucket(first_index)));
    std::ranges::stable_sort(listed_files_, {}, &FileSummary::path_number);
  }
  return ReadAnyFile(listed_files_, first_index, previous_checksum);
}

}  // namespace tallydb::backup
