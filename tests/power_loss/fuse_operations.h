#pragma once

#include <fuse_lowlevel.h>

#include <unordered_map>

#include "power_loss/fault_injector.h"
#include "power_loss/file_tree.h"

namespace tallydb::power_loss {

// The state of the mounted file system; the user data of its FUSE session.
struct Disk {
  struct KernelReference {
    InodePointer inode;
    uint64_t lookup_count = 0;
  };

  FileTree tree;
  FaultInjector faults;
  uint64_t free_size_bytes = uint64_t{1} << 40;  // Only reported; a rule injects ENOSPC.
  std::unordered_map<fuse_ino_t, KernelReference> references = {
      {FileTree::kRootNumber, {tree.GetRoot(), 1}}};
};

// The kernel caches no name, attribute or page, so a power cut needs no remount.
const fuse_lowlevel_ops& GetFuseOperations();

}  // namespace tallydb::power_loss
