#include "cli/migration_checks.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <fmt/ranges.h>

#include "cli/migration_fence.h"
#include "cli/migration_filters.h"
#include "cli/migration_functions.h"
#include "cli/migration_replication.h"
#include "cli/migration_table_access.h"
#include "sql/types/text_format.h"

namespace tallydb::cli {
namespace {

constexpr std::array<std::string_view, 6> kCheckedSettingNames = {
    "array_nulls",   "datestyle",   "default_transaction_isolation",
    "intervalstyle", "search_path", "timezone"};

Status RefuseTable(const CheckedSide& side, const SideTable& table, std::string_view cause) {
  return side.schema.GetSide().AnnotateError(MakeError(StatusCode::kObjectNotInPrerequisiteState,
                                                       "table {} {}", table.FormatName(), cause));
}

// Whether a column of `target_type` stores each value of `source_type` unchanged.
bool CanStoreType(const std::string& source_type, const std::string& target_type) {
  return source_type == target_type || target_type == "text" ||
         target_type == "character varying" ||
         (source_type == "smallint" && target_type == "integer") ||
         ((source_type == "smallint" || source_type == "integer") && target_type == "bigint") ||
         (source_type.starts_with("numeric(") && source_type.ends_with(')') &&
          target_type == "numeric");
}

// Returns the worst equality by which PostgreSQL searches a row of a member of `table` without a
// key, and the name of its column.
std::pair<TypeEquality, std::string> FindSearchEquality(const SideSchema& schema,
                                                        const SideTable& table) {
  const bool has_keys = std::ranges::all_of(schema.ListTree(table), [](const SideTable* member) {
    return member->is_partitioned || !member->key_column_names.empty();
  });
  if (has_keys || table.columns.empty()) return {};
  const auto column = std::ranges::max_element(table.columns, {}, &SideColumn::equality);
  return {column->equality, column->name};
}

Status CheckColumns(const CheckedSide& origin, const SideTable& origin_table,
                    const CheckedSide& destination, const SideTable& destination_table) {
  const auto [left, right] = std::ranges::mismatch(
      origin_table.columns, destination_table.columns, [](const auto& from, const auto& to) {
        return from.name == to.name && from.is_generated == to.is_generated &&
               CanStoreType(from.type, to.type);
      });
  if (left == origin_table.columns.end() && right == destination_table.columns.end()) return {};
  const auto describe = [](auto column, const SideTable& table) {
    if (column == table.columns.end()) return std::string("no further column");
    return fmt::format("{} {}{}", sql::QuoteRemoteName(column->name), column->type,
                       column->is_generated ? " GENERATED" : "");
  };
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "the two sides have different tables or columns: in table {}, the {} has {} "
                   "where the {} has {}; make them equal",
                   origin_table.FormatName(), origin.server.GetLabel(),
                   describe(left, origin_table), destination.server.GetLabel(),
                   describe(right, destination_table));
}

// Returns a query for the functions that order text or classify characters in a linguistic
// collation, in the check of table `filter_probe`. Only the node tree shows their collations.
// With LC_CTYPE C, the default collation classifies only ASCII, but that of a group all of Unicode.
constexpr std::string_view kLinguisticFunctionQuery = R"sql(
SELECT coalesce(proname, 'a comparison') FROM pg_constraint,
  regexp_matches(conbin::text, '[{]([^{}]*):inputcollids? [(]?o?([ 0-9]+)', 'g') node
  JOIN pg_collation c ON c.oid::text = ANY (string_to_array(node[2], ' '))
  LEFT JOIN pg_proc p ON p.oid::text = substring(node[1] FROM 'funcid ([0-9]+)')
WHERE conrelid = 'tallydb_probe.filter_probe'::regclass AND contype = 'c'
  AND collname NOT IN ('C', 'POSIX', 'ucs_basic') AND (collname <> 'default' OR 'a' < 'B' OR
       proname ~ '^(lower|upper|initcap|casefold)$|icn?like|regex' AND
       CASE getdatabaseencoding() WHEN 'UTF8' THEN lower(chr(201)) <> chr(233) ELSE true END)
  AND (NOT collisdeterministic OR proname IS NULL OR proname ~
       '(lt|le|gt|ge|cmp|larger|smaller)$|^(lower|upper|initcap|casefold)$|icn?like|regex'))sql";

