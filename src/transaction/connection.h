#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "base/memory_account.h"
#include "base/prefetch_list.h"
#include "base/statement_admission.h"
#include "transaction/barrier/reply_barrier.h"
#include "transaction/generated_uuids.h"
#include "transaction/key_prefetcher.h"
#include "transaction/transaction.h"

namespace tallydb {

class ConnectionLocks;
struct TransactionNodeContext;
class SequencedPrefix;
class SharedConnection;
class TransactionManager;

// The state of one client connection, which runs one transaction after another. Methods that return
// a Status can suspend the calling fiber. Only Interrupt is thread-safe.
//
// Its first transaction on a primary binds it to that epoch. After the step-down every operation
// fails with kConnectionFailure, and the connection must be closed.
class TransactionConnection {
 public:
  TransactionConnection(TransactionManager& manager, ConnectionId connection_id);
  TransactionConnection(const TransactionConnection&) = delete;
  // Rolls back, and releases the session's advisory locks. Does not suspend.
  ~TransactionConnection();

  TransactionManager& GetManager() const { return manager_; }
  ReplyBarrier& GetReplyBarrier() { return reply_barrier_; }
  MemoryAccount& GetMemoryAccount() { return memory_account_; }
  StatementAdmission& GetStatementAdmission() { return statement_admission_; }

  bool IsOnPrimary() const { return primary_ != nullptr; }
  // As IsOnPrimary, but between transactions it first attaches to a primary as BeginTransaction
  // does. Call it before a client learns the role: after true, it never reads as a replica.
  bool TryAttachToPrimary();
  // Returns the primary's epoch, or 0 on a replica.
  Epoch GetEpoch() const;

  // ---- Transactions ----

  // Fails with kCannotConnectNow if the node is unavailable. Takes no snapshot.
  Status BeginTransaction(IsolationLevel isolation_level);
  bool IsInTransaction() const { return transaction_.has_value(); }
  // Requires IsInTransaction. The object is destroyed at the end of the transaction.
  Transaction& GetTransaction();
  // Returns once the transaction is sequenced and its locks are released; the reply barrier then
  // covers the commit. With DDL or a spilled write set, it returns after publication. In every case
  // the transaction has ended. An error means rollback, except kTransactionResolutionUnknown.
  // `sequenced_callback` is as in TransactionRecord, and does not run without writes.
  Status Commit(const StatementOptions& options = {},
                const std::function<void()>* sequenced_callback = nullptr);
  // Does nothing without a transaction. Does not suspend.
  void Rollback() { EndTransaction(); }

  // ---- The newest published state ----

  Result<std::shared_ptr<const ReadView>> GetPublishedView() const;
  Result<LogIndex> GetPublishedIndex() const;
  // Returns a value that changes whenever the published content of kCatalogKeyspace does.
  LogIndex GetLatestCatalogVersion() const;
  GroupFormat GetGroupFormat() const;
  // Returns an index that covers this connection's last commit, prepare or decision, or 0.
  LogIndex GetOwnCommitIndex() const { return last_commit_index_; }
  // Also covers the commit of every duplicate key that an insertion of this connection has found.
  LogIndex GetLastCommitIndex() const { return std::max(last_commit_index_, duplicate_key_index_); }
  // Call when an insertion finds its key. That tells a client that an earlier attempt committed.
  void RecordDuplicateKey();

  // ---- Other state of the session ----

  // Thread-safe. The next check for interrupts or the current wait fails once with `error`.
  void Interrupt(Status error);
  // Discards an interrupt that arrived while the connection was idle.
  void ClearInterrupt();

  // True if the transaction or the session holds a lock or a reservation.
  bool HoldsAnyLock() const;
  // True if the transaction holds a row lock that others were waiting for when it was granted.
  bool HoldsContendedLock() const;
  // Returns false if the session does not hold the lock.
  bool ReleaseSessionAdvisoryLock(std::string_view name, bool is_shared);
  void ReleaseSessionAdvisoryLocks();

