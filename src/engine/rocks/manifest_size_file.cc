#include "engine/rocks/manifest_size_file.h"

#include <filesystem>

#include "base/coding.h"
#include "base/state_file.h"

namespace tallydb::rocks {
namespace {
constexpr uint32_t kSizeFileFormatVersion = 1;
}  // namespace

bool IsManifestPath(const std::string& path) {
  return std::filesystem::path(path).filename().native().starts_with("MANIFEST-");
}

std::string GetSyncedSizePath(const std::string& manifest_path) {
  std::filesystem::path path(manifest_path);
  return path.replace_filename("synced-" + path.filename().native());
}

// The content has a fixed size within one sector, so overwriting it is atomic.
Status WriteSyncedSize(const std::string& manifest_path, uint64_t size_bytes) {
  const std::string path = GetSyncedSizePath(manifest_path);
  ASSIGN_OR_RETURN(const bool exists, GetPosixFileSystem().HasPath(path));
  ASSIGN_OR_RETURN(const auto file, GetPosixFileSystem().OpenFile(
                                        path, exists ? OpenMode::kReadWrite : OpenMode::kCreate));
  std::string payload;
  AppendBigEndian(payload, size_bytes);
  RETURN_IF_ERROR(file->Write(0, EncodeState(kSizeFileFormatVersion, payload)));
  return file->Sync();
}

Result<uint64_t> ReadSyncedSize(const std::string& manifest_path) {
  FileSystem& file_system = GetPosixFileSystem();
  const auto payload =
      ReadStateFile(file_system, GetSyncedSizePath(manifest_path), kSizeFileFormatVersion);
  if (payload.GetStatus().GetCode() != StatusCode::kDataCorrupted) {
    RETURN_IF_ERROR(payload.GetStatus());
    if (payload->has_value()) return ByteReader(**payload).ReadBigEndian<uint64_t>();
  }
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(manifest_path, OpenMode::kReadOnly));
  return file->GetSizeBytes();
}

}  // namespace tallydb::rocks
