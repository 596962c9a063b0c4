#include "cli/migration_replication.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>

#include "base/fiber.h"
#include "base/scram.h"
#include "cli/migration_filters.h"
#include "sql/types/text_format.h"

namespace tallydb::cli {
namespace {

constexpr Duration kAppliedPollInterval = std::chrono::milliseconds(5);
constexpr Duration kSlotReleaseTimeout = std::chrono::seconds(10);
constexpr Duration kRoleReplicationTimeout = std::chrono::seconds(5);
constexpr Duration kLoginRetryInterval = std::chrono::milliseconds(100);
// PostgreSQL starts an apply worker every 5 s by default.
constexpr Duration kWorkerStartTimeout = std::chrono::seconds(12);
constexpr int kDeadlockAttemptCount = 10;
constexpr size_t kRolePasswordSizeBytes = 24;

Result<std::vector<RecordedTable>> FetchPublishedTables(MigrationSide& side,
                                                        const std::string& name) {
  ASSIGN_OR_RETURN(
      const auto rows,
      side.QueryRows(
          fmt::format(
              "SELECT schemaname, tablename, rowfilter, pubinsert AND pubupdate AND "
              "pubdelete AND pubtruncate AND pubviaroot <> puballtables AND NOT EXISTS "
              "(SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prattrs IS NOT "
              "NULL) FROM pg_publication p JOIN pg_publication_tables USING (pubname) WHERE "
              "pubname = '{}'",
              name),
          4));
  std::vector<RecordedTable> tables;
  for (const std::vector<std::string>& row : rows) {
    tables.push_back({row[0], row[1], EscapeStringLiterals(row[2])});
    if (row[3] != "t")
      return side.AnnotateError(
          MakeError(StatusCode::kObjectNotInPrerequisiteState,
                    "publication \"{}\" has a column list or omits changes, but a migration moves "
                    "whole rows",
                    side.GetName()));
  }
  std::ranges::sort(tables, {}, &RecordedTable::FormatName);
  return tables;
}

// The row filter of a partitioned table needs the option.
std::string FormatPublicationCreation(std::string_view name, std::string_view selection) {
  return fmt::format(R"(CREATE PUBLICATION "{}" FOR {}{};)", name, selection,
                     selection == "ALL TABLES" ? "" : " WITH (publish_via_partition_root)");
}

// Slots and roles belong to a whole PostgreSQL server, where other databases can use the name.
std::string FormatDatabaseSpecificName(const MigrationSide& side) {
  return fmt::format("{}_{}", side.GetName(), side.GetDatabaseOid());
}

std::string FormatRoleName(const MigrationSide& side) {
  return "tallydb_" + FormatDatabaseSpecificName(side);
}

// Returns the text after FROM that selects the slot.
std::string FormatSlotRows(const MigrationSide& side) {
  return fmt::format(
      "pg_replication_slots WHERE slot_name IN ('{}', '{}') AND database = current_database()",
      side.GetName(), FormatDatabaseSpecificName(side));
}

// The slot is active until its server notices that the consumer has gone.
Status DropSlot(MigrationSide& side) {
  const MonotonicTime deadline = GetSystemMonotonicTime() + kSlotReleaseTimeout;
  for (;; SleepFor(kAppliedPollInterval)) {
    Status status =
        side.RunQuery("SELECT pg_drop_replication_slot(slot_name) FROM " + FormatSlotRows(side));
    if (status.GetCode() != StatusCode::kObjectInUse || GetSystemMonotonicTime() >= deadline)
      return status;
    if (!side.IsTallyDb())
      RETURN_IF_ERROR(
          side.RunQuery("SELECT pg_terminate_backend(active_pid) FROM " + FormatSlotRows(side)));
  }
}

Status CreateNamedSlot(MigrationSide& side, std::string_view name, bool is_temporary) {
  // From version 17, a standby can keep a copy of the slot for a failover.
  const bool has_failover = !is_temporary && side.GetServer().GetMajorVersion() >= 17;
  Status status =
      side.RunQuery(fmt::format("SELECT pg_create_logical_replication_slot({}, 'pgoutput', {}{})",
                                name, is_temporary, has_failover ? ", false, true" : ""));
  if (status.GetCode() != StatusCode::kQueryCanceled) return status;
  return MakeError(StatusCode::kObjectInUse,
                   "the {} has not created a replication slot in time; end the open and prepared "
                   "transactions of its server, in every database",
                   side.GetLabel());
}

// Returns the statements that drop the role, if it exists.
Result<std::string> FormatRoleRemoval(MigrationSide& side) {
  return side.QueryList(
      fmt::format("SELECT format('REVOKE CONNECT ON DATABASE %I FROM %2$I; DROP ROLE %2$I;', "
                  "current_database(), rolname) FROM pg_roles WHERE rolname = '{}'",
                  FormatRoleName(side)));
}

Status DropRole(MigrationSide& side) {
  ASSIGN_OR_RETURN(const std::string script, FormatRoleRemoval(side));
  return script.empty() ? Status() : side.RunQuery(script);
}

Status DropApplierRole(MigrationSide& side) {
  const std::string name = FormatApplierRoleName(side, side.GetName());
  ASSIGN_OR_RETURN(const bool exists,
                   side.HasRow(fmt::format("SELECT FROM pg_roles WHERE rolname = '{}'", name)));
  if (!exists) return {};
  return side.RunQuery(fmt::format(
      R"(DROP FUNCTION IF EXISTS "{0}".refuse_ddl() CASCADE; DROP OWNED BY {1}; DROP ROLE {1})",
      side.GetName(), name));
}

// Returns the statements that let `role_name` write the migrated tables. TRUNCATE ... RESTART
// IDENTITY and the functions of a table need the privileges of its owner. But a member of two
// owners would let the functions of one reassign the objects of the other, or set its password.
std::string FormatApplierGrants(const SideSchema& schema, std::string_view role_name) {
  const std::set<sql::Oid> non_member_oids = ListTablesWithoutApplierMembership(schema);
  std::set<std::string> statements;
  for (const sql::Oid oid : schema.ListMigratedOids(/*includes_ancestors=*/false)) {
    const SideTable& table = schema.GetTables().at(oid);
    const bool is_member = !non_member_oids.contains(oid);
    if (is_member)
      statements.insert(
          fmt::format("GRANT {} TO {};", sql::QuoteRemoteName(table.owner_name), role_name));
    if (is_member && table.is_accessed_as_owner) continue;
    statements.insert(fmt::format("GRANT USAGE ON SCHEMA {} TO {};",
                                  sql::QuoteRemoteName(table.schema_name), role_name));
    statements.insert(fmt::format("GRANT SELECT, INSERT, UPDATE, DELETE, TRUNCATE ON {} TO {};",
                                  table.FormatName(), role_name));
    if (table.has_row_security)
      statements.insert(fmt::format("ALTER ROLE {} BYPASSRLS;", role_name));
  }
  return absl::StrJoin(statements, "");
}

// Replaces the role, and returns its connection string. The other server stores that, so it must
// not have the operator's password.
Result<std::string> CreateRole(MigrationSide& side, bool must_bypass_policies) {
  ASSIGN_OR_RETURN(auto keywords, client::ParseConnectionString(side.GetConnectionString()));
  ASSIGN_OR_RETURN(keywords["dbname"], side.QueryList("SELECT current_database()"));
  keywords["user"] = FormatRoleName(side);
  keywords["password"] = absl::BytesToHexString(GenerateRandomBytes(kRolePasswordSizeBytes));
  ASSIGN_OR_RETURN(const std::string removal, FormatRoleRemoval(side));
  // A group has no BYPASSRLS.
  const std::string_view attribute = side.IsTallyDb() ? "SUPERUSER" : "BYPASSRLS";
  RETURN_IF_ERROR(
      side.RunQuery(fmt::format("{0} CREATE ROLE {1} LOGIN REPLICATION {2} PASSWORD '{3}' IN ROLE "
                                "pg_read_all_data; GRANT CONNECT ON DATABASE {4} TO {1}",
                                removal, keywords["user"], must_bypass_policies ? attribute : "",
                                keywords["password"], sql::QuoteRemoteName(keywords["dbname"]))));
  // The workers of a PostgreSQL subscription would keep the timeouts of the database.
  std::vector<std::string_view> timeout_names = {"idle_in_transaction_session_timeout",
                                                 "idle_session_timeout", "lock_timeout",
                                                 "statement_timeout"};
  if (side.GetServer().GetMajorVersion() >= 17) timeout_names.emplace_back("transaction_timeout");
  std::string script;
  for (const std::string_view name : timeout_names)
    script += fmt::format("ALTER ROLE {} SET {} = 0;", keywords["user"], name);
  RETURN_IF_ERROR(side.RunQuery(script));
  return client::FormatConnectionString(keywords);
}

std::string FormatSubscriptionCreation(const MigrationSide& subscriber,
                                       std::string_view connection_string,
                                       std::optional<int> copy_worker_count) {
  // PostgreSQL's disable_on_error would also apply to a lost connection.
  return fmt::format(
      R"(CREATE SUBSCRIPTION "{0}" CONNECTION {1} PUBLICATION "{0}" WITH )"
      "(enabled = false, create_slot = false, slot_name = NONE, copy_data = {2}{3}{4});",
      subscriber.GetName(), sql::QuoteLiteral(connection_string), copy_worker_count.has_value(),
      copy_worker_count && subscriber.IsTallyDb()
          ? fmt::format(", copy_workers = {}", *copy_worker_count)
          : "",
      // By default, PostgreSQL confirms changes that its synchronous standby lacks.
      subscriber.HasSynchronousStandby() ? ", synchronous_commit = on" : "");
}

// Runs `script`, in which the server of `subscriber` logs in with the new role of `publisher`.
Status RunConnectingScript(MigrationSide& subscriber, const MigrationSide& publisher,
                           const std::string& script) {
  const MonotonicTime deadline = GetSystemMonotonicTime() + kRoleReplicationTimeout;
  Status status = subscriber.RunQuery(script);
  // A replica refuses the role until it has applied its creation, and libpq then tries no other.
  while (!status.IsOk() && status.GetCode() != StatusCode::kUndefinedObject &&
         publisher.IsTallyDb() && subscriber.IsConnected() && GetSystemMonotonicTime() < deadline) {
    SleepFor(kLoginRetryInterval);
    status = subscriber.RunQuery(script);
  }
  if (status.IsOk() || !subscriber.IsConnected()) return status;
  return MakeError(status.GetCode(),
                   "{} (that server must reach the {} at the same address as this command, and log "
                   "in with a password as role {})",
                   status.GetMessage(), publisher.GetLabel(), FormatRoleName(publisher));
}

}  // namespace

Result<std::vector<RecordedTable>> ResolveTableClauses(MigrationSide& side,
                                                       const std::vector<std::string>& clauses) {
  const std::string name = FormatRoleName(side);
  // The clauses are read with the settings of the application, and printed with those of the
  // session.
  std::string application_settings;
  std::string session_settings;
  for (const char* setting :
       {"datestyle", "intervalstyle", "search_path", "timezone", "standard_conforming_strings",
        "array_nulls", "transform_null_equals"}) {
    ASSIGN_OR_RETURN(const std::string value, side.QueryList(fmt::format("SHOW {}", setting)));
    application_settings += fmt::format("SET LOCAL {} TO DEFAULT;", setting);
    session_settings += fmt::format("SELECT pg_catalog.set_config('{}', {}, true);", setting,
                                    sql::QuoteLiteral(value));
  }
  RETURN_IF_ERROR(side.RunQuery("BEGIN;" + application_settings));
  RETURN_IF_ERROR(
      side.RunQuery(FormatPublicationCreation(name, "TABLE " + absl::StrJoin(clauses, ", "))));
  RETURN_IF_ERROR(side.RunQuery(session_settings));
  ASSIGN_OR_RETURN(auto tables, FetchPublishedTables(side, name));
  RETURN_IF_ERROR(side.RunQuery("ROLLBACK"));
  return tables;
}

std::string FormatTableSelection(bool are_all_tables, const std::vector<RecordedTable>& tables) {
  if (are_all_tables) return "ALL TABLES";
  return "TABLE " +
         absl::StrJoin(tables, ", ", [](std::string* output, const RecordedTable& table) {
           *output += "ONLY " + table.FormatName();
           if (!table.row_filter.empty()) *output += " WHERE (" + table.row_filter + ")";
         });
}

Result<std::optional<MigrationRecord>> FetchPublication(MigrationSide& side) {
  ASSIGN_OR_RETURN(
      const std::string are_all_tables,
      side.QueryList(fmt::format("SELECT puballtables FROM pg_publication WHERE pubname = '{}'",
                                 side.GetName())));
  if (are_all_tables.empty()) return std::optional<MigrationRecord>();
  MigrationRecord record{.are_all_tables = are_all_tables == "t"};
  ASSIGN_OR_RETURN(record.tables, FetchPublishedTables(side, side.GetName()));
  record.publication = FormatTableSelection(record.are_all_tables, record.tables);
  return std::optional(std::move(record));
}

Status PreparePublication(const SideSchema& schema) {
  MigrationSide& side = schema.GetSide();
  MigrationRecord record = side.GetRecord();
  const bool is_new = record.publication.empty();
  if (is_new) {
    RETURN_IF_ERROR(DropPublication(side));
    RETURN_IF_ERROR(
        side.RunQuery("BEGIN;" + FormatPublicationCreation(
                                     side.GetName(),
                                     FormatTableSelection(record.are_all_tables, record.tables))));
  }
  ASSIGN_OR_RETURN(const auto published, FetchPublication(side));
  if (published && is_new) {
    record.publication = published->publication;
    return side.CommitRecord(std::move(record));
  }
  if (published && published->publication == record.publication) return {};
  return side.AnnotateError(
      MakeError(StatusCode::kObjectNotInPrerequisiteState,
                "publication \"{}\" is no longer FOR {}; finish the migration, and start it again",
                side.GetName(), record.publication));
}

Status DropPublication(MigrationSide& side) {
  return side.RunQuery(fmt::format(R"(DROP PUBLICATION IF EXISTS "{}")", side.GetName()));
}

Status CheckReplicationNames(MigrationSide& side) {
  return side.RefuseListedObjects(
      fmt::format("SELECT 'publication ' || pubname FROM pg_publication WHERE pubname = '{}' UNION "
                  "ALL SELECT 'slot ' || slot_name FROM {} UNION ALL SELECT 'subscription ' || "
                  "subname FROM pg_subscription WHERE oid = {}",
                  side.GetName(), FormatSlotRows(side), FormatSubscriptionOid(side)),
      "objects with the name of the migration (drop them, or choose another --name)");
}

Result<bool> HasSlot(MigrationSide& side) {
  return side.HasRow("SELECT FROM " + FormatSlotRows(side));
}

Status ProbeSlotCreation(MigrationSide& side) {
  constexpr std::string_view kName = "'tallydb_probe_' || pg_backend_pid()";
  RETURN_IF_ERROR(CreateNamedSlot(side, kName, /*is_temporary=*/true));
  return side.RunQuery(fmt::format("SELECT pg_drop_replication_slot({})", kName));
}

Status ProbeConnection(MigrationSide& subscriber, MigrationSide& publisher) {
  ASSIGN_OR_RETURN(const std::string connection_string,
                   CreateRole(publisher, /*must_bypass_policies=*/false));
  const Status status = RunConnectingScript(
      subscriber, publisher,
      fmt::format("BEGIN; {} ROLLBACK",
                  FormatSubscriptionCreation(subscriber, connection_string, {})));
  RETURN_IF_ERROR(DropRole(publisher));
  // A group has connected if it reports that the publication does not exist.
  return status.GetCode() == StatusCode::kUndefinedObject ? Status() : status;
}

Status CreateSlot(MigrationSide& publisher) {
  RETURN_IF_ERROR(DropSlot(publisher));
  ASSIGN_OR_RETURN(
      const bool is_name_used,
      publisher.HasRow(fmt::format("SELECT FROM pg_replication_slots WHERE slot_name = '{}'",
                                   publisher.GetName())));
  return CreateNamedSlot(
      publisher,
      sql::QuoteLiteral(is_name_used ? FormatDatabaseSpecificName(publisher) : publisher.GetName()),
      /*is_temporary=*/false);
}

Status CreateSubscription(MigrationSide& subscriber, const SideSchema& published_schema,
                          std::optional<int> copy_worker_count) {
  MigrationSide& publisher = published_schema.GetSide();
  ASSIGN_OR_RETURN(
      const bool has_policies,
      publisher.HasRow(fmt::format(
          "SELECT FROM pg_class WHERE relrowsecurity AND oid IN ({})",
          FormatOidList(published_schema.ListMigratedOids(/*includes_ancestors=*/false)))));
  RETURN_IF_ERROR(DropSubscription(subscriber));
  ASSIGN_OR_RETURN(const std::string connection_string,
                   CreateRole(publisher, has_policies && copy_worker_count));
  RETURN_IF_ERROR(RunConnectingScript(
      subscriber, publisher,
      FormatSubscriptionCreation(subscriber, connection_string, copy_worker_count)));
  return RestrictSubscription(subscriber);
}

std::string FormatApplierRoleName(const MigrationSide& side, std::string_view migration_name) {
  return fmt::format("tallydb_{}_{}_sub", migration_name, side.GetDatabaseOid());
}

std::set<sql::Oid> ListTablesWithoutApplierMembership(const SideSchema& schema) {
  std::set<sql::Oid> oids = schema.ListMigratedOids(/*includes_ancestors=*/false);
  std::set<std::string> owner_names;
  for (const sql::Oid oid : oids) {
    const SideTable& table = schema.GetTables().at(oid);
    if (!table.is_owner_superuser) owner_names.insert(table.owner_name);
  }
  if (owner_names.empty()) return {};
  // The role pg_database_owner can have no explicit member.
  if (owner_names.size() == 1 && !owner_names.contains("pg_database_owner"))
    std::erase_if(oids,
                  [&](sql::Oid oid) { return !schema.GetTables().at(oid).is_owner_superuser; });
  return oids;
}

Status RestrictSubscription(MigrationSide& subscriber) {
  if (subscriber.IsTallyDb() || subscriber.GetServer().GetMajorVersion() >= 16) return {};
  ASSIGN_OR_RETURN(const SideSchema schema, SideSchema::FetchMigrated(subscriber));
  if (std::ranges::all_of(schema.ListMigratedOids(/*includes_ancestors=*/false), [&](sql::Oid oid) {
        return schema.GetTables().at(oid).is_owner_superuser;
      }))
    return {};
  ASSIGN_OR_RETURN(const std::string database_name,
                   subscriber.QueryList("SELECT current_database()"));
  const std::string name = FormatApplierRoleName(subscriber, subscriber.GetName());
  // Only a superuser can get a subscription, and a worker needs LOGIN. The event trigger keeps a
  // function from changing the subscription's address, to which the server itself connects. A
  // function can set the role's password, but cannot make it valid.
  return subscriber.RunQuery(fmt::format(
      R"sql(CREATE ROLE {1} LOGIN SUPERUSER VALID UNTIL '-infinity'; ALTER SUBSCRIPTION "{0}" OWNER TO {1};
ALTER ROLE {1} NOSUPERUSER; GRANT CONNECT ON DATABASE {2} TO {1}; {3}
CREATE OR REPLACE FUNCTION "{0}".refuse_ddl() RETURNS event_trigger LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$BEGIN IF session_user = '{1}' THEN
RAISE insufficient_privilege USING MESSAGE = 'role {1} cannot run ' || tg_tag; END IF; END$$;
CREATE EVENT TRIGGER {1} ON ddl_command_start EXECUTE FUNCTION "{0}".refuse_ddl();
ALTER EVENT TRIGGER {1} ENABLE ALWAYS)sql",
      subscriber.GetName(), name, sql::QuoteRemoteName(database_name),
      FormatApplierGrants(schema, name)));
}

