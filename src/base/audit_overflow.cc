#include "base/audit_overflow.h"

#include <algorithm>
#include <utility>

namespace tallydb {

Result<uint64_t> AuditOverflow::RecoverFile(const std::string& path) {
  ASSIGN_OR_RETURN(const bool has_file, file_system_.HasPath(path));
  if (!has_file) return 0;
  ASSIGN_OR_RETURN(const auto file, file_system_.OpenFile(path, OpenMode::kReadWrite));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file->GetSizeBytes());
  // Ends a torn line, unless the volume is full.
  return size_bytes > 0 && file->Write(size_bytes, "\n").IsOk() ? size_bytes + 1 : size_bytes;
}

Status AuditOverflow::RecoverLines() {
  ASSIGN_OR_RETURN(head_size_bytes_, RecoverFile(head_path_));
  ASSIGN_OR_RETURN(tail_size_bytes_, RecoverFile(tail_path_));
  return {};
}

Status AuditOverflow::AppendLine(std::string_view line) {
  ASSIGN_OR_RETURN(const DiskSpace space,
                   file_system_.GetDiskSpace(GetParentDirectory(tail_path_)));
  if (space.available_bytes < reserved_space_bytes_ + line.size())
    return MakeError(StatusCode::kDiskFull, "the volume of \"{}\" has only {} free bytes",
                     tail_path_, space.available_bytes);
  const OpenMode mode = tail_size_bytes_ == 0 ? OpenMode::kCreate : OpenMode::kReadWrite;
  ASSIGN_OR_RETURN(const auto file, file_system_.OpenFile(tail_path_, mode));
  RETURN_IF_ERROR(file->Write(tail_size_bytes_, line));
  tail_size_bytes_ += line.size();
  return {};
}

Result<std::string> AuditOverflow::ReadNextLines() {
  constexpr uint64_t kChunkSizeBytes = 1 << 20;
  if (read_offset_ == head_size_bytes_) {
    if (head_size_bytes_ > 0) RETURN_IF_ERROR(file_system_.Remove(head_path_));
    read_offset_ = head_size_bytes_ = 0;
    if (tail_size_bytes_ == 0) return std::string();
    RETURN_IF_ERROR(file_system_.Rename(tail_path_, head_path_));
    head_size_bytes_ = std::exchange(tail_size_bytes_, 0);
  }
  ASSIGN_OR_RETURN(const auto file, file_system_.OpenFile(head_path_, OpenMode::kReadOnly));
  std::string lines(std::min(kChunkSizeBytes, head_size_bytes_ - read_offset_), '\0');
  ASSIGN_OR_RETURN(const size_t size_bytes, file->Read(read_offset_, lines));
  if (size_bytes < lines.size())
    return MakeError(StatusCode::kIoError, "\"{}\" has fewer than {} bytes", head_path_,
                     head_size_bytes_);
  if (const size_t end = lines.rfind('\n'); end != std::string::npos) lines.resize(end + 1);
  read_offset_ += lines.size();
  return lines;
}

}  // namespace tallydb
