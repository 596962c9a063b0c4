#pragma once

#include <rocksdb/file_system.h>
#include <rocksdb/options.h>

#include <memory>
#include <string>

#include "base/status.h"

namespace tallydb::rocks {

// If the volume is nearly full, removes the table files that the MANIFEST does not list, such as
// the output of an interrupted compaction. DB::Open does so only after writes that need their
// space. The caller must hold the lock of the closed database in `directory`.
Status RemoveOrphanTableFiles(const std::string& directory,
                              const std::shared_ptr<rocksdb::FileSystem>& file_system,
                              const std::shared_ptr<rocksdb::Logger>& logger);

}  // namespace tallydb::rocks
