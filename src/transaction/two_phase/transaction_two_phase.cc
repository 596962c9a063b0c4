// External two-phase commit: PREPARE TRANSACTION and its decisions.

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "transaction/engine_reads.h"
#include "transaction/transaction_state.h"

namespace tallydb {
namespace {

constexpr size_t kLockRowSizeBytes = 128 << 10;

// Serializes the prepare and the decisions of one gid. Held until their entry is published, so the
// next holder finds their effect in the engine.
class GidLock {
 public:
  explicit GidLock(TransactionState& state) : state_(state), owner_(state.connection->GetId()) {}
  GidLock(const GidLock&) = delete;
  ~GidLock() { state_.primary->rows.ReleaseLocks(owner_, 0); }

  Status Acquire(std::string_view gid) {
    const std::string key = MakeKey(kEngineMetadataKeyspace, "gid:").append(gid);
    RowLockAttempt attempt;
    attempt.key = key;
    attempt.mode = ToModeSet(RowLockMode::kUpdate);
    return state_.AcquireRowLock(owner_, attempt).GetStatus();
  }

 private:
  TransactionState& state_;
  LockOwner owner_;
};

Status CheckGidSize(std::string_view gid) {
  if (gid.size() <= kMaximumGidSizeBytes) return {};
  return MakeError(StatusCode::kInvalidParameterValue,
                   "transaction identifier \"{}\" is too long: the limit is {} bytes", gid,
                   kMaximumGidSizeBytes);
}

Result<std::optional<OutcomeInfo>> ReadGidOutcome(const ReadView& view, std::string_view gid) {
  const std::string key = MakeKey(kOutcomeKeyspace, gid);
  std::string value;
  ASSIGN_OR_RETURN(const bool is_present, ReadEngineRow(*view.snapshot, key, value));
  if (!is_present) return std::optional<OutcomeInfo>();
  ASSIGN_OR_RETURN(OutcomeInfo outcome, DecodeOutcomeRow(key, value));
  return std::optional(std::move(outcome));
}

Result<std::optional<OutcomeInfo>> ReadNewestOutcome(PrimaryState& primary, std::string_view gid) {
  ASSIGN_OR_RETURN(const auto view, primary.GetReadView());
  return ReadGidOutcome(*view, gid);
}

// Commits the compact locks of the transaction as rows that its prepare record then refers to.
Status StoreCompactLocks(TransactionState& state, PreparedTransaction& transaction) {
  PrimaryState& primary = *state.primary;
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
  RETURN_IF_ERROR(
      primary.rows.ExportCompactLocks(*state.owner, [&](std::span<const uint64_t> locks) {
        for (const uint64_t lock : locks) AppendBigEndian(row, lock);
        return row.size() >= kLockRowSizeBytes ? store_row() : Status();
      }));
  return row.empty() ? Status() : store_row();
}

Result<LogIndex> SequencePrepare(TransactionState& state, PreparedTransaction& transaction) {
  PrimaryState& primary = *state.primary;
  PrepareRecord& record = transaction.record;
  RETURN_IF_ERROR(state.StageWrites(state.staged_writes));
  record.mutation_list = state.staged_writes.mutation_list;
  record.large_write_id = state.staged_writes.large_write_id;
  record.table_locks.assign(state.owner->table_locks.begin(), state.owner->table_locks.end());
  record.row_locks = primary.rows.ExportLocks(*state.owner);
  if (state.owner->compacted_lock_count > 0) RETURN_IF_ERROR(StoreCompactLocks(state, transaction));
  if (state.footprint && !state.footprint->writes.IsEmpty()) record.footprint = *state.footprint;

  std::string mutation_list;
  AppendMutation(mutation_list, {MutationType::kPut, MakePrepareKey(transaction.slot),
                                 EncodePrepareRecord(record)});
  record.row_locks = {};
  const auto sequence = [&] {
    return primary.Sequence(
        {RecordType::kPrepare, record.info.gid, mutation_list, record.large_write_id});
  };
  if (!record.footprint) return sequence();
  return state.CountSerializationFailure(primary.validator.SequencePrepare(
      *record.footprint, state.snapshot->applied_index, sequence));
}

void AppendOutcome(std::string& mutation_list, const DecisionRequest& request) {
  AppendMutation(mutation_list, {MutationType::kPut, MakeKey(kOutcomeKeyspace, request.gid),
                                 EncodeOutcomeValue(request.decision, GetSystemWallTime())});
}

Result<LogIndex> SequenceDecision(PrimaryState& primary, const PreparedTransaction& transaction,
                                  const DecisionRequest& request) {
  const PrepareRecord& record = transaction.record;
  const bool is_commit = request.decision == Decision::kCommit;
  std::string mutation_list;
  mutation_list.reserve((is_commit ? record.mutation_list.size() : 0) + request.gid.size() + 64);
  if (is_commit) mutation_list = record.mutation_list;
  AppendMutation(mutation_list, {MutationType::kDelete, MakePrepareKey(transaction.slot)});
  for (uint32_t row_index = 0; row_index < record.lock_row_count; ++row_index) {
    AppendMutation(mutation_list,
                   {MutationType::kDelete, MakeLockRowKey(transaction.slot, row_index)});
  }
  AppendOutcome(mutation_list, request);
  const auto sequence = [&] {
    return primary.Sequence(
        {is_commit ? RecordType::kCommitPrepared : RecordType::kRollbackPrepared, request.gid,
         mutation_list, record.large_write_id});
  };
  return record.footprint
             ? primary.validator.SequenceDecision(*record.footprint, is_commit, sequence)
             : sequence();
}

Status DecideOpenTransaction(TransactionState& state, const PreparedTransaction& open_transaction,
                             const DecisionRequest& request) {
  PrimaryState& primary = *state.primary;
  if (open_transaction.record.large_write_id && request.decision == Decision::kCommit) {
    state.FlushBeforeLargeCommit();
  }
  ASSIGN_OR_RETURN(const LogIndex index, SequenceDecision(primary, open_transaction, request));
  const auto transaction = primary.prepared.RemoveTransaction(request.gid);
  LockOwner& owner = *transaction->owner;
  const absl::Cleanup remove_owner = [&] { primary.tables.RemoveOwner(owner); };
  if (request.decision == Decision::kRollback) {
    state.RecordCommit(index);
    // Until the rollback is published, a failover can bring the transaction back with its locks.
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
    if (!is_drop) mutations.push_back(*mutation);
  }
  RETURN_IF_ERROR(state.FinishCommit(owner, mutations, index, has_schema_changes));
  return primary.WaitForPublication(index);
}

// Returns a transient failure as the outer error, and a final answer, which can be an error,
// inside.
Result<Result<DecisionResult>> TryDecide(TransactionState& state, const DecisionRequest& request) {
  using Answer = Result<DecisionResult>;
  RETURN_IF_ERROR(state.AttachToPrimary());
  RETURN_IF_ERROR(state.CheckWritable());
  PrimaryState& primary = *state.primary;
  GidLock gid_lock(state);
  RETURN_IF_ERROR(gid_lock.Acquire(request.gid));

  if (const PreparedTransaction* transaction = primary.prepared.FindTransaction(request.gid)) {
    if (!request.is_administrator && transaction->record.info.owner != request.user) {
      return Answer(MakeError(StatusCode::kInsufficientPrivilege,
                              "permission denied to finish prepared transaction")
                        .WithHint("Only its owner or an administrator can decide it."));
    }
    RETURN_IF_ERROR(DecideOpenTransaction(state, *transaction, request));
    return Answer(DecisionResult::kDecided);
  }

  ASSIGN_OR_RETURN(const auto outcome, ReadNewestOutcome(primary, request.gid));
  if (!outcome && request.decision == Decision::kRollback) {
    std::string mutation_list;
    AppendOutcome(mutation_list, request);
    ASSIGN_OR_RETURN(const LogIndex index,
                     primary.Sequence({RecordType::kRollbackPrepared, request.gid, mutation_list}));
    state.RecordCommit(index);
    RETURN_IF_ERROR(primary.WaitForPublication(index));
    return Answer(DecisionResult::kUnknownGidRejected);
  }

  RETURN_IF_ERROR(primary.ConfirmEpoch());
  if (!outcome) {
    return Answer(MakeError(StatusCode::kUndefinedObject,
                            "prepared transaction with identifier \"{}\" does not exist",
                            request.gid));
  }
  if (outcome->decision == request.decision) return Answer(DecisionResult::kAlreadyDecided);
  return Answer(MakeError(StatusCode::kObjectNotInPrerequisiteState,
                          "prepared transaction with identifier \"{}\" was already {}", request.gid,
                          outcome->decision == Decision::kCommit ? "committed" : "rolled back"));
}

}  // namespace

Status Transaction::Prepare(std::string_view gid, std::string_view owner,
                            std::string_view database) {
  TransactionState& state = *state_;
  CHECK(state.is_active, "connection {} is not in a transaction", state.connection->GetId());
  const absl::Cleanup end_transaction = [&] { state.EndTransaction(); };
  RETURN_IF_ERROR(CheckGidSize(gid));
  RETURN_IF_ERROR(state.CheckWritable());
  RETURN_IF_ERROR(state.ApplyDeferredUpdate());
  PrimaryState& primary = *state.primary;
  GidLock gid_lock(state);
  RETURN_IF_ERROR(gid_lock.Acquire(gid));
  ASSIGN_OR_RETURN(const auto outcome, ReadNewestOutcome(primary, gid));
  if (outcome || primary.prepared.FindTransaction(gid)) {
    return MakeError(StatusCode::kDuplicateObject,
                     "transaction identifier \"{}\" is already in use", gid);
  }

  auto transaction = std::make_unique<PreparedTransaction>();
  ASSIGN_OR_RETURN(const uint64_t transaction_id, GenerateUniqueId());
  transaction->record.info = {std::string(gid), std::string(owner), std::string(database),
                              GetSystemWallTime(), transaction_id};
  ASSIGN_OR_RETURN(transaction->slot,
                   primary.prepared.AllocateSlot(state.options.maximum_prepared_transaction_count));
  const Result<LogIndex> index = SequencePrepare(state, *transaction);
  if (!index.IsOk()) {
    primary.prepared.FreeSlot(transaction->slot);
    state.AbortStagedWrites();
    return index.GetStatus();
  }
  state.RecordCommit(*index);
  transaction->owner = std::exchange(state.owner, state.CreateOwner());
  transaction->owner->DetachFromConnection(gid);
  primary.prepared.AddTransaction(std::move(transaction));
  return primary.WaitForPublication(*index).IsOk() ? Status() : MakeUnknownOutcomeError();
}

Result<DecisionResult> Transaction::DecidePrepared(const DecisionRequest& request) {
  CHECK(!state_->is_active, "connection {} is in a transaction", state_->connection->GetId());
  RETURN_IF_ERROR(CheckGidSize(request.gid));
  auto answer = TryDecide(*state_, request);
  if (answer.IsOk()) return *std::move(answer);
  // Coordinators retry only after an error of class 08.
  return MakeError(StatusCode::kConnectionFailure, "cannot decide transaction \"{}\" now: {}",
                   request.gid, answer.GetStatus().GetMessage())
      .WithHint("Repeat the decision on the primary.");
}

Result<std::vector<PreparedTransactionInfo>> Transaction::ListPreparedTransactions() {
  if (state_->primary) RETURN_IF_ERROR(state_->primary->ConfirmEpoch());
  return state_->manager.ListLocalPreparedTransactions();
}

Result<std::optional<OutcomeInfo>> Transaction::FindOutcome(std::string_view gid) {
  if (state_->primary) RETURN_IF_ERROR(state_->primary->ConfirmEpoch());
  ASSIGN_OR_RETURN(const auto view, state_->GetLatestView());
  return ReadGidOutcome(*view, gid);
}

Result<OutcomeInfo> Transaction::DecodeOutcome(std::string_view key, std::string_view value) {
  return DecodeOutcomeRow(key, value);
}

}  // namespace tallydb
