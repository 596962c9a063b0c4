#include "engine/checkpoint.h"

namespace tallydb {
namespace {

Result<LogIndex> CheckCheckpoint(FileSystem& file_system, EngineFactory& engine_factory,
                                 const std::string& directory, LogIndex index, bool reads_content) {
  ASSIGN_OR_RETURN(const std::optional<FileSet> set,
                   ReadFileSet(file_system, JoinPath(directory, kFileSetRecordName)));
  if (set && set->position.index != index) {
    return MakeError(StatusCode::kDataCorrupted,
                     "checkpoint {} was created at entry {}, expected {}", directory,
                     set->position.index, index);
  }
  for (const FileSetMember& member : set ? std::span(set->members) : std::span<FileSetMember>()) {
    RETURN_IF_ERROR(reads_content
                        ? VerifyEngineFile(file_system, engine_factory, directory, member)
                        : FileVerifier(file_system, directory, {member.name, member.size_bytes})
                              .VerifyRemainingBlocks());
  }
  ASSIGN_OR_RETURN(const std::unique_ptr<Engine> engine,
                   engine_factory.OpenEngine(directory, EngineOpenMode::kReadOnly));
  if (engine->GetHighestWrittenIndex() < index) {
    return MakeError(StatusCode::kDataCorrupted,
                     "checkpoint {} ends at entry {}, but it was created at entry {}", directory,
                     engine->GetHighestWrittenIndex(), index);
  }
  if (!set && reads_content) RETURN_IF_ERROR(engine->VerifyChecksums());
  return engine->GetHighestWrittenIndex();
}

}  // namespace

Status VerifyEngineFile(FileSystem& file_system, EngineFactory& engine_factory,
                        const std::string& directory, const FileSetMember& member) {
  RETURN_IF_ERROR(FileVerifier(file_system, directory, member).VerifyRemainingBlocks());
  if (member.checksum) return MakeOkStatus();
  return engine_factory.VerifyInternalChecksums(JoinPath(directory, member.name));
}

Status VerifyStagedSet(FileSystem& file_system, EngineFactory& engine_factory, Engine& engine,
                       const std::string& directory, StagingId id) {
  ASSIGN_OR_RETURN(const std::vector<FileSetMember> files, engine.ListStagedFiles(id));
  for (const FileSetMember& file : files) {
    RETURN_IF_ERROR(VerifyEngineFile(file_system, engine_factory, directory, file));
  }
  return MakeOkStatus();
}

Result<LogIndex> VerifyCheckpoint(FileSystem& file_system, EngineFactory& engine_factory,
                                  const std::string& directory, LogIndex index) {
  return CheckCheckpoint(file_system, engine_factory, directory, index, /*reads_content=*/true);
}

Result<LogIndex> VerifyCheckpointStructure(FileSystem& file_system, EngineFactory& engine_factory,
                                           const std::string& directory, LogIndex index) {
  return CheckCheckpoint(file_system, engine_factory, directory, index, /*reads_content=*/false);
}

}  // namespace tallydb
