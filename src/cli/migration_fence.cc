#include "cli/migration_fence.h"

#include <absl/strings/str_join.h>

#include "cli/migration_filters.h"
#include "sql/types/text_format.h"

namespace tallydb::cli {
namespace {

constexpr std::string_view kTriggerCatalogs =
    "pg_trigger JOIN pg_proc p ON p.oid = tgfoid JOIN pg_namespace n ON n.oid = pronamespace";

constexpr std::string_view kPartitionKeyRefusal =
    "functions in partition keys, which it would run as a superuser (review each, and give it to a "
    "superuser with ALTER FUNCTION ... OWNER TO)";

// Returns a query for the ordinary roles' functions in the partition keys of the tables `oid_list`.
// Only the node tree also has the functions of operators.
std::string FormatPartitionKeyQuery(std::string_view oid_list) {
  return fmt::format(
      "SELECT DISTINCT p.oid::regprocedure::text || ' in ' || partrelid::regclass::text FROM "
      "pg_partitioned_table, regexp_matches(partexprs::text, 'funcid ([0-9]+)', 'g') node JOIN "
      "pg_proc p ON p.oid = node[1]::oid JOIN pg_roles r ON r.oid = proowner WHERE NOT rolsuper "
      "AND partrelid IN ({})",
      oid_list);
}

// Returns the statement that must precede the DDL of a row trigger, in its transaction. It repeats
// CheckPartitionKeys under the locks of that DDL, which exclude a new partition.
std::string FormatPartitionKeyGuard(const MigrationSide& side, const std::string& table_name) {
  if (side.IsTallyDb()) return "";
  const std::string oid = sql::QuoteLiteral(table_name) + "::regclass";
  return fmt::format(
      "DO {};",
      sql::QuoteLiteral(fmt::format(
          "DECLARE names text; BEGIN LOCK TABLE ONLY {0} IN SHARE ROW EXCLUSIVE MODE; IF NOT "
          "EXISTS "
          "(SELECT FROM pg_partitioned_table WHERE partrelid = {1}) THEN RETURN; END IF; LOCK "
          "TABLE "
          "{0} IN SHARE ROW EXCLUSIVE MODE; SELECT string_agg(name, ', ') INTO names FROM ({2}) "
          "functions (name); IF names IS NOT NULL THEN RAISE feature_not_supported USING MESSAGE = "
          "'the database has {3}: ' || names; END IF; END",
          table_name, oid,
          FormatPartitionKeyQuery(fmt::format("SELECT relid FROM pg_partition_tree({})", oid)),
          kPartitionKeyRefusal)));
}

std::string FormatTriggerFunction(const MigrationSide& side, std::string_view function_name,
                                  std::string_view condition, std::string_view message,
                                  std::string_view sqlstate,
                                  std::string_view options = "SECURITY DEFINER") {
  return fmt::format(
      R"(CREATE OR REPLACE FUNCTION "{}".{}() RETURNS trigger LANGUAGE plpgsql {} )"
      "SET search_path = pg_catalog, pg_temp AS {};",
      side.GetName(), function_name, options,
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
  std::string options = "SECURITY DEFINER";
  if (!migrated.row_filter.empty()) {
    // The table's owner can give a column a type with its own casts, so the writer evaluates this.
    options = "SECURITY INVOKER";
    // The writer's session also parses the filter. A group has only these values.
    if (!side.IsTallyDb()) options += " SET array_nulls = on SET transform_null_equals = off";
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
                      "25006", options);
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
                        FormatPartitionKeyGuard(side, table->FormatName()) +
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
                                                      std::string_view statement,
                                                      bool loads_partition_keys) {
  ASSIGN_OR_RETURN(
      const auto rows,
      side.QueryRows(fmt::format("SELECT format('{};', tgrelid::regclass, tgname), "
                                 "tgrelid::regclass::text, tgtype::int & 1 FROM {} WHERE "
                                 "nspname = '{}' AND tgparentid = 0 AND {} ORDER BY tgrelid",
                                 statement, kTriggerCatalogs, side.GetName(), condition),
                     3));
  std::vector<std::string> scripts;
  scripts.reserve(rows.size());
  for (const std::vector<std::string>& row : rows) {
    const bool is_guarded = loads_partition_keys && row[2] == "1";  // A row trigger.
    scripts.push_back((is_guarded ? FormatPartitionKeyGuard(side, row[1]) : "") + row[0]);
  }
  return scripts;
}

}  // namespace

Status CheckTriggerNames(const SideSchema& schema) {
  return schema.GetSide().RefuseListedObjects(
      fmt::format("SELECT tgname || ' on ' || tgrelid::regclass::text FROM {0} WHERE nspname <> "
                  "'{1}' AND tgname IN ('{1}', '{1}_row', '{1}_restart', '{1}_truncate') AND "
                  "tgrelid IN ({2})",
                  kTriggerCatalogs, schema.GetSide().GetName(),
                  FormatOidList(schema.ListMigratedOids(/*includes_ancestors=*/true))),
      "a trigger with a name that the fence needs (choose another --name)");
}

Status CheckPartitionKeys(const SideSchema& schema) {
  if (schema.GetSide().IsTallyDb()) return {};
  return schema.GetSide().RefuseListedObjects(
      FormatPartitionKeyQuery(FormatOidList(schema.ListMigratedOids(/*includes_ancestors=*/true))),
      kPartitionKeyRefusal);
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

Status DisableFence(MigrationSide& side) {
  ASSIGN_OR_RETURN(
      const auto scripts,
      FormatTriggerChanges(side, "proname <> 'refuse_truncation' AND tgenabled <> 'D'",
                           "ALTER TABLE %s DISABLE TRIGGER %I", /*loads_partition_keys=*/true));
  return side.RunTableScripts(scripts);
}

Result<std::vector<std::string>> FormatTriggerRemovals(MigrationSide& side) {
  return FormatTriggerChanges(side, "true", "DROP TRIGGER IF EXISTS %2$I ON %1$s",
                              /*loads_partition_keys=*/false);
}

Status DropMigrationTriggers(MigrationSide& side) {
  ASSIGN_OR_RETURN(const auto scripts, FormatTriggerRemovals(side));
  return side.RunTableScripts(scripts);
}

}  // namespace tallydb::cli
