#include "cli/migration_table_access.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <fmt/ranges.h>

#include "base/scram.h"
#include "sql/types/text_format.h"

namespace tallydb::cli {
namespace {

// The role that accesses a list of tables.
struct AccessRole {
  bool is_superuser = false;
  std::string name;  // Quoted.
  // Empty for the owner of the tables.
  std::string creation;
  std::string removal;
};

// Returns the common owner of `tables`, or else a new role that has `privileges` on only those.
AccessRole SelectAccessRole(bool is_tallydb, const TableList& tables, std::string_view privileges) {
  const bool is_superuser = std::ranges::all_of(tables, &SideTable::is_owner_superuser);
  if (std::ranges::all_of(tables, [&](const SideTable* table) {
        return table->is_accessed_as_owner &&
               (is_superuser || table->owner_name == tables.front()->owner_name);
      }))
    return {is_superuser, sql::QuoteRemoteName(tables.front()->owner_name)};
  AccessRole role{.name = "tallydb_access_" + absl::BytesToHexString(GenerateRandomBytes(8))};
  // A group has no BYPASSRLS.
  role.creation = fmt::format("CREATE ROLE {}{};", role.name, is_tallydb ? "" : " BYPASSRLS");
  for (const SideTable* table : tables) {
    const std::string schema_name = sql::QuoteRemoteName(table->schema_name);
    role.creation += fmt::format("GRANT USAGE ON SCHEMA {1} TO {0}; GRANT {3} ON {2} TO {0};",
                                 role.name, schema_name, table->FormatName(), privileges);
    role.removal += fmt::format("REVOKE ALL ON SCHEMA {1} FROM {0}; REVOKE ALL ON {2} FROM {0};",
                                role.name, schema_name, table->FormatName());
    if (!is_tallydb || !table->has_row_security) continue;
    role.creation += fmt::format("ALTER TABLE {} DISABLE ROW LEVEL SECURITY;", table->FormatName());
    role.removal += fmt::format("ALTER TABLE {} ENABLE ROW LEVEL SECURITY;", table->FormatName());
  }
  role.removal += fmt::format("DROP ROLE {};", role.name);
  return role;
}

// Returns a block in which a superuser of a group can run the PL/pgSQL statements `query`.
std::string FormatGuardedQuery(const TableList& tables, std::string_view query) {
  std::string checks;
  for (const SideTable* table : tables)
    checks += fmt::format(
        "LOCK TABLE {0} IN ACCESS SHARE MODE; IF EXISTS (SELECT FROM pg_class WHERE oid = "
        "{1}::regclass AND relkind = 'v') THEN RAISE wrong_object_type USING MESSAGE = {1} || ' is "
        "now a view'; END IF; ",
        table->FormatScan(), sql::QuoteLiteral(table->FormatName()));
  return fmt::format(
      "DECLARE saved_path text := pg_catalog.current_setting('search_path'); BEGIN PERFORM "
      "pg_catalog.set_config('search_path', '', true); {}\n{} PERFORM set_config('search_path', "
      "saved_path, true); END;",
      checks, query);
}

// The objects on which a new role can get privileges.
struct ObjectClass {
  std::string_view keyword;        // Of GRANT.
  std::string_view function_name;  // Tests a privilege.
  std::vector<std::string_view> privileges;
  std::string query;  // For the OID and the quoted name of each object.
};

// Gives the new `role` each privilege on `objects` that every owner of `tables` has.
void GrantCommonPrivileges(const TableList& tables, const ObjectClass& objects, AccessRole& role) {
  const auto format_test = [&](std::string_view role_name) {
    return fmt::format("{}({}, object_id, privilege)", objects.function_name,
                       sql::QuoteLiteral(role_name));
  };
  std::set<std::string> owner_tests;
  for (const SideTable* table : tables) {
    for (const std::string& name : table->tree_owner_names) owner_tests.insert(format_test(name));
  }
  const auto format_loop = [&](std::string_view condition, std::string_view command,
                               std::string_view preposition) {
    const std::string loop = fmt::format(
        "DECLARE command text; BEGIN FOR command IN SELECT '{} ' || privilege || ' ON {} ' || "
        "object_name || ' {} {}' FROM ({}) objects (object_id, object_name), (VALUES ('{}')) "
        "privileges (privilege) WHERE NOT {} AND {} ORDER BY object_id LOOP EXECUTE command; END "
        "LOOP; END;",
        command, objects.keyword, preposition, role.name, objects.query,
        fmt::join(objects.privileges, "'), ('"), format_test("public"), condition);
    return fmt::format("DO {};", sql::QuoteLiteral(FormatGuardedQuery({}, loop)));
  };
  role.creation += format_loop(absl::StrJoin(owner_tests, " AND "), "GRANT", "TO");
  role.removal.insert(0, format_loop(format_test(role.name), "REVOKE", "FROM"));
}

// Lets the new `role` use what the functions of `tables` can need. The planner resolves the names
// in an inlined index function as the current role, and triggers run as that role.
void GrantFunctionPrivileges(const TableList& tables, bool fires_triggers, AccessRole& role) {
  constexpr std::string_view kIsUserSchema =
      "nspname !~ '^pg_' AND nspname <> 'information_schema'";
  GrantCommonPrivileges(
      tables,
      {"SCHEMA",
       "has_schema_privilege",
       {"USAGE"},
       fmt::format("SELECT oid, quote_ident(nspname) FROM pg_namespace WHERE {}", kIsUserSchema)},
      role);
  if (!fires_triggers) return;
  const std::string functions =
      fmt::format("pg_proc p JOIN pg_namespace n ON n.oid = pronamespace WHERE {}", kIsUserSchema);
  GrantCommonPrivileges(tables,
                        {"ROUTINE",
                         "has_function_privilege",
                         {"EXECUTE"},
                         "SELECT p.oid, p.oid::regprocedure::text FROM " + functions},
                        role);
  // A grant on each relation would take a time that is quadratic in the number of tables.
  const auto format_relation_query = [&](std::string_view condition, std::string_view more_text) {
    return fmt::format(
        "SELECT c.oid, c.oid::regclass::text FROM pg_class c JOIN pg_namespace n ON n.oid = "
        "relnamespace WHERE {} AND {} AND strpos((SELECT lower(string_agg(body, ' ')) FROM (SELECT "
        "prosrc FROM {} {}) bodies (body)), lower(relname)) > 0 OFFSET 0",
        kIsUserSchema, condition, functions, more_text);
  };
  std::set<sql::Oid> oids;
  for (const SideTable* table : tables) oids.insert(table->oid);
  // The policies of the owners would not apply to the role.
  const std::string table_query = format_relation_query(
      fmt::format("relkind IN ('r', 'p', 'v', 'm') AND NOT relrowsecurity AND c.oid NOT IN ({})",
                  FormatOidList(oids)),
      "");
  GrantCommonPrivileges(
      tables,
      {"TABLE", "has_table_privilege", {"SELECT", "INSERT", "UPDATE", "DELETE"}, table_query},
      role);
  const std::string sequence_query = format_relation_query(
      "relkind = 'S'",
      fmt::format("UNION ALL SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef JOIN ({}) tables "
                  "(table_id, table_name) ON table_id = adrelid",
                  table_query));
  GrantCommonPrivileges(tables, {"SEQUENCE", "has_sequence_privilege", {"USAGE"}, sequence_query},
                        role);
}

// A group's event triggers ignore session_replication_role, so this disables them for `statements`.
// These must run no user's code, which could evade the triggers or change the saved commands.
std::string FormatWithoutGroupEventTriggers(const MigrationSide& side, std::string statements) {
  if (!side.IsTallyDb()) return statements;
  return fmt::format(
      R"sql(DO $$DECLARE entry record; commands text := ''; BEGIN
FOR entry IN SELECT 'ALTER EVENT TRIGGER ' || pg_catalog.quote_ident(evtname::text) AS prefix, evtenabled FROM pg_catalog.pg_event_trigger WHERE evtenabled IN ('O', 'A') LOOP
EXECUTE entry.prefix || ' DISABLE'; commands := commands || entry.prefix || CASE entry.evtenabled WHEN 'A' THEN ' ENABLE ALWAYS;' ELSE ' ENABLE;' END; END LOOP;
PERFORM pg_catalog.set_config('tallydb_cleanup.saved_commands', commands, true); END$$;
{}
DO $$DECLARE commands text := pg_catalog.current_setting('tallydb_cleanup.saved_commands'); BEGIN IF commands <> '' THEN EXECUTE commands; END IF; END$$;
)sql",
      statements);
}

// Returns the statements that run the PL/pgSQL statements `body` as `role`.
std::string FormatRestrictedBlock(const MigrationSide& side, const AccessRole& role,
                                  std::string_view body) {
  const std::string block =
      sql::QuoteLiteral(fmt::format("#variable_conflict use_column\nBEGIN\n{}END", body));
  if (role.is_superuser) return fmt::format("DO {};\n", block);
  // The first function undoes FormatWithoutEventTriggers until the end of the refresh.
  const std::string_view trigger_activation =
      side.IsTallyDb()
          ? ""
          : "IF pg_catalog.current_setting('tallydb.saved_replication_role') "
            "OPERATOR(pg_catalog.<>) 'replica' THEN "
            "PERFORM pg_catalog.set_config('session_replication_role', 'origin', true); END IF;";
  const std::string creation = fmt::format(
      R"sql({2}
CREATE FUNCTION "{0}".enable_triggers() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER AS $$BEGIN {3} RETURN true; END$$;
CREATE FUNCTION "{0}".run_cleanup(boolean) RETURNS void LANGUAGE plpgsql SET search_path FROM CURRENT AS {4};
GRANT EXECUTE ON FUNCTION "{0}".enable_triggers(), "{0}".run_cleanup(boolean) TO {1};
CREATE MATERIALIZED VIEW "{0}".cleanup AS SELECT "{0}".run_cleanup("{0}".enable_triggers()) IS NULL AS result WITH NO DATA;
ALTER MATERIALIZED VIEW "{0}".cleanup OWNER TO {1};
)sql",
      side.GetName(), role.name, role.creation, trigger_activation, block);
  const std::string removal = fmt::format(
      R"sql(DROP MATERIALIZED VIEW "{0}".cleanup; DROP FUNCTION "{0}".enable_triggers(), "{0}".run_cleanup(boolean);{1}
)sql",
      side.GetName(), role.removal);
  return FormatWithoutEventTriggers(
      side,
      fmt::format("SET CONSTRAINTS ALL IMMEDIATE;\n{}REFRESH MATERIALIZED VIEW \"{}\".cleanup;\n{}",
                  FormatWithoutGroupEventTriggers(side, creation), side.GetName(),
                  FormatWithoutGroupEventTriggers(side, removal)));
}

}  // namespace

