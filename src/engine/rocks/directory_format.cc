#include "engine/rocks/directory_format.h"

#include <absl/cleanup/cleanup.h>

#include <cerrno>

#include "base/file_system.h"
#include "base/state_file.h"
#include "engine/rocks/compatibility.h"
#include "engine/rocks/conversions.h"

namespace tallydb::rocks {
namespace {

constexpr uint32_t kEngineFormatVersion = 1;
constexpr std::string_view kFormatFileName = "FORMAT";

Status CopyManifest(const std::string& source_path, uint64_t size_bytes,
                    const std::string& directory, const std::string& name) {
  FileSystem& file_system = GetPosixFileSystem();
  ASSIGN_OR_RETURN(const std::string content, ReadWholeFile(file_system, source_path));
  RETURN_IF_ERROR(WriteSyncedFile(file_system, JoinPath(directory, name),
                                  std::string_view(content).substr(0, size_bytes)));
  return WriteSyncedFile(file_system, JoinPath(directory, "CURRENT"), name + "\n");
}

}  // namespace

Result<bool> HasFormatFile(const std::string& directory) {
  ASSIGN_OR_RETURN(const auto payload,
                   ReadStateFile(GetPosixFileSystem(), JoinPath(directory, kFormatFileName),
                                 kEngineFormatVersion));
  return payload.has_value();
}

Status WriteFormatFile(const std::string& directory) {
  RETURN_IF_ERROR(GetPosixFileSystem().SyncDirectory(directory));
  return WriteStateFile(GetPosixFileSystem(), JoinPath(directory, kFormatFileName),
                        kEngineFormatVersion, "");
}

Status CreateCheckpointDirectory(rocksdb::DB& database, const std::string& directory) {
  ASSIGN_OR_RETURN(const bool exists, GetPosixFileSystem().HasPath(directory));
  if (exists) return MakeSystemError(EEXIST, "create the checkpoint", directory);
  RETURN_IF_ERROR(CreateDurableDirectory(GetPosixFileSystem(), directory));
  RETURN_IF_ERROR(ConvertStatus(database.DisableFileDeletions()));
  const absl::Cleanup enable_deletions = [&] { EnableFileDeletions(database); };
  std::vector<std::string> live_files;  // Each is a name with a leading slash.
  uint64_t manifest_size_bytes = 0;
  RETURN_IF_ERROR(ConvertStatus(
      database.GetLiveFiles(live_files, &manifest_size_bytes, /*flush_memtable=*/false)));
  for (const std::string& live_file : live_files) {
    const std::string source_path = database.GetName() + live_file;
    if (live_file.ends_with(".sst")) {
      RETURN_IF_ERROR(CreateHardLink(source_path, directory + live_file));
    } else if (live_file.starts_with("/MANIFEST-")) {
      RETURN_IF_ERROR(
          CopyManifest(source_path, manifest_size_bytes, directory, live_file.substr(1)));
    }
  }
  return WriteFormatFile(directory);
}

}  // namespace tallydb::rocks
