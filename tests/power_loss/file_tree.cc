#include "power_loss/file_tree.h"

#include <algorithm>
#include <ctime>
#include <set>

namespace tallydb::power_loss {
namespace {

void SetEntry(DirectoryEntries& entries, const EntryChange& change) {
  if (change.target) {
    entries[change.name] = change.target;
  } else {
    entries.erase(change.name);
  }
}

void UpdatePaths(const Inode& directory, const std::string& name, Inode& inode) {
  inode.path = directory.path.empty() ? name : directory.path + "/" + name;
  for (const auto& [child_name, child] : inode.entries) UpdatePaths(inode, child_name, *child);
}

void RestoreDurableState(Inode& directory, SurvivalPolicy& policy, std::set<Inode*>& visited) {
  directory.entries = directory.durable_entries;
  for (const auto& [name, inode] : directory.entries) {
    if (visited.insert(inode.get()).second) {
      inode->link_count = 0;
      inode->data.CutPower(policy);
      RestoreDurableState(*inode, policy, visited);
    }
    ++inode->link_count;
  }
}

void CollectDurableDirectories(const Inode& inode, std::set<const Inode*>& directories) {
  if (!inode.IsDirectory() || !directories.insert(&inode).second) return;
  for (const auto& [name, child] : inode.durable_entries)
    CollectDurableDirectories(*child, directories);
}

}  // namespace

InodePointer FileTree::CreateInode(mode_t mode) {
  auto inode = std::make_shared<Inode>(Inode{.number = next_inode_number_++, .mode = mode});
  clock_gettime(CLOCK_REALTIME, &inode->modification_time);
  return inode;
}

void FileTree::ChangeEntries(std::vector<EntryChange> changes) {
  for (const EntryChange& change : changes) {
    DirectoryEntries& entries = change.directory->entries;
    if (const auto entry = entries.find(change.name); entry != entries.end()) {
      --entry->second->link_count;
    }
    SetEntry(entries, change);
    if (!change.target) continue;
    ++change.target->link_count;
    UpdatePaths(*change.directory, change.name, *change.target);
  }
  unsynced_operations_.push_back(std::move(changes));
}

void FileTree::SyncDirectory(const Inode& directory) {
  std::vector<bool> is_selected;
  is_selected.reserve(unsynced_operations_.size());
  for (const std::vector<EntryChange>& changes : unsynced_operations_) {
    is_selected.push_back(std::ranges::any_of(
        changes, [&](const EntryChange& change) { return change.directory.get() == &directory; }));
  }
  PersistOperations(is_selected);
  DiscardUnreachableOperations();
}

void FileTree::DiscardUnreachableOperations() {
  std::set<const Inode*> reachable;
  CollectDurableDirectories(*root_, reachable);
  for (const std::vector<EntryChange>& changes : unsynced_operations_) {
    for (const EntryChange& change : changes) {
      if (change.target) CollectDurableDirectories(*change.target, reachable);
    }
  }
  std::erase_if(unsynced_operations_, [&](const std::vector<EntryChange>& changes) {
    return std::ranges::none_of(changes, [&](const EntryChange& change) {
      return reachable.contains(change.directory.get());
    });
  });
}

void FileTree::CutPower(SurvivalPolicy& policy) {
  PersistOperations(policy.ChooseSurvivors(unsynced_operations_.size()));
  unsynced_operations_.clear();
  std::set<Inode*> visited;
  RestoreDurableState(*root_, policy, visited);
  for (const auto& [name, inode] : root_->entries) UpdatePaths(*root_, name, *inode);
}

void FileTree::PersistOperations(const std::vector<bool>& is_selected) {
  // From the newest operation to the oldest, so that the newest persisted change of a name wins.
  std::set<std::pair<uint64_t, std::string>> persisted_names;
  for (size_t index = unsynced_operations_.size(); index-- > 0;) {
    std::vector<EntryChange>& changes = unsynced_operations_[index];
    if (!is_selected[index] && std::ranges::none_of(changes, [&](const EntryChange& change) {
          return persisted_names.contains({change.directory->number, change.name});
        })) {
      continue;
    }
    for (const EntryChange& change : changes) {
      if (persisted_names.emplace(change.directory->number, change.name).second) {
        SetEntry(change.directory->durable_entries, change);
      }
    }
    changes.clear();
  }
  std::erase_if(unsynced_operations_, [](const auto& changes) { return changes.empty(); });
}

}  // namespace tallydb::power_loss
