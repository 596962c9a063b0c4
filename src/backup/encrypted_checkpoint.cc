#include "backup/encrypted_checkpoint.h"

#include <absl/cleanup/cleanup.h>

#include <cerrno>
#include <cstdlib>

#include "backup/parallel_files.h"
#include "base/file_set.h"

namespace tallydb::backup {
namespace {

// For a table file that release 0.1.0 wrote. The plaintext stays in memory.
Status VerifyWithoutFileChecksum(const BackupDirectory& backup, const std::string& name,
                                 EngineFactory& engine_factory) {
  std::string directory = "/dev/shm/tallydb.XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return MakeSystemError(errno, "mkdtemp", directory);
  const absl::Cleanup remove_directory = [&] {
    std::ignore = GetPosixFileSystem().Remove(directory);
  };
  RETURN_IF_ERROR(ExtractEngineFile(backup, name, directory).GetStatus());
  return engine_factory.VerifyInternalChecksums(JoinPath(directory, name));
}

}  // namespace

Result<uint64_t> ExtractEngineFile(const BackupDirectory& backup, const std::string& name,
                                   const std::string& directory) {
  ASSIGN_OR_RETURN(const auto source,
                   backup.key.GetFileSystem().OpenFile(JoinPath(backup.GetEnginePath(), name),
                                                       OpenMode::kReadOnly));
  ASSIGN_OR_RETURN(const auto target,
                   GetPosixFileSystem().OpenFile(JoinPath(directory, name), OpenMode::kCreate));
  std::string buffer(size_t{1} << 20, '\0');
  for (uint64_t offset = 0;; offset += buffer.size()) {
    ASSIGN_OR_RETURN(const size_t size_bytes, source->Read(offset, buffer));
    RETURN_IF_ERROR(target->Write(offset, {buffer.data(), size_bytes}));
    RETURN_IF_ERROR(target->WriteBack());
    if (size_bytes == buffer.size()) continue;
    RETURN_IF_ERROR(target->Sync());
    return offset + size_bytes;
  }
}

Status VerifyEncryptedCheckpoint(const BackupDirectory& backup,
                                 const BackupDescription& description,
                                 EngineFactory& engine_factory) {
  FileSystem& file_system = backup.key.GetFileSystem();
  const std::string directory = backup.GetEnginePath();
  ASSIGN_OR_RETURN(const auto set,
                   ReadFileSet(file_system, JoinPath(directory, kFileSetRecordName)));
  if (!set || set->position.index != description.checkpoint_index) {
    return MakeError(StatusCode::kDataCorrupted, "{} has no list of the files of entry {}",
                     directory, description.checkpoint_index)
        .WithHint("A node of release 0.1.0 cannot supply an encrypted backup.");
  }
  return ProcessFilesInParallel(set->members.size(), [&](size_t index) -> Status {
    const FileSetMember& member = set->members[index];
    RETURN_IF_ERROR(FileVerifier(file_system, directory, member).VerifyRemainingBlocks());
    return member.checksum ? MakeOkStatus()
                           : VerifyWithoutFileChecksum(backup, member.name, engine_factory);
  });
}

}  // namespace tallydb::backup
