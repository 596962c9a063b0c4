#pragma once

#include <algorithm>
#include <vector>

#include "backup/repository.h"

namespace tallydb::backup {

// Why a node adds no more entries to an archive.
enum class ArchiveEndReason : uint8_t {
  kNone = 0,
  kSettingChanged = 1,
  kNodeRemoved = 2,
  kGroupForced = 3,  // `force-new-group` has made the node a member of another group.
};

// What one node knows about an archive. Each node stores its own record there.
struct ArchiveProgress {
  // For kGroupForced: true if the entry at `index`, from `time`, follows `force-new-group`. Its
  // commit then shows that the old group has continued.
  bool IsAfterFork(LogIndex index, WallTime time) const {
    return index > std::max(archived_index, change_index) && time > fork_time;
  }

  LogIndex archived_index{};  // The archive has held this entry.
  // Every commit that was acknowledged before `confirmed_time` is at or before `confirmed_index`.
  LogIndex confirmed_index{};
  WallTime confirmed_time{};
  // If not zero, the node's entry at this index differs from the archive's.
  LogIndex diverged_index{};
  ArchiveEndReason end_reason = ArchiveEndReason::kNone;
  // For kSettingChanged and kGroupForced: where the node archives after `change_index`.
  ArchiveReference successor;
  LogIndex change_index{};
  Duration interval{};           // Between the node's rounds; zero before group format 5.
  WallTime fork_time{};          // For kGroupForced; zero up to release 0.4.0.
  NodeId node_id{};              // From the file's name; only ListArchiveProgress sets it.
  ArchiveReference own_archive;  // The node's path of this archive; empty up to release 0.2.0.
};

Status WriteArchiveProgress(const Repository& repository, NodeId node_id,
                            const ArchiveProgress& progress);
// Adds a successor file: a record with kSettingChanged, which says that `node_id` archives to
// `successor` from `change_index` at the latest. It needs no key, and outlasts a return of the
// node.
Status WriteArchiveSuccessor(const Repository& repository, NodeId node_id,
                             const ArchiveReference& successor, LogIndex change_index,
                             NodeId writer_id);
Result<ArchiveProgress> ReadArchiveProgress(const Repository& repository, NodeId node_id);
// Includes those of WriteArchiveSuccessor. Returns an error for each record that cannot be read.
Result<std::vector<Result<ArchiveProgress>>> ListArchiveProgress(const Repository& repository);

}  // namespace tallydb::backup
