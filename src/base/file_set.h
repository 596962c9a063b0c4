#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "base/direct_reader.h"
#include "base/file_system.h"
#include "base/ids.h"

// The checksummed record of a set of immutable files. A directory listing proves nothing about
// such a set: a file can be missing, truncated or changed.
namespace tallydb {

// The name of the record inside a checkpoint, a seed or a backup.
inline constexpr std::string_view kFileSetRecordName = "FILES";

struct FileSetMember {
  std::string name;  // Relative to the directory of the set.
  uint64_t size_bytes = 0;
  // ComputeChecksum of the content. Unset only for a file that has checksums of its own.
  std::optional<uint64_t> checksum;

  bool operator==(const FileSetMember&) const = default;
};

struct FileSet {
  LogPosition position;  // What the files hold; the kind of set defines its meaning.
  std::vector<FileSetMember> members;

  bool operator==(const FileSet&) const = default;
};

// Durable on return.
Status WriteFileSet(FileSystem& file_system, const std::string& record_path, const FileSet& set);
// Returns nullopt if `record_path` does not exist. A damaged record is kDataCorrupted.
Result<std::optional<FileSet>> ReadFileSet(FileSystem& file_system, const std::string& record_path);

// Compares one file with its description, in steps that the caller can pace. A missing file or a
// difference is kDataCorrupted.
class FileVerifier {
 public:
  static constexpr size_t kBlockSizeBytes = 256 << 10;

  FileVerifier(FileSystem& file_system, const std::string& directory, const FileSetMember& member,
               OpenMode mode = OpenMode::kDirectReadOnly)
      : file_system_(file_system),
        path_(JoinPath(directory, member.name)),
        member_(member),
        mode_(mode) {}

  // Returns true once the whole file is verified. Without a checksum, only the size is compared.
  Result<bool> VerifyNextBlock(size_t block_size_bytes = kBlockSizeBytes);
  Status VerifyRemainingBlocks();

 private:
  Status OpenAndCheckSize();

  FileSystem& file_system_;
  const std::string path_;
  const FileSetMember member_;
  const OpenMode mode_;
  std::unique_ptr<File> file_;
  uint64_t offset_ = 0;
  DirectReader reader_;
  IncrementalChecksum checksum_;
};

}  // namespace tallydb