Status EnableSubscription(MigrationSide& subscriber, MigrationSide& publisher) {
  ASSIGN_OR_RETURN(const std::string slot_name,
                   publisher.QueryList("SELECT slot_name FROM " + FormatSlotRows(publisher)));
  // If the slot has been dropped, the subscription reports that.
  return subscriber.RunQuery(fmt::format(
      R"(BEGIN; ALTER SUBSCRIPTION "{0}" SET (slot_name = '{1}'); ALTER SUBSCRIPTION "{0}" ENABLE; COMMIT)",
      subscriber.GetName(), slot_name.empty() ? FormatDatabaseSpecificName(publisher) : slot_name));
}

Status RestrictRole(MigrationSide& publisher) {
  ASSIGN_OR_RETURN(
      const bool is_superuser,
      publisher.HasRow(fmt::format("SELECT FROM pg_roles WHERE rolname = '{}' AND rolsuper",
                                   FormatRoleName(publisher))));
  if (!is_superuser) return {};
  return publisher.RunQuery(fmt::format("ALTER ROLE {} NOSUPERUSER", FormatRoleName(publisher)));
}

Status RunSubscriptionDdl(MigrationSide& subscriber, std::string_view script) {
  for (int attempt_count = 1;; ++attempt_count) {
    Status status = subscriber.RunQuery(script);
    if (status.GetCode() != StatusCode::kDeadlockDetected || attempt_count == kDeadlockAttemptCount)
      return status;
  }
}