// Fails unless the server can evaluate and publish the row filter, and does so in byte order.
Status CheckRowFilter(const CheckedSide& side, const MigratedTable& migrated) {
  const bool has_table = &side.server == &side.schema.GetSide();
  if (has_table && side.server.IsTallyDb()) return {};
  std::vector<std::string> columns;
  if (has_table) columns.push_back("LIKE " + migrated.table->FormatName());
  for (const SideColumn& column : ListFilterColumns(migrated, /*omits_collated=*/false)) {
    if (has_table) break;
    // The server gets an enum or a composite type only with the schema, and is checked again then.
    if (absl::StrContains(column.type, '.')) return {};
    columns.push_back(sql::QuoteRemoteName(column.name) + ' ' + column.type +
                      (column.has_c_collation ? R"( COLLATE "C")" : ""));
  }
  columns.push_back(fmt::format("CHECK ({})", migrated.row_filter));
  // A temporary table cannot be published.
  RETURN_IF_ERROR(side.server.RunQuery(fmt::format(
      "BEGIN; {}filter_probe ({})",
      side.server.IsTallyDb() ? "CREATE TEMPORARY TABLE "
                              : "CREATE SCHEMA tallydb_probe; CREATE TABLE tallydb_probe.",
      absl::StrJoin(columns, ", "))));
  std::string function_names;
  if (!side.server.IsTallyDb()) {
    if (const Status status = side.server.RunQuery(fmt::format(
            "CREATE PUBLICATION tallydb_probe FOR TABLE tallydb_probe.filter_probe WHERE ({})",
            migrated.row_filter));
        !status.IsOk())
      return MakeError(status.GetCode(),
                       "{} (PostgreSQL must publish the row filter of table {} after a cutover)",
                       status.GetMessage(), migrated.table->FormatName());
    ASSIGN_OR_RETURN(function_names, side.server.QueryList(kLinguisticFunctionQuery));
  }
  RETURN_IF_ERROR(side.server.RunQuery("ROLLBACK"));
  if (function_names.empty()) return {};
  return side.server.AnnotateError(
      MakeError(StatusCode::kFeatureNotSupported,
                "the row filter of table {} depends on the collation in {}, so the sides would "
                "select different rows; add COLLATE \"C\" to its text columns",
                migrated.table->FormatName(), function_names));
}

// CheckRowFilter proves byte order on each side, but only COLLATE "C" restricts the case and the
// classes of characters to ASCII. Requires equal columns.
Status CheckFilterCollations(const CheckedSide& side, const MigratedTable& migrated,
                             const SideTable& other_table) {
  constexpr std::array kCaseOperations = {"lower(", "upper(",  "initcap(", "casefold(",
                                          "ilike",  "similar", "regexp",   "~"};
  const std::string filter = absl::AsciiStrToLower(migrated.row_filter);
  if (std::ranges::none_of(kCaseOperations,
                           [&](const char* text) { return absl::StrContains(filter, text); }))
    return {};
  for (const SideColumn& column : ListFilterColumns(migrated, /*omits_collated=*/true)) {
    const auto other = std::ranges::find(other_table.columns, column.name, &SideColumn::name);
    if (column.has_c_collation == other->has_c_collation) continue;
    return RefuseTable(side, *migrated.table,
                       fmt::format("has a row filter on column {}, which has COLLATE \"C\" on only "
                                   "one side; add it on both sides, or in the filter",
                                   sql::QuoteRemoteName(column.name)));
  }
  return {};
}

