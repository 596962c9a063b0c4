#pragma once

#include <string>

#include "base/status.h"

namespace tallydb::backup {

// Fails if `path` is at or below a mount point that `configured_table_path` lists and
// `mounted_table_path` does not. Both files have the format of fstab(5).
Status CheckVolumeIsMounted(const std::string& path,
                            const std::string& configured_table_path = "/etc/fstab",
                            const std::string& mounted_table_path = "/proc/self/mounts");

}  // namespace tallydb::backup