std::string FormatReaderFunction(const TableList& tables, std::string_view result_type,
                                 std::string_view query) {
  const AccessRole role = SelectAccessRole(/*is_tallydb=*/false, tables, "SELECT");
  // The replica role disables event triggers. The check of the body would analyze it as the caller.
  const std::string script =
      "SET LOCAL session_replication_role = replica; SET LOCAL check_function_bodies = off;" +
      role.creation;
  return fmt::format(
      "{} CREATE FUNCTION pg_temp.read_rows() RETURNS {} LANGUAGE sql STABLE SECURITY DEFINER AS "
      "{}; ALTER FUNCTION pg_temp.read_rows() OWNER TO {}; SET LOCAL transaction_read_only = on;",
      script, result_type, sql::QuoteLiteral(query), role.name);
}

std::string FormatReaderQuery(bool is_tallydb, const TableList& tables, std::string_view query,
                              size_t column_count) {
  if (is_tallydb) return std::string(query);
  std::vector<std::string> names;
  while (names.size() < column_count) names.push_back(fmt::format("column_{}", names.size()));
  return FormatReaderFunction(
             tables, fmt::format("TABLE ({} text)", absl::StrJoin(names, " text, ")),
             fmt::format("SELECT {}::text FROM ({}) result ({})", absl::StrJoin(names, "::text, "),
                         query, absl::StrJoin(names, ", "))) +
         "SELECT * FROM pg_temp.read_rows()";
}