Status CheckPublishedTable(const CheckedSide& side, const MigratedTable& migrated) {
  const SideTable& table = *migrated.table;
  if (side.server.IsTallyDb() && table.is_partition && !side.schema.AreAllTables())
    return RefuseTable(side, table,
                       "is a partition, which a group cannot fence alone; name its partitioned "
                       "table, with a row filter");
  const std::set<std::string> identity = table.ListIdentityColumns();
  for (const SideTable* member : side.schema.ListTree(table)) {
    if (!member->is_logged)
      return RefuseTable(
          side, *member,
          "cannot be published, as no foreign or unlogged tables can; use SET LOGGED");
    const std::set<std::string> member_identity = member->ListIdentityColumns();
    if (member_identity.empty())
      return RefuseTable(
          side, *member,
          "has no replica identity; add a primary key, or set REPLICA IDENTITY FULL");
    if (!std::ranges::includes(member_identity, identity))
      return RefuseTable(
          side, *member,
          "has a replica identity without a column of that of its partitioned table; "
          "give both the same one");
    if (side.server.GetServer().GetMajorVersion() >= 18 && member->identity_kind == 'f' &&
        std::ranges::any_of(member->columns, &SideColumn::is_generated))
      return RefuseTable(side, *member,
                         "has REPLICA IDENTITY FULL and a generated column, so PostgreSQL 18 would "
                         "refuse its updates; use a key as the identity, or DROP EXPRESSION");
  }
  if (migrated.row_filter.empty()) return {};
  Status status =
      HasUserRow(side.schema.GetSide(), {&table},
                 fmt::format("SELECT FROM (SELECT {} FROM {}) AS identities WHERE {} LIMIT 0",
                             FormatColumnList({identity.begin(), identity.end()}),
                             table.FormatName(), migrated.row_filter))
          .GetStatus();
  if (status.IsOk()) return CheckRowFilter(side, migrated);
  if (status.GetCode() != StatusCode::kUndefinedColumn) return status;
  return RefuseTable(side, table,
                     "has a row filter on columns outside its key; set REPLICA IDENTITY FULL, also "
                     "in its partitions");
}

// PostgreSQL 16 or later applies a change of `root` as its owner, and checks the privileges of that
// role on the partition.
Status CheckPartitionAccess(const CheckedSide& side, const SideTable& root,
                            const std::map<std::string, bool>& unrestricted_roles) {
  if (side.server.IsTallyDb() || side.server.GetServer().GetMajorVersion() < 16) return {};
  const auto owner = unrestricted_roles.find(root.owner_name);
  if (owner != unrestricted_roles.end() && owner->second) return {};
  for (const SideTable* member : side.schema.ListTree(root)) {
    if (member->is_partitioned || member->owner_name == root.owner_name) continue;
    const std::string owner_name = sql::QuoteLiteral(root.owner_name);
    std::string condition = "true";
    for (const char* privilege : {"SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE"})
      condition += fmt::format(" AND has_table_privilege({}, {}::oid, '{}')", owner_name,
                               member->oid, privilege);
    if (member->has_row_security && owner == unrestricted_roles.end())
      condition += fmt::format(" AND pg_has_role({}, {}, 'USAGE')", owner_name,
                               sql::QuoteLiteral(member->owner_name));
    ASSIGN_OR_RETURN(const bool can_write,
                     side.schema.GetSide().HasRow("SELECT WHERE " + condition));
    if (!can_write)
      return RefuseTable(
          side, *member,
          fmt::format("denies a privilege or a row to role {}, as whom the {} applies the changes "
                      "of table {}; make that role its owner on both sides",
                      root.owner_name, side.server.GetLabel(), root.FormatName()));
  }
  return {};
}

// `unrestricted_roles` are those of the server to which no policy applies.
Status CheckFollowingTable(const CheckedSide& side, const SideTable& table,
                           const SideTable& published_table, bool is_destination,
                           const std::map<std::string, bool>& unrestricted_roles) {
  const std::set<std::string> sent_columns = published_table.ListIdentityColumns();
  const bool applies_as_owner =
      side.server.IsTallyDb() || side.server.GetServer().GetMajorVersion() >= 16;
  for (const SideTable* member : side.schema.ListTree(table)) {
    if (published_table.identity_kind != 'f' &&
        (member->key_column_names.empty() ||
         !std::ranges::includes(sent_columns, member->key_column_names)))
      return RefuseTable(
          side, *member,
          "has no key within the replica identity of the other side; give both sides "
          "the same key and replica identity");
    if (!applies_as_owner) continue;
    const auto owner = unrestricted_roles.find(member->owner_name);
    if (member->forces_row_security && owner == unrestricted_roles.end())
      return RefuseTable(
          side, *member,
          fmt::format("forces row security on its owner {}, as whom the {} applies changes; set NO "
                      "FORCE ROW LEVEL SECURITY on both sides until the migration is finished",
                      member->owner_name, side.server.GetLabel()));
    if (!member->can_owner_write && (owner == unrestricted_roles.end() || !owner->second))
      return RefuseTable(side, *member,
                         fmt::format("denies a privilege to its owner {}, as whom the {} applies "
                                     "changes; grant ALL to that role on both sides",
                                     member->owner_name, side.server.GetLabel()));
    // Only the first copy resolves the name of the table as its owner.
    if (member == &table && !table.can_owner_use_schema && !side.server.IsTallyDb() &&
        is_destination && (owner == unrestricted_roles.end() || !owner->second))
      return RefuseTable(side, table,
                         fmt::format("has the owner {}, as whom the {} copies its rows, and which "
                                     "lacks USAGE on schema {}; grant that on both sides",
                                     table.owner_name, side.server.GetLabel(), table.schema_name));
  }
  RETURN_IF_ERROR(CheckPartitionAccess(side, table, unrestricted_roles));
  const auto [equality, column_name] = FindSearchEquality(side.schema, table);
  if (side.server.IsTallyDb() || equality != TypeEquality::kMissing) return {};
  return RefuseTable(
      side, table,
      fmt::format("has no key, and PostgreSQL cannot find a row by the value of column "
                  "{}; add a primary key",
                  sql::QuoteRemoteName(column_name)));
}

