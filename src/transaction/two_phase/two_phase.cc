#include "transaction/two_phase/two_phase.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "transaction/engine_reads.h"
#include "transaction/locks/connection_locks.h"
#include "transaction/node_context.h"
#include "transaction/two_phase/gid_lock.h"
#include "transaction/writes/commit_sequence.h"

namespace tallydb {
namespace {

constexpr size_t kLockRowSizeBytes = 128 << 10;

Status CheckGidSize(std::string_view gid) {
  if (gid.size() <= kMaximumGidSizeBytes) return {};
  return MakeError(StatusCode::kInvalidParameterValue,
                   "transaction identifier \"{}\" is too long: the limit is {} bytes", gid,
                   kMaximumGidSizeBytes);
}

Result<std::optional<OutcomeInfo>> ReadNewestOutcome(PrimaryState& primary, std::string_view gid,
                                                     std::string_view role) {
  ASSIGN_OR_RETURN(const auto view, primary.GetReadView());
  std::string value;
  for (const std::string& key : {MakeKey(kOutcomeKeyspace, gid), MakeRoleOutcomeKey(gid, role)}) {
    ASSIGN_OR_RETURN(const bool is_present, ReadEngineRow(*view->snapshot, key, value));
    if (!is_present) continue;
    ASSIGN_OR_RETURN(OutcomeInfo outcome, DecodeOutcomeRow(key, value));
    return std::optional(std::move(outcome));
  }
  return std::optional<OutcomeInfo>();
}

Status CheckMayDecide(const DecisionRequest& request, std::string_view owner) {
  if (request.is_administrator || owner.empty() || owner == request.user) return {};
  return MakeError(StatusCode::kInsufficientPrivilege,
                   "permission denied to finish prepared transaction")
      .WithHint("Only its owner or an administrator can decide it.");
}

// Commits the compact locks of the transaction as rows that its prepare record then refers to.
Status StoreCompactLocks(PrimaryState& primary, const LockOwner& owner,
                         PreparedTransaction& transaction) {
  std::string row;
  const auto store_row = [&]() -> Status {
    std::string mutation_list;
    AppendMutation(
        mutation_list,
        {MutationType::kPut, MakeLockRowKey(transaction.slot, transaction.record.lock_row_count++),
         std::exchange(row, {})});
    ASSIGN_OR_RETURN(const LogIndex index, primary.Sequence({.mutation_list = mutation_list}));
    return primary.WaitForPublication(index);
  };
  RETURN_IF_ERROR(primary.rows.ExportCompactLocks(owner, [&](std::span<const uint64_t> locks) {
    for (const uint64_t lock : locks) AppendBigEndian(row, lock);
    return row.size() >= kLockRowSizeBytes ? store_row() : Status();
  }));
  return row.empty() ? Status() : store_row();
}

Result<LogIndex> SequencePrepare(TransactionConnection& connection, StatementWaiter& waiter,
                                 PreparedTransaction& transaction) {
  Transaction& open_transaction = connection.GetTransaction();
  const StagedWrites& staged_writes = open_transaction.GetBuffers().staged_writes;
  const ReadWriteSet* read_write_set = open_transaction.GetValidatedReadWriteSet();
  const LockOwner& owner = connection.GetLocks().GetOwner();
  PrimaryState& primary = connection.GetPrimary();
  PrepareRecord& record = transaction.record;
  RETURN_IF_ERROR(StageWrites(open_transaction, waiter, /*is_prepare=*/true));
  record.format = primary.commit_service.GetGroupFormat();
  record.removals = owner.removals;
  for (const HeldReservation& held : owner.reservations)
    record.reservations.emplace_back(held.key, held.reservation);
  record.mutation_list = staged_writes.mutation_list;
  record.change_list = staged_writes.change_list;
  record.large_write_id = staged_writes.large_write_id;
  record.table_locks.assign(owner.table_locks.begin(), owner.table_locks.end());
  if (read_write_set && !read_write_set->writes.IsEmpty()) record.read_write_set = *read_write_set;
  // The estimate omits the sizes of the locked rows, which the row cache retains.
  if (connection.GetMemoryAccount().IsCharged()) RETURN_IF_ERROR(waiter.AdmitRetainedObject(0));
  const size_t size_bytes = EstimatePrepareSizeBytes(record, owner);
  RETURN_IF_ERROR(primary.prepare_memory.Reserve(
      size_bytes, connection.GetNode().options.prepare_memory_size_bytes));
  transaction.memory_size_bytes = size_bytes;
  record.row_locks = primary.rows.ExportLocks(owner);
  if (owner.compacted_lock_count > 0) {
    primary.rows.ExportCompactAdvisoryLocks(owner, record.row_locks);
    RETURN_IF_ERROR(StoreCompactLocks(primary, owner, transaction));
  }

  std::string mutation_list;
  AppendMutation(mutation_list, {MutationType::kPut, MakePrepareKey(transaction.slot),
                                 EncodePrepareRecord(record)});
  record.row_locks = {};
  record.removals = {};
  record.reservations = decltype(record.reservations)();
  const auto sequence = [&] {
    return primary.Sequence(
        {RecordType::kPrepare, record.info.gid, mutation_list, record.large_write_id});
  };
  if (!record.read_write_set) return sequence();
  return RecordSerializationFailure(
      connection, primary.validator.SequencePrepare(*record.read_write_set,
                                                    open_transaction.GetSnapshotIndex(), sequence));
}

void AppendOutcome(const TransactionConnection& connection, std::string_view key, Decision decision,
                   std::string_view owner, std::string& mutation_list) {
  PrimaryState& primary = connection.GetPrimary();
  const std::optional<GroupUptime> uptime = primary.ReadUptime();
  const GroupFormat format = primary.commit_service.GetGroupFormat();
  const bool is_indexed = uptime && format >= GroupFormat::kVersion4;
  const WallTime decided_at = connection.GetNode().clock.GetWallTime();
  AppendMutation(mutation_list,
                 {MutationType::kPut, key,
                  EncodeOutcomeValue(decision, decided_at, uptime, owner, is_indexed)});
  if (!is_indexed) return;
  const WallTime indexed_time = format >= GroupFormat::kVersion5 ? decided_at : WallTime();
  AppendMutation(mutation_list, {MutationType::kPut, MakeOutcomeExpiryKey(key, *uptime),
                                 EncodeOutcomeValue(decision, indexed_time, uptime)});
}

Result<LogIndex> SequenceDecision(TransactionConnection& connection,
                                  const PreparedTransaction& transaction,
                                  const DecisionRequest& request) {
  PrimaryState& primary = connection.GetPrimary();
  const PrepareRecord& record = transaction.record;
  const bool is_commit = request.decision == Decision::kCommit;
  std::string mutation_list;
  mutation_list.reserve((is_commit ? record.mutation_list.size() : 0) + request.gid.size() + 64);
  if (is_commit) mutation_list = record.mutation_list;
  std::string change_list = is_commit ? record.change_list : std::string();
  AppendMutation(mutation_list, {MutationType::kDelete, MakePrepareKey(transaction.slot)});
  for (uint32_t row_index = 0; row_index < record.lock_row_count; ++row_index) {
    AppendMutation(mutation_list,
                   {MutationType::kDelete, MakeLockRowKey(transaction.slot, row_index)});
  }
  AppendOutcome(connection, MakeKey(kOutcomeKeyspace, request.gid), request.decision,
                record.info.owner, mutation_list);
  const auto sequence = [&] {
    return primary.Sequence(
        {is_commit ? RecordType::kCommitPrepared : RecordType::kRollbackPrepared, request.gid,
         mutation_list, record.large_write_id, /*sequenced_callback=*/nullptr, change_list,
         GetSegmentChangeCount(change_list)},
        &transaction.owner->removals);
  };
  const auto validate_and_sequence = [&] {
    return record.read_write_set
               ? primary.validator.SequenceDecision(*record.read_write_set, is_commit, sequence)
               : sequence();
  };
  if (!is_commit) return validate_and_sequence();
  return SequenceWithReservations(connection, *transaction.owner, mutation_list, change_list,
                                  validate_and_sequence);
}

// Puts the newest version of each row that `owner` has reserved into the row cache.
Status LoadReservedRows(PrimaryState& primary, const LockOwner& owner) {
  std::string value;
  for (const HeldReservation& held : owner.reservations) {
    ASSIGN_OR_RETURN(const auto view, primary.GetReadView());
    ASSIGN_OR_RETURN(const bool is_present, ReadEngineRow(*view->snapshot, held.key, value));
    if (!is_present) {
      return MakeError(StatusCode::kDataCorrupted, "a row that gid \"{}\" has reserved is missing",
                       owner.gid);
    }
    primary.rows.FillVersion(*held.lock, view->applied_index, value);
  }
  return {};
}

Status DecideOpenTransaction(TransactionConnection& connection, StatementWaiter& waiter,
                             const PreparedTransaction& open_transaction,
                             const DecisionRequest& request) {
  PrimaryState& primary = connection.GetPrimary();
  if (open_transaction.is_restored && request.decision == Decision::kCommit) {
    RETURN_IF_ERROR(LoadReservedRows(primary, *open_transaction.owner));
  }
  if (open_transaction.record.large_write_id && request.decision == Decision::kCommit) {
    FlushBeforeLargeCommit(primary.commit_service, *open_transaction.record.large_write_id);
  }
  const auto sequence = [&] { return SequenceDecision(connection, open_transaction, request); };
  ASSIGN_OR_RETURN(const LogIndex index, request.decision == Decision::kCommit
                                             ? primary.decision_gate.SequenceCommit(
                                                   connection.GetNode().clock, waiter, sequence)
                                             : sequence());
  const auto transaction = primary.prepared.RemoveTransaction(request.gid);
  primary.prepare_memory.Release(transaction->memory_size_bytes);
  if (transaction->assigned_id) primary.transaction_ids.MarkEnded(*transaction->assigned_id);
  LockOwner& owner = *transaction->owner;
  const absl::Cleanup remove_owner = [&] { primary.tables.RemoveOwner(owner); };
  if (request.decision == Decision::kRollback) {
    connection.RecordOwnEntry(index);
    owner.transitions.SetReleaseIndex(index);
    // Until the rollback is published, a failover can bring the transaction back with its locks.
    primary.rows.ReleaseReservations(owner, 0, index);
    primary.rows.ReleaseLocks(owner, 0, index);
    if (owner.compacted_lock_count == 0) primary.ReleaseAllLocks(owner);
    Status status = primary.WaitForPublication(index);
    primary.ReleaseAllLocks(owner);
    return status;
  }

  std::vector<Mutation> mutations;
  bool has_schema_changes = false;
  ByteReader reader(transaction->record.mutation_list);
  while (const std::optional<Mutation> mutation = ReadMutation(reader)) {
    const bool is_drop = mutation->type == MutationType::kDropKeyspace;
    has_schema_changes |= is_drop || GetKeyspace(mutation->key) == kCatalogKeyspace;
    // Keyspace drops and commit outcomes have no row lock, and follow the sorted writes.
    if (!is_drop && GetKeyspace(mutation->key) != kCommitOutcomeKeyspace)
      mutations.push_back(*mutation);
  }
  RETURN_IF_ERROR(FinishCommit(connection, owner, mutations, index, has_schema_changes));
  return primary.WaitForPublication(index);
}

// Returns a transient failure as the outer error, and a final answer, which can be an error,
// inside.
Result<Result<DecisionResult>> TryDecide(TransactionConnection& connection, StatementWaiter& waiter,
                                         const DecisionRequest& request) {
  using Answer = Result<DecisionResult>;
  RETURN_IF_ERROR(connection.AttachToPrimary());
  RETURN_IF_ERROR(connection.CheckWritable());
  PrimaryState& primary = connection.GetPrimary();
  GidLock gid_lock(connection);
  RETURN_IF_ERROR(gid_lock.Acquire(waiter, request.gid));

  if (const PreparedTransaction* transaction = primary.prepared.FindTransaction(request.gid)) {
    if (Status status = CheckMayDecide(request, transaction->record.info.owner); !status.IsOk()) {
      return Answer(std::move(status));
    }
    RETURN_IF_ERROR(DecideOpenTransaction(connection, waiter, *transaction, request));
    return Answer(DecisionResult::kDecided);
  }

  ASSIGN_OR_RETURN(const auto outcome, ReadNewestOutcome(primary, request.gid, request.user));
  if (!outcome && request.decision == Decision::kRollback) {
    std::string mutation_list;
    const std::string key = request.is_administrator
                                ? MakeKey(kOutcomeKeyspace, request.gid)
                                : MakeRoleOutcomeKey(request.gid, request.user);
    AppendOutcome(connection, key, request.decision, request.is_administrator ? "" : request.user,
                  mutation_list);
    ASSIGN_OR_RETURN(const LogIndex index,
                     primary.Sequence({RecordType::kRollbackPrepared, request.gid, mutation_list}));
    connection.RecordOwnEntry(index);
    RETURN_IF_ERROR(primary.WaitForPublication(index));
    return Answer(DecisionResult::kUnknownGidRejected);
  }

  RETURN_IF_ERROR(primary.ConfirmEpoch());
  if (!outcome) {
    return Answer(MakeError(StatusCode::kUndefinedObject,
                            "prepared transaction with identifier \"{}\" does not exist",
                            request.gid));
  }
  if (Status status = CheckMayDecide(request, outcome->owner); !status.IsOk()) {
    return Answer(std::move(status));
  }
  if (outcome->decision == request.decision) {
    ASSIGN_OR_RETURN(const LogIndex published_index, connection.GetPublishedIndex());
    connection.RecordEarlierCommit(published_index);
    return Answer(DecisionResult::kAlreadyDecided);
  }
  return Answer(MakeError(StatusCode::kObjectNotInPrerequisiteState,
                          "prepared transaction with identifier \"{}\" was already {}", request.gid,
                          outcome->decision == Decision::kCommit ? "committed" : "rolled back"));
}

// A coordinator's answers depend on no clock, so the lease that passes the reply barrier is not
// enough.
Status ConfirmEpochForCoordinator(const StatementScope& statement) {
  const TransactionConnection& connection = statement.GetConnection();
  return connection.IsOnPrimary() ? connection.GetPrimary().ConfirmEpoch() : Status();
}

}  // namespace

Status PrepareTransaction(TransactionConnection& connection, const PrepareRequest& request,
                          const StatementOptions& options) {
  const absl::Cleanup end_transaction = [&] { connection.Rollback(); };
  const std::string_view gid = request.gid;
  StatementWaiter waiter(connection, options);
  RETURN_IF_ERROR(CheckGidSize(gid));
  RETURN_IF_ERROR(connection.CheckWritable());
  PrimaryState& primary = connection.GetPrimary();
  GidLock gid_lock(connection);
  RETURN_IF_ERROR(gid_lock.Acquire(waiter, gid));
  ASSIGN_OR_RETURN(const auto outcome, ReadNewestOutcome(primary, gid, request.owner));
  if (outcome || primary.prepared.FindTransaction(gid)) {
    return MakeError(StatusCode::kDuplicateObject,
                     "transaction identifier \"{}\" is already in use", gid);
  }

  if (connection.GetLocks().HasAdvisoryLockAtBothLevels()) {
    return {StatusCode::kFeatureNotSupported,
            "cannot PREPARE while holding both session-level and transaction-level locks on the "
            "same object"};
  }

  auto transaction = std::make_unique<PreparedTransaction>();
  // Not from the connection's block of ids, which can precede a sync point.
  ASSIGN_OR_RETURN(const uint64_t transaction_id, primary.AllocateUniqueIds(1));
  transaction->record.info = {std::string(gid), std::string(request.owner),
                              std::string(request.database),
                              connection.GetNode().clock.GetWallTime(), transaction_id};
  ASSIGN_OR_RETURN(transaction->slot,
                   primary.prepared.AllocateSlot(
                       connection.GetNode().options.maximum_prepared_transaction_count));
  const Result<LogIndex> index = SequencePrepare(connection, waiter, *transaction);
  if (!index.IsOk()) {
    primary.prepared.FreeSlot(transaction->slot);
    primary.prepare_memory.Release(transaction->memory_size_bytes);
    AbortStagedWrites(connection.GetTransaction());
    return index.GetStatus();
  }
  connection.RecordOwnEntry(*index);
  transaction->assigned_id = connection.GetTransaction().GetId();
  connection.GetTransaction().SetId(std::nullopt);
  transaction->owner = connection.GetLocks().DetachOwner(gid);
  primary.prepared.AddTransaction(std::move(transaction));
  return primary.WaitForPublication(*index).IsOk() ? Status() : MakeUnknownOutcomeError();
}

Result<DecisionResult> DecidePreparedTransaction(TransactionConnection& connection,
                                                 const DecisionRequest& request,
                                                 const StatementOptions& options) {
  CHECK(!connection.IsInTransaction(), "connection {} is in a transaction",
        connection.GetShared()->GetId());
  RETURN_IF_ERROR(CheckGidSize(request.gid));
  StatementWaiter waiter(connection, options);
  auto answer = TryDecide(connection, waiter, request);
  if (answer.IsOk()) return *std::move(answer);
  // Coordinators retry only after an error of class 08.
  return MakeError(StatusCode::kConnectionFailure, "cannot decide transaction \"{}\" now: {}",
                   request.gid, answer.GetStatus().GetMessage())
      .WithHint("Repeat the decision on the primary.");
}

Result<std::vector<PreparedTransactionInfo>> ScanPreparedTransactions(StatementScope& statement) {
  RETURN_IF_ERROR(ConfirmEpochForCoordinator(statement));
  RETURN_IF_ERROR(statement.GetReader().ReadLatestView().GetStatus());
  return statement.GetConnection().GetManager().ListLocalPreparedTransactions();
}

Status VisitOutcomePage(StatementScope& statement, KeyRange& remaining_gids,
                        absl::FunctionRef<Status(OutcomeInfo)> visit) {
  constexpr size_t kPageRowCount = 512;
  RETURN_IF_ERROR(statement.GetReader().ConfirmEpochOnce());  // See ConfirmEpochForCoordinator.
  ASSIGN_OR_RETURN(const auto cursor,
                   statement.Scan({MakeKey(kOutcomeKeyspace, remaining_gids.begin),
                                   MakeKey(kOutcomeKeyspace, remaining_gids.end)},
                                  ScanDirection::kForward));
  for (size_t row_count = 0;; ++row_count) {
    ASSIGN_OR_RETURN(const bool has_row, cursor->Advance());
    if (!has_row || row_count == kPageRowCount) {
      remaining_gids.begin =
          has_row ? cursor->GetKey().substr(kKeyspacePrefixSizeBytes) : remaining_gids.end;
      return {};
    }
    ASSIGN_OR_RETURN(OutcomeInfo outcome, DecodeOutcomeRow(cursor->GetKey(), cursor->GetValue()));
    RETURN_IF_ERROR(visit(std::move(outcome)));
  }
}

}  // namespace tallydb
