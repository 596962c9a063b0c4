#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "sql/publication/group_access.h"
#include "sql/publication/slot_rows.h"
#include "transaction/statement_scope.h"
#include "transaction/transaction_manager.h"

namespace tallydb::sql {

inline constexpr size_t kMaximumSlotCount = 100;

// The values are sent to peers.
enum class SlotOperation : uint8_t {
  kCreate = 1,   // First calls WaitForIncompletePrepares.
  kAcquire = 2,  // Fails with kObjectInUse for an active slot, as kAdvance and kDrop do.
  kUpdate = 3,   // By the owner: raises both positions, and renews or ends its lease.
  kAdvance = 4,
  kDrop = 5,
  kRenew = 6,  // Extends the life of a temporary slot, or the lease of the owner.
};

struct SlotRequest {
  SlotOperation operation = SlotOperation::kCreate;
  ReplicationSlot slot;  // The name, and the fields that the operation sets.
};

struct SlotResponse {
  ReplicationSlot slot;
  LogIndex commit_index{};
};

// Changes slots, each in a transaction of its own on the primary. Thread-safe.
class ReplicationSlots {
 public:
  // `group` is null in a database without a log, which has no slots.
  ReplicationSlots(TransactionManager& manager, GroupAccess* group)
      : manager_(manager), group_(group) {}

  GroupAccess& GetGroup() const { return *group_; }
  uint64_t GetHistoryId() const { return manager_.GetOptions().history_id; }

  // On any node. Returns after this node has published the change. The waits end with those of
  // `caller`.
  Result<ReplicationSlot> ChangeSlot(SlotRequest request, StatementScope& caller);
  // Drops a result of kCreate whose creation has failed later.
  void DiscardNewSlot(const ReplicationSlot& slot);
  // Call at the end of a session. A slot that this cannot drop expires.
  void DropTemporarySlots(TransactionConnection& connection);
  // Runs a request that a replica has forwarded. Blocks.
  Result<std::string> ServeRequest(std::string_view bytes);
  // Between these calls, RenewLocalLeases keeps the acquired `slot`, also while its sender waits.
  void AddSender(const ReplicationSlot& slot);
  void RemoveSender(uint64_t owner_token);
  bool HasSender(uint64_t owner_token);
  // Call periodically. Renews the temporary slots and the senders of this node. Blocks.
  void RenewLocalLeases();
  // Call periodically. On the primary, ends expired leases and temporary slots, invalidates the
  // slots that exceed the retention limits, and deletes the history rows and segments that no slot
  // needs. Blocks.
  Status RunMaintenance();

 private:
  class SlotTransaction;
  struct TemporarySlot {
    std::string name;
    std::weak_ptr<SharedConnection> connection;
  };

  Result<SlotResponse> SendRequest(const SlotRequest& request, StatementScope& caller);
  std::map<uint64_t, TemporarySlot> CopyTemporarySlots();
  void RenewLease(uint64_t token);
  bool IsLeaseValid(uint64_t token);
  Result<SlotResponse> ExecuteRequest(const SlotRequest& request, StatementScope& caller);
  Result<ReplicationSlot> ComputeNewSlot(const SlotRequest& request, const ReadView& view);
  bool HasLease(const ReplicationSlot& slot);
  // On the primary. Once in a process, invalidates every slot if the archive has another history.
  // Returns false while that comparison is pending.
  Result<bool> InvalidateAbandonedSlots();
  Status MaintainSlot(const ReplicationSlot& old_slot, LogIndex first_retained_index);
  Result<bool> DeleteUnusedHistory();

  TransactionManager& manager_;
  GroupAccess* const group_;
  // Written under the lock of the empty slot name.
  std::atomic<bool> has_checked_history_ = false;
  std::atomic<bool> is_archive_unavailable_ = false;
  std::mutex mutex_;
  std::map<uint64_t, MonotonicTime> lease_ends_;       // By owner token or session token.
  std::map<uint64_t, TemporarySlot> temporary_slots_;  // Of this node, by session token.
  std::map<uint64_t, ReplicationSlot> sender_slots_;   // Of this node, by owner token.
};

}  // namespace tallydb::sql
