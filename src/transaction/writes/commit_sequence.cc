#include "transaction/writes/commit_sequence.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/memory_governor.h"
#include "transaction/locks/connection_locks.h"
#include "transaction/node_context.h"
#include "transaction/writes/chunk_uploader.h"

namespace tallydb {
namespace {

bool IsDropped(const Transaction& transaction, std::string_view key) {
  const auto& keyspaces = transaction.GetDroppedKeyspaces();
  return std::find(keyspaces.begin(), keyspaces.end(), GetKeyspace(key)) != keyspaces.end();
}

bool IsStaged(const Transaction& transaction, const Mutation& mutation) {
  return mutation.type != kReservationWrite && !IsDropped(transaction, mutation.key);
}

// A concurrent index build cannot amend a large prepare, so the copies of its rows in segments do
// not count, up to a bound.
size_t GetLargeWriteThresholdBytes(const Transaction& transaction, bool is_prepare) {
  constexpr size_t kSegmentToThresholdRatio = 4;
  const size_t threshold_bytes =
      transaction.GetConnection().GetNode().options.large_write_threshold_bytes;
  const ChangeList* changes = transaction.FindChangeList();
  if (!is_prepare || changes == nullptr) return threshold_bytes;
  return threshold_bytes + std::min<size_t>(changes->GetSegmentSizeBytes(),
                                            kSegmentToThresholdRatio * threshold_bytes);
}

// Bounds the memory of compactions, which no client can be refused for.
Status WaitForWideRowBacklog(const Transaction& transaction, StatementWaiter& waiter,
                             size_t row_size_bytes) {
  constexpr auto kPollInterval = std::chrono::milliseconds(5);
  if (row_size_bytes < MemoryAccount::kWideRowSizeBytes) [[likely]]
    return {};
  const MemoryGovernor* governor = transaction.GetConnection().GetNode().options.memory_governor;
  while (governor != nullptr && governor->HasBacklogForRow(row_size_bytes))
    RETURN_IF_ERROR(waiter.Sleep(kPollInterval));
  return {};
}

// Streams a write set that can be larger than memory into `staged`.
Status StageWritesWithCursor(Transaction& transaction, StatementWaiter& waiter,
                             size_t large_write_threshold_bytes) {
  StagedWrites& staged = transaction.GetBuffers().staged_writes;
  const TransactionNodeContext& node = transaction.GetConnection().GetNode();
  PrimaryState& primary = transaction.GetConnection().GetPrimary();
  const LockOwner& owner = transaction.GetConnection().GetLocks().GetOwner();
  CommitService& service = node.commit_service;
  // A sequenced prefix, which omits large writes and schema changes, must not reveal an unlocked
  // row.
  const bool needs_large_write = owner.has_unlocked_writes && !transaction.HasCatalogWrites();
  const size_t threshold_bytes = needs_large_write ? 0 : large_write_threshold_bytes;
  std::string chunk;
  std::string schema_mutations;  // Complete before the first chunk, because their keys are lower.
  // Each chunk is logged with the schema mutations, which must stay a small part of it.
  const auto is_chunk_full = [&] {
    return chunk.size() > std::max(kChunkSizeBytes, 4 * schema_mutations.size());
  };
  MemoryAccount& account = transaction.GetConnection().GetMemoryAccount();
  const absl::Cleanup end_exemption = [&] { account.SetExempt(false); };
  std::optional<ChunkUploader> uploader;
  const auto upload_chunk = [&] {
    account.SetExempt(true);
    Status status = uploader->AppendChunk(std::exchange(chunk, {}));
    chunk.reserve(kChunkSizeBytes + kChunkSizeBytes / 8);
    return status;
  };

  RowCache::KeyspaceFilter key_write_keyspaces;
  const auto cursor = transaction.GetWriteSet().OpenCursor(
      MakeUnboundedRange(), ScanDirection::kForward, WriteSet::kAllWrites);
  while (true) {
    RETURN_IF_ERROR(waiter.CheckInterrupts());
    ASSIGN_OR_RETURN(const Mutation* mutation, cursor->ReadMutation());
    if (!mutation) break;
    if (const size_t bound_index = RowCache::GetBoundIndex(mutation->key);
        mutation->type == MutationType::kPut && !key_write_keyspaces[bound_index] &&
        owner.key_write_keyspace_ids.contains(GetKeyspace(mutation->key)))
      key_write_keyspaces[bound_index] = primary.rows.HasCompactKeyWrite(owner, mutation->key);
    if (!IsStaged(transaction, *mutation)) continue;
    RETURN_IF_ERROR(WaitForWideRowBacklog(transaction, waiter, mutation->value.size()));
    // The commit pipeline must see catalog writes, to advance ReadView::catalog_index.
    const bool is_system_row = GetKeyspace(mutation->key) < kFirstUserKeyspace &&
                               GetKeyspace(mutation->key) != kChangeSegmentKeyspace;
    AppendMutation(is_system_row ? staged.mutation_list : chunk, *mutation);
    if (GetKeyspace(mutation->key) == kCatalogKeyspace) AppendMutation(schema_mutations, *mutation);
    if (staged.large_write_id) {
      if (is_chunk_full()) RETURN_IF_ERROR(upload_chunk());
    } else if (chunk.size() > threshold_bytes) {
      ASSIGN_OR_RETURN(staged.large_write_id,
                       service.BeginLargeWrite(primary.epoch, schema_mutations));
      uploader.emplace(primary, node.clock, *staged.large_write_id);
      const std::string collected = std::exchange(chunk, {});
      for (ByteReader reader(collected); const auto collected_mutation = ReadMutation(reader);) {
        AppendMutation(chunk, *collected_mutation);
        if (is_chunk_full() || reader.IsAtEnd()) RETURN_IF_ERROR(upload_chunk());
      }
    }
  }
  if (!owner.key_write_keyspace_ids.empty())
    primary.rows.RestrictKeyWrites(owner, key_write_keyspaces);
  if (!staged.large_write_id) {
    staged.mutation_list += chunk;
    return {};
  }
  if (!chunk.empty()) RETURN_IF_ERROR(upload_chunk());
  return uploader->Finish();
}

bool IsSmall(const Transaction& transaction, size_t threshold_bytes) {
  const TransactionConnection& connection = transaction.GetConnection();
  const WriteSet& write_set = transaction.GetWriteSet();
  const LockOwner& owner = connection.GetLocks().GetOwner();
  return owner.compacted_lock_count == 0 && !owner.has_unlocked_writes && !write_set.HasSpilled() &&
         write_set.GetSizeBytes() <= threshold_bytes;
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

Result<LogIndex> SequenceTransaction(Transaction& transaction, StatementWaiter& waiter,
                                     const std::function<void()>* sequenced_callback) {
  TransactionNodeContext& node = transaction.GetConnection().GetNode();
  PrimaryState& primary = transaction.GetConnection().GetPrimary();
  StagedWrites& staged = transaction.GetBuffers().staged_writes;
  RETURN_IF_ERROR(StageWrites(transaction, waiter, /*is_prepare=*/false));
  if (staged.large_write_id) FlushBeforeLargeCommit(node.commit_service, *staged.large_write_id);
  TransactionConnection& connection = transaction.GetConnection();
  LockOwner& owner = connection.GetLocks().GetOwner();
  const Duration commit_interval = connection.MeasureCommitInterval();
  const auto sequence = [&] {
    return primary.Sequence({.mutation_list = staged.mutation_list,
                             .large_write_id = staged.large_write_id,
                             .sequenced_callback = sequenced_callback,
                             .change_list = staged.change_list,
                             .segment_change_count = GetSegmentChangeCount(staged.change_list),
                             .commit_interval = commit_interval},
                            &owner.removals);
  };
  const ReadWriteSet* read_write_set = transaction.GetValidatedReadWriteSet();
  return SequenceWithReservations(connection, owner, staged.mutation_list, staged.change_list, [&] {
    if (!read_write_set || read_write_set->writes.IsEmpty()) return sequence();
    return RecordSerializationFailure(
        connection, primary.validator.SequenceCommit(*read_write_set,
                                                     transaction.GetSnapshotIndex(), sequence));
  });
}

}  // namespace

Status StageWrites(Transaction& transaction, StatementWaiter& waiter, bool is_prepare) {
  const TransactionConnection& connection = transaction.GetConnection();
  const std::vector<KeyspaceId>& dropped_keyspaces = transaction.GetDroppedKeyspaces();
  StagedWrites& staged = transaction.GetBuffers().staged_writes;
  RETURN_IF_ERROR(SelectFinalReservations(transaction));
  if (ChangeList* changes = transaction.FindChangeList()) {
    ASSIGN_OR_RETURN(const uint64_t list_id,
                     changes->HasSegments() ? connection.GetPrimary().AllocateUniqueIds(1) : 0);
    ASSIGN_OR_RETURN(staged.change_list,
                     changes->Stage(list_id, connection.GetGroupFormat(), waiter));
  }
  transaction.GetWriteSet().SortMemoryTable();
  const size_t threshold_bytes = GetLargeWriteThresholdBytes(transaction, is_prepare);
  if (IsSmall(transaction, threshold_bytes)) {
    transaction.GetWriteSet().ListMutations(staged.mutations);
    std::erase_if(staged.mutations,
                  [&](const Mutation& mutation) { return !IsStaged(transaction, mutation); });
    for (const Mutation& mutation : staged.mutations) {
      RETURN_IF_ERROR(WaitForWideRowBacklog(transaction, waiter, mutation.value.size()));
      AppendMutation(staged.mutation_list, mutation);
    }
  } else {
    // No pending version is installed, so cached versions must be hidden by compact locks.
    connection.GetPrimary().rows.CompactLocks(connection.GetLocks().GetOwner());
    RETURN_IF_ERROR(StageWritesWithCursor(transaction, waiter, threshold_bytes));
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
                                          std::string& mutation_list, std::string& change_list,
                                          absl::FunctionRef<Result<LogIndex>()> sequence) {
  owner.transitions.BeginRelease();
  Result<LogIndex> index =
      owner.reservations.empty()
          ? sequence()
          : connection.GetPrimary().rows.CommitReservations(
                owner, *connection.GetNode().column_codec, mutation_list, change_list, sequence);
  if (!index.IsOk()) owner.transitions.EndRelease();
  return index;
}

Status FinishCommit(TransactionConnection& connection, LockOwner& owner,
                    std::span<const Mutation> mutations, LogIndex index, bool has_schema_changes) {
  const bool has_strong_table_lock =
      std::any_of(owner.table_locks.begin(), owner.table_locks.end(),
                  [](const HeldTableLock& lock) { return !IsWeakMode(lock.mode); });
  PrimaryState& primary = connection.GetPrimary();
  owner.transitions.SetReleaseIndex(index);
  connection.RecordOwnEntry(index);
  if (!connection.GetNode().options.releases_locks_early || has_schema_changes ||
      has_strong_table_lock || owner.compacted_lock_count > 0 || owner.has_unlocked_writes) {
    if (Status status = primary.WaitForPublication(index); !status.IsOk()) {
      primary.ReleaseAllLocks(owner);
      return MakeUnknownOutcomeError();
    }
  }
  if (owner.compacted_lock_count > 0 || owner.has_unlocked_writes)
    primary.write_watches.RecordLargeCommit(owner);
  if (owner.has_unlocked_writes) primary.rows.RaiseWriteBounds(index);
  primary.removals.AddCommit(owner.removals, index,
                             /*is_published=*/owner.compacted_lock_count > 0);
  primary.rows.CommitAndRelease(owner, mutations, index);
  primary.rows.ReleaseCompactLocks(owner, index);
  owner.transitions.EndRelease();
  primary.tables.ReleaseLocks(owner, 0);
  return {};
}

Result<LogIndex> RecordSerializationFailure(TransactionConnection& connection,
                                            Result<LogIndex> result) {
  if (result.GetStatus().GetCode() == StatusCode::kSerializationFailure) {
    ++connection.GetNode().GetCounters().serialization_failure_count;
    // The conflicting commit can be unpublished, and would abort every retry until its publication.
    connection.GetReplyBarrier().AddDependency(connection.GetPrimary().last_sequenced_index.load());
  }
  return result;
}

Status CommitWrites(Transaction& transaction, const StatementOptions& options,
                    const std::function<void()>* sequenced_callback) {
  TransactionConnection& connection = transaction.GetConnection();
  StatementWaiter waiter(connection, options);
  const Result<LogIndex> index = SequenceTransaction(transaction, waiter, sequenced_callback);
  if (!index.IsOk()) {
    AbortStagedWrites(transaction);
    return index.GetStatus();
  }
  return FinishCommit(connection, connection.GetLocks().GetOwner(),
                      transaction.GetBuffers().staged_writes.mutations, *index,
                      transaction.HasCatalogWrites() || !transaction.GetDroppedKeyspaces().empty());
}

}  // namespace tallydb