Status DropSubscription(MigrationSide& subscriber, bool keeps_role) {
  ASSIGN_OR_RETURN(const bool exists, HasSubscription(subscriber));
  if (exists) {
    RETURN_IF_ERROR(RunSubscriptionDdl(
        subscriber,
        fmt::format(
            R"(BEGIN; ALTER SUBSCRIPTION "{0}" DISABLE; ALTER SUBSCRIPTION "{0}" SET (slot_name = NONE); COMMIT)",
            subscriber.GetName())));
    RETURN_IF_ERROR(RunSubscriptionDdl(
        subscriber, fmt::format(R"(DROP SUBSCRIPTION "{}")", subscriber.GetName())));
  }
  return keeps_role ? Status() : DropApplierRole(subscriber);
}

Status DropSlotAndRole(MigrationSide& publisher) {
  RETURN_IF_ERROR(DropRole(publisher));
  return DropSlot(publisher);
}

std::string FormatSubscriptionOid(const MigrationSide& subscriber) {
  return fmt::format("(SELECT oid FROM pg_subscription WHERE subname = '{}' AND subdbid = {})",
                     subscriber.GetName(), subscriber.GetDatabaseOid());
}

Result<bool> HasSubscription(MigrationSide& subscriber) {
  return subscriber.HasRow(
      fmt::format("SELECT WHERE {} IS NOT NULL", FormatSubscriptionOid(subscriber)));
}