// The catalogs do not show what a function calls, so each name in its text counts as a call.
// A function needs a privilege only for an object of a user, or for dynamic SQL.
constexpr std::string_view kCatchingFunctionQuery = R"sql(
WITH RECURSIVE functions AS (
  SELECT nspname || '.' || proname AS label, lower(proname::text) AS name,
      lower(coalesce(pg_get_function_sqlbody(p.oid), prosrc) || ' ' || pg_get_function_arguments(p.oid)) AS body
    FROM pg_proc p JOIN pg_language l ON l.oid = prolang JOIN pg_namespace n ON n.oid = pronamespace
    WHERE lanname IN ('sql', 'plpgsql') AND NOT prosecdef AND nspname NOT IN ('pg_catalog', 'information_schema')
), definitions (label, body) AS (
  SELECT '' COLLATE "C", lower(pg_get_expr(adbin, adrelid)) COLLATE "C" FROM pg_attrdef JOIN pg_attribute
    ON attrelid = adrelid AND attnum = adnum WHERE attgenerated <> '' AND adrelid IN ({0})
  UNION SELECT f.label COLLATE "C", f.body COLLATE "C" FROM definitions d JOIN functions f ON {1}
), names (name) AS (
  SELECT lower(name::text) FROM (SELECT oid, nspname FROM pg_namespace UNION ALL SELECT pronamespace, proname FROM pg_proc
    UNION ALL SELECT relnamespace, relname FROM pg_class UNION ALL SELECT typnamespace, typname FROM pg_type
  ) objects (schema_oid, name) JOIN pg_namespace n ON n.oid = schema_oid WHERE nspname !~ '^(pg_|information_schema$)'
  UNION SELECT 'execute'
) SELECT DISTINCT label FROM definitions d WHERE label <> '' AND
  body ~ 'exception.*when.*(others|insufficient_privilege|access_rule_violation|42501|42000)'
  AND EXISTS (SELECT FROM names f WHERE {1}))sql";
// Whether `d.body` has the word `f.name`.
constexpr std::string_view kNameMatchCondition = R"sql(
CASE WHEN strpos(d.body, f.name COLLATE "C") = 0 THEN false WHEN f.name !~ '^[a-z0-9_]+$' THEN true
  ELSE d.body ~ (('(^|[^a-z0-9_])' || f.name || '($|[^a-z0-9_])') COLLATE "C") END)sql";

// A function that catches the missing privilege of PostgreSQL 15's applier role returns another
// value than for its owner. A cutover rebuilds an index, but could only refuse a generated column.
Status CheckCatchingFunctions(const CheckedSide& side) {
  if (side.server.IsTallyDb() || side.server.GetServer().GetMajorVersion() >= 16) return {};
  const std::set<sql::Oid> oids = ListTablesWithoutApplierMembership(side.schema);
  if (oids.empty()) return {};
  return side.schema.GetSide().RefuseListedObjects(
      fmt::format(kCatchingFunctionQuery, FormatOidList(oids), kNameMatchCondition),
      "functions of generated columns that can catch a missing privilege, which "
      "PostgreSQL 15 would run without the privileges of the table's owner (make them SECURITY "
      "DEFINER, catch only specific errors, or give all tables one owner)");
}

