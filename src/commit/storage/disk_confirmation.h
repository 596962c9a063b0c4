#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/file_system.h"

namespace tallydb {

// Returns bytes that a rename keeps, and that differ for a copy of the file at `path`.
using FileIdentityGetter = std::function<Result<std::string>(const std::string& path)>;
// The inode number and, if the file system has one, the creation time.
Result<std::string> GetPosixFileIdentity(const std::string& path);

inline constexpr std::string_view kOriginFileName = "origin";
inline constexpr std::string_view kConfirmationFileName = "confirmation";

// Detects a copy of a data directory, and passes the operator's confirmation to its node. Each of
// the two files holds its own identity, so it is invalid in a copy. A block-level snapshot keeps
// the identities, so only a CommitRecord detects it. Methods block on the disk.
class DiskConfirmation {
 public:
  DiskConfirmation(FileSystem& file_system, FileIdentityGetter get_file_identity,
                   std::string data_directory)
      : file_system_(file_system),
        get_file_identity_(std::move(get_file_identity)),
        data_directory_(std::move(data_directory)) {}

  // False before the first MarkAsOriginal.
  Result<bool> IsDirectoryCopy() const;
  Result<bool> HasOrigin() const;
  // Uses a new inode, so an earlier copy is also detected if it overwrites the files in place.
  Status MarkAsOriginal() const;

  // The operator asserts that the directory is not an older copy. Its node can be running.
  Status WriteConfirmation() const;
  // Removes the confirmation, which covers one process. If it was valid, returns true and has the
  // effect of MarkAsOriginal.
  Result<bool> ConsumeConfirmation() const;

 private:
  Status WriteOwnIdentity(std::string_view name) const;
  // Returns nullopt if the file does not exist.
  Result<std::optional<bool>> HoldsOwnIdentity(std::string_view name) const;

  FileSystem& file_system_;
  const FileIdentityGetter get_file_identity_;
  const std::string data_directory_;
};

}  // namespace tallydb
