#include "sql/catalog/identifier_allocator.h"

#include "engine/keyspace.h"

namespace tallydb::sql {
namespace {

constexpr ObjectId kObjectCounterId = 1;
constexpr ObjectId kKeyspaceCounterId = 2;
constexpr int64_t kFirstObjectId = ToInteger(kFirstUserKeyspace);

// A transaction holds this lock, in a mode that does not conflict with itself, for each identifier
// that it allocates. Prepared transactions store their locks, so the block size must never change.
uint32_t GetBlockLockId(ObjectId id) {
  constexpr uint32_t kIdentifierBlockSize = 1024;
  return kNameLockFlag | (id / kIdentifierBlockSize);
}

void VisitObjectIds(const CatalogObject& object, absl::FunctionRef<void(ObjectId)> visit) {
  visit(GetObjectId(object));
  if (const Sequence* sequence = std::get_if<Sequence>(&object)) visit(sequence->counter_id);
  if (const UserType* type = std::get_if<UserType>(&object)) {
    for (const EnumLabel& label : type->labels) visit(label.id);
    for (const CheckConstraint& check : type->checks) visit(check.id);
  }
  const Table* table = std::get_if<Table>(&object);
  if (table == nullptr) return;
  // The identifier of an index is the keyspace of its locks on deferrable keys.
  visit(ToInteger(table->keyspace));
  for (const Index* index : table->ListIndexes()) {
    visit(index->id);
    visit(ToInteger(index->keyspace));
  }
  for (const ObjectId id : table->ListConstraintIds()) visit(id);
  for (const Trigger& trigger : table->triggers) {
    visit(trigger.id);
    visit(trigger.constraint_id);
  }
  for (const Policy& policy : table->policies) visit(policy.id);
}

}  // namespace

Sequence MakeObjectCounter() {
  return {
      .name = "object identifiers", .counter_id = kObjectCounterId, .first_value = kFirstObjectId};
}

Result<ObjectId> IdentifierAllocator::AdvanceObjectCounter() {
  ASSIGN_OR_RETURN(const int64_t value,
                   counters_.AllocateValue(statement_.GetConnection(), MakeObjectCounter()));
  has_wrapped_around_ |= value > kMaximumObjectId;
  return static_cast<ObjectId>(kFirstObjectId +
                               (value - kFirstObjectId) % (kMaximumObjectId + 1 - kFirstObjectId));
}

Result<ObjectId> IdentifierAllocator::AllocateObjectId() {
  for (std::optional<uint32_t> skipped_lock_id;;) {
    ASSIGN_OR_RETURN(const ObjectId id, AdvanceObjectCounter());
    const uint32_t lock_id = GetBlockLockId(id);
    if (!has_wrapped_around_) {
      RETURN_IF_ERROR(statement_.LockTable(lock_id, TableLockMode::kRowExclusive));
    } else if (lock_id != reserved_block_lock_id_ && lock_id != skipped_lock_id) {
      ASSIGN_OR_RETURN(const bool is_reserved, TryReserveBlock(lock_id));
      if (!is_reserved) skipped_lock_id = lock_id;
    }
    if (lock_id != skipped_lock_id && !committed_ids_.contains(id) &&
        !catalog_.GetIdentifierPool().HasSessionId(id) && catalog_.TryAddAllocatedId(id))
      return id;
    RETURN_IF_ERROR(statement_.CheckInterrupts());
  }
}

Result<bool> IdentifierAllocator::TryReserveBlock(uint32_t block_lock_id) {
  const size_t initial_lock_count = statement_.GetTableLockCount();
  Status status =
      statement_.LockTable(block_lock_id, TableLockMode::kRowExclusive, WaitPolicy::kSkipLocked);
  const size_t reserved_lock_count = statement_.GetTableLockCount();
  // This mode also waits for the publication of the commits of earlier holders.
  if (status.IsOk())
    status = statement_.LockTable(block_lock_id, TableLockMode::kShare, WaitPolicy::kSkipLocked);
  if (!status.IsOk() && status.GetCode() != StatusCode::kLockNotAvailable) return status;
  statement_.ReleaseUnusedTableLocks(status.IsOk() ? reserved_lock_count : initial_lock_count);
  if (!status.IsOk()) return false;
  ASSIGN_OR_RETURN(const CatalogVersion latest, catalog_.ReadLatestVersion());
  reserved_block_lock_id_ = block_lock_id;
  committed_ids_.clear();
  for (const auto& [object_id, object] : latest.catalog->GetObjects()) {
    VisitObjectIds(*object, [&](ObjectId id) {
      if (GetBlockLockId(id) == block_lock_id) committed_ids_.insert(id);
    });
  }
  return true;
}

Result<KeyspaceId> IdentifierAllocator::AllocateKeyspace(ObjectId new_object_id) {
  if (new_object_id == kNoObjectId) {
    ASSIGN_OR_RETURN(new_object_id, AdvanceObjectCounter());
  }
  if (!has_wrapped_around_) return KeyspaceId{new_object_id};
  TransactionConnection& connection = statement_.GetConnection();
  std::optional<KeyspaceId> keyspace =
      catalog_.GetIdentifierPool().TakeUnusedKeyspace(connection.GetEpoch());
  if (!keyspace) {
    const Sequence counter{.name = "keyspaces",
                           .counter_id = kKeyspaceCounterId,
                           .first_value = kMaximumObjectId + 1,
                           .maximum_value = UINT32_MAX - 1};
    ASSIGN_OR_RETURN(const int64_t value, counters_.AllocateValue(connection, counter));
    keyspace = KeyspaceId{static_cast<uint32_t>(value)};
  }
  catalog_.AddReusableKeyspace(*keyspace);
  return *keyspace;
}

}  // namespace tallydb::sql
