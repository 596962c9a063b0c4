#include "backup/mount_check.h"

#include <mntent.h>

#include <array>
#include <filesystem>
#include <memory>
#include <set>

namespace tallydb::backup {
namespace {

// The result ends with a slash.
std::string ResolveDirectoryPath(const std::string& path) {
  std::error_code error;
  const std::filesystem::path resolved = std::filesystem::weakly_canonical(path, error);
  return (error ? std::filesystem::path(path) : resolved) / "";
}

std::set<std::string> ListMountPoints(const std::string& table_path) {
  std::set<std::string> mount_points;
  const std::unique_ptr<FILE, decltype(&endmntent)> table(setmntent(table_path.c_str(), "re"),
                                                          endmntent);
  mntent entry{};
  std::array<char, 8192> buffer{};
  while (table && getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr) {
    if (entry.mnt_dir[0] == '/') mount_points.insert(std::filesystem::path(entry.mnt_dir) / "");
  }
  return mount_points;
}

}  // namespace

Status CheckVolumeIsMounted(const std::string& path, const std::string& configured_table_path,
                            const std::string& mounted_table_path) {
  const std::set<std::string> mounted_paths = ListMountPoints(mounted_table_path);
  for (const std::string& configured_path : ListMountPoints(configured_table_path)) {
    // A mounted volume is not accessed, because its server can hang.
    if (configured_path == "/" || mounted_paths.contains(configured_path)) continue;
    const std::string mount_point = ResolveDirectoryPath(configured_path);
    if (!mounted_paths.contains(mount_point) &&
        ResolveDirectoryPath(path).starts_with(mount_point)) {
      return MakeError(StatusCode::kUndefinedFile,
                       "cannot create repository \"{}\": {} of {} is not mounted", path,
                       mount_point, configured_table_path);
    }
  }
  return MakeOkStatus();
}

}  // namespace tallydb::backup
