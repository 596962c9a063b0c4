#include "base/audit_spool.h"

namespace tallydb {

Result<std::vector<std::string>> AuditSpool::RecoverLines() {
  std::vector<std::string> lines;
  ASSIGN_OR_RETURN(const bool has_file, file_system_.HasPath(path_));
  if (!has_file) return lines;
  ASSIGN_OR_RETURN(const std::string content, ReadWholeFile(file_system_, path_));
  for (size_t end = 0; (end = content.find('\n', file_size_bytes_)) != std::string::npos;
       file_size_bytes_ = end + 1) {
    lines.push_back(content.substr(file_size_bytes_, end + 1 - file_size_bytes_));
  }
  unreleased_bytes_ = file_size_bytes_;
  return lines;
}

Status AuditSpool::AppendLine(std::string_view line) {
  unreleased_bytes_ += line.size();
  const OpenMode mode = file_size_bytes_ == 0 ? OpenMode::kCreate : OpenMode::kReadWrite;
  ASSIGN_OR_RETURN(const auto file, file_system_.OpenFile(path_, mode));
  RETURN_IF_ERROR(file->Write(file_size_bytes_, line));
  file_size_bytes_ += line.size();
  return MakeOkStatus();
}

Status AuditSpool::ReleaseLine(size_t size_bytes) {
  unreleased_bytes_ -= size_bytes;
  if (unreleased_bytes_ == 0) {
    file_size_bytes_ = 0;
    return file_system_.OpenFile(path_, OpenMode::kCreate).GetStatus();
  }
  if (file_size_bytes_ <= unreleased_bytes_ + kMaximumReleasedBytes) return MakeOkStatus();
  ASSIGN_OR_RETURN(std::string content, ReadWholeFile(file_system_, path_));
  content.erase(0, file_size_bytes_ - unreleased_bytes_);
  RETURN_IF_ERROR(ReplaceFileAtomically(file_system_, path_, content));
  file_size_bytes_ = content.size();
  return MakeOkStatus();
}

}  // namespace tallydb