Result<std::vector<std::vector<std::string>>> QueryUserTables(MigrationSide& side,
                                                              const TableList& tables,
                                                              std::string_view query,
                                                              size_t column_count,
                                                              std::string_view settings) {
  std::string script = fmt::format("BEGIN ISOLATION LEVEL READ COMMITTED; {}", settings);
  for (const SideTable* table : tables)
    script += fmt::format(
        "LOCK TABLE {0} IN ACCESS SHARE MODE; SELECT {1} WHERE {1}::regclass::oid <> {2};",
        table->FormatScan(), sql::QuoteLiteral(table->FormatName()), table->oid);
  ASSIGN_OR_RETURN(const std::string replaced_names, side.QueryList(script));
  if (!replaced_names.empty())
    return side.AnnotateError(MakeError(StatusCode::kObjectInUse,
                                        "table {} has been replaced during the command; repeat it",
                                        replaced_names));
  return side.QueryRows(
      FormatReaderQuery(side.IsTallyDb(), tables, query, column_count) + "; ROLLBACK",
      column_count);
}

Result<bool> HasUserRow(MigrationSide& side, const TableList& tables, std::string_view query,
                        std::string_view settings) {
  ASSIGN_OR_RETURN(
      const auto rows,
      QueryUserTables(side, tables, fmt::format("SELECT 1 FROM ({}) found_rows", query), 1,
                      settings));
  return !rows.empty();
}