Status CheckSideTables(const CheckedSide& side, const CheckedSide& other, bool is_destination) {
  ASSIGN_OR_RETURN(const auto roles,
                   side.server.QueryRows(
                       "SELECT rolname, rolsuper FROM pg_roles WHERE rolsuper OR rolbypassrls", 2));
  std::map<std::string, bool> unrestricted_roles;  // Whether each is a superuser.
  for (const std::vector<std::string>& row : roles) unrestricted_roles[row[0]] = row[1] == "t";
  const std::vector<MigratedTable>& tables = side.schema.GetMigratedTables();
  for (size_t index = 0; index < tables.size(); ++index)
    RETURN_IF_ERROR(CheckFollowingTable(side, *tables[index].table,
                                        *other.schema.GetMigratedTables()[index].table,
                                        is_destination, unrestricted_roles));
  RETURN_IF_ERROR(CheckTriggerNames(side.schema));
  RETURN_IF_ERROR(CheckPartitionKeys(side.schema));
  // On PostgreSQL, the command's session has session_replication_role = replica.
  RETURN_IF_ERROR(side.schema.GetSide().RefuseListedObjects(
      fmt::format(
          "SELECT DISTINCT evtname FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid JOIN "
          "pg_class c ON c.oid IN ({}) AND strpos(lower(prosrc), lower(relname)) > 0 WHERE "
          "evtenabled IN ('A', '{}') AND pronamespace NOT IN (SELECT pronamespace FROM pg_proc "
          "WHERE proname = 'is_refused')",
          FormatOidList(side.schema.ListMigratedOids(/*includes_ancestors=*/true)),
          side.server.IsTallyDb() ? 'O' : 'R'),
      "event triggers that name a migrated table, which the fence would make fail (disable them "
      "until the migration is finished)"));
  if (!side.server.IsTallyDb()) RETURN_IF_ERROR(CheckApplierExpressions(side.schema));
  RETURN_IF_ERROR(CheckCatchingFunctions(side));
  return side.schema.GetSide().RefuseListedObjects(
      fmt::format(
          "SELECT tgname || ' on ' || tgrelid::regclass::text FROM pg_trigger JOIN pg_proc p "
          "ON p.oid = tgfoid WHERE tgenabled IN ('A', 'R') AND tgrelid IN ({}) AND "
          "pronamespace NOT IN (SELECT pronamespace FROM pg_proc WHERE proname = 'is_refused')",
          FormatOidList(side.schema.ListMigratedOids(/*includes_ancestors=*/false))),
      "ALWAYS or REPLICA triggers, which a follower would fire for changes whose effects it also "
      "receives (use ENABLE TRIGGER until the migration is finished)");
}

// The values by role and name. The empty role has the defaults of the database.
using SettingMap = std::map<std::pair<std::string, std::string>, std::string>;

Result<SettingMap> FetchDefaultSettings(MigrationSide& side) {
  RETURN_IF_ERROR(side.RefuseListedObjects(
      fmt::format(
          "WITH names AS (SELECT setrole, lower(split_part(setting, '=', 1)) AS name FROM "
          "pg_db_role_setting, unnest(setconfig) setting WHERE setdatabase IN (0, {})) "
          "SELECT name FROM names JOIN pg_roles r ON r.oid = setrole WHERE rolname = session_user "
          "AND name IN ('{}') EXCEPT SELECT name FROM names WHERE setrole = 0",
          side.GetDatabaseOid(), fmt::join(kCheckedSettingNames, "', '")),
      "settings of the connected role that hide the server's defaults (connect as another "
      "superuser, or state the defaults with ALTER DATABASE ... SET)"));
  std::string script = "BEGIN;";
  for (const std::string_view name : kCheckedSettingNames)
    script += fmt::format(
        "SET LOCAL {0} TO DEFAULT; SELECT '', '{0}=' || "
        "pg_catalog.current_setting('{0}'); SET LOCAL search_path = '';",
        name);
  // A later row overrides an earlier one.
  ASSIGN_OR_RETURN(
      const auto rows,
      side.QueryRows(
          fmt::format("{} ROLLBACK; SELECT coalesce(rolname, ''), setting FROM pg_db_role_setting "
                      "LEFT JOIN pg_roles r ON r.oid = setrole, unnest(setconfig) setting WHERE "
                      "setdatabase IN (0, {}) ORDER BY setdatabase",
                      script, side.GetDatabaseOid()),
          2));
  SettingMap settings;
  for (const std::vector<std::string>& row : rows) {
    const size_t separator = row[1].find('=');
    const std::string name = absl::AsciiStrToLower(row[1].substr(0, separator));
    const std::string value = row[1].substr(separator + 1);
    const bool is_utc =
        name == "timezone" &&
        absl::StrContains(" etc/utc gmt etc/gmt ", ' ' + absl::AsciiStrToLower(value) + ' ');
    // A policy or a function can read the setting of an application, which has a prefix.
    if (std::ranges::count(kCheckedSettingNames, name) > 0 || absl::StrContains(name, '.'))
      settings[{row[0], name}] = is_utc ? "UTC" : value;
  }
  return settings;
}

}  // namespace

