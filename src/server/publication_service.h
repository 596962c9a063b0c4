#pragma once

#include <atomic>

#include "backup/log_archiver.h"
#include "base/executor.h"
#include "commit/commit_node.h"
#include "replication/transport/transport.h"
#include "sql/publication/replication_slots.h"

namespace tallydb {

// Gives the senders of logical replication the log of any member, and the slots of the primary.
class PublicationGroupAccess final : public sql::GroupAccess {
 public:
  // `retention_size_bytes` is CommitOptions::log_retention_size_bytes.
  PublicationGroupAccess(Transport& transport, CommitNode& node, uint64_t retention_size_bytes,
                         const std::optional<backup::LogArchiver>& archiver)
      : transport_(transport),
        node_(node),
        retention_size_bytes_(retention_size_bytes),
        archiver_(archiver) {}

  Result<std::vector<LogEntry>> ReadEntries(LogIndex first_index) override;
  LogIndex GetFirstLocalIndex() override { return node_.GetStatus().first_log_index; }
  uint64_t GetSegmentLimitBytes() override;
  sql::HistoryCheck CheckArchivedHistory() override;
  Result<std::string> ForwardSlotRequest(const std::string& request, bool can_wait) override;

 private:
  Transport& transport_;
  CommitNode& node_;
  const uint64_t retention_size_bytes_;
  const std::optional<backup::LogArchiver>& archiver_;
  std::atomic<NodeId> last_source_id_{};  // The member that has last had an entry for this node.
  // Set by the first CheckArchivedHistory. That entry is newer than the start of the process.
  LogIndex compared_index_{};
  MonotonicTime comparison_deadline_ = kNoDeadline;
};

// Fails if the member `node_id` answers, and no other member that answers has the log of a valid
// slot. A seed does not copy that log. Blocks.
Status CheckSlotsSurviveRemoval(Transport& transport, CommitNode& node,
                                const TransactionManager& manager, NodeId node_id);

// Serves forwarded slot requests and runs the maintenance of slots, until it is destroyed.
class SlotService {
 public:
  SlotService(Transport& transport, sql::ReplicationSlots& slots);
  SlotService(const SlotService&) = delete;
  ~SlotService();

 private:
  Transport& transport_;
  std::vector<std::unique_ptr<Executor>> executors_;
};

}  // namespace tallydb
