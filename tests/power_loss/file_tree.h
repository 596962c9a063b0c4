#pragma once

#include <sys/stat.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "power_loss/file_data.h"

namespace tallydb::power_loss {

struct Inode;
using InodePointer = std::shared_ptr<Inode>;
using DirectoryEntries = std::map<std::string, InodePointer>;

struct Inode {
  uint64_t number = 0;
  mode_t mode = 0;
  nlink_t link_count = 0;
  timespec modification_time{};
  std::string path;  // From the root, without a leading slash; the latest name of a hard link.
  FileData data;
  // Reads of this byte range fail until the next write, as with bad sectors.
  uint64_t unreadable_begin = 0;
  uint64_t unreadable_end = 0;
  DirectoryEntries entries;
  DirectoryEntries durable_entries;

  bool IsDirectory() const { return S_ISDIR(mode); }
};

// Sets `name` in `directory` to `target`, or removes it if `target` is null.
struct EntryChange {
  InodePointer directory;
  std::string name;
  InodePointer target;
};

// A directory tree with the weakest durability that POSIX allows: a name is durable only after a
// sync of its directory, and a sync of a file does not persist its name.
class FileTree {
 public:
  static constexpr uint64_t kRootNumber = 1;

  FileTree() : root_(CreateInode(S_IFDIR | S_IRWXU)) { root_->link_count = 1; }

  const InodePointer& GetRoot() const { return root_; }
  InodePointer CreateInode(mode_t mode);

  // Applies `changes` as one operation, which a cut keeps or undoes entirely.
  void ChangeEntries(std::vector<EntryChange> changes);
  void SyncDirectory(const Inode& directory);
  // Operations on one name survive in order; operations on different names are independent.
  void CutPower(SurvivalPolicy& policy);

 private:
  // Persists the selected unsynced operations, and the earlier ones on the same names.
  void PersistOperations(const std::vector<bool>& is_selected);
  // Frees the files of the directories that no cut can bring back.
  void DiscardUnreachableOperations();

  uint64_t next_inode_number_ = kRootNumber;
  const InodePointer root_;
  std::vector<std::vector<EntryChange>> unsynced_operations_;
};

}  // namespace tallydb::power_loss
