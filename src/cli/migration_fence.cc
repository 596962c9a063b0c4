#include "cli/migration_fence.h"

#include <absl/strings/str_join.h>

#include "base/fiber.h"
#include "cli/migration_filters.h"
#include "cli/migration_replication.h"
#include "sql/types/text_format.h"

namespace tallydb::cli {
namespace {

constexpr std::string_view kTriggerCatalogs =
    "pg_trigger JOIN pg_proc p ON p.oid = tgfoid JOIN pg_namespace n ON n.oid = pronamespace";

// The writers of a table wait behind a request for its lock, so each is short, and they are rare.
constexpr auto kGuardLockTimeout = 2 * kDeadlockTimeout;
constexpr Duration kGuardRetryInterval = std::chrono::seconds(1);

std::string FormatTriggerFunction(const MigrationSide& side, std::string_view function_name,
                                  std::string_view condition, std::string_view message,
                                  std::string_view sqlstate,
                                  std::string_view security = "DEFINER") {
  return fmt::format(
      R"(CREATE OR REPLACE FUNCTION "{}".{}() RETURNS trigger LANGUAGE plpgsql SECURITY {} )"
      "SET search_path = pg_catalog, pg_temp AS {};",
      side.GetName(), function_name, security,
      sql::QuoteLiteral(fmt::format(
          "#variable_conflict use_column\nBEGIN IF {} THEN RAISE 'migration \"{}\" {}', "
          "TG_TABLE_NAME USING ERRCODE = '{}'; END IF; RETURN NULL; END",
          condition, side.GetName(), message, sqlstate)));
}

// Returns the select list of the filter's columns in `record_name`. In a group of release 0.4.0,
// the fields of OLD and NEW have no collation.
std::string FormatFilterFields(const MigratedTable& migrated, std::string_view record_name) {
  return absl::StrJoin(ListFilterColumns(migrated, /*omits_collated=*/false), ", ",
                       [&](std::string* output, const SideColumn& column) {
                         *output += fmt::format("{0}.{1}{2} AS {1}", record_name,
                                                sql::QuoteRemoteName(column.name),
                                                column.has_c_collation ? R"( COLLATE "C")" : "");
                       });
}

std::string FormatFenceFunction(const MigrationSide& side, std::string_view function_name,
                                const MigratedTable& migrated = {}) {
  std::string condition = fmt::format(R"("{}".is_refused(TG_OP))", side.GetName());
  std::string grants;
  if (!migrated.row_filter.empty()) {
    // The table's owner can give a column a type with its own casts, so the writer evaluates this.
    grants = fmt::format(R"(GRANT USAGE ON SCHEMA "{0}" TO PUBLIC; )"
                         R"(GRANT EXECUTE ON FUNCTION "{0}".is_refused(text) TO PUBLIC;)",
                         side.GetName());
    condition = fmt::format(
        "(TG_OP <> 'INSERT' AND EXISTS (SELECT FROM (SELECT {2}) AS fenced WHERE {0}) OR "
        "TG_OP <> 'DELETE' AND EXISTS (SELECT FROM (SELECT {3}) AS fenced WHERE {0})) AND {1}",
        migrated.row_filter, condition, FormatFilterFields(migrated, "OLD"),
        FormatFilterFields(migrated, "NEW"));
  }
  return grants + FormatTriggerFunction(
                      side, function_name, condition,
                      "refuses this write of table \"%\": the rows belong to the other server",
                      "25006", migrated.row_filter.empty() ? "DEFINER" : "INVOKER");
}

// PostgreSQL's subscriptions apply RESTART IDENTITY, after which a fenced sequence would return its
// limit. Those of a group skip such a sequence.
std::string FormatSequenceFenceFunction(const MigrationSide& side) {
  return fmt::format(
      R"(CREATE OR REPLACE FUNCTION "{}".fence_sequences() RETURNS trigger LANGUAGE plpgsql )"
      "SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$BEGIN PERFORM setval(seqrelid, "
      "seqstart) FROM pg_sequence JOIN pg_depend ON objid = seqrelid WHERE {} AND classid = "
      "'pg_class'::regclass AND refclassid = classid AND refobjid = TG_RELID AND deptype IN ('a', "
      "'i') AND seqstart = CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END; RETURN NULL; "
      "END$$;",
      side.GetName(), side.FormatApplierCondition());
}

// IMMUTABLE makes a session evaluate `condition` once for each table. No session outlasts a
// restore.
std::string FormatRestoreFunction(const MigrationSide& side, std::string_view condition) {
  return fmt::format(
      R"(CREATE OR REPLACE FUNCTION "{}".is_restored() RETURNS boolean IMMUTABLE LANGUAGE plpgsql )"
      "SET search_path = pg_catalog, pg_temp AS $$BEGIN RETURN {}; END$$;",
      side.GetName(), condition);
}

Result<bool> HasRestoreGuards(MigrationSide& side) {
  return side.HasRow(
      fmt::format("SELECT FROM {} WHERE nspname = '{}' AND proname = 'refuse_restored' LIMIT 1",
                  kTriggerCatalogs, side.GetName()));
}

// Unlike DROP TRIGGER, these statements do not wait for readers.
std::string FormatTrigger(const MigrationSide& side, std::string_view suffix,
                          std::string_view events, const SideTable& table, std::string_view level,
                          std::string_view function_name) {
  return fmt::format(
      R"(CREATE OR REPLACE TRIGGER "{0}{1}" {2} ON {3} FOR EACH {4} EXECUTE FUNCTION "{0}".{5}(); )"
      R"(ALTER TABLE {3} {6} TRIGGER "{0}{1}";)",
      side.GetName(), suffix, events, table.FormatName(), level, function_name,
      side.IsTallyDb() ? "ENABLE" : "ENABLE ALWAYS");
}

// Returns one script for each table, after one that defines the functions that they share.
std::vector<std::string> FormatFenceScripts(const SideSchema& schema) {
  const MigrationSide& side = schema.GetSide();
  std::vector<std::string> scripts = {FormatFenceFunction(side, "fence")};
  if (!side.IsTallyDb()) scripts.front() += FormatSequenceFenceFunction(side);
  std::set<sql::Oid> fenced_oids;
  for (const auto& [table, row_filter] : schema.GetMigratedTables()) {
    // A statement fires the statement triggers only of the table that it names. Those of a
    // partitioned table come first, because its writers lock it before the partitions.
    std::vector<const SideTable*> members = schema.ListTree(*table);
    if (schema.AreAllTables()) {
      const std::vector<const SideTable*> ancestors = schema.ListAncestors(*table);
      members.insert(members.begin(), ancestors.begin(), ancestors.end());
    } else {
      const std::string function_name = fmt::format("fence_{}", table->oid);
      scripts.push_back(FormatFenceFunction(side, function_name, {table, row_filter}) +
                        FormatTrigger(side, "_row", "AFTER INSERT OR UPDATE OR DELETE", *table,
                                      "ROW", function_name));
    }
    // The statement trigger of a whole table precedes the failure of a fenced sequence.
    const std::string_view events = !row_filter.empty() ? "BEFORE TRUNCATE"
                                    : schema.AreAllTables()
                                        ? "BEFORE TRUNCATE OR INSERT OR UPDATE OR DELETE"
                                        : "BEFORE TRUNCATE OR INSERT";
    for (const SideTable* member : members) {
      if (!fenced_oids.insert(member->oid).second) continue;
      scripts.push_back(FormatTrigger(side, "", events, *member, "STATEMENT", "fence"));
      if (!side.IsTallyDb() && member->owns_sequence && row_filter.empty())
        scripts.back() += FormatTrigger(side, "_restart", "AFTER TRUNCATE", *member, "STATEMENT",
                                        "fence_sequences");
    }
  }
  return scripts;
}

// Formats `statement`, with a table and a trigger as arguments, for the triggers with `condition`.
Result<std::vector<std::string>> FormatTriggerChanges(MigrationSide& side,
                                                      std::string_view condition,
                                                      std::string_view statement) {
  ASSIGN_OR_RETURN(
      const auto rows,
      side.QueryRows(fmt::format("SELECT format('{};', tgrelid::regclass, tgname) FROM {} WHERE "
                                 "nspname = '{}' AND tgparentid = 0 AND {} ORDER BY tgrelid",
                                 statement, kTriggerCatalogs, side.GetName(), condition),
                     1));
  std::vector<std::string> scripts;
  scripts.reserve(rows.size());
  for (const std::vector<std::string>& row : rows) scripts.push_back(row[0]);
  return scripts;
}

}  // namespace

Status CheckTriggerNames(const SideSchema& schema) {
  return schema.GetSide().RefuseListedObjects(
      fmt::format("SELECT tgname || ' on ' || tgrelid::regclass::text FROM {0} WHERE nspname <> "
                  "'{1}' AND tgname IN ('{1}', '{1}_row', '{1}_restart', '{1}_restore', "
                  "'{1}_truncate') AND "
                  "tgrelid IN ({2})",
                  kTriggerCatalogs, schema.GetSide().GetName(),
                  FormatOidList(schema.ListMigratedOids(/*includes_ancestors=*/true))),
      "a trigger with a name that the fence needs (choose another --name)");
}

Status StopWrites(const SideSchema& schema) {
  MigrationRecord record = schema.GetSide().GetRecord();
  record.state = MigrationState::kStopped;
  return schema.GetSide().StoreRecord(std::move(record),
                                      absl::StrJoin(FormatFenceScripts(schema), ""));
}

Status CreateFence(const SideSchema& schema) {
  return schema.GetSide().RunTableScripts(FormatFenceScripts(schema));
}

Status CreateTruncationGuards(const SideSchema& schema) {
  MigrationSide& side = schema.GetSide();
  std::vector<std::string> scripts;
  for (const auto& [table, row_filter] : schema.GetMigratedTables()) {
    if (row_filter.empty() && !table->is_partitioned) continue;
    if (scripts.empty())
      scripts.push_back(FormatTriggerFunction(
          side, "refuse_truncation", fmt::format("NOT {}", side.FormatApplierCondition()),
          "cannot replicate a TRUNCATE of table \"%\"; use DELETE", "0A000"));
    for (const SideTable* member : schema.ListTree(*table))
      scripts.push_back(FormatTrigger(side, "_truncate", "BEFORE TRUNCATE", *member, "STATEMENT",
                                      "refuse_truncation"));
  }
  return side.RunTableScripts(scripts);
}

Status CreateRestoreGuards(const SideSchema& schema) {
  MigrationSide& side = schema.GetSide();
  if (side.IsTallyDb()) return {};
  ASSIGN_OR_RETURN(const std::string creation_time,
                   side.QueryList("SELECT extract(epoch FROM now())"));
  // A base backup has no slot, and the recovery from one renames its label. A restart keeps the
  // slot, and a standby that precedes the migration has an older label.
  RETURN_IF_ERROR(side.RunQuery(
      FormatRestoreFunction(
          side, fmt::format("EXISTS (SELECT FROM pg_stat_file('backup_label.old', true) WHERE "
                            "greatest(change, creation) >= to_timestamp(floor({}))) AND NOT EXISTS "
                            "(SELECT FROM {})",
                            creation_time, FormatSlotRows(side))) +
      FormatTriggerFunction(
          side, "refuse_restored",
          fmt::format(R"("{0}".is_restored() AND obj_description('"{0}"'::regnamespace, )"
                      "'pg_namespace')::jsonb ->> 'state' = 'active'",
                      side.GetName()),
          fmt::format(R"(refuses this write of table "%": this server has been restored from a )"
                      "backup, which can precede a cutover; run tallydb migrate finish, or DROP "
                      R"(SCHEMA "{}" CASCADE if the other server must not get these writes)",
                      side.GetName()),
          "25006")));
  for (const sql::Oid oid : schema.ListMigratedOids(/*includes_ancestors=*/true)) {
    const SideTable& table = schema.GetTables().at(oid);
    const std::string script =
        fmt::format("BEGIN; SET LOCAL lock_timeout = {}; {} COMMIT", kGuardLockTimeout.count(),
                    FormatTrigger(side, "_restore", "BEFORE TRUNCATE OR INSERT OR UPDATE OR DELETE",
                                  table, "STATEMENT", "refuse_restored"));
    Status status = side.RunQuery(script);
    if (IsLockConflict(status))
      fmt::print(stderr, "Waiting for the open transactions of the {} that write table {}\n",
                 side.GetLabel(), table.FormatName());
    while (IsLockConflict(status)) {
      SleepFor(kGuardRetryInterval);
      status = side.RunQuery(script);
    }
    RETURN_IF_ERROR(status);
  }
  return {};
}

Result<bool> IsRestoreGuardActive(MigrationSide& side) {
  ASSIGN_OR_RETURN(const bool has_guards, HasRestoreGuards(side));
  if (!has_guards) return false;
  return side.HasRow(fmt::format(R"(SELECT WHERE "{}".is_restored())", side.GetName()));
}

Status DisableRestoreGuards(MigrationSide& side) {
  return side.IsTallyDb() ? Status() : side.RunQuery(FormatRestoreFunction(side, "false"));
}

Status DisableFence(MigrationSide& side) {
  ASSIGN_OR_RETURN(
      const auto scripts,
      FormatTriggerChanges(
          side, "proname NOT IN ('refuse_restored', 'refuse_truncation') AND tgenabled <> 'D'",
          "ALTER TABLE %s DISABLE TRIGGER %I"));
  return side.RunTableScripts(scripts);
}

Result<std::vector<std::string>> FormatTriggerRemovals(MigrationSide& side) {
  return FormatTriggerChanges(side, "true", "DROP TRIGGER IF EXISTS %2$I ON %1$s");
}

Status DropMigrationTriggers(MigrationSide& side) {
  ASSIGN_OR_RETURN(const auto scripts, FormatTriggerRemovals(side));
  return side.RunTableScripts(scripts);
}

}  // namespace tallydb::cli
