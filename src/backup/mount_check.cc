#include "backup/mount_check.h"

#include <absl/strings/ascii.h>
#include <mntent.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <map>
#include <memory>
#include <set>
#include <sstream>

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

std::vector<std::string> ListFilesWithExtension(const std::string& directory,
                                                std::string_view extension) {
  std::vector<std::string> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().extension() == extension) paths.push_back(entry->path());
  }
  return paths;
}

// Each Add function adds to `sources` each mount point, with the path of the file that declares it.

void AddUnitMountPoints(const std::string& directory, std::map<std::string, std::string>& sources) {
  for (const std::string& path : ListFilesWithExtension(directory, ".mount")) {
    // Distributions install this unit also where it is disabled.
    if (path.ends_with("/lib/systemd/system/tmp.mount")) continue;
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      const size_t separator_index = line.find('=');
      std::string name = line.substr(0, separator_index);
      std::string value = line.substr(separator_index + 1);
      absl::StripAsciiWhitespace(&name);
      absl::StripAsciiWhitespace(&value);
      if (name == "Where" && value.starts_with('/'))
        sources.emplace(std::filesystem::path(value) / "", path);
    }
  }
}

// Returns the files of the autofs map `name`, which has the form [TYPE[,FORMAT]:]PATH.
std::vector<std::string> ListMapFiles(const std::filesystem::path& directory,
                                      const std::string& name) {
  const size_t separator_index = name.find(':');
  if (separator_index == std::string::npos) return {directory / name};
  const std::string type = name.substr(0, name.find_first_of(",:"));
  const std::string path = directory / name.substr(separator_index + 1);
  if (type == "dir") return ListFilesWithExtension(path, ".autofs");
  if (type == "file") return {path};
  return {};
}

// The key "/-" names a direct map, whose keys are mount points, and "+MAP" includes a map.
void AddAutofsMountPoints(const std::string& master_path,
                          std::map<std::string, std::string>& sources) {
  const std::filesystem::path directory = std::filesystem::path(master_path).parent_path();
  std::vector<std::string> map_paths = {master_path};
  for (size_t i = 0; i < map_paths.size(); ++i) {
    std::ifstream file(map_paths[i]);
    for (std::string line; std::getline(file, line);) {
      std::string key;
      std::string value;
      std::istringstream(line) >> key >> value;
      if (key == "/-" || key.starts_with('+')) {
        for (const std::string& path :
             ListMapFiles(directory, key == "/-" ? value : key.substr(1))) {
          if (std::ranges::count(map_paths, path) == 0) map_paths.push_back(path);
        }
      } else if (key.starts_with('/')) {
        sources.emplace(std::filesystem::path(key) / "", map_paths[i]);
      }
    }
  }
}

}  // namespace

Status CheckVolumeIsMounted(const std::string& path, const std::string& configured_table_path,
                            const std::string& mounted_table_path,
                            const MountDeclarations& declarations) {
  const std::set<std::string> mounted_paths = ListMountPoints(mounted_table_path);
  std::map<std::string, std::string> sources;
  for (const std::string& configured_path : ListMountPoints(configured_table_path))
    sources.emplace(configured_path, configured_table_path);
  for (const std::string& directory : declarations.unit_directories)
    AddUnitMountPoints(directory, sources);
  AddAutofsMountPoints(declarations.autofs_master_path, sources);
  for (const auto& [configured_path, source_path] : sources) {
    // A mounted volume is not accessed, because its server can hang.
    if (configured_path == "/" || mounted_paths.contains(configured_path)) continue;
    const std::string mount_point = ResolveDirectoryPath(configured_path);
    if (!mounted_paths.contains(mount_point) &&
        ResolveDirectoryPath(path).starts_with(mount_point)) {
      return MakeError(StatusCode::kUndefinedFile,
                       "cannot create repository \"{}\": {} of {} is not mounted", path,
                       mount_point, source_path);
    }
  }
  return MakeOkStatus();
}

}  // namespace tallydb::backup
