#pragma once

// Asks the other members where they archive. A backup records that too, but a member can get its
// first archive after the newest backup.

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "backup/archive_progress.h"
#include "replication/transport/transport.h"

namespace tallydb::backup {

// The request is empty. Only a node with an archive serves it.
inline constexpr std::string_view kIdentifyArchiveMethod = "identify_archive";

std::string EncodeArchiveIdentity(const ArchiveReference& archive);

// Thread-safe.
class ArchiveObserver : public std::enable_shared_from_this<ArchiveObserver> {
 public:
  // Does not wait for the response. Does nothing while a request to `member` is in progress.
  // With `can_run_version2`, also asks as release 0.2.0 expects, which reports only a path.
  void RequestIdentity(Transport& transport, const Member& member, LogIndex applied_index,
                       bool can_run_version2);
  // Keeps the observation with the highest index for each node.
  void AddObservation(const ObservedArchive& observation);
  std::vector<ObservedArchive> ListObservations(const std::vector<Member>& members) const;

 private:
  mutable std::mutex mutex_;
  std::set<NodeId> requested_ids_;
  std::map<NodeId, ObservedArchive> observations_;
};

}  // namespace tallydb::backup
