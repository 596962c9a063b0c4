// Commit of a Transaction: staging its writes, commit stage 1 and early lock release.

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "transaction/transaction_state.h"

namespace tallydb {
namespace {

// A small commit waits behind one chunk in each stage; see journal/large-transactions.md.
constexpr size_t kChunkSizeBytes = 256 << 10;

bool IsDropped(const TransactionState& state, std::string_view key) {
  const auto& keyspaces = state.dropped_keyspaces;
  return std::find(keyspaces.begin(), keyspaces.end(), GetKeyspace(key)) != keyspaces.end();
}

// Streams a write set that can be larger than memory into `staged`.
Status StageWritesWithCursor(TransactionState& state, StagedWrites& staged) {
  CommitService& service = state.commit_service;
  std::string chunk;
  const auto upload_chunk = [&]() -> Status {
    const MonotonicTime start_time = GetSystemMonotonicTime();
    const LogIndex last_index = state.primary->last_sequenced_index.load();
    RETURN_IF_ERROR(AwaitCallback([&](StatusCallback callback) {
      service.AppendChunk(*staged.large_write_id, std::exchange(chunk, {}), std::move(callback));
    }));
    // Other transactions get at least half of the commit pipeline's time.
    if (state.primary->last_sequenced_index.load() != last_index)
      SleepFor(GetSystemMonotonicTime() - start_time);
    return {};
  };

  const auto cursor =
      state.write_set.OpenCursor({"", std::string(kKeyspacePrefixSizeBytes + 1, '\xFF')},
                                 ScanDirection::kForward, WriteSet::kAllWrites);
  while (true) {
    RETURN_IF_ERROR(state.CheckInterrupts());
    ASSIGN_OR_RETURN(const Mutation* mutation, cursor->ReadMutation());
    if (!mutation) break;
    if (IsDropped(state, mutation->key)) continue;
    // The commit pipeline must see catalog writes, to advance ReadView::catalog_index.
    const bool is_system_row = GetKeyspace(mutation->key) < kFirstUserKeyspace;
    AppendMutation(is_system_row ? staged.mutation_list : chunk, *mutation);
    if (staged.large_write_id) {
      if (chunk.size() > kChunkSizeBytes) RETURN_IF_ERROR(upload_chunk());
    } else if (chunk.size() > state.options.large_write_threshold_bytes) {
      ASSIGN_OR_RETURN(staged.large_write_id, service.BeginLargeWrite(state.primary->epoch));
      const std::string collected = std::exchange(chunk, {});
      for (ByteReader reader(collected); const auto collected_mutation = ReadMutation(reader);) {
        AppendMutation(chunk, *collected_mutation);
        if (chunk.size() > kChunkSizeBytes || reader.IsAtEnd()) RETURN_IF_ERROR(upload_chunk());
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

bool IsSmall(const TransactionState& state) {
  return state.owner->compacted_lock_count == 0 && !state.write_set.HasSpilled() &&
         state.write_set.GetSizeBytes() <= state.options.large_write_threshold_bytes;
}

// Applies the deferred update and sequences the transaction in one critical section of the row, so
// that no transaction ever waits for this one on that row. Returns nothing if a writer holds it.
std::optional<Result<LogIndex>> SequenceWithIncrement(TransactionState& state) {
  StagedWrites& staged = state.staged_writes;
  std::optional<Result<LogIndex>> index;
  state.primary->rows.CommitIncrement(
      *state.owner, state.value_buffer,
      [&](std::string_view current_value, LogIndex dependency_index) -> std::optional<LogIndex> {
        state.AddDependency(dependency_index);
        if (Status status = state.deferred_update->ComputeValue(current_value, state.value_buffer);
            !status.IsOk()) {
          index.emplace(std::move(status));
          return std::nullopt;
        }
        AppendMutation(staged.mutation_list,
                       {MutationType::kPut, state.deferred_key, state.value_buffer});
        index.emplace(state.primary->Sequence({.mutation_list = staged.mutation_list}));
        return index->IsOk() ? std::optional(**index) : std::nullopt;
      });
  return index;
}

Result<LogIndex> SequenceTransaction(TransactionState& state) {
  StagedWrites& staged = state.staged_writes;
  if (state.deferred_update && IsSmall(state)) {
    RETURN_IF_ERROR(state.StageWrites(staged));
    if (auto index = SequenceWithIncrement(state)) return *std::move(index);
    staged = {};
  }
  RETURN_IF_ERROR(state.ApplyDeferredUpdate());
  RETURN_IF_ERROR(state.StageWrites(staged));
  if (staged.large_write_id) state.FlushBeforeLargeCommit();
  const auto sequence = [&] {
    return state.primary->Sequence(
        {.mutation_list = staged.mutation_list, .large_write_id = staged.large_write_id});
  };
  if (!state.footprint) return sequence();
  return state.CountSerializationFailure(state.primary->validator.SequenceCommit(
      *state.footprint, state.snapshot->applied_index, sequence));
}

}  // namespace

Status TransactionState::StageWrites(StagedWrites& staged) {
  if (IsSmall(*this)) {
    write_set.ListMutations(staged.mutations);
    if (!dropped_keyspaces.empty()) {
      std::erase_if(staged.mutations,
                    [&](const Mutation& mutation) { return IsDropped(*this, mutation.key); });
    }
    for (const Mutation& mutation : staged.mutations)
      AppendMutation(staged.mutation_list, mutation);
  } else {
    // No pending version is installed, so cached versions must be hidden by compact locks.
    primary->rows.CompactLocks(*owner);
    RETURN_IF_ERROR(StageWritesWithCursor(*this, staged));
  }
  for (const KeyspaceId keyspace : dropped_keyspaces) {
    AppendMutation(staged.mutation_list, {MutationType::kDropKeyspace, MakeKey(keyspace)});
  }
  return {};
}

// After an error, sequencing fails too, and reports the cause.
void TransactionState::FlushBeforeLargeCommit() {
  std::ignore = AwaitCallback(
      [&](StatusCallback callback) { commit_service.FlushBeforeLargeCommit(std::move(callback)); });
}

Status TransactionState::FinishCommit(LockOwner& lock_owner, std::span<const Mutation> mutations,
                                      LogIndex index, bool has_schema_changes) {
  const bool has_strong_table_lock =
      std::any_of(lock_owner.table_locks.begin(), lock_owner.table_locks.end(),
                  [](const HeldTableLock& lock) { return !IsWeakMode(lock.mode); });
  RecordCommit(index);
  if (!options.releases_locks_early || has_schema_changes || has_strong_table_lock ||
      lock_owner.compacted_lock_count > 0) {
    if (Status status = primary->WaitForPublication(index); !status.IsOk()) {
      primary->ReleaseAllLocks(lock_owner);
      return MakeUnknownOutcomeError();
    }
  }
  primary->rows.CommitAndRelease(lock_owner, mutations, index);
  primary->rows.ReleaseCompactLocks(lock_owner, index);
  primary->tables.ReleaseLocks(lock_owner, 0);
  return {};
}

Result<LogIndex> TransactionState::CountSerializationFailure(Result<LogIndex> result) {
  if (result.GetStatus().GetCode() == StatusCode::kSerializationFailure) {
    ++counters.serialization_failure_count;
  }
  return result;
}

Status Transaction::Commit() {
  TransactionState& state = *state_;
  if (!state.is_active) return {};
  const absl::Cleanup end_transaction = [&] { state.EndTransaction(); };
  RETURN_IF_ERROR(state.CheckUsable());
  if (!HasWrites()) return {};

  const Result<LogIndex> index = SequenceTransaction(state);
  if (!index.IsOk()) {
    state.AbortStagedWrites();
    return index.GetStatus();
  }
  return state.FinishCommit(*state.owner, state.staged_writes.mutations, *index,
                            state.has_catalog_writes || !state.dropped_keyspaces.empty());
}

}  // namespace tallydb
