#include "base/audit_overflow.h"

#include <algorithm>

namespace tallydb {

Status AuditOverflow::RecoverLines() {
  ASSIGN_OR_RETURN(const bool has_file, file_system_.HasPath(path_));
  if (!has_file) return {};
  ASSIGN_OR_RETURN(const auto file, file_system_.OpenFile(path_, OpenMode::kReadOnly));
  ASSIGN_OR_RETURN(file_size_bytes_, file->GetSizeBytes());
  return file_size_bytes_ > 0 ? AppendLine("\n") : MakeOkStatus();  // Ends a torn line.
}

Status AuditOverflow::AppendLine(std::string_view line) {
  const OpenMode mode = file_size_bytes_ == 0 ? OpenMode::kCreate : OpenMode::kReadWrite;
  ASSIGN_OR_RETURN(const auto file, file_system_.OpenFile(path_, mode));
  RETURN_IF_ERROR(file->Write(file_size_bytes_, line));
  file_size_bytes_ += line.size();
  return {};
}

Result<std::string> AuditOverflow::ReadNextLines() {
  constexpr uint64_t kChunkSizeBytes = 1 << 20;
  if (!HasUnreadLines()) {
    if (file_size_bytes_ > 0) RETURN_IF_ERROR(file_system_.Remove(path_));
    read_offset_ = file_size_bytes_ = 0;
    return std::string();
  }
  ASSIGN_OR_RETURN(const auto file, file_system_.OpenFile(path_, OpenMode::kReadOnly));
  std::string lines(std::min(kChunkSizeBytes, file_size_bytes_ - read_offset_), '\0');
  ASSIGN_OR_RETURN(const size_t size_bytes, file->Read(read_offset_, lines));
  if (size_bytes < lines.size())
    return MakeError(StatusCode::kIoError, "\"{}\" has fewer than {} bytes", path_,
                     file_size_bytes_);
  if (const size_t end = lines.rfind('\n'); end != std::string::npos) lines.resize(end + 1);
  read_offset_ += lines.size();
  return lines;
}

}  // namespace tallydb
