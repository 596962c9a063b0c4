#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>
#include <string_view>
#include <tuple>

#include "base/check.h"
#include "base/file_system.h"

namespace tallydb {

// A new directory under $TMPDIR, which the destructor removes with its content.
class TemporaryDirectory {
 public:
  TemporaryDirectory() : path_(std::filesystem::temp_directory_path() / "tallydb-XXXXXX") {
    CHECK(mkdtemp(path_.data()) != nullptr, "cannot create {}", path_);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::ignore = GetPosixFileSystem().Remove(path_); }

  const std::string& GetPath() const { return path_; }
  std::string GetChildPath(std::string_view name) const { return JoinPath(path_, name); }

 private:
  std::string path_;
};

}  // namespace tallydb
