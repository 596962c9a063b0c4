#pragma once

#include <deque>
#include <stop_token>

#include "base/interrupt_scope.h"
#include "sql/analyzer/scope.h"
#include "sql/ddl/schema_editor.h"
#include "sql/session/null_connection.h"
#include "sql/session/statement_runner.h"
#include "sql/subscription/subscription_rows.h"

namespace tallydb::sql {

// A session of the owner of a subscription, without a client, whose transactions write for one
// revision of it. The session belongs to the thread that opened it, and blocks it.
class ApplySession final : private InterruptSource {
 public:
  // `subscription` must outlive the session. `stop_token` interrupts it.
  static Result<std::unique_ptr<ApplySession>> Open(NodeState& node,
                                                    const Subscription& subscription,
                                                    const std::stop_token& stop_token);
  ApplySession(NodeState& node, const Catalog& catalog, const Role& role,
               const SessionSettings::ValuesPointer& settings, const Subscription& subscription,
               const std::stop_token& stop_token);
  ~ApplySession();

  const Subscription& GetSubscription() const { return subscription_; }
  const std::stop_token& GetStopToken() const { return stop_token_; }
  SessionContext& GetContext() { return context_; }
  StatementScope& GetStatement() { return statement_.GetScope(); }
  const std::shared_ptr<const Catalog>& GetCatalog() const { return catalog_; }
  uint64_t GetTransactionNumber() const { return transaction_number_; }
  bool IsInTransaction() const { return statement_.HasBegun(); }
  Status CheckNotStopped();

  // Does nothing in a transaction. The transaction has no size limit.
  Status BeginTransaction();
  // Requires a transaction, whose earlier writes the new statement sees. Can change GetCatalog.
  Status BeginStatement();
  // Until the end of the transaction, a longer wait for a lock fails with kLockNotAvailable.
  Status LimitLockWaits(std::chrono::milliseconds timeout);
  // Fails with kInsufficientPrivilege unless the owner of the subscription is a superuser.
  Status CheckSubscriptionOwner() const;
  // Makes the next Commit wait for its publication, until which the node keeps copies of the row.
  void RecordLargeRow() { has_large_row_ = true; }
  // A compiled table keeps several buffers of the size of its largest row, for each partition.
  void RecordBufferedRow(size_t size_bytes) {
    if (size_bytes >= kWideRowSizeBytes) wide_row_total_bytes_ += size_bytes;
  }
  // If this returns true, call DiscardCompiledTable for every table of the session.
  bool TakeDiscardRequest() {
    if (wide_row_total_bytes_ < kMaximumWideRowTotalBytes) return false;
    wide_row_total_bytes_ = 0;
    return true;
  }
  // Must precede the lock of any other row of the subscription, and each commit. Fails unless the
  // revision is unchanged and the stored position is `expected_lsn`.
  Result<SubscriptionProgress> LockProgress(std::optional<Lsn> expected_lsn, RowLockMode mode);
  // Waits only until few commits are unpublished. `lsn` is the stored position afterwards.
  Status Commit(Lsn lsn);
  // Returns the `lsn` of the last published commit, or 0.
  Result<Lsn> GetPublishedLsn();

  // Can change GetCatalog.
  Status LockTable(ObjectId table_id, TableLockMode mode);
  // Both can change GetCatalog in place, so DiscardCompiledTable must precede them.
  Status EditSchema(absl::FunctionRef<Status(SchemaEditor&)> edit);
  Status TruncateTables(std::span<const ObjectId> table_ids, bool restarts_identity);
  // Everything that the definition of `table` can execute must run in such an `action`.
  Status RunAsOwner(const Table& table, absl::FunctionRef<Status()> action);
  // Fails if the table has been dropped.
  Result<const Table*> GetTable(ObjectId table_id) const;

 private:
  static constexpr size_t kWideRowSizeBytes = 4 << 10;
  static constexpr size_t kMaximumWideRowTotalBytes = 4 << 20;

  Status PollInterrupts() override { return GetStatement().GetWaiter().PollInterrupts(); }
  void InterruptStatement();
  void AdoptRefreshedCatalog();

  const Subscription& subscription_;
  const std::stop_token stop_token_;
  NullConnection connection_;
  SessionContext context_;
  StatementRunner runner_{context_};
  ScopedStatement statement_{context_};
  const std::stop_callback<std::function<void()>> stop_callback_;
  const ScopedValue<InterruptSource*> interrupt_source_{fiber_interrupt_state.source, this};
  std::shared_ptr<const Catalog> catalog_;
  std::shared_ptr<const Catalog> committed_catalog_;  // The version that catalog_ is based on.
  uint64_t transaction_number_ = 0;
  bool has_large_row_ = false;
  size_t wide_row_total_bytes_ = 0;  // Since the last request to discard.
  bool has_locked_progress_ = false;
  bool has_truncated_ = false;  // In the open transaction.
  std::deque<std::pair<LogIndex, Lsn>> unpublished_commits_;
  Lsn published_lsn_ = 0;
};

}  // namespace tallydb::sql
