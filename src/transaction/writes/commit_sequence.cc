#include "transaction/writes/commit_sequence.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "transaction/locks/connection_locks.h"
#include "transaction/node_context.h"

namespace tallydb {
namespace {

// A small commit waits behind one chunk in each stage; see journal/large-transactions.md.
constexpr size_t kChunkSizeBytes = 256 << 10;

bool IsDropped(const Transaction& transaction, std::string_view key) {
  const auto& keyspaces = transaction.GetDroppedKeyspaces();
  return std::find(keyspaces.begin(), keyspaces.end(), GetKeyspace(key)) != keyspaces.end();
}

bool IsStaged(const Transaction& transaction, const Mutation& mutation) {
  return mutation.type != kReservationWrite && !IsDropped(transaction, mutation.key);
}

// Streams a write set that can be larger than memory into `staged`.
Status StageWritesWithCursor(Transaction& transaction, StatementWaiter& waiter) {
  StagedWrites& staged = transaction.GetBuffers().staged_writes;
  const TransactionNodeContext& node = transaction.GetConnection().GetNode();
  const PrimaryState& primary = transaction.GetConnection().GetPrimary();
  CommitService& service = node.commit_service;
  std::string chunk;
  std::string schema_mutations;  // Complete before the first chunk, because their keys are lower.
  // Each chunk is logged with the schema mutations, which must stay a small part of it.
  const auto is_chunk_full = [&] {
    return chunk.size() > std::max(kChunkSizeBytes, 4 * schema_mutations.size());
  };
  MemoryAccount& account = transaction.GetConnection().GetMemoryAccount();
  const absl::Cleanup end_exemption = [&] { account.SetExempt(false); };
  const auto upload_chunk = [&]() -> Status {
    const MonotonicTime start_time = node.clock.GetMonotonicTime();
    const LogIndex last_index = primary.last_sequenced_index.load();
    account.SetExempt(true);
    AddFiberHeapBytes(-static_cast<int64_t>(chunk.capacity()));
    RETURN_IF_ERROR(AwaitCallback([&](StatusCallback callback) {
      service.AppendChunk(*staged.large_write_id, std::exchange(chunk, {}), std::move(callback));
    }));
    // Other transactions get at least half of the commit pipeline's time.
    if (primary.last_sequenced_index.load() != last_index)
      SleepFor(node.clock.GetMonotonicTime() - start_time);
    return {};
  };

  const auto cursor =
      transaction.GetWriteSet().OpenCursor({"", std::string(kKeyspacePrefixSizeBytes + 1, '\xFF')},
                                           ScanDirection::kForward, WriteSet::kAllWrites);
  while (true) {
    RETURN_IF_ERROR(waiter.CheckInterrupts());
    ASSIGN_OR_RETURN(const Mutation* mutation, cursor->ReadMutation());
    if (!mutation) break;
    if (!IsStaged(transaction, *mutation)) continue;
    // The commit pipeline must see catalog writes, to advance ReadView::catalog_index.
    const bool is_system_row = GetKeyspace(mutation->key) < kFirstUserKeyspace;
    AppendMutation(is_system_row ? staged.mutation_list : chunk, *mutation);
    if (GetKeyspace(mutation->key) == kCatalogKeyspace) AppendMutation(schema_mutations, *mutation);
    if (staged.large_write_id) {
      if (is_chunk_full()) RETURN_IF_ERROR(upload_chunk());
    } else if (chunk.size() > node.options.large_write_threshold_bytes) {
      ASSIGN_OR_RETURN(staged.large_write_id,
                       service.BeginLargeWrite(primary.epoch, schema_mutations));
      const std::string collected = std::exchange(chunk, {});
      for (ByteReader reader(collected); const auto collected_mutation = ReadMutation(reader);) {
        AppendMutation(chunk, *collected_mutation);
        if (is_chunk_full() || reader.IsAtEnd()) RETURN_IF_ERROR(upload_chunk());
      }
    }
  }
  if (!staged.large_write_id) {
    staged.mutation_list += chunk;
    return {};
  }
  if (!chunk.empty()) RETURN_IF_ERROR(upload_chunk());
  return AwaitCallback([&](StatusCallback callback) {
    service.FinishLargeWrite(*staged.large_write_id, std::move(callback));
  });
}

bool IsSmall(const Transaction& transaction) {
  const TransactionConnection& connection = transaction.GetConnection();
  const WriteSet& write_set = transaction.GetWriteSet();
  return connection.GetLocks().GetOwner().compacted_lock_count == 0 && !write_set.HasSpilled() &&
         write_set.GetSizeBytes() <= connection.GetNode().options.large_write_threshold_bytes;
}

// A reservation that an exclusive write has followed is part of that write's image.
Status SelectFinalReservations(Transaction& transaction) {
  LockOwner& owner = transaction.GetConnection().GetLocks().GetOwner();
  for (HeldReservation& held : owner.reservations) {
    ASSIGN_OR_RETURN(const auto write,
                     transaction.GetWriteSet().FindWrite(held.key, WriteSet::kAllWrites));
    held.is_final = write->number == held.write_number && !IsDropped(transaction, held.key);
  }
  transaction.GetConnection().GetPrimary().rows.RetainFinalReservations(owner);
  return {};
}

Result<LogIndex> SequenceTransaction(Transaction& transaction, StatementWaiter& waiter) {
  TransactionNodeContext& node = transaction.GetConnection().GetNode();
  PrimaryState& primary = transaction.GetConnection().GetPrimary();
  StagedWrites& staged = transaction.GetBuffers().staged_writes;
  RETURN_IF_ERROR(StageWrites(transaction, waiter));
  if (staged.large_write_id) FlushBeforeLargeCommit(node.commit_service, *staged.large_write_id);
  TransactionConnection& connection = transaction.GetConnection();
  LockOwner& owner = connection.GetLocks().GetOwner();
  const auto sequence = [&] {
    return primary.Sequence(
        {.mutation_list = staged.mutation_list, .large_write_id = staged.large_write_id},
        &owner.removals);
  };
  const ReadWriteSet* read_write_set = transaction.GetValidatedReadWriteSet();
  return SequenceWithReservations(connection, owner, staged.mutation_list, [&] {
    if (!read_write_set) return sequence();
    return CountSerializationFailure(
        node, primary.validator.SequenceCommit(*read_write_set, transaction.GetSnapshotIndex(),
                                               sequence));
  });
}

}  // namespace

Status StageWrites(Transaction& transaction, StatementWaiter& waiter) {
  const TransactionConnection& connection = transaction.GetConnection();
  const std::vector<KeyspaceId>& dropped_keyspaces = transaction.GetDroppedKeyspaces();
  StagedWrites& staged = transaction.GetBuffers().staged_writes;
  RETURN_IF_ERROR(SelectFinalReservations(transaction));
  if (IsSmall(transaction)) {
    transaction.GetWriteSet().ListMutations(staged.mutations);
    std::erase_if(staged.mutations,
                  [&](const Mutation& mutation) { return !IsStaged(transaction, mutation); });
    for (const Mutation& mutation : staged.mutations)
      AppendMutation(staged.mutation_list, mutation);
  } else {
    // No pending version is installed, so cached versions must be hidden by compact locks.
    connection.GetPrimary().rows.CompactLocks(connection.GetLocks().GetOwner());
    RETURN_IF_ERROR(StageWritesWithCursor(transaction, waiter));
  }
  if (const auto id = transaction.GetId())
    AppendCommitOutcome(connection, *id, staged.mutation_list);
  for (const KeyspaceId keyspace : dropped_keyspaces) {
    AppendMutation(staged.mutation_list, {MutationType::kDropKeyspace, MakeKey(keyspace)});
  }
  return {};
}

void AbortStagedWrites(Transaction& transaction) {
  if (const auto& id = transaction.GetBuffers().staged_writes.large_write_id) {
    transaction.GetConnection().GetNode().commit_service.AbortLargeWrite(*id);
  }
}

// After an error, sequencing fails too, and reports the cause.
void FlushBeforeLargeCommit(CommitService& commit_service, LargeWriteId id) {
  std::ignore = AwaitCallback([&](StatusCallback callback) {
    commit_service.FlushBeforeLargeCommit(id, std::move(callback));
  });
}

Result<LogIndex> SequenceWithReservations(TransactionConnection& connection, LockOwner& owner,
                                          std::string& mutation_list,
                                          absl::FunctionRef<Result<LogIndex>()> sequence) {
  if (owner.reservations.empty()) return sequence();
  return connection.GetPrimary().rows.CommitReservations(owner, *connection.GetNode().column_codec,
                                                         mutation_list, sequence);
}

Status FinishCommit(TransactionConnection& connection, LockOwner& owner,
                    std::span<const Mutation> mutations, LogIndex index, bool has_schema_changes) {
  const bool has_strong_table_lock =
      std::any_of(owner.table_locks.begin(), owner.table_locks.end(),
                  [](const HeldTableLock& lock) { return !IsWeakMode(lock.mode); });
  PrimaryState& primary = connection.GetPrimary();
  connection.RecordOwnEntry(index);
  if (!connection.GetNode().options.releases_locks_early || has_schema_changes ||
      has_strong_table_lock || owner.compacted_lock_count > 0) {
    if (Status status = primary.WaitForPublication(index); !status.IsOk()) {
      primary.ReleaseAllLocks(owner);
      return MakeUnknownOutcomeError();
    }
  }
  primary.removals.AddCommit(owner.removals, index);
  primary.rows.CommitAndRelease(owner, mutations, index);
  primary.rows.ReleaseCompactLocks(owner, index);
  primary.tables.ReleaseLocks(owner, 0);
  return {};
}

Result<LogIndex> CountSerializationFailure(TransactionNodeContext& node, Result<LogIndex> result) {
  if (result.GetStatus().GetCode() == StatusCode::kSerializationFailure) {
    ++node.GetCounters().serialization_failure_count;
  }
  return result;
}

Status CommitWrites(Transaction& transaction, const StatementOptions& options) {
  TransactionConnection& connection = transaction.GetConnection();
  StatementWaiter waiter(connection, options);
  const Result<LogIndex> index = SequenceTransaction(transaction, waiter);
  if (!index.IsOk()) {
    AbortStagedWrites(transaction);
    return index.GetStatus();
  }
  return FinishCommit(connection, connection.GetLocks().GetOwner(),
                      transaction.GetBuffers().staged_writes.mutations, *index,
                      transaction.HasCatalogWrites() || !transaction.GetDroppedKeyspaces().empty());
}

}  // namespace tallydb
