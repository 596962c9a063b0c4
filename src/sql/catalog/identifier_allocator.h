#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>

#include "sql/catalog/sequence_allocator.h"
#include "sql/catalog/transaction_catalog.h"

namespace tallydb::sql {

// The counter of object identifiers. Its values continue beyond kMaximumObjectId, where releases
// 0.1.0 and 0.2.0 refuse to allocate.
Sequence MakeObjectCounter();

// Allocates object identifiers and keyspaces for one statement in one transaction.
//
// Identifiers wrap around after kMaximumObjectId, and then skip those that are in use. The engine
// hides a dropped keyspace permanently, so keyspaces then come from a counter of their own, which
// starts above kMaximumObjectId.
class IdentifierAllocator {
 public:
  IdentifierAllocator(StatementScope& statement, TransactionCatalog& catalog,
                      SequenceAllocator& counters)
      : statement_(statement), catalog_(catalog), counters_(counters) {}

  Result<ObjectId> AllocateObjectId();
  // `new_object_id` is kNoObjectId, or that of the table or index that this statement creates.
  Result<KeyspaceId> AllocateKeyspace(ObjectId new_object_id);
  // True if an identifier from this allocator can have belonged to an earlier object.
  bool HasWrappedAround() const { return has_wrapped_around_; }

 private:
  Result<ObjectId> AdvanceObjectCounter();
  // Returns false if another open or prepared transaction has an identifier of the block.
  Result<bool> TryReserveBlock(uint32_t block_lock_id);

  StatementScope& statement_;
  TransactionCatalog& catalog_;
  SequenceAllocator& counters_;
  bool has_wrapped_around_ = false;
  std::optional<uint32_t> reserved_block_lock_id_;
  absl::flat_hash_set<ObjectId> committed_ids_;  // Those of the reserved block.
};

}  // namespace tallydb::sql
