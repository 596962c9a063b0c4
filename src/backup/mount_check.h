#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace tallydb::backup {

// The files that declare mount points besides fstab(5).
struct MountDeclarations {
  std::vector<std::string> unit_directories = {
      "/etc/systemd/system",           "/run/systemd/system",     "/run/systemd/generator",
      "/usr/local/lib/systemd/system", "/usr/lib/systemd/system", "/lib/systemd/system"};
  std::string autofs_master_path = "/etc/auto.master";
};

// Fails if `path` is at or below a mount point that `configured_table_path` or `declarations` list
// and `mounted_table_path` does not. Both tables have the format of fstab(5).
Status CheckVolumeIsMounted(const std::string& path,
                            const std::string& configured_table_path = "/etc/fstab",
                            const std::string& mounted_table_path = "/proc/self/mounts",
                            const MountDeclarations& declarations = {});

}  // namespace tallydb::backup