Result<bool> IsSubscribedTo(MigrationSide& subscriber, const MigrationSide& publisher) {
  ASSIGN_OR_RETURN(const std::string text,
                   subscriber.QueryList("SELECT subconninfo FROM pg_subscription WHERE subslotname "
                                        "IS NOT NULL AND oid = " +
                                        FormatSubscriptionOid(subscriber)));
  if (text.empty()) return false;
  ASSIGN_OR_RETURN(auto actual, client::ParseConnectionString(text));
  ASSIGN_OR_RETURN(auto expected, client::ParseConnectionString(publisher.GetConnectionString()));
  // A physical copy of a PostgreSQL server has the identifier and the record of the original.
  for (const char* keyword : {"host", "port", "dbname"}) {
    if (actual[keyword] == expected[keyword] || expected[keyword].empty()) continue;
    return MakeError(StatusCode::kInvalidParameterValue,
                     "the {} follows {}={}, but the {} has {}={}", subscriber.GetLabel(), keyword,
                     actual[keyword], publisher.GetLabel(), keyword, expected[keyword]);
  }
  return true;
}

Result<bool> CanStreamContinue(MigrationSide& publisher, MigrationSide& subscriber) {
  if (publisher.IsCopy() || subscriber.IsCopy()) return false;
  ASSIGN_OR_RETURN(const std::string applied_lsn,
                   subscriber.QueryList(fmt::format(
                       "SELECT coalesce(({})::text, '0/0') FROM pg_subscription s WHERE "
                       "subslotname IS NOT NULL AND oid = {}",
                       subscriber.IsTallyDb()
                           ? "SELECT applied_lsn FROM tallydb_subscriptions WHERE name = s.subname"
                           : "SELECT remote_lsn FROM pg_replication_origin_status WHERE "
                             "external_id = 'pg_' || s.oid",
                       FormatSubscriptionOid(subscriber))));
  if (applied_lsn.empty()) return false;
  return publisher.HasRow(fmt::format(
      "SELECT FROM {} AND wal_status IS DISTINCT FROM 'lost' AND {} >= {}",
      FormatSlotRows(publisher),
      publisher.IsTallyDb() ? "pg_current_wal_flush_lsn()" : "pg_current_wal_insert_lsn()",
      sql::QuoteLiteral(applied_lsn)));
}

