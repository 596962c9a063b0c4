#pragma once

// A repository holds the backups and the archived log of one replica group. README.md describes
// its files.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "backup/encryption.h"
#include "backup/entry_files.h"
#include "base/clock.h"
#include "base/ids.h"
#include "base/status.h"

namespace tallydb::backup {

// Equal fingerprints of two table files imply equal content, because the end of each file holds a
// random identifier.
struct FileFingerprint {
  uint64_t size_bytes = 0;
  uint64_t tail_checksum = 0;

  auto operator<=>(const FileFingerprint&) const = default;
};

// A path can name different directories on different machines, or at different times.
struct ArchiveReference {
  bool operator==(const ArchiveReference&) const = default;
  bool HasSamePathAndId(const ArchiveReference& other) const {
    return path == other.path && id == other.id;
  }

  std::string path;         // On the node that archives there.
  std::string id;           // Of the repository; empty if unknown.
  std::string fingerprint;  // See Repository::ReadFingerprint. No file of a repository stores it.
};

// What a backup records about one archive of a member.
struct MemberArchive {
  NodeId node_id{};
  bool is_voter = false;
  // If false, the member did not identify its archive. Only release 0.3.0 uses this field.
  bool is_known = false;
  ArchiveReference archive;
  // The archive is the repository that received the backup. A copy of that repository has the
  // archive too, so a reader must not open `archive.path`, which is the original.
  bool is_backup_repository = false;
};

// Where the group archived at the time of a backup.
struct BackupArchives {
  // These two describe the archive of the backup's node. The id is empty if unknown.
  std::string node_archive_id;
  LogIndex minimum_end_index{};
  // The group's registry (backup_registry.h) has had this backup under the repository's id.
  bool is_registered = false;
  // `members` has every archive that archive_registry.h had after that registration.
  bool is_complete = false;
  std::vector<MemberArchive> members;
};

// A node, and the generation of its data directory; see commit/storage/commit_record.h.
struct NodeGeneration {
  bool Precedes(const NodeGeneration& other) const {
    return node_id != NodeId{} && node_id == other.node_id && generation < other.generation;
  }

  NodeId node_id{};  // Zero if the generation is unknown.
  uint64_t generation = 0;
};

struct BackupDescription {
  LogIndex checkpoint_index{};  // The engine holds every entry up to it, and parts of later ones.
  LogPosition end_position;     // The first state that this backup can restore.
  WallTime end_time{};          // Of the entry at end_position.
  std::map<std::string, FileFingerprint> engine_files;
  GroupFormat group_format = GroupFormat::kVersion1;
  // These are stored from format version 2 on.
  EntryChecksum end_checksum = kUnknownChecksum;
  std::string separate_archive_path;  // Empty unless the group archives to another repository.
  BackupArchives archives;            // Empty for a backup of release 0.2.0 or earlier.
  NodeGeneration source;              // Stored from format version 5 on.
};

// The directory of one backup.
struct BackupDirectory {
  std::string GetEnginePath() const { return JoinPath(path, "engine"); }
  // The entries after the checkpoint, up to the end position.
  std::string GetLogPath() const { return JoinPath(path, "log"); }
  EntryFiles GetEntryFiles() const { return {key.GetFileSystem(), GetLogPath()}; }
  // From the name of a complete backup.
  LogIndex GetEndIndex() const;
  Status WriteDescription(const BackupDescription& description) const;
  Result<BackupDescription> ReadDescription() const;
  // Replaces BackupDescription::archives.
  Status WriteArchives(const BackupArchives& archives) const;

  std::string path;
  RepositoryKey key;
};

class Repository {
 public:
  // With `can_create`, creates the repository if `path` holds none. Refuses that of another group.
  static Result<Repository> OpenForGroup(const std::string& path, const std::string& group_id,
                                         const RepositoryKey& key, bool can_create);
  // Refuses any `key` but the one with which the repository was created.
  static Result<Repository> OpenExisting(const std::string& path, const RepositoryKey& key);
  // Gives access only to the names of files, and to the files that are never encrypted.
  static Result<Repository> OpenWithoutKey(const std::string& path);

  const std::string& GetPath() const { return path_; }
  const std::string& GetGroupId() const { return group_id_; }
  const RepositoryKey& GetKey() const { return key_; }
  // Returns the random id, which a copy shares. It is empty if only release 0.2.0 or an earlier one
  // has written to the repository.
  Result<std::string> ReadId() const;
  Result<std::string> ReadOrCreateId() const;
  // Returns a value that a rename, another mount or another owner of the directory keeps, and that
  // a copy of its files does not. `is_node` shows that the nodes can read this process's files.
  Result<std::string> ReadFingerprint(bool is_node = false) const;
  bool IsSameDirectory(const Repository& other) const;
  // A temporary file that shows whether a node uses this directory or a copy of it.
  std::string GetProbePath(uint64_t probe_id) const;
  Status CheckGroupId(const std::string& group_id) const;
  std::string GetArchivePath() const { return JoinPath(path_, "archive"); }
  EntryFiles GetArchive() const { return {key_.GetFileSystem(), GetArchivePath()}; }
  std::string GetBackupsPath() const { return JoinPath(path_, "backups"); }
  // Returns an unused directory that sorts after every backup up to `end_index`.
  Result<BackupDirectory> ChooseBackupDirectory(LogIndex end_index) const;
  // Returns the complete backups, oldest first.
  Result<std::vector<BackupDirectory>> ListBackups() const;

 private:
  Repository(std::string path, std::string group_id, RepositoryKey key)
      : path_(std::move(path)), group_id_(std::move(group_id)), key_(std::move(key)) {}

  std::string path_;
  std::string group_id_;
  RepositoryKey key_;
};

// Returns an absolute path without dots or a final slash.
std::string NormalizeArchivePath(const std::string& path);

Status MakeNoBackupError(const Repository& repository);
// The error for an entry that a restore needs from the archive.
Status MakeMissingEntryError(LogIndex index);

}  // namespace tallydb::backup
