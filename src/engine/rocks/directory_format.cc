#include "engine/rocks/directory_format.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include <cerrno>

#include "base/file_set.h"
#include "base/file_system.h"
#include "base/state_file.h"
#include "engine/rocks/compatibility.h"
#include "engine/rocks/conversions.h"
#include "engine/rocks/file_checksums.h"
#include "engine/rocks/manifest_size_file.h"
#include "engine/rocks/valid_prefix_reader.h"

namespace tallydb::rocks {
namespace {

constexpr uint32_t kEngineFormatVersion = 1;
constexpr std::string_view kFormatFileName = "FORMAT";

Result<std::string> ReadSyncedManifest(const std::string& path, uint64_t synced_size_bytes) {
  ASSIGN_OR_RETURN(std::string content, ReadWholeFile(GetPosixFileSystem(), path));
  content.resize(std::min<uint64_t>(content.size(), synced_size_bytes));
  const size_t valid_size_bytes = FindValidPrefixSize(content);
  if (valid_size_bytes == synced_size_bytes) return content;
  // The scrub requires the same message twice, so it omits synced_size_bytes, which grows.
  return MakeError(StatusCode::kDataCorrupted, "{} is damaged at offset {}, inside its synced part",
                   path, valid_size_bytes);
}

Status CopyManifest(const std::string& source_path, uint64_t size_bytes,
                    const std::string& directory, const std::string& name) {
  FileSystem& file_system = GetPosixFileSystem();
  ASSIGN_OR_RETURN(const std::string content, ReadSyncedManifest(source_path, size_bytes));
  RETURN_IF_ERROR(WriteSyncedFile(file_system, JoinPath(directory, name), content));
  RETURN_IF_ERROR(WriteSyncedSize(JoinPath(directory, name), size_bytes));
  return WriteSyncedFile(file_system, JoinPath(directory, "CURRENT"), name + "\n");
}

// `table_files` has the checksums from the creation of the files. Every other file is read.
Status WriteCheckpointRecord(const std::string& directory, LogIndex index,
                             const absl::flat_hash_map<std::string, FileSetMember>& table_files) {
  FileSystem& file_system = GetPosixFileSystem();
  FileSet set{.position = {.index = index}};
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.ListDirectory(directory));
  for (const std::string& name : names) {
    if (const auto table_file = table_files.find(name); table_file != table_files.end()) {
      set.members.push_back(table_file->second);
      continue;
    }
    ASSIGN_OR_RETURN(const std::string content,
                     ReadWholeFile(file_system, JoinPath(directory, name)));
    set.members.push_back({name, content.size(), ComputeChecksum(content)});
  }
  return WriteFileSet(file_system, JoinPath(directory, kFileSetRecordName), set);
}

Status CheckMetadataFiles(const std::string& directory) {
  ASSIGN_OR_RETURN(const bool has_format_file, HasFormatFile(directory));
  if (!has_format_file)
    return MakeSystemError(ENOENT, "open", JoinPath(directory, kFormatFileName));
  // RocksDB needs this file only to be readable, if it exists.
  Status identity_status =
      ReadWholeFile(GetPosixFileSystem(), JoinPath(directory, "IDENTITY")).GetStatus();
  if (IsReadError(identity_status)) return identity_status;
  const std::string current_path = JoinPath(directory, "CURRENT");
  ASSIGN_OR_RETURN(const std::string line, ReadWholeFile(GetPosixFileSystem(), current_path));
  if (!IsManifestPath(line) || !line.ends_with('\n')) {
    return MakeError(StatusCode::kDataCorrupted, "{} does not name a MANIFEST", current_path);
  }
  const std::string manifest_path = JoinPath(directory, line.substr(0, line.size() - 1));
  ASSIGN_OR_RETURN(const uint64_t synced_size_bytes, ReadSyncedSize(manifest_path));
  return ReadSyncedManifest(manifest_path, synced_size_bytes).GetStatus();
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

Status VerifyDirectoryMetadata(const std::string& directory) {
  Status status = CheckMetadataFiles(directory);
  // A running database can have replaced its MANIFEST.
  if (!status.IsOk()) status = CheckMetadataFiles(directory);
  if (status.GetCode() == StatusCode::kUndefinedFile) {
    status.GetMutableFields().code = StatusCode::kDataCorrupted;
  }
  return status;
}

Status CreateCheckpointDirectory(rocksdb::DB& database, const std::string& directory,
                                 LogIndex index) {
  ASSIGN_OR_RETURN(const bool exists, GetPosixFileSystem().HasPath(directory));
  if (exists) return MakeSystemError(EEXIST, "create the checkpoint", directory);
  RETURN_IF_ERROR(CreateDurableDirectory(GetPosixFileSystem(), directory));
  RETURN_IF_ERROR(ConvertStatus(database.DisableFileDeletions()));
  const absl::Cleanup enable_deletions = [&] { EnableFileDeletions(database); };
  std::vector<std::string> live_files;  // Each is a name with a leading slash.
  uint64_t manifest_size_bytes = 0;
  absl::flat_hash_map<std::string, FileSetMember> table_files;
  const auto describe_table_files = [&] {
    for (const FileSetMember& file : DescribeTableFiles(database)) table_files[file.name] = file;
  };
  // A flush or compaction can finish before or after GetLiveFiles.
  describe_table_files();
  RETURN_IF_ERROR(ConvertStatus(
      database.GetLiveFiles(live_files, &manifest_size_bytes, /*flush_memtable=*/false)));
  describe_table_files();
  for (const std::string& live_file : live_files) {
    const std::string source_path = database.GetName() + live_file;
    if (live_file.ends_with(".sst")) {
      ASSIGN_OR_RETURN(const bool has_file, GetPosixFileSystem().HasPath(source_path));
      if (!has_file)
        return MakeError(StatusCode::kDataCorrupted, "file {} is missing", source_path);
      RETURN_IF_ERROR(CreateHardLink(source_path, directory + live_file));
    } else if (live_file.starts_with("/MANIFEST-")) {
      RETURN_IF_ERROR(
          CopyManifest(source_path, manifest_size_bytes, directory, live_file.substr(1)));
    }
  }
  RETURN_IF_ERROR(WriteFormatFile(directory));
  return WriteCheckpointRecord(directory, index, table_files);
}

}  // namespace tallydb::rocks
