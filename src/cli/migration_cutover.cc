#include <absl/strings/str_join.h>

#include "base/fiber.h"
#include "cli/migration_steps.h"
#include "sql/types/text_format.h"

namespace tallydb::cli {
namespace {

constexpr Duration kWriterPollInterval = std::chrono::milliseconds(10);
constexpr Duration kQuietDuration = std::chrono::milliseconds(200);
constexpr Duration kFencedApplyTimeout = std::chrono::seconds(5);

// Creates the publication of the reverse direction, and tests its subscription.
Result<MigratedTables> PrepareReverseDirection(MigrationSide& source, MigrationSide& target,
                                               const MigratedTables& migrated) {
  std::vector<std::string> clauses;
  for (const sql::SourceTable& table : migrated.tables) {
    if (!migrated.are_all_tables)
      clauses.push_back(table.FormatName() +
                        (table.row_filter.empty() ? "" : " WHERE (" + table.row_filter + ")"));
  }
  RETURN_IF_ERROR(target.CreatePublication(clauses));
  RETURN_IF_ERROR(source.RunQuery(
      fmt::format("BEGIN; {}; ROLLBACK",
                  source.FormatSubscription(
                      target, "enabled = false, create_slot = false, copy_data = false"))));
  return target.FetchTables();
}

// DDL is not replicated.
Status CheckTablesMatch(MigrationSide& source, MigrationSide& target,
                        const MigratedTables& target_tables) {
  ASSIGN_OR_RETURN(const MigratedTables migrated, source.FetchTables());
  RETURN_IF_ERROR(CheckTablesAreCopied(target, migrated));
  const auto [source_table, target_table] = std::ranges::mismatch(
      migrated.tables, target_tables.tables, [](const auto& left, const auto& right) {
        return left.FormatName() == right.FormatName() &&
               std::ranges::is_permutation(left.column_names, right.column_names);
      });
  if (source_table == migrated.tables.end() && target_table == target_tables.tables.end())
    return {};
  return MakeError(
      StatusCode::kObjectNotInPrerequisiteState,
      "the two sides have different tables or columns at table {}",
      (target_table != target_tables.tables.end() ? target_table : source_table)->FormatName());
}

// A writer that this misses is refused by the fence.
Status WaitUntilWritersStop(MigrationSide& source, const MigratedTables& migrated,
                            Duration timeout) {
  std::string oids = "0";
  for (const sql::SourceTable& table : migrated.tables) oids += fmt::format(", {}", table.oid);
  const std::string query = fmt::format(
      "SELECT 'the prepared transaction ' || quote_literal(gid) FROM pg_prepared_xacts "
      "WHERE database = current_database() UNION ALL "
      "SELECT 'the subscription ' || subname || ', which the fence cannot stop' "
      "FROM pg_subscription s JOIN pg_subscription_rel ON srsubid = s.oid "
      "WHERE subenabled AND srrelid IN ({0}) UNION ALL "
      "SELECT 'a writer with process id ' || pid FROM pg_locks JOIN pg_database d "
      "ON d.oid = database WHERE datname = current_database() AND mode = 'RowExclusiveLock' "
      "AND pid IS NOT NULL AND relation IN ({0}) LIMIT 1",
      oids);
  const MonotonicTime start_time = GetSystemMonotonicTime();
  for (MonotonicTime write_time = start_time;
       GetSystemMonotonicTime() < write_time + kQuietDuration; SleepFor(kWriterPollInterval)) {
    ASSIGN_OR_RETURN(const std::string writer, source.QueryList(query));
    if (writer.empty()) continue;
    if (write_time == start_time)
      fmt::print(stderr, "Stop the writers of the source, and decide its prepared transactions\n");
    write_time = GetSystemMonotonicTime();
    if (write_time >= start_time + timeout)
      return MakeError(StatusCode::kObjectInUse, "the source still has {}", writer);
  }
  return {};
}

Status CopySequences(MigrationSide& source, MigrationSide& target, bool are_all_tables) {
  constexpr std::string_view kQuery =
      "SELECT schemaname, sequencename, CASE WHEN increment_by > 0 THEN '<=' ELSE '>=' END FROM "
      "pg_sequences WHERE schemaname !~ '^pg_temp_'";
  ASSIGN_OR_RETURN(auto sequences, source.QueryRows(kQuery, 3));
  if (!are_all_tables) {
    ASSIGN_OR_RETURN(const auto target_sequences, target.QueryRows(kQuery, 3));
    std::erase_if(sequences,
                  [&](const auto& row) { return std::ranges::count(target_sequences, row) == 0; });
  }
  std::string reads;
  for (std::vector<std::string>& row : sequences) {
    row[0] = sql::QuoteRemoteName(row[0]) + '.' + sql::QuoteRemoteName(row[1]);
    reads += fmt::format("SELECT last_value, is_called FROM {};", row[0]);
  }
  ASSIGN_OR_RETURN(const auto values, source.QueryRows(reads, 2));
  std::string writes;
  for (size_t index = 0; index < values.size(); ++index) {
    const std::string value = sql::QuoteLiteral(values[index][0]);
    writes += fmt::format("SELECT setval({}, {}, {})", sql::QuoteLiteral(sequences[index][0]),
                          value, values[index][1] == "t");
    // The target's other rows can have used higher values.
    if (!are_all_tables)
      writes +=
          fmt::format(" FROM {0} WHERE last_value {1} {2} AND NOT (is_called AND last_value = {2})",
                      sequences[index][0], sequences[index][2], value);
    writes += ';';
  }
  return target.RunQuery(writes);
}

// Leaves both sides fenced, and `target` in kSynchronized. Sets `stop_time` before the fence.
Status SynchronizeTarget(MigrationSide& source, MigrationSide& target, Duration timeout,
                         MonotonicTime& stop_time) {
  ASSIGN_OR_RETURN(const MigratedTables migrated, source.FetchTables());
  RETURN_IF_ERROR(CheckTablesAreCopied(target, migrated));
  ASSIGN_OR_RETURN(const MigratedTables target_tables,
                   PrepareReverseDirection(source, target, migrated));
  RETURN_IF_ERROR(CheckTablesMatch(source, target, target_tables));
  RETURN_IF_ERROR(target.WaitForCommits(source, timeout));
  RETURN_IF_ERROR(WaitUntilWritersStop(source, migrated, timeout));
  stop_time = GetSystemMonotonicTime() - kQuietDuration;
  RETURN_IF_ERROR(source.SetFence(migrated, MigrationState::kPassive));
  Status status = target.WaitForCommits(source, kFencedApplyTimeout);
  if (status.IsOk()) status = CheckTablesMatch(source, target, target_tables);
  if (status.IsOk()) status = CopySequences(source, target, migrated.are_all_tables);
  if (status.IsOk())
    return target.RunQuery(target.FormatStateChange(MigrationState::kSynchronized));
  RETURN_IF_ERROR(source.SetFence(migrated, MigrationState::kActive));
  return status;
}

Status DropSubscription(MigrationSide& subscriber) {
  return subscriber.RunQuery(
      fmt::format(R"(DROP SUBSCRIPTION IF EXISTS "{}")", subscriber.GetName()));
}

// An interrupted CREATE SUBSCRIPTION can leave one. Fails if another server is using it.
Status DropUnusedSlot(MigrationSide& publisher) {
  return publisher.RunQuery(
      fmt::format("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE "
                  "slot_name = '{}' AND database = current_database()",
                  publisher.GetName()));
}

// No change can return to its origin, because the two subscriptions never exist together.
Status ReverseDirection(MigrationSide& source, MigrationSide& target) {
  RETURN_IF_ERROR(DropSubscription(target));
  ASSIGN_OR_RETURN(const bool is_reversed, source.IsSubscribedTo(target));
  if (!is_reversed) {
    RETURN_IF_ERROR(DropUnusedSlot(target));
    RETURN_IF_ERROR(
        source.RunQuery(source.FormatSubscription(target, "copy_data = false, disable_on_error")));
  }
  ASSIGN_OR_RETURN(const MigratedTables migrated, target.FetchTables());
  return target.SetFence(migrated, MigrationState::kActive);
}

Status RunCutoverSteps(MigrationSide& source, MigrationSide& target, Duration timeout) {
  ASSIGN_OR_RETURN(const MigrationState source_state, source.FetchState());
  ASSIGN_OR_RETURN(const MigrationState state, target.FetchState());
  ASSIGN_OR_RETURN(const bool is_subscribed, target.IsSubscribedTo(source));
  const bool is_source_fenced = source_state == MigrationState::kPassive;
  if (state == MigrationState::kActive && is_source_fenced) {
    fmt::print("The target already accepts writes.\n");
    return {};
  }
  MonotonicTime stop_time = GetSystemMonotonicTime();
  if (state == MigrationState::kPassive && is_subscribed) {
    RETURN_IF_ERROR(SynchronizeTarget(source, target, timeout, stop_time));
  } else if (state != MigrationState::kSynchronized || !is_source_fenced) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the target does not follow the source in migration \"{}\"", target.GetName());
  }
  RETURN_IF_ERROR(ReverseDirection(source, target));
  fmt::print("The target accepts writes after {} ms, and the source follows it.\n",
             (GetSystemMonotonicTime() - stop_time) / std::chrono::milliseconds(1));
  return {};
}

}  // namespace

