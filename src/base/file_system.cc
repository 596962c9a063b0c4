#include "base/file_system.h"

#include <filesystem>

namespace tallydb {

std::string JoinPath(std::string_view directory, std::string_view name) {
  return std::filesystem::path(directory) / name;
}

std::string GetParentDirectory(std::string_view path) {
  while (path.size() > 1 && path.ends_with('/')) path.remove_suffix(1);
  const std::string parent = std::filesystem::path(path).parent_path();
  return parent.empty() ? "." : parent;
}

bool IsReadError(const Status& status) {
  return status.GetCode() == StatusCode::kIoError &&
         status.GetMessage().find("read failed for ") != std::string_view::npos;
}

Result<std::string> ReadWholeFile(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kReadOnly));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file->GetSizeBytes());
  std::string content(size_bytes, '\0');
  ASSIGN_OR_RETURN(const size_t read_bytes, file->Read(0, content));
  content.resize(read_bytes);
  return content;
}

Status WriteSyncedFile(FileSystem& file_system, const std::string& path, std::string_view content) {
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kCreate));
  RETURN_IF_ERROR(file->Write(0, content));
  return file->Sync();
}

Status ReplaceFileAtomically(FileSystem& file_system, const std::string& path,
                             std::string_view content) {
  const std::string temporary_path = path + ".tmp";
  RETURN_IF_ERROR(WriteSyncedFile(file_system, temporary_path, content));
  RETURN_IF_ERROR(file_system.Rename(temporary_path, path));
  return file_system.SyncDirectory(GetParentDirectory(path));
}

Status CreateDurableDirectory(FileSystem& file_system, const std::string& path) {
  RETURN_IF_ERROR(file_system.CreateDirectory(path));
  return file_system.SyncDirectory(GetParentDirectory(path));
}

}  // namespace tallydb
