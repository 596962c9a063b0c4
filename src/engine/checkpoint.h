#pragma once

#include <string>

#include "base/file_set.h"
#include "engine/engine.h"

// Verifies the files of an engine, and copies of Engine::CreateCheckpoint. All functions block,
// change no file, and report a difference as kDataCorrupted.
namespace tallydb {

// Reads every byte of `member`.
Status VerifyEngineFile(FileSystem& file_system, EngineFactory& engine_factory,
                        const std::string& directory, const FileSetMember& member);

// Reads every byte of the staged files of `id` in `engine`, whose directory is `directory`.
Status VerifyStagedSet(FileSystem& file_system, EngineFactory& engine_factory, Engine& engine,
                       const std::string& directory, StagingId id);

// Checks that the checkpoint in `directory` has all its files, that every byte of them is intact,
// and that it was created at `index` and holds that entry. Returns its highest written index. Call
// it before the first writable OpenEngine, which removes the record of files. A checkpoint of
// release 0.1.0 has no record, and is checked against the engine's own list of files.
Result<LogIndex> VerifyCheckpoint(FileSystem& file_system, EngineFactory& engine_factory,
                                  const std::string& directory, LogIndex index);

// As VerifyCheckpoint, for files whose content was verified when they were copied.
Result<LogIndex> VerifyCheckpointStructure(FileSystem& file_system, EngineFactory& engine_factory,
                                           const std::string& directory, LogIndex index);

}  // namespace tallydb