Status CutOver(MigrationSide& source, MigrationSide& target, Duration timeout) {
  const Status status = RunCutoverSteps(source, target, timeout);
  if (status.IsOk()) return {};
  const Result<MigrationState> state = source.FetchState();
  const bool is_writable =
      state.IsOk() && (*state == MigrationState::kNone || *state == MigrationState::kActive);
  return MakeError(status.GetCode(), "{}. {}", status.GetMessage(),
                   is_writable ? "The source accepts writes"
                               : "The source can be refusing writes; repeat the cutover");
}

Status FinishMigration(MigrationSide& publisher, MigrationSide& subscriber) {
  ASSIGN_OR_RETURN(const MigrationState state, subscriber.FetchState());
  ASSIGN_OR_RETURN(const MigrationState publisher_state, publisher.FetchState());
  ASSIGN_OR_RETURN(const bool is_subscribed, subscriber.IsSubscribedTo(publisher));
  ASSIGN_OR_RETURN(const bool is_published, publisher.HasPublication());
  if (state != MigrationState::kFinished && !is_subscribed &&
      (state == MigrationState::kActive || publisher_state == MigrationState::kPassive ||
       !is_published)) {
    return MakeError(StatusCode::kUndefinedObject,
                     "neither side follows the other in migration \"{}\"", publisher.GetName());
  }
  // Without the subscription, only the state shows the direction.
  if (state != MigrationState::kNone)
    RETURN_IF_ERROR(subscriber.RunQuery(subscriber.FormatStateChange(MigrationState::kFinished)));
  RETURN_IF_ERROR(DropSubscription(subscriber));
  MigratedTables remaining;
  if (state != MigrationState::kNone && is_published) {
    ASSIGN_OR_RETURN(const MigratedTables migrated, publisher.FetchTables());
    ASSIGN_OR_RETURN(remaining, subscriber.FindTables(migrated));
    RETURN_IF_ERROR(subscriber.SetFence(remaining, MigrationState::kFinished));
  }
  for (MigrationSide* side : {&publisher, &subscriber})
    RETURN_IF_ERROR(
        side->RunQuery(fmt::format(R"(DROP PUBLICATION IF EXISTS "{}")", side->GetName())));
  RETURN_IF_ERROR(publisher.DropFence());
  fmt::print("-- The {} has the current rows.\n", publisher.GetLabel());
  if (state == MigrationState::kNone) return {};
  fmt::print("-- These statements remove the outdated ones from the {}:\n", subscriber.GetLabel());
  for (const sql::SourceTable& table : remaining.tables)
    fmt::print("DELETE FROM {};\n", FormatMigratedRows(table));
  fmt::print("DROP SCHEMA \"{}\" CASCADE;\n", subscriber.GetName());
  return {};
}

}  // namespace tallydb::cli