Status CheckTableSets(const CheckedSide& origin, const CheckedSide& destination) {
  const auto list_names = [](const CheckedSide& side) {
    std::set<std::string> names;
    for (const MigratedTable& migrated : side.schema.GetMigratedTables())
      names.insert(migrated.table->FormatName());
    return names;
  };
  for (const auto& [side, other] : {std::pair(&origin, &destination), {&destination, &origin}}) {
    const std::set<std::string> other_names = list_names(*other);
    for (const std::string& name : list_names(*side)) {
      if (other_names.contains(name)) continue;
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "the two sides have different tables or columns: the {} has table {}, and "
                       "the {} has none{}",
                       side->server.GetLabel(), name, other->server.GetLabel(),
                       side->schema.AreAllTables()
                           ? " that stores rows; create it, or name the moved tables with --table"
                           : "; create it");
    }
  }
  return {};
}

bool CanStoreTables(const SideSchema& origin, const SideSchema& destination) {
  return std::ranges::equal(origin.GetMigratedTables(), destination.GetMigratedTables(),
                            [&](const MigratedTable& from, const MigratedTable& to) {
                              return CheckColumns({origin.GetSide(), origin}, *from.table,
                                                  {destination.GetSide(), destination}, *to.table)
                                  .IsOk();
                            });
}

Status CheckTables(const CheckedSide& origin, const CheckedSide& destination) {
  for (const MigratedTable& migrated : origin.schema.GetMigratedTables())
    RETURN_IF_ERROR(CheckPublishedTable(origin, migrated));
  RETURN_IF_ERROR(CheckTableSets(origin, destination));
  for (size_t index = 0; index < origin.schema.GetMigratedTables().size(); ++index) {
    const MigratedTable& migrated = destination.schema.GetMigratedTables()[index];
    RETURN_IF_ERROR(CheckColumns(origin, *origin.schema.GetMigratedTables()[index].table,
                                 destination, *migrated.table));
    RETURN_IF_ERROR(CheckPublishedTable(destination, migrated));
    RETURN_IF_ERROR(CheckFilterCollations(destination, migrated,
                                          *origin.schema.GetMigratedTables()[index].table));
  }
  RETURN_IF_ERROR(CheckSideTables(origin, destination, /*is_destination=*/false));
  return CheckSideTables(destination, origin, /*is_destination=*/true);
}