Result<bool> IsStreamRefused(MigrationSide& publisher, MigrationSide& subscriber,
                             Duration timeout) {
  if (!publisher.IsTallyDb() || subscriber.IsTallyDb() || timeout < kWorkerStartTimeout)
    return false;
  const MonotonicTime deadline = GetSystemMonotonicTime() + kWorkerStartTimeout;
  for (; GetSystemMonotonicTime() < deadline; SleepFor(kLoginRetryInterval)) {
    ASSIGN_OR_RETURN(
        const bool has_received,
        subscriber.HasRow(
            "SELECT FROM pg_stat_subscription WHERE received_lsn IS NOT NULL AND subid = " +
            FormatSubscriptionOid(subscriber)));
    if (has_received) return false;
  }
  return true;
}

Status CheckSubscription(MigrationSide& subscriber) {
  ASSIGN_OR_RETURN(
      const std::string cause,
      subscriber.QueryList(
          subscriber.IsTallyDb()
              ? fmt::format(
                    "SELECT coalesce(error_message, 'by a command') FROM "
                    "tallydb_subscriptions WHERE name = '{}' AND state IN ('failed', 'disabled')",
                    subscriber.GetName())
              : "SELECT 'see the server log' FROM pg_subscription WHERE NOT subenabled AND oid = " +
                    FormatSubscriptionOid(subscriber)));
  if (cause.empty()) return {};
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "subscription \"{}\" of the {} is disabled: {}", subscriber.GetName(),
                   subscriber.GetLabel(), cause);
}