bool AreAccessedAsSuperuser(const TableList& tables) {
  return SelectAccessRole(/*is_tallydb=*/false, tables, "").is_superuser;
}

std::string FormatOperatorDdl(const MigrationSide& side, std::string_view statements) {
  if (statements.empty()) return "";
  return FormatWithoutEventTriggers(
      side,
      FormatWithoutGroupEventTriggers(
          side, fmt::format("DO {};", sql::QuoteLiteral(FormatGuardedQuery({}, statements)))));
}

std::string FormatOwnerScript(const MigrationSide& side,
                              const std::vector<TableStatement>& statements) {
  std::vector<std::pair<AccessRole, std::string>> blocks;
  for (const auto& [tables, text, is_query, fires_triggers] : statements) {
    AccessRole role = SelectAccessRole(side.IsTallyDb(), tables, "SELECT, UPDATE, DELETE");
    // The new role could bypass row security only under an exclusive lock.
    const bool is_guarded = is_query && side.IsTallyDb() && !role.creation.empty();
    if (is_guarded) role = {.is_superuser = true};
    if (!role.creation.empty() && (fires_triggers || !side.IsTallyDb()))
      GrantFunctionPrivileges(tables, fires_triggers, role);
    // Only a trigger needs the operator's search_path, in which another role can overload an
    // operator of the filter.
    const bool clears_path = role.is_superuser && !fires_triggers;
    if (blocks.empty() || blocks.back().first.name != role.name)
      blocks.emplace_back(std::move(role), "");
    blocks.back().second +=
        (clears_path ? FormatGuardedQuery(is_guarded ? tables : TableList(), text) : text) + '\n';
  }
  std::string script;
  for (const auto& [role, body] : blocks) script += FormatRestrictedBlock(side, role, body);
  return script;
}

