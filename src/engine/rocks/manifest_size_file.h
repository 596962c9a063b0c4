#pragma once

// Each MANIFEST that this engine writes has a small file with its synced size, which separates a
// torn last record from damage.

#include <cstdint>
#include <string>

#include "base/status.h"

namespace tallydb::rocks {

bool IsManifestPath(const std::string& path);
std::string GetSyncedSizePath(const std::string& manifest_path);
// The content is durable on return, and the name with the next directory sync.
Status WriteSyncedSize(const std::string& manifest_path, uint64_t size_bytes);
// Without a valid size file, as in a checkpoint of release 0.1.0, the whole MANIFEST counts as
// synced: damage must never pass for a torn record.
Result<uint64_t> ReadSyncedSize(const std::string& manifest_path);

}  // namespace tallydb::rocks
