#include "sql/publication/slot_commands.h"

#include <absl/random/random.h>

#include "sql/parser/parser.h"
#include "sql/publication/writer_barrier.h"

namespace tallydb::sql {
namespace {

// The sender of a consumer that has just disconnected needs a commit to release its slot.
constexpr Duration kReleaseTimeout = std::chrono::seconds(1);
constexpr Duration kRetryInterval = std::chrono::milliseconds(20);

uint64_t GenerateOwnerToken() { return absl::Uniform<uint64_t>(absl::BitGen()); }

Result<ReplicationSlot> ChangeInactiveSlot(ReplicationSlots& slots, StatementScope& statement,
                                           const SlotRequest& request, bool should_wait = false) {
  const MonotonicTime deadline =
      should_wait ? kNoDeadline : GetSystemMonotonicTime() + kReleaseTimeout;
  while (true) {
    Result<ReplicationSlot> slot = slots.ChangeSlot(request, statement);
    if (slot.GetStatus().GetCode() != StatusCode::kObjectInUse ||
        GetSystemMonotonicTime() >= deadline)
      return slot;
    RETURN_IF_ERROR(statement.Sleep(kRetryInterval));
  }
}

// Moves the new `slot` to this node's newest state, and returns that. Returns null if a table has
// been published since the creation's wait, and a prepared transaction has not listed its changes.
Result<std::shared_ptr<const ReadView>> StartNewSlot(ReplicationSlots& slots,
                                                     StatementScope& statement,
                                                     ReplicationSlot slot) {
  RETURN_IF_ERROR(statement.GetWaiter().CheckInterruptsNow());
  ASSIGN_OR_RETURN(auto view, statement.GetConnection().WaitForDependencies());
  ASSIGN_OR_RETURN(const ObjectId table_id, FindIncompletePreparedTable(*view));
  if (table_id != kNoObjectId) return std::shared_ptr<const ReadView>();
  slot.confirmed_lsn = GetEndLsn(view->applied_index);
  RETURN_IF_ERROR(slots.ChangeSlot({SlotOperation::kUpdate, slot}, statement).GetStatus());
  return view;
}

}  // namespace

Status CheckReplicationPrivilege(const Catalog& catalog, ObjectId role_id) {
  const Role* role = catalog.FindRole(role_id);
  if (role != nullptr && (role->is_superuser || role->can_replicate)) return {};
  return {StatusCode::kInsufficientPrivilege,
          "must be superuser or replication role to use logical replication"};
}

Result<std::shared_ptr<const ReadView>> CreateSlot(ReplicationSlots& slots,
                                                   StatementScope& statement, std::string_view name,
                                                   std::string_view plugin_name, bool is_temporary,
                                                   bool has_catalog_changes) {
  if (plugin_name != "pgoutput") {
    return MakeUnsupportedError(fmt::format("output plugin \"{}\"", plugin_name))
        .WithHint("Use pgoutput.");
  }
  TransactionConnection& connection = statement.GetConnection();
  if (connection.IsInTransaction() &&
      (connection.GetTransaction().HasWrites() || has_catalog_changes)) {
    return Status(
        StatusCode::kActiveSqlTransaction,
        "cannot create logical replication slot in transaction that has performed writes");
  }
  while (true) {
    ASSIGN_OR_RETURN(
        const ReplicationSlot slot,
        slots.ChangeSlot({SlotOperation::kCreate,
                          {.name = std::string(name),
                           .owner_token = GenerateOwnerToken(),
                           .session_token = is_temporary ? GenerateOwnerToken() | 1 : 0}},
                         statement));
    auto view = StartNewSlot(slots, statement, slot);
    if (view.IsOk() && *view != nullptr) return view;
    slots.DiscardNewSlot(slot);
    RETURN_IF_ERROR(view.GetStatus());
  }
}

Result<ReplicationSlot> AcquireSlot(ReplicationSlots& slots, StatementScope& statement,
                                    std::string_view name, int32_t process_id) {
  return ChangeInactiveSlot(slots, statement,
                            {SlotOperation::kAcquire,
                             {.name = std::string(name),
                              .owner_token = GenerateOwnerToken(),
                              .owner_process_id = static_cast<uint64_t>(process_id)}});
}

Status DropSlot(ReplicationSlots& slots, StatementScope& statement, std::string_view name,
                bool should_wait) {
  return ChangeInactiveSlot(slots, statement, {SlotOperation::kDrop, {std::string(name)}},
                            should_wait)
      .GetStatus();
}

Result<Lsn> AdvanceSlot(ReplicationSlots& slots, StatementScope& statement, std::string_view name,
                        Lsn lsn) {
  ASSIGN_OR_RETURN(const ReplicationSlot slot,
                   ChangeInactiveSlot(slots, statement,
                                      {SlotOperation::kAdvance,
                                       {.name = std::string(name), .confirmed_lsn = lsn}}));
  return slot.confirmed_lsn;
}

}  // namespace tallydb::sql
