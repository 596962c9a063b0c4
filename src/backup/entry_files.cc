#include "backup/entry_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/state_file.h"

namespace tallydb::backup {
namespace {

// Each subdirectory holds this many consecutive indexes, which bounds the cost of a listing.
constexpr uint64_t kBucketIndexCount = 100'000;
constexpr std::string_view kFileSuffix = ".entries";

uint64_t GetBucket(LogIndex index) { return ToInteger(index) / kBucketIndexCount; }

Result<std::vector<std::string>> ListIfPresent(FileSystem& file_system, const std::string& path) {
  auto names = file_system.ListDirectory(path);
  if (names.GetStatus().GetCode() == StatusCode::kUndefinedFile) return std::vector<std::string>();
  return names;
}

}  // namespace

std::string EntryFiles::GetBucketPath(uint64_t bucket) const {
  return JoinPath(path_, fmt::format("{:014}", bucket * kBucketIndexCount));
}

Status EntryFiles::AddFile(std::span<const LogEntry> entries, NodeId writer_id) const {
  RETURN_IF_ERROR(CreateDurableDirectory(file_system_, path_));
  while (!entries.empty()) {
    const LogIndex first_index = entries.front().GetIndex();
    const size_t entry_count = std::min<size_t>(
        entries.size(), kBucketIndexCount - ToInteger(first_index) % kBucketIndexCount);
    std::string payload;
    for (const LogEntry& entry : entries.first(entry_count)) payload += entry.GetEncoded();
    const std::string bucket_path = GetBucketPath(GetBucket(first_index));
    const std::string name = fmt::format("{:014}-{:014}-{}{}", first_index,
                                         first_index + (entry_count - 1), writer_id, kFileSuffix);
    RETURN_IF_ERROR(CreateDurableDirectory(file_system_, bucket_path));
    RETURN_IF_ERROR(
        WriteStateFile(file_system_, JoinPath(bucket_path, name), kBackupFormatVersion, payload));
    entries = entries.subspan(entry_count);
  }
  return MakeOkStatus();
}

Result<std::vector<uint64_t>> EntryFiles::ListBuckets() const {
  ASSIGN_OR_RETURN(const auto names, ListIfPresent(file_system_, path_));
  std::vector<uint64_t> buckets;
  for (const std::string& name : names) {
    if (uint64_t index = 0; absl::SimpleAtoi(name, &index)) {
      buckets.push_back(GetBucket(LogIndex{index}));
    }
  }
  return buckets;
}

Result<std::vector<EntryFiles::FileRange>> EntryFiles::ListFiles(uint64_t bucket) const {
  const std::string bucket_path = GetBucketPath(bucket);
  ASSIGN_OR_RETURN(const auto names, ListIfPresent(file_system_, bucket_path));
  std::vector<FileRange> files;
  for (const std::string& name : names) {
    const std::vector<std::string> fields = absl::StrSplit(name, '-');
    uint64_t first_index = 0;
    uint64_t last_index = 0;
    if (name.ends_with(kFileSuffix) && fields.size() == 3 &&
        absl::SimpleAtoi(fields[0], &first_index) && absl::SimpleAtoi(fields[1], &last_index)) {
      files.push_back({LogIndex{first_index}, LogIndex{last_index}, JoinPath(bucket_path, name)});
    }
  }
  return files;
}

Result<LogIndex> EntryFiles::FindLastIndex() const {
  ASSIGN_OR_RETURN(std::vector<uint64_t> buckets, ListBuckets());
  for (; !buckets.empty(); buckets.pop_back()) {
    ASSIGN_OR_RETURN(const std::vector<FileRange> files, ListFiles(buckets.back()));
    if (!files.empty()) return std::ranges::max(files, {}, &FileRange::last_index).last_index;
  }
  return LogIndex{};
}

Result<std::vector<LogEntry>> EntryFiles::ReadFile(const FileRange& range,
                                                   LogIndex first_index) const {
  ASSIGN_OR_RETURN(std::string content, ReadWholeFile(file_system_, range.path));
  const auto owner = std::make_shared<const std::string>(std::move(content));
  ASSIGN_OR_RETURN(const auto payload, DecodeState(range.path, kBackupFormatVersion, *owner));
  std::vector<LogEntry> entries;
  RETURN_IF_ERROR(LogEntry::DecodeEntries(owner, payload, entries));
  if (entries.size() != range.last_index - range.first_index + 1 ||
      entries.front().GetIndex() != range.first_index) {
    return MakeError(StatusCode::kDataCorrupted, "the entries in {} do not match its name",
                     range.path);
  }
  entries.erase(entries.begin(), entries.begin() + (first_index - range.first_index));
  return entries;
}

Result<std::vector<LogEntry>> EntryFiles::ReadEntries(LogIndex first_index) {
  if (listed_files_.empty() || GetBucket(listed_files_[0].first_index) != GetBucket(first_index)) {
    ASSIGN_OR_RETURN(listed_files_, ListFiles(GetBucket(first_index)));
  }
  // An overlapping file of another node can replace a damaged one.
  Result<std::vector<LogEntry>> entries = std::vector<LogEntry>();
  for (const FileRange& range : listed_files_) {
    if (first_index < range.first_index || first_index > range.last_index) continue;
    entries = ReadFile(range, first_index);
    if (entries.IsOk()) break;
  }
  return entries;
}

}  // namespace tallydb::backup
