#include "transaction/two_phase/prepared_writes.h"

#include <algorithm>

#include "commit/large_write/large_write_rows.h"
#include "transaction/engine_reads.h"
#include "transaction/locks/connection_locks.h"
#include "transaction/node_context.h"
#include "transaction/two_phase/gid_lock.h"
#include "transaction/two_phase/two_phase_rows.h"

namespace tallydb {
namespace {

// The list has sorted writes, and then an outcome and dropped keyspaces.
std::string AmendMutationList(std::string_view mutation_list, const PrepareAmendment& amendment) {
  std::string earlier_mutations;
  std::string later_mutations;
  for (ByteReader reader(mutation_list); const auto mutation = ReadMutation(reader);) {
    const KeyspaceId keyspace = GetKeyspace(mutation->key);
    if (keyspace == amendment.keyspace) continue;
    const bool is_earlier = keyspace < amendment.keyspace && keyspace != kCommitOutcomeKeyspace &&
                            mutation->type != MutationType::kDropKeyspace;
    AppendMutation(is_earlier ? earlier_mutations : later_mutations, *mutation);
  }
  for (const auto& [key, value] : amendment.writes) {
    AppendMutation(earlier_mutations, value ? Mutation{MutationType::kPut, key, *value}
                                            : Mutation{MutationType::kDelete, key});
  }
  return earlier_mutations + later_mutations;
}

void GrantAmendedLocks(PrimaryState& primary, LockOwner& owner,
                       const std::vector<std::string>& keys) {
  for (const std::string& key : keys) {
    RowLockAttempt attempt;
    attempt.owner = &owner;
    attempt.key = key;
    attempt.mode = ToModeSet(RowLockMode::kUpdate);
    attempt.is_write = true;
    // Owners without a connection are granted every request.
    CHECK(primary.rows.Acquire(attempt) == RowTable::Outcome::kGranted, "gid={}", owner.gid);
  }
}

}  // namespace

Result<bool> HasPreparedSerializableRead(StatementScope& statement, std::string_view gid,
                                         const KeyRange& range) {
  TransactionConnection& connection = statement.GetConnection();
  RETURN_IF_ERROR(connection.CheckWritable());
  GidLock gid_lock(connection);
  RETURN_IF_ERROR(gid_lock.Acquire(statement.GetWaiter(), gid));
  const PreparedTransaction* transaction = connection.GetPrimary().prepared.FindTransaction(gid);
  return transaction && transaction->record.read_write_set &&
         transaction->record.read_write_set->reads.IntersectsRange(range.begin, range.end);
}

Status WaitForPreparedSerializableReads(StatementScope& statement, const KeyRange& range) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(10);
  TransactionConnection& connection = statement.GetConnection();
  RETURN_IF_ERROR(connection.CheckWritable());
  TransactionNodeContext& node = connection.GetNode();
  const MonotonicTime timeout_time =
      GetLockTimeoutTime(statement.GetWaiter(), node.clock.GetMonotonicTime());
  while (connection.GetPrimary().validator.HasPreparedRead(range)) {
    if (node.clock.GetMonotonicTime() >= timeout_time) {
      return ReportLockTimeout(node).WithDetail(
          "A prepared serializable transaction has read the relation.");
    }
    RETURN_IF_ERROR(statement.GetWaiter().Sleep(kPollInterval));
  }
  return {};
}

Result<bool> HasPreparedCompleteChanges(StatementScope& statement, std::string_view gid,
                                        uint32_t table_id) {
  TransactionConnection& connection = statement.GetConnection();
  RETURN_IF_ERROR(connection.CheckWritable());
  GidLock gid_lock(connection);
  RETURN_IF_ERROR(gid_lock.Acquire(statement.GetWaiter(), gid));
  const PreparedTransaction* transaction = connection.GetPrimary().prepared.FindTransaction(gid);
  return transaction == nullptr || IsTableComplete(transaction->record.change_list, table_id);
}

Result<bool> AmendPreparedTransaction(StatementScope& statement, std::string_view gid,
                                      AmendmentFunction compute_amendment) {
  TransactionConnection& connection = statement.GetConnection();
  RETURN_IF_ERROR(connection.CheckWritable());
  PrimaryState& primary = connection.GetPrimary();
  GidLock gid_lock(connection);
  RETURN_IF_ERROR(gid_lock.Acquire(statement.GetWaiter(), gid));
  PreparedTransaction* transaction = primary.prepared.FindTransaction(gid);
  if (!transaction) return true;
  if (transaction->record.large_write_id) return false;

  ASSIGN_OR_RETURN(const auto view, primary.GetReadView());
  const std::string key = MakePrepareKey(transaction->slot);
  std::string value;
  RETURN_IF_ERROR(ReadEngineRow(*view->snapshot, key, value).GetStatus());
  ASSIGN_OR_RETURN(PrepareRecord record, DecodePrepareRecord(value));
  ASSIGN_OR_RETURN(const auto amendment, compute_amendment(record, *view->snapshot));
  if (!amendment) return false;
  record.mutation_list = AmendMutationList(record.mutation_list, *amendment);
  if (record.mutation_list == transaction->record.mutation_list && amendment->locked_keys.empty())
    return true;
  for (const std::string& locked_key : amendment->locked_keys)
    record.row_locks.push_back({locked_key, RowLockMode::kUpdate});
  for (const auto& [written_key, written_value] : amendment->writes) {
    if (record.read_write_set) record.read_write_set->writes.AddKey(written_key);
  }
  const size_t size_bytes =
      EstimatePrepareSizeBytes(record, *transaction->owner, amendment->locked_keys.size());
  if (!amendment->writes.empty() && size_bytes > transaction->memory_size_bytes) {
    const size_t limit_bytes = connection.GetNode().options.prepare_memory_size_bytes;
    if (!primary.prepare_memory.Reserve(size_bytes, limit_bytes).IsOk()) return false;
    primary.prepare_memory.Release(std::exchange(transaction->memory_size_bytes, size_bytes));
  }

  std::string mutation_list;
  AppendMutation(mutation_list, {MutationType::kPut, key, EncodePrepareRecord(record)});
  ASSIGN_OR_RETURN(const LogIndex index, primary.Sequence({.mutation_list = mutation_list}));
  if (record.read_write_set)
    primary.validator.ReplacePrepare(*transaction->record.read_write_set, *record.read_write_set);
  transaction->record.mutation_list = std::move(record.mutation_list);
  transaction->record.read_write_set = std::move(record.read_write_set);
  GrantAmendedLocks(primary, *transaction->owner, amendment->locked_keys);
  RETURN_IF_ERROR(primary.WaitForPublication(index));
  return true;
}

Status VisitPreparedWrites(const EngineSnapshot& snapshot,
                           absl::FunctionRef<Status(const Mutation&)> visit) {
  const auto visit_list = [&](std::string_view /*key*/, std::string_view mutation_list) -> Status {
    for (ByteReader reader(mutation_list); const auto mutation = ReadMutation(reader);)
      RETURN_IF_ERROR(visit(*mutation));
    return {};
  };
  RETURN_IF_ERROR(VisitPreparedChunks(snapshot, visit_list));
  return VisitKeyspace(snapshot, kPreparedKeyspace,
                       [&](std::string_view key, std::string_view value) -> Status {
                         ASSIGN_OR_RETURN(const PrepareRecord record, DecodePrepareRecord(value));
                         return visit_list(key, record.mutation_list);
                       });
}

}  // namespace tallydb
