#include "cli/migration_checks.h"
#include "cli/migration_fence.h"
#include "cli/migration_foreign_keys.h"
#include "cli/migration_pairing.h"
#include "cli/migration_replication.h"
#include "cli/migration_sequences.h"
#include "cli/migration_steps.h"
#include "cli/migration_stored_values.h"
#include "cli/migration_table_access.h"
#include "sql/types/text_format.h"

namespace tallydb::cli {
namespace {

// The cleanup script cannot reach the active side, which can be restored after `finish`.
constexpr auto kCleanupValidity = std::chrono::seconds(300);

// Whether `side` has a record of a migration with `other`, which can have lost its own.
bool HasRecordWith(const MigrationSide& side, const MigrationSide& other) {
  return AreSidesPaired(side, other) || side.GetRecord().peer_database_id == other.GetDatabaseId();
}

Status DropReplication(MigrationSide& side) {
  RETURN_IF_ERROR(DropSubscription(side));
  RETURN_IF_ERROR(DropSlotAndRole(side));
  return DropPublication(side);
}

// The record goes last.
Status RemoveMigration(MigrationSide& publisher) {
  RETURN_IF_ERROR(DropReplication(publisher));
  RETURN_IF_ERROR(DropMigrationTriggers(publisher));
  return publisher.RunTableScripts(
      {fmt::format(R"(DROP SCHEMA "{}" CASCADE;)", publisher.GetName())});
}

// Returns a block that runs `statements` only on the old side. The other side has the same tables.
std::string FormatGuardedBlock(const MigrationSide& follower, bool are_rows_deleted,
                               std::string_view statements) {
  return fmt::format(
      "DO {};\n",
      sql::QuoteLiteral(fmt::format(
          "BEGIN PERFORM FROM pg_namespace WHERE nspname = $${0}$$ AND "
          "pg_catalog.obj_description(oid, "
          "$$pg_namespace$$)::jsonb @> $${{\"id\": \"{1}\", \"state\": \"finished\", "
          "\"are_rows_deleted\": {2}}}$$;\nIF NOT FOUND THEN RAISE $$this database is not the old "
          "side of migration \"{0}\", or has {3} deleted its rows; repeat finish$$; END IF;\n{4} "
          "END",
          follower.GetName(), follower.GetRecord().id, are_rows_deleted,
          are_rows_deleted ? "not" : "already", statements)));
}

Result<std::string> FormatDeletionTransaction(const SideSchema& schema) {
  MigrationSide& follower = schema.GetSide();
  MigrationRecord record = follower.GetRecord();
  ASSIGN_OR_RETURN(const std::string removal, FormatRowRemoval(schema));
  // A DELETE trigger can call a fenced sequence, so they are also released before the deletes.
  ASSIGN_OR_RETURN(const std::string release, FormatSequenceRelease(follower));
  // Within the transaction, the error also stops a client that continues after errors.
  // The deadline is read from the record, so a later `finish` also renews or revokes this script.
  const std::string refusal =
      !record.are_rows_verified
          ? "DO $$BEGIN RAISE 'this side can have the only copy of newer rows or deletions; save "
            "them, and then remove this line from the script'; END$$;\n"
          : fmt::format(
                "DO $$BEGIN PERFORM FROM pg_catalog.pg_namespace WHERE nspname = '{}' AND "
                "(pg_catalog.obj_description(oid, 'pg_namespace')::jsonb ->> "
                "'cleanup_deadline')::numeric > extract(epoch FROM pg_catalog.now()); IF NOT FOUND "
                "THEN RAISE 'finish has not confirmed within the last {} s that the active side "
                "has these rows; repeat finish'; END IF; END$$;\n",
                follower.GetName(), kCleanupValidity.count());
  // The record also opens the fence, so a second run could delete new rows.
  record.are_rows_deleted = true;
  record.tables.clear();
  record.fenced_sequences.clear();
  // Without the lock, a concurrent command would overwrite that record with its earlier copy.
  return fmt::format(
      "BEGIN ISOLATION LEVEL READ COMMITTED;\nSET LOCAL row_security = off; SET LOCAL array_nulls "
      "= on; "
      "SET LOCAL transform_null_equals = off;\n"
      "DO $$BEGIN PERFORM pg_catalog.pg_advisory_xact_lock({}); END$$;\n{}{}{}\n{}{}COMMIT;\n",
      follower.FormatLockKey(), FormatGuardedBlock(follower, /*are_rows_deleted=*/false, ""),
      refusal, FormatWithoutEventTriggers(follower, follower.FormatRecord(record) + release),
      removal, FormatWithoutEventTriggers(follower, release));
}

Status PrintCleanupScript(MigrationSide& follower) {
  std::string script;
  if (!follower.GetRecord().are_rows_deleted) {
    ASSIGN_OR_RETURN(SideSchema schema, SideSchema::Fetch(follower));
    schema.SelectTables(follower.GetRecord().are_all_tables, follower.GetRecord().tables);
    RETURN_IF_ERROR(CheckOtherMigrations(
        follower, schema,
        [](const MigrationRecord& record) { return record.state != MigrationState::kFinished; },
        /*assumes_disjoint_filters=*/true));
    ASSIGN_OR_RETURN(script, FormatDeletionTransaction(schema));
  }
  // A transaction that locked two tables would deadlock with the writers of the rows that stay.
  std::vector<std::string> statements;
  if (!follower.GetRecord().are_all_tables) {
    ASSIGN_OR_RETURN(statements, FormatTriggerRemovals(follower));
  }
  statements.push_back(fmt::format(R"(DROP SCHEMA "{}" CASCADE;)", follower.GetName()));
  // PostgreSQL queues every later statement of the table behind the lock request.
  const std::string settings =
      follower.IsTallyDb()
          ? ""
          : fmt::format("SET LOCAL lock_timeout = {}; SET LOCAL deadlock_timeout = {}; ",
                        kFenceLockTimeout.count(), kDeadlockTimeout.count());
  for (const std::string& statement : statements)
    script += FormatGuardedBlock(follower, /*are_rows_deleted=*/true, settings + statement);
  // A client that reads the script from a pipe waits for this lock before it reads the rest.
  RETURN_IF_ERROR(follower.RunQuery("SELECT pg_advisory_unlock_all()"));
  fmt::print(
      "-- These statements remove the outdated ones from the {}:\n"
      "SET client_encoding = 'UTF8'; SET client_min_messages = warning;\n{}",
      follower.GetLabel(), script);
  return {};
}

// Gives the pg_database row of a PostgreSQL `side` a new transaction id, and no new value.
Status RewriteDatabaseRow(MigrationSide& side) {
  ASSIGN_OR_RETURN(
      const std::string statement,
      side.QueryList("SELECT format('ALTER DATABASE %I CONNECTION LIMIT %s', datname, "
                     "datconnlimit) FROM pg_database WHERE datname = current_database()"));
  return side.RunQuery(statement);
}

// Returns the tables and partitions in which `publisher` has the rows of `follower`, in the form of
// MigrationRecord::verified_tables.
Result<std::map<sql::Oid, std::string>> FetchCounterpartTables(MigrationSide& publisher,
                                                               const MigrationSide& follower) {
  ASSIGN_OR_RETURN(SideSchema schema, SideSchema::Fetch(publisher));
  schema.SelectTables(follower.GetRecord().are_all_tables, follower.GetRecord().tables);
  std::map<sql::Oid, std::string> tables;
  for (const sql::Oid oid : schema.ListMigratedOids(/*includes_ancestors=*/false)) {
    const SideTable& table = schema.GetTables().at(oid);
    for (const SideTable* ancestor : schema.ListAncestors(table))
      tables[oid] += ancestor->FormatName() + ' ';
    tables[oid] += table.FormatName();
  }
  return tables;
}

// Whether an earlier `finish` has verified the rows, and `publisher` has not been restored to
// before that. A new comparison would count the application's later updates as differences.
Result<bool> IsVerificationCurrent(MigrationSide& publisher, const MigrationSide& follower) {
  const MigrationRecord& record = follower.GetRecord();
  if (!record.are_rows_verified) return false;
  // The restore of a dump drops, renames or detaches tables, and reverts none of the values below.
  ASSIGN_OR_RETURN(const auto tables, FetchCounterpartTables(publisher, follower));
  if (!std::ranges::includes(tables, record.verified_tables)) return false;
  if (HasRecordWith(publisher, follower) && publisher.GetRecord().id == record.id)
    return publisher.GetRecord().verified_lsn == record.verified_lsn;
  // A backup that precedes `start` has no record either.
  if (publisher.GetDatabaseId() != record.peer_database_id) return false;
  std::string query =
      "SELECT WHERE pg_current_wal_flush_lsn() >= " + sql::QuoteLiteral(record.verified_lsn);
  // The log of a physical backup can pass that position again. But it lacks the later
  // RewriteDatabaseRow.
  if (!publisher.IsTallyDb())
    query += fmt::format(
        " AND (SELECT age(xmin) FROM pg_database WHERE oid = {}) BETWEEN 0 AND age({}::xid)",
        publisher.GetDatabaseOid(), sql::QuoteLiteral(record.verified_transaction_id));
  return publisher.HasRow(query);
}

// Whether `publisher` has each row that the cleanup would delete. Only the rows show that: either
// side can have been restored, and a copy of the files has the id, the slot and the record.
Result<bool> IsCleanupSafe(MigrationSide& publisher, MigrationSide& follower,
                           const FinishOptions& options) {
  if (options.skips_comparison) return false;
  const Status status = VerifyFollowerRows(publisher, follower, options.job_count, options.timeout);
  if (status.IsOk()) return true;
  if (status.GetCode() != StatusCode::kDataCorrupted &&
      status.GetCode() != StatusCode::kObjectNotInPrerequisiteState)
    return MakeError(status.GetCode(),
                     "cannot compare the rows: {}; repeat the command, or add --skip-comparison",
                     status.GetMessage());
  fmt::print(stderr, "{}\n", status.GetMessage());
  return false;
}

Status FinishDirection(MigrationSide& publisher, MigrationSide& follower,
                       const FinishOptions& options) {
  const bool has_follower_record = HasRecordWith(follower, publisher);
  // The publisher can already be a side of another migration with this name.
  const bool has_publisher_record =
      AreSidesPaired(publisher, follower) ||
      (HasRecordWith(publisher, follower) && publisher.GetState() == MigrationState::kActive);
  if (has_publisher_record) RETURN_IF_ERROR(CancelCutover(publisher));
  if (has_follower_record) {
    ASSIGN_OR_RETURN(const bool is_current, IsVerificationCurrent(publisher, follower));
    MigrationRecord record = follower.GetRecord();
    if (!is_current && !record.are_rows_deleted) {
      if (record.are_rows_verified) {  // The comparison can fail, or be interrupted.
        record.are_rows_verified = false;
        record.cleanup_deadline = 0;
        RETURN_IF_ERROR(follower.StoreRecord(record));
      }
      ASSIGN_OR_RETURN(auto tables, FetchCounterpartTables(publisher, follower));
      ASSIGN_OR_RETURN(const bool is_safe, IsCleanupSafe(publisher, follower, options));
      record = follower.GetRecord();  // The comparison can have restored the deferred checks.
      record.are_rows_verified = is_safe;
      record.verified_tables = std::move(tables);
      if (!publisher.IsTallyDb()) {
        ASSIGN_OR_RETURN(
            record.verified_transaction_id,
            publisher.QueryList("SELECT pg_snapshot_xmin(pg_current_snapshot())::xid"));
        if (is_safe) RETURN_IF_ERROR(RewriteDatabaseRow(publisher));
      }
      ASSIGN_OR_RETURN(record.verified_lsn,
                       publisher.QueryList("SELECT pg_current_wal_flush_lsn()"));
      if (has_publisher_record) {
        MigrationRecord publisher_record = publisher.GetRecord();
        publisher_record.verified_lsn = record.verified_lsn;
        RETURN_IF_ERROR(publisher.StoreRecord(std::move(publisher_record)));
      }
    }
    if (record.state != MigrationState::kFinished) {
      ASSIGN_OR_RETURN(record.peer_address, publisher.FormatAddress());
      // An interrupted cutover can have left the previous count, which would hide a restore.
      if (has_publisher_record && !follower.IsOutdated())
        record.cutover_count = std::max(record.cutover_count, publisher.GetRecord().cutover_count);
    }
    ASSIGN_OR_RETURN(const std::string time,
                     follower.QueryList("SELECT extract(epoch FROM now())::bigint"));
    record.cleanup_deadline =
        record.are_rows_verified ? std::stoll(time) + kCleanupValidity.count() : 0;
    record.state = MigrationState::kFinished;
    RETURN_IF_ERROR(follower.StoreRecord(std::move(record)));
    RETURN_IF_ERROR(DropReplication(follower));
    RETURN_IF_ERROR(RestoreDeferredChecks(follower));
  }
  if (has_publisher_record) RETURN_IF_ERROR(RemoveMigration(publisher));
  if (!has_follower_record) {
    fmt::print(
        "-- The {0} accepts writes. The {1} has no record of the migration, and no fence. If the "
        "{0} has been restored to before a cutover, the {1} has newer rows.\n",
        publisher.GetLabel(), follower.GetLabel());
    return {};
  }
  if (!follower.GetRecord().are_rows_verified && !follower.GetRecord().are_rows_deleted) {
    const std::string warning =
        fmt::format("The {} accepts writes, but {}, so the {} can have newer rows or deletions",
                    publisher.GetLabel(),
                    options.skips_comparison ? "the rows have not been compared" : "has other rows",
                    follower.GetLabel());
    fmt::print(stderr, "{}. Save them before the cleanup\n", warning);
    fmt::print("-- {}.\n", warning);
  } else {
    fmt::print("-- The {} has the current rows.\n", publisher.GetLabel());
  }
  if (follower.IsOutdated())
    fmt::print("-- The {} has been restored to before a cutover.\n", follower.GetLabel());
  return PrintCleanupScript(follower);
}

// Whether `copy` has the address of the side that `original` follows, or has followed until
// `finish`. Fails for another address, beside which the active side can still run.
Result<bool> HasReplacedPublisher(const MigrationSide& copy, MigrationSide& original) {
  if (original.GetState() != MigrationState::kFinished) return IsSubscribedTo(original, copy);
  ASSIGN_OR_RETURN(const std::string address, copy.FormatAddress());
  if (address == original.GetRecord().peer_address) return true;
  return MakeError(StatusCode::kInvalidParameterValue,
                   "the {} is a copy at {}, but the migration has been finished with {}",
                   copy.GetLabel(), address, original.GetRecord().peer_address);
}

// Makes a restored side a follower, also if it was the active one at the time of its backup.
Status FenceRestoredSide(MigrationSide& restored, MigrationSide& original) {
  if (restored.GetRecord().IsFollower() || restored.GetState() == MigrationState::kFinished)
    return {};
  ASSIGN_OR_RETURN(const SideSchema schema, SideSchema::FetchMigrated(restored));
  ASSIGN_OR_RETURN(const SideSchema original_schema, SideSchema::FetchMigrated(original));
  RETURN_IF_ERROR(StopWrites(schema));
  ASSIGN_OR_RETURN(const auto sequences, MatchSequences(schema, original_schema));
  RETURN_IF_ERROR(FenceSequences(restored, sequences, &SequencePair::source));
  RETURN_IF_ERROR(RepeatSequenceDivision(restored, original, sequences));
  return restored.StoreState(MigrationState::kPassive);
}

}  // namespace

Status RevokeCleanupScript(MigrationSide& side) {
  const auto has_valid_script = [&] {
    return side.GetRecord().cleanup_deadline != 0 && !side.GetRecord().are_rows_deleted;
  };
  if (has_valid_script()) RETURN_IF_ERROR(side.LockMigration());  // It loads the record again.
  if (!has_valid_script()) return {};
  MigrationRecord record = side.GetRecord();
  record.cleanup_deadline = 0;
  return side.StoreRecord(std::move(record));
}

Status FinishMigration(MigrationSide& source, MigrationSide& target, const FinishOptions& options) {
  const bool are_paired = AreSidesPaired(source, target);
  for (const auto& [restored, original] : {std::pair(&source, &target), {&target, &source}}) {
    if (!restored->IsOutdated() || (original->GetState() == MigrationState::kFinished &&
                                    restored->GetState() == MigrationState::kActive))
      continue;
    RETURN_IF_ERROR(HasReplacedPublisher(*restored, *original).GetStatus());
    RETURN_IF_ERROR(FenceRestoredSide(*restored, *original));
  }
  for (const auto& [publisher, follower] : {std::pair(&source, &target), {&target, &source}}) {
    const bool is_publisher = HasRecordWith(*publisher, *follower) &&
                              (publisher->GetState() == MigrationState::kActive ||
                               (are_paired && publisher->GetState() == MigrationState::kStopped));
    const bool is_follower =
        HasRecordWith(*follower, *publisher) &&
        (follower->GetRecord().IsFollower() || follower->GetState() == MigrationState::kFinished);
    if (are_paired ? is_publisher && is_follower : is_publisher || is_follower)
      return FinishDirection(*publisher, *follower, options);
  }
  for (const auto& [original, copy] : {std::pair(&source, &target), {&target, &source}}) {
    const bool is_finished = original->GetState() == MigrationState::kFinished;
    if (!are_paired || original->IsCopy() || !copy->IsCopy() ||
        !(is_finished || original->GetRecord().IsFollower()) || !copy->GetRecord().IsFollower())
      continue;
    // The copy precedes the last cutover. It has replaced the active side only if it has its
    // address.
    ASSIGN_OR_RETURN(const bool is_replacement, HasReplacedPublisher(*copy, *original));
    if (!is_replacement) continue;
    if (original->GetRecord().are_rows_deleted)
      return MakeError(
          StatusCode::kObjectNotInPrerequisiteState,
          "the {} has been restored to before a cutover, and the cleanup script has "
          "deleted the rows of the {}; restore a later backup, or treat the {} as lost",
          copy->GetLabel(), original->GetLabel(), original->GetLabel());
    ASSIGN_OR_RETURN(const SideSchema schema, SideSchema::FetchMigrated(*original));
    RETURN_IF_ERROR(RefreshStoredValues(schema, options.timeout).GetStatus());
    RETURN_IF_ERROR(RecoverSequences(schema));
    return FinishDirection(*original, *copy, options);
  }
  RETURN_IF_ERROR(CheckSidesArePaired(source, target));
  return {StatusCode::kObjectNotInPrerequisiteState, "a cutover is incomplete; repeat it"};
}

}  // namespace tallydb::cli
