#include "sql/executor/writes/change_recorder.h"

#include <set>

#include "sql/catalog/transaction_catalog.h"
#include "sql/deparser/dependencies.h"
#include "transaction/escrow/row_reservations.h"
#include "transaction/locks/connection_locks.h"
#include "transaction/node_context.h"
#include "transaction/primary_state.h"
#include "transaction/writes/write_set.h"

namespace tallydb::sql {
namespace {

ChangeList& GetChangeList(const StatementScope& statement) {
  return statement.GetConnection().GetTransaction().GetChangeList();
}

// The lock lasts until the new catalog is published, so call this before reading its version.
bool HasPublicationBarrier(const TransactionConnection& connection) {
  return connection.IsOnPrimary() &&
         connection.GetPrimary().tables.HasClaim(kPublicationBarrierLockId);
}

// Call with the table's lock, before a write of a table that the statement's catalog does not
// publish. Returns whether the write must be listed, and otherwise records its omission.
Result<bool> CheckNewPublications(const ExecutionEnvironment& environment, const Table& table) {
  TransactionConnection& connection = environment.statement->GetConnection();
  if (IsPublishable(table) && HasPublicationBarrier(connection)) return true;
  // The transaction can have dropped a publication that it creates again. Its streams must fail.
  if (IsPublished(*environment.catalog->GetCommitted(), table)) return true;
  Transaction& transaction = connection.GetTransaction();
  if (connection.GetLatestCatalogVersion() != transaction.GetInitialCatalogVersion()) {
    ASSIGN_OR_RETURN(const CatalogVersion latest, environment.catalog->ReadLatestVersion());
    if (IsPublished(*latest.catalog, table)) return true;
  }
  transaction.AddUnlistedWrite(table.id);
  return false;
}

Result<bool> ShouldListTable(const ExecutionEnvironment& environment, const Table& table) {
  if (IsPublished(*environment.catalog->Get(), table)) return true;
  return CheckNewPublications(environment, table);
}

// A consumer must be able to find the row of a kUpdate or kDelete.
Status CheckReplicaIdentity(const Catalog& catalog, const Table& table, ChangeType type) {
  const bool is_update = type == ChangeType::kUpdate;
  const std::string message =
      fmt::format("cannot {} table \"{}\"", is_update ? "update" : "delete from", table.name);
  const auto is_identity = [&](int index) { return IsReplicaIdentityColumn(table, index); };
  for (const auto& [id, publication] : catalog.GetPublications()) {
    const Table* published_table = publication->FindPublishedTable(catalog, table);
    if (published_table == nullptr ||
        !(is_update ? publication->publishes_updates : publication->publishes_deletes))
      continue;
    const Index* index = FindReplicaIdentityIndex(table);
    const PublicationTable* member = publication->FindTable(published_table->id);
    if (member != nullptr && !member->row_filter.empty()) {
      ASSIGN_OR_RETURN(const auto used_indexes, ListUsedColumns(table, member->row_filter));
      if (!std::ranges::all_of(used_indexes, is_identity)) {
        return Status(StatusCode::kInvalidColumnReference, message)
            .WithDetail(
                "Column used in the publication WHERE expression is not part of the replica "
                "identity.");
      }
    }
    if (member != nullptr && !member->column_indexes.empty() &&
        (table.replica_identity == 'f' ||
         (index != nullptr && std::ranges::count_if(member->column_indexes, is_identity) <
                                  std::ssize(index->columns)))) {
      return Status(StatusCode::kInvalidColumnReference, message)
          .WithDetail("Column list used by the publication does not cover the replica identity.");
    }
    if (index == nullptr && table.replica_identity != 'f') {
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "{} because it does not have a replica identity and publishes {}", message,
                       is_update ? "updates" : "deletes")
          .WithHint("Set REPLICA IDENTITY using ALTER TABLE.");
    }
  }
  return {};
}

std::set<std::string> ListReservedKeys(const StatementScope& statement, const Table& table) {
  std::set<std::string> keys;
  for (const HeldReservation& held : statement.GetConnection().GetLocks().GetOwner().reservations) {
    if (GetKeyspace(held.key) == table.keyspace) keys.insert(held.key);
  }
  return keys;
}

// The commit lists either all reservations of a table or none. Those from before the table was
// listed have the size limits for one row image, so only a small set of them can get three.
bool CanListReservations(TransactionConnection& connection, ObjectId table_id) {
  constexpr size_t kSizeLimitDivisor = 16;
  const auto& reservations = connection.GetLocks().GetOwner().reservations;
  if (reservations.empty() || !connection.GetTransaction().HasUnlistedWrite(table_id)) return true;
  return reservations.size() <= kUnreducedReservationCount &&
         reservations.back().total_size_bytes <=
             connection.GetNode().options.maximum_reserved_size_bytes / kSizeLimitDivisor;
}

// Lists the own reservation of `key`, if it is the newest write of that exclusively locked row.
Status RecordAbsorbedReservation(StatementScope& statement, ObjectId table_id,
                                 std::string_view key) {
  TransactionConnection& connection = statement.GetConnection();
  if (connection.GetLocks().GetOwner().reservations.empty()) return {};
  ASSIGN_OR_RETURN(const auto write,
                   connection.GetTransaction().GetWriteSet().FindWrite(key, WriteSet::kAllWrites));
  if (!write || write->mutation.type != kReservationWrite) return {};
  ASSIGN_OR_RETURN(LatestState state, statement.GetReader().PinLatestState());
  std::string old_row;
  std::string new_row;
  for (std::string* row : {&old_row, &new_row}) {
    state.write_limit = row == &old_row ? 0 : WriteSet::kAllWrites;
    ASSIGN_OR_RETURN(const bool is_found, statement.Get(key, *row, ReadScope::kLatest, &state));
    if (!is_found)
      return MakeError(StatusCode::kInternalError, "a reserved row is missing: table_id={}",
                       table_id);
  }
  return GetChangeList(statement).AddChange({ChangeType::kUpdate, table_id, old_row, new_row});
}

}  // namespace

