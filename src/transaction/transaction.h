#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "commit/commit_service.h"
#include "engine/mutation.h"
#include "transaction/types.h"
#include "transaction/writes/change_list.h"

namespace tallydb {

struct ExportedSnapshot;
class LockedReads;
struct ReadWriteSet;
struct TransactionBuffers;
class TransactionConnection;
class WriteSet;

struct Savepoint {
  uint64_t write_count = 0;
  size_t row_lock_count = 0;
  size_t table_lock_count = 0;
  size_t dropped_keyspace_count = 0;
  size_t removal_count = 0;
  size_t reservation_count = 0;
  size_t locked_read_count = 0;
  ChangeList::Position change_position;
};

// The state of one open transaction. TransactionConnection begins and ends it, and a StatementScope
// reads and writes in it. Not thread-safe.
class Transaction {
 public:
  Transaction(TransactionConnection& connection, TransactionBuffers& buffers,
              IsolationLevel isolation_level);
  Transaction(const Transaction&) = delete;
  // Discards the writes and releases the locks that it still has. Does not suspend.
  ~Transaction();

  TransactionConnection& GetConnection() const { return connection_; }
  bool HasWrites() const;
  // Set by AssignTransactionId.
  std::optional<uint64_t> GetId() const { return id_; }
  IsolationLevel GetIsolationLevel() const { return isolation_level_; }
  // Fails with kActiveSqlTransaction once a statement has begun.
  Status SetIsolationLevel(IsolationLevel isolation_level);

  Result<Savepoint> CreateSavepoint();
  // Discards later writes and releases later locks, but keeps the reply barrier's dependencies. The
  // savepoint stays valid, and so do the statements that began before it.
  void RollbackToSavepoint(const Savepoint& savepoint);

  // Returns a name under which other transactions of this node can import `view` until this
  // transaction ends.
  Result<std::string> ExportSnapshot(std::shared_ptr<const ReadView> view);
  Status CheckCanImportSnapshot() const;
  // Requires CheckCanImportSnapshot, and a `view` of the connection's epoch.
  void ImportSnapshot(std::shared_ptr<const ReadView> view) {
    has_statement_ = true;
    snapshot_ = std::move(view);
  }

  // Exempts the later writes from maximum_transaction_size_bytes.
  void RemoveSizeLimit() { has_size_limit_ = false; }

  // No statement of the transaction has used an older catalog.
  LogIndex GetInitialCatalogVersion() const { return initial_catalog_version_; }
  // Requires GroupFormat::kVersion4.
  ChangeList& GetChangeList();
  // Null before the first GetChangeList.
  ChangeList* FindChangeList() const { return change_list_.get(); }
  // Declares that the change list lacks a write of the table. A rollback to a savepoint keeps this.
  void AddUnlistedWrite(uint32_t table_id) {
    if (!HasUnlistedWrite(table_id)) unlisted_table_ids_.push_back(table_id);
  }
  bool HasUnlistedWrite(uint32_t table_id) const {
    return std::ranges::find(unlisted_table_ids_, table_id) != unlisted_table_ids_.end();
  }

  // ---- For the transaction layer ----

  // Returns the snapshot of every statement, which the first call takes; null at READ COMMITTED.
  Result<std::shared_ptr<const ReadView>> BeginStatement();
  // Above READ COMMITTED, after BeginStatement.
  const ReadView& GetSnapshot() const { return *snapshot_; }
  // Null unless a statement has begun at SERIALIZABLE on a primary.
  ReadWriteSet* GetReadWriteSet() const { return read_write_set_.get(); }
  // Null until a serializable transaction on a primary has a savepoint.
  LockedReads* GetLockedReads() const { return read_write_set_ ? locked_reads_.get() : nullptr; }
  // For the commit. At every level it includes the dropped and the retired keyspaces, because no
  // later write would meet the serializable reads in them.
  const ReadWriteSet* GetValidatedReadWriteSet();
  LogIndex GetSnapshotIndex() const { return snapshot_ ? snapshot_->applied_index : LogIndex{}; }

  void SetId(std::optional<uint64_t> id) { id_ = id; }
  TransactionBuffers& GetBuffers() const { return buffers_; }
  WriteSet& GetWriteSet() const;
  Status AddWrite(const Mutation& mutation, bool is_limited);
  void AddPrivateKeyspace(KeyspaceId keyspace) { private_keyspaces_.insert(keyspace); }
  bool IsKeyPrivate(std::string_view key) const {
    return !private_keyspaces_.empty() && private_keyspaces_.contains(GetKeyspace(key));
  }
  void DropKeyspace(KeyspaceId keyspace);
  // Declares that writers stop maintaining `keyspace` at this commit. A rollback to a savepoint
  // does not undo it, which can only add serialization failures.
  void RetireKeyspace(KeyspaceId keyspace) { retired_keyspaces_.push_back(keyspace); }
  const std::vector<KeyspaceId>& GetDroppedKeyspaces() const { return dropped_keyspaces_; }
  bool HasCatalogWrites() const { return has_catalog_writes_; }

  // StatementScope describes these.
  Status MarkKeyAsReused(std::string_view key);
  bool HasReusedKeys() const { return reused_keys_ != nullptr; }
  Result<bool> IsKeyReused(std::string_view key) const;

  // Advances with each lock request, write, savepoint and rollback to one.
  uint64_t GetOperationNumber() const { return operation_number_; }
  uint64_t BeginOperation() { return ++operation_number_; }

 private:
  TransactionConnection& connection_;
  TransactionBuffers& buffers_;
  IsolationLevel isolation_level_;
  const LogIndex initial_catalog_version_;
  std::optional<uint64_t> id_;
  bool has_statement_ = false;
  bool has_catalog_writes_ = false;
  bool has_size_limit_ = true;
  uint64_t operation_number_ = 1;
  std::shared_ptr<const ReadView> snapshot_;
  std::unique_ptr<ReadWriteSet> read_write_set_;
  std::unique_ptr<LockedReads> locked_reads_;
  std::optional<LogIndex> validator_reader_index_;
  std::vector<KeyspaceId> dropped_keyspaces_;
  std::vector<KeyspaceId> retired_keyspaces_;
  std::set<KeyspaceId> private_keyspaces_;
  std::unique_ptr<WriteSet> reused_keys_;  // Used as a set of keys that can spill.
  std::unique_ptr<ChangeList> change_list_;
  absl::InlinedVector<uint32_t, 6> unlisted_table_ids_;
  std::vector<std::shared_ptr<const ExportedSnapshot>> exported_snapshots_;
};

}  // namespace tallydb