  // Returns a positive 63-bit value that is never returned again in this replica group and that
  // increases on each connection.
  Result<uint64_t> GenerateUniqueId();
  // Call before anything else sees `uuid`, whose bits come from a cryptographic generator. Changes
  // some of them.
  void RegisterRandomUuid(std::span<char, GeneratedUuids::kUuidSizeBytes> uuid);
  // Returns true if `key`, which no entry after `write_bound` has written, contains a UUID that is
  // newer than that.
  bool IsKeyUnwritten(std::string_view key, LogIndex write_bound) const {
    return generated_uuids_.IsKeyNewerThan(key, transaction_count_,
                                           std::max(write_bound, GetLatestCatalogVersion()));
  }

  // ---- For the transaction layer ----

  DependentKeyPrefetcher& GetDependentKeyPrefetcher() { return dependent_key_prefetcher_; }
  TransactionNodeContext& GetNode() const { return node_; }
  const std::shared_ptr<SharedConnection>& GetShared() const { return shared_; }
  // GetPrimary and GetLocks require IsOnPrimary.
  PrimaryState& GetPrimary() const { return *primary_; }
  ConnectionLocks& GetLocks() const { return *locks_; }
  // Returns the open transaction if it has `number`, or nullptr.
  Transaction* FindTransaction(uint64_t number) {
    return transaction_ && transaction_count_ == number ? &*transaction_ : nullptr;
  }
  uint64_t GetTransactionNumber() const { return transaction_count_; }
  // Binds the connection to the current epoch if the node is the primary.
  Status AttachToPrimary();
  // Fails after the step-down.
  Status CheckUsable() const;
  // Also fails on a replica, with kReadOnlySqlTransaction.
  Status CheckWritable() const;
  // Returns a published state that includes every entry that this connection has observed.
  Result<std::shared_ptr<const ReadView>> WaitForDependencies();
  // Returns a prefix with those entries, which becomes a dependency. Returns null if they are
  // published, or if no prefix is available.
  std::shared_ptr<const SequencedPrefix> TryTakePrefix();
  // Returns the last index of the newest prefix that this connection has taken, or 0.
  LogIndex GetLastPrefixIndex() const { return last_prefix_index_; }
  // Call when a commit, prepare or decision of this connection has been sequenced at `index`.
  void RecordOwnEntry(LogIndex index);
  // Call once before each commit. Returns TransactionRecord::commit_interval.
  Duration MeasureCommitInterval();
  // Call when a client learns of a commit that the published state at `index` includes.
  void RecordEarlierCommit(LogIndex index) {
    last_commit_index_ = std::max(last_commit_index_, index);
  }

  void ListHotMemory(PrefetchList& list) const;

 private:
  void EndTransaction();

  TransactionManager& manager_;
  TransactionNodeContext& node_;
  const std::shared_ptr<SharedConnection> shared_;
  std::shared_ptr<PrimaryState> primary_;  // Never replaced.
  ReplyBarrier reply_barrier_;
  MemoryAccount memory_account_;
  StatementAdmission statement_admission_;
  std::unique_ptr<ConnectionLocks> locks_;       // Set with primary_.
  std::unique_ptr<TransactionBuffers> buffers_;  // Set with transaction_.
  std::optional<Transaction> transaction_;
  uint64_t transaction_count_ = 0;
  LogIndex last_commit_index_{};
  std::optional<MonotonicTime> last_commit_time_;
  LogIndex duplicate_key_index_{};
  LogIndex last_prefix_index_{};
  LogIndex observed_catalog_version_{};  // Of the newest snapshot on a primary.
  uint64_t next_unique_id_ = 0;
  uint64_t unique_id_end_ = 0;
  GeneratedUuids generated_uuids_;
  DependentKeyPrefetcher dependent_key_prefetcher_;
};

}  // namespace tallydb