Result<bool> ChangeRecorder::ShouldListChange() {
  if (is_published_) return true;
  const TransactionConnection& connection = execution_.GetStatement().GetConnection();
  const bool has_barrier = HasPublicationBarrier(connection);
  const std::pair state(connection.GetTransactionNumber(), connection.GetLatestCatalogVersion());
  if (!has_barrier && state == unlisted_state_) return false;
  ASSIGN_OR_RETURN(const bool is_listed, CheckNewPublications(execution_.GetEnvironment(), table_));
  if (!is_listed) unlisted_state_ = state;
  return is_listed;
}

Status ChangeRecorder::BeginChange(ChangeType type) {
  TransactionCatalog& catalog = *execution_.GetEnvironment().catalog;
  if (type != ChangeType::kInsert && type != checked_type_) {
    RETURN_IF_ERROR(CheckReplicaIdentity(*catalog.Get(), table_, type));
    checked_type_ = type;
  }
  return catalog.ListChangedDefinitions();
}

Status ChangeRecorder::RecordWrite(ChangeType type, std::string_view key, RowView old_row,
                                   RowView new_row) {
  ASSIGN_OR_RETURN(const bool is_listed, ShouldListChange());
  if (!is_listed) return {};
  StatementScope& statement = execution_.GetStatement();
  RETURN_IF_ERROR(BeginChange(type));
  if (type != ChangeType::kInsert)
    RETURN_IF_ERROR(RecordAbsorbedReservation(statement, table_.id, key));
  std::string rows;
  RETURN_IF_ERROR(AppendTableRow(table_, old_row, rows));
  const size_t old_size_bytes = rows.size();
  RETURN_IF_ERROR(AppendTableRow(table_, new_row, rows));
  const std::string_view bytes = rows;
  return GetChangeList(statement).AddChange(
      {type, table_.id, bytes.substr(0, old_size_bytes), bytes.substr(old_size_bytes)});
}

Result<bool> ChangeRecorder::RecordReservation() {
  ASSIGN_OR_RETURN(const bool is_listed, ShouldListChange());
  if (!is_listed) return true;
  const StatementScope& statement = execution_.GetStatement();
  if (!CanListReservations(statement.GetConnection(), table_.id)) return false;
  GetChangeList(statement).AddReservedTable(table_.keyspace, table_.id);
  RETURN_IF_ERROR(BeginChange(ChangeType::kUpdate));
  return true;
}

Status ConvertReservationsToWrites(const ExecutionEnvironment& environment,
                                   absl::FunctionRef<Status(ObjectId)> check_table_is_unused) {
  StatementScope& statement = *environment.statement;
  const std::shared_ptr<const Catalog> catalog = environment.catalog->Get();
  std::string row;
  for (const auto& [id, table] : catalog->GetTables()) {
    for (const std::string& key : ListReservedKeys(statement, *table)) {
      RETURN_IF_ERROR(check_table_is_unused(id));
      ASSIGN_OR_RETURN(const LockedRowState state,
                       statement.GetRowLocker().LockRow(key, {.expects_row = true}, row));
      if (!HasValue(state)) continue;  // The transaction has deleted it.
      ASSIGN_OR_RETURN(const bool is_listed, ShouldListTable(environment, *table));
      if (is_listed) RETURN_IF_ERROR(RecordAbsorbedReservation(statement, id, key));
      RETURN_IF_ERROR(statement.Put(key, row));
    }
  }
  return {};
}

Status RecordOwnReservations(const ExecutionEnvironment& environment, const Table& table) {
  StatementScope& statement = *environment.statement;
  for (const std::string& key : ListReservedKeys(statement, table)) {
    ASSIGN_OR_RETURN(const bool is_listed, ShouldListTable(environment, table));
    if (is_listed) RETURN_IF_ERROR(RecordAbsorbedReservation(statement, table.id, key));
  }
  return {};
}

Status RecordTruncation(const ExecutionEnvironment& environment,
                        std::span<const ObjectId> table_ids, bool is_cascade,
                        bool restarts_identity) {
  const std::shared_ptr<const Catalog> catalog = environment.catalog->Get();
  std::string published_ids;
  for (const ObjectId id : table_ids) {
    const Table& table = *catalog->FindTable(id);
    RETURN_IF_ERROR(RecordOwnReservations(environment, table));
    ASSIGN_OR_RETURN(const bool is_listed, ShouldListTable(environment, table));
    if (is_listed) AppendVarint(published_ids, id);
  }
  if (published_ids.empty()) return {};
  RETURN_IF_ERROR(environment.catalog->ListChangedDefinitions());
  const char options = static_cast<char>((is_cascade ? 1 : 0) | (restarts_identity ? 2 : 0));
  return GetChangeList(*environment.statement)
      .AddChange({ChangeType::kTruncate, kNoObjectId, published_ids, {&options, 1}});
}

}  // namespace tallydb::sql