DdlGuard FormatDdlGuard(const MigrationSide& side) {
  if (side.IsTallyDb()) return {};
  // DDL would parse the definitions again, so this changes the catalogs. No other session sees
  // that. A dump changes the owner of a function directly after its creation. It can create
  // event triggers, which DISCARD does not fire.
  return {.prologue = R"sql(SET LOCAL search_path = '';
CREATE TEMPORARY TABLE saved_functions (id oid PRIMARY KEY, language_id oid, body text);
CREATE TEMPORARY TABLE saved_not_null_domains (id oid);
CREATE TEMPORARY TABLE saved_checks (id oid PRIMARY KEY, expression pg_node_tree COLLATE "C", CHECK (true));
CREATE FUNCTION pg_temp.suspend_definitions(function_ids oid[], type_ids oid[]) RETURNS void LANGUAGE plpgsql SET search_path = '' AS $$BEGIN
WITH saved AS (INSERT INTO pg_temp.saved_functions SELECT oid, prolang, prosrc FROM pg_proc
  WHERE oid = ANY (function_ids) AND prorettype <> 'event_trigger'::regtype AND prokind = 'f'
  AND proowner NOT IN (SELECT oid FROM pg_roles WHERE rolsuper) ON CONFLICT DO NOTHING RETURNING id)
UPDATE pg_proc SET prolang = (SELECT oid FROM pg_language WHERE lanname = 'plpgsql'),
  prosrc = CASE WHEN proargmodes && '{o,b}' THEN 'BEGIN RETURN; END' ELSE 'BEGIN RETURN NULL; END' END FROM saved WHERE oid = id;
WITH saved AS (INSERT INTO pg_temp.saved_checks SELECT oid, conbin FROM pg_constraint
  WHERE contypid = ANY (type_ids) AND contype = 'c' ON CONFLICT DO NOTHING RETURNING id)
UPDATE pg_constraint SET conbin = (SELECT conbin FROM pg_constraint WHERE conrelid = 'pg_temp.saved_checks'::regclass AND contype = 'c') FROM saved WHERE oid = id;
WITH changed AS (UPDATE pg_type SET typnotnull = false WHERE oid = ANY (type_ids) AND typnotnull RETURNING oid)
INSERT INTO pg_temp.saved_not_null_domains SELECT oid FROM changed;
END$$;
CREATE FUNCTION pg_temp.suspend_new_definitions() RETURNS event_trigger LANGUAGE plpgsql SET search_path = '' AS $$BEGIN
PERFORM pg_temp.suspend_definitions(array_agg(objid) FILTER (WHERE classid = 'pg_proc'::regclass), array_agg(objid) FILTER (WHERE classid = 'pg_type'::regclass))
  FROM pg_event_trigger_ddl_commands();
END$$;
CREATE EVENT TRIGGER tallydb_ddl_guard ON ddl_command_end WHEN TAG IN ('ALTER FUNCTION', 'CREATE DOMAIN', 'ALTER DOMAIN') EXECUTE FUNCTION pg_temp.suspend_new_definitions();
ALTER EVENT TRIGGER tallydb_ddl_guard ENABLE ALWAYS;
SELECT pg_temp.suspend_definitions(NULL, array_agg(oid)) FROM pg_type WHERE typtype = 'd';
)sql",
          .epilogue = R"sql(
SET LOCAL session_replication_role = replica;
UPDATE pg_type SET typnotnull = true FROM pg_temp.saved_not_null_domains WHERE oid = id;
UPDATE pg_proc SET prolang = language_id, prosrc = body FROM pg_temp.saved_functions WHERE oid = id;
UPDATE pg_constraint SET conbin = expression FROM pg_temp.saved_checks WHERE oid = id;
DROP EVENT TRIGGER tallydb_ddl_guard;
DISCARD TEMP;
)sql"};
}

std::string FormatWithoutEventTriggers(const MigrationSide& side, const std::string& statements) {
  if (side.IsTallyDb() || statements.empty()) return statements;
  return fmt::format(
      "DO $$BEGIN PERFORM set_config('tallydb.saved_replication_role', "
      "current_setting('session_replication_role'), true); END$$;\n"
      "SET LOCAL session_replication_role = replica;\n{}\n"
      "DO $$BEGIN PERFORM set_config('session_replication_role', "
      "current_setting('tallydb.saved_replication_role'), true); END$$;\n",
      statements);
}

}  // namespace tallydb::cli
