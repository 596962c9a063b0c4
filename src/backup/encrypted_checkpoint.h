#pragma once

#include "backup/repository.h"
#include "engine/engine.h"

namespace tallydb::backup {

// Copies the engine file `name` of `backup` into `directory`, without encryption, and syncs it.
// Returns its size.
Result<uint64_t> ExtractEngineFile(const BackupDirectory& backup, const std::string& name,
                                   const std::string& directory);

// Verifies every byte of the engine files of `backup`, which the engine cannot open.
Status VerifyEncryptedCheckpoint(const BackupDirectory& backup,
                                 const BackupDescription& description,
                                 EngineFactory& engine_factory);

}  // namespace tallydb::backup
