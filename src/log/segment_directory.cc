#include "log/segment_directory.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>

#include <algorithm>

namespace tallydb {
namespace {

constexpr std::string_view kSegmentSuffix = ".log";
constexpr std::string_view kSpareSuffix = ".spare";
constexpr size_t kMaximumSpareCount = 2;

}  // namespace

std::string SegmentDirectory::GetPath(uint64_t segment_number) const {
  return JoinPath(directory_, fmt::format("{:012}{}", segment_number, kSegmentSuffix));
}

Result<bool> SegmentDirectory::HasData() {
  ASSIGN_OR_RETURN(const auto names, file_system_.ListDirectory(directory_));
  for (const std::string& name : names) {
    if (!name.ends_with(kSegmentSuffix)) continue;
    ASSIGN_OR_RETURN(const auto file,
                     file_system_.OpenFile(JoinPath(directory_, name), OpenMode::kReadOnly));
    ASSIGN_OR_RETURN(const uint64_t size_bytes, file->GetSizeBytes());
    if (size_bytes > 0) return true;
  }
  return false;
}

Result<uint64_t> SegmentDirectory::FindHighestNumber() {
  ASSIGN_OR_RETURN(const auto names, file_system_.ListDirectory(directory_));
  uint64_t highest_number = 0;
  for (const std::string& name : names) {
    uint64_t number = 0;
    if (name.ends_with(kSegmentSuffix) &&
        absl::SimpleAtoi(name.substr(0, name.size() - kSegmentSuffix.size()), &number)) {
      highest_number = std::max(highest_number, number);
    }
  }
  return highest_number;
}

Status SegmentDirectory::CreateFile(uint64_t segment_number) {
  const std::string path = GetPath(segment_number);
  // A log with LogOptions::keeps_segments_open can still read a purged segment.
  while (!spare_paths_.empty() && file_system_.IsFileOpen(spare_paths_.back())) {
    RETURN_IF_ERROR(file_system_.RemoveGradually(spare_paths_.back()));
    spare_paths_.pop_back();
  }
  if (spare_paths_.empty()) {
    RETURN_IF_ERROR(file_system_.OpenFile(path, OpenMode::kCreate).GetStatus());
  } else {
    RETURN_IF_ERROR(file_system_.Rename(spare_paths_.back(), path));
    spare_paths_.pop_back();
  }
  return file_system_.SyncDirectory(directory_);
}

Status SegmentDirectory::ReleaseUnlistedFiles(const LogManifest& manifest) {
  absl::flat_hash_set<std::string> retained_paths(spare_paths_.begin(), spare_paths_.end());
  for (const Segment& segment : manifest.segments) retained_paths.insert(GetPath(segment.number));
  ASSIGN_OR_RETURN(const auto names, file_system_.ListDirectory(directory_));
  for (const std::string& name : names) {
    const bool is_segment = name.ends_with(kSegmentSuffix);
    std::string path = JoinPath(directory_, name);
    if ((!is_segment && !name.ends_with(kSpareSuffix)) || retained_paths.contains(path)) continue;
    if (spare_paths_.size() >= kMaximumSpareCount) {
      RETURN_IF_ERROR(file_system_.RemoveGradually(path));
      continue;
    }
    std::string spare_path = path.substr(0, path.rfind('.')).append(kSpareSuffix);
    if (is_segment) RETURN_IF_ERROR(file_system_.Rename(path, spare_path));
    if (retained_paths.insert(spare_path).second) spare_paths_.push_back(std::move(spare_path));
  }
  return MakeOkStatus();
}

}  // namespace tallydb
