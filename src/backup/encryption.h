#pragma once

#include <memory>
#include <string>

#include "base/file_system.h"

namespace tallydb::backup {

// The secret of an encrypted repository. Copies share it.
class RepositoryKey {
 public:
  // Without a key, files are not encrypted.
  RepositoryKey() = default;
  // The file has 64 hexadecimal digits. An empty `path` gives no key.
  static Result<RepositoryKey> Load(const std::string& path);
  // Returns the same key, with a file system that accepts no file of another group.
  RepositoryKey BindToGroup(const std::string& group_id) const;

  bool IsEmpty() const { return fingerprint_.empty(); }
  // Identifies the key without revealing it.
  const std::string& GetFingerprint() const { return fingerprint_; }
  std::string FormatFingerprint() const;
  // The POSIX file system, with each file encrypted, and authenticated together with its name.
  // Files are append-only, and a rename may only remove the suffix ".tmp" or ".partial".
  // Lives as long as any copy of the key.
  FileSystem& GetFileSystem() const { return file_system_ ? *file_system_ : GetPosixFileSystem(); }

 private:
  std::string secret_;
  std::string fingerprint_;
  std::shared_ptr<FileSystem> file_system_;
};

}  // namespace tallydb::backup