Status ResumeSubscription(MigrationSide& subscriber) {
  if (!subscriber.IsTallyDb()) return {};
  return RunSubscriptionDdl(
      subscriber,
      fmt::format(R"(ALTER SUBSCRIPTION "{}" SET (pause_lsn = 'none'))", subscriber.GetName()));
}

Result<int64_t> CountSubscriptionErrors(MigrationSide& subscriber) {
  if (subscriber.IsTallyDb()) return 0;
  ASSIGN_OR_RETURN(
      const std::string count,
      subscriber.QueryList("SELECT coalesce(sum(apply_error_count + sync_error_count), "
                           "0) FROM pg_stat_subscription_stats WHERE subid = " +
                           FormatSubscriptionOid(subscriber)));
  return std::stoll(count);
}

Status WaitForCommits(MigrationSide& subscriber, MigrationSide& publisher, Duration timeout) {
  ASSIGN_OR_RETURN(const std::string lsn, publisher.QueryList("SELECT pg_current_wal_flush_lsn()"));
  return WaitForPosition(subscriber, lsn, timeout);
}

Status WaitForPosition(MigrationSide& subscriber, std::string_view lsn, Duration timeout) {
  const std::string query = fmt::format(
      "SELECT FROM pg_stat_subscription WHERE subid = {} AND relid IS NULL AND latest_end_lsn >= "
      "{}",
      FormatSubscriptionOid(subscriber), sql::QuoteLiteral(lsn));
  const MonotonicTime deadline = GetSystemMonotonicTime() + timeout;
  for (;; SleepFor(kAppliedPollInterval)) {
    ASSIGN_OR_RETURN(const bool is_applied, subscriber.HasRow(query));
    if (is_applied) return {};
    RETURN_IF_ERROR(CheckSubscription(subscriber));
    if (GetSystemMonotonicTime() >= deadline) {
      return MakeError(StatusCode::kQueryCanceled,
                       "the {} has not applied position {} within {} ms; `tallydb migrate status` "
                       "shows its errors",
                       subscriber.GetLabel(), lsn, timeout / std::chrono::milliseconds(1));
    }
  }
}

}  // namespace tallydb::cli