Status CheckOtherMigrations(MigrationSide& server, const SideSchema& schema,
                            const std::function<bool(const MigrationRecord&)>& is_conflicting,
                            bool assumes_disjoint_filters) {
  ASSIGN_OR_RETURN(const auto records, server.ListMigrations());
  std::map<std::string, const SideTable*> tables_by_name;
  for (const auto& [oid, table] : schema.GetTables()) tables_by_name[table.FormatName()] = &table;
  std::map<const SideTable*, std::string> row_filters;  // Also of partitions.
  for (const auto& [table, row_filter] : schema.GetMigratedTables()) {
    for (const SideTable* member : schema.ListTree(*table)) row_filters[member] = row_filter;
  }
  for (const auto& [name, record] : records) {
    if (name == server.GetName() || !is_conflicting(record)) continue;
    for (const RecordedTable& other : record.tables) {
      if (!tables_by_name.contains(other.FormatName())) continue;
      for (const SideTable* member : schema.ListTree(*tables_by_name[other.FormatName()])) {
        if (member->is_partitioned || !row_filters.contains(member)) continue;
        if (record.id.empty() && !row_filters[member].empty()) {
          if (assumes_disjoint_filters) continue;
          return MakeError(
              StatusCode::kObjectInUse,
              "migration \"{}\" of the {} has fenced rows of table {}, and release 0.4.0 has not "
              "recorded which; first finish it and run its script, or add "
              "--assume-disjoint-filters if it has moved only other rows",
              name, server.GetLabel(), member->FormatName());
        }
        if (!other.row_filter.empty() && !row_filters[member].empty()) {
          ASSIGN_OR_RETURN(const bool are_disjoint,
                           ProveFiltersDisjoint(schema.GetSide(), *member, other.row_filter,
                                                row_filters[member]));
          if (are_disjoint) continue;
          ASSIGN_OR_RETURN(
              const bool has_common_row,
              HasUserRow(schema.GetSide(), {member},
                         fmt::format("SELECT FROM {} WHERE ({}) AND ({}) LIMIT 1",
                                     member->FormatScan(), other.row_filter, row_filters[member])));
          if (!has_common_row && assumes_disjoint_filters) continue;
          if (!has_common_row)
            return MakeError(
                StatusCode::kObjectInUse,
                "a new row of table {} could satisfy both the filter {} and the filter {} of "
                "migration \"{}\" of the {}, and two sides would accept it; exclude those rows, or "
                "add --assume-disjoint-filters if no row can satisfy both",
                member->FormatName(), row_filters[member], other.row_filter, name,
                server.GetLabel());
        }
        return MakeError(StatusCode::kObjectInUse,
                         "migration \"{}\" of the {} selects the same rows of table {}; first "
                         "finish it, and run the script that `finish` prints",
                         name, server.GetLabel(), member->FormatName());
      }
    }
  }
  return {};
}

Status CheckSettings(MigrationSide& source, MigrationSide& target) {
  for (MigrationSide* side : {&source, &target})
    RETURN_IF_ERROR(side->RefuseListedObjects(
        "SELECT setting FROM pg_settings WHERE name = 'wal_level' AND setting <> 'logical'",
        "another wal_level than logical, which both directions need"));
  ASSIGN_OR_RETURN(const SettingMap source_settings, FetchDefaultSettings(source));
  ASSIGN_OR_RETURN(const SettingMap target_settings, FetchDefaultSettings(target));
  ASSIGN_OR_RETURN(const auto source_roles, source.QueryRows("SELECT rolname FROM pg_roles", 1));
  ASSIGN_OR_RETURN(const auto target_roles, target.QueryRows("SELECT rolname FROM pg_roles", 1));
  SettingMap all_settings = source_settings;
  all_settings.insert(target_settings.begin(), target_settings.end());
  for (const auto& [key, value] : all_settings) {
    const std::vector<std::string> role = {key.first};
    if (!key.first.empty() && (std::ranges::count(source_roles, role) == 0 ||
                               std::ranges::count(target_roles, role) == 0))
      continue;
    const auto get_value = [&key = key](const SettingMap& settings) {
      auto entry = settings.find(key);
      if (entry == settings.end()) entry = settings.find({"", key.second});
      return entry == settings.end() ? std::string() : entry->second;
    };
    if (absl::EqualsIgnoreCase(get_value(source_settings), get_value(target_settings))) continue;
    return MakeError(
        StatusCode::kObjectNotInPrerequisiteState,
        "new sessions have {} = '{}' on the {}, but '{}' on the {}; make them equal "
        "with ALTER {} SET",
        key.second, get_value(source_settings), source.GetLabel(), get_value(target_settings),
        target.GetLabel(),
        key.first.empty() ? "DATABASE ..." : "ROLE " + sql::QuoteRemoteName(key.first));
  }
  return {};
}

bool CanRowsDiverge(const SideSchema& publisher, const SideSchema& follower, size_t index) {
  const SideTable& table = *follower.GetMigratedTables()[index].table;
  const auto is_checked_type = [](const SideColumn& from, const SideColumn& to) {
    // An integer that does not fit stops the subscription.
    return CanStoreType(from.type, to.type) || from.type == "bigint" || from.type == "integer";
  };
  const MigratedTable& published = publisher.GetMigratedTables()[index];
  if (!std::ranges::equal(published.table->columns, table.columns, is_checked_type)) return true;
  if (follower.GetSide().IsTallyDb()) return false;
  // PostgreSQL omits the large values of a row that enters a filter, and stores NULL for them.
  return FindSearchEquality(follower, table).first != TypeEquality::kExact ||
         (!publisher.GetSide().IsTallyDb() && !published.row_filter.empty() &&
          published.table->identity_kind != 'f');
}

}  // namespace tallydb::cli
