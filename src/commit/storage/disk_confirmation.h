#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/file_system.h"
#include "base/ids.h"

namespace tallydb {

// Returns bytes that a rename keeps, and that differ for a copy of the file at `path`.
using FileIdentityGetter = std::function<Result<std::string>(const std::string& path)>;
// The inode number and, if the file system has one, the creation time.
Result<std::string> GetPosixFileIdentity(const std::string& path);

// Returns the path of the *commit record* for one group and data directory, in the user's XDG state
// directory, which it creates. Returns an empty string if the user has none.
std::string PrepareCommitRecordPath(std::string_view group_id, const std::string& data_directory);

inline constexpr std::string_view kOriginFileName = "origin";
inline constexpr std::string_view kConfirmationFileName = "confirmation";

// Detects a copy of a data directory, and passes the operator's confirmation to its node. Each of
// the two files holds its own identity, so it is invalid in a copy. A block-level snapshot keeps
// the identities, so an only voter also stores its commit index in a commit record outside the
// directory. A missing, damaged or outdated record shows nothing. Methods block on the disk.
class DiskConfirmation {
 public:
  DiskConfirmation(FileSystem& file_system, FileIdentityGetter get_file_identity,
                   std::string data_directory, std::string commit_record_path = "")
      : file_system_(file_system),
        get_file_identity_(std::move(get_file_identity)),
        data_directory_(std::move(data_directory)),
        commit_record_path_(std::move(commit_record_path)) {}

  // False before the first MarkAsOriginal, unless a commit record of `node_id` has followed one.
  Result<bool> IsDirectoryCopy(NodeId node_id) const;
  // Uses a new inode, so an earlier copy is also detected if it overwrites the files in place.
  Status MarkAsOriginal() const;

  // Requires a successful MarkAsOriginal, and a log that is durable up to `commit_index`.
  Status WriteCommitRecord(NodeId node_id, LogIndex commit_index) const;
  // A log of `node_id` that ends before the result is an older state.
  std::optional<LogIndex> ReadCommitRecord(NodeId node_id) const;

  // The operator asserts that the directory is not an older copy. Its node can be running.
  Status WriteConfirmation() const;
  // Removes the confirmation, which covers one process. If it was valid, returns true, has the
  // effect of MarkAsOriginal, and removes the commit record.
  Result<bool> ConsumeConfirmation() const;

 private:
  Status WriteOwnIdentity(std::string_view name) const;
  // Returns nullopt if the file does not exist.
  Result<std::optional<bool>> HoldsOwnIdentity(std::string_view name) const;

  FileSystem& file_system_;
  const FileIdentityGetter get_file_identity_;
  const std::string data_directory_;
  const std::string commit_record_path_;  // Empty if there is none.
};

}  // namespace tallydb
