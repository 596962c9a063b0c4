"""The system tables, the catalog functions and psql's descriptions agree with PostgreSQL."""

import psycopg
import pytest

from support.commands import run_command
from support.paths import POSTGRESQL_BIN_DIRECTORY


SCHEMA = """
CREATE TABLE accounts (
    id bigserial PRIMARY KEY, currency char(3) NOT NULL, obsolete integer, name varchar(40) UNIQUE,
    balance numeric(18, 2) NOT NULL DEFAULT 0, limits integer[], version integer CHECK (version >= 0),
    created timestamptz(3) DEFAULT now(), UNIQUE (id, currency));
ALTER TABLE accounts DROP COLUMN obsolete;
CREATE TABLE "Ledger Entries" (
    id integer GENERATED ALWAYS AS IDENTITY, "order" uuid, account bigint, currency char(3), data jsonb,
    is_open boolean DEFAULT true, rate float8, duration interval day to second(2), day date,
    PRIMARY KEY ("order", id),
    FOREIGN KEY (currency, account) REFERENCES accounts (currency, id) ON DELETE CASCADE ON UPDATE SET NULL);
CREATE INDEX ON "Ledger Entries" (account DESC, day NULLS FIRST) WHERE account > 0;
CREATE TABLE notes (body text);
"""

USER_RELATIONS = "relnamespace = 'public'::regnamespace"
CATALOG_QUERIES = [
    f"SELECT relname, relkind, relhasindex, relchecks, relhastriggers FROM pg_class WHERE {USER_RELATIONS}",
    "SELECT relname, attname, attnum, atttypid, atttypmod, attlen, attnotnull, atthasdef, attidentity, "
    "attisdropped, format_type(atttypid, atttypmod) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid "
    f"WHERE {USER_RELATIONS} AND attnum > 0 AND relkind IN ('r', 'i', 'S')",
    "SELECT adrelid::regclass::text, adnum, pg_get_expr(adbin, adrelid) FROM pg_attrdef",
    "SELECT relname, indnatts, indisunique, indisprimary, indkey, indkey[0], indoption, "
    "pg_get_indexdef(c.oid), pg_get_indexdef(c.oid, 1, true) "
    f"FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE {USER_RELATIONS}",
    "SELECT conname, contype, conrelid::regclass::text, confrelid::regclass::text, conindid::regclass::text, "
    "CASE WHEN contype <> 'c' THEN conkey END, confkey, confupdtype, confdeltype, "
    "pg_get_constraintdef(oid), pg_get_constraintdef(oid, true) FROM pg_constraint WHERE connamespace = 2200",
    "SELECT seqrelid::regclass::text, seqtypid, seqstart, seqincrement, seqmax, seqcycle FROM pg_sequence",
    "SELECT tablename, hastriggers FROM pg_tables WHERE schemaname = 'public'",
    "SELECT tablename, indexname, indexdef FROM pg_indexes WHERE schemaname = 'public'",
    "SELECT pg_get_serial_sequence('accounts', 'id'), pg_get_serial_sequence('accounts', 'name'), "
    "pg_get_serial_sequence('public.\"Ledger Entries\"', 'id')",
    "SELECT to_regclass('NOTES')::text, to_regclass('absent')::text, 'pg_catalog.pg_class'::regclass::oid",
    "SELECT 'absent'::regclass", "SELECT 'absent.notes'::regclass", "SELECT '\"notes'::regclass",
    "SELECT 'int'::regtype, 'character varying(3)[]'::regtype::oid, 'timestamp with time zone'::regtype",
    "SELECT has_table_privilege('notes', 'select, insert'), has_schema_privilege('public', 'CREATE')",
    "SELECT has_table_privilege('notes', 'read')",
    "SELECT relname, opcname, opcdefault, indcollation FROM pg_index JOIN pg_class c ON c.oid = indexrelid "
    f"JOIN pg_opclass o ON o.oid = indclass[0] WHERE {USER_RELATIONS}",
    "SELECT DISTINCT (pg_identify_object(classid, objid, objsubid)).* FROM pg_depend "
    "WHERE objid >= 16384 AND deptype IN ('n', 'a') AND objid::regclass::text NOT LIKE 'pg_toast%'",
    "SELECT setting, unit FROM pg_settings WHERE name IN ('statement_timeout', 'work_mem')",
    "SELECT * FROM pg_available_extensions WHERE name = 'pgcrypto'",
    "SELECT spcname FROM pg_database JOIN pg_tablespace t ON t.oid = dattablespace LIMIT 1",
    "SELECT current_schema, current_schemas(true)",
    "SELECT table_name, is_typed, table_type FROM information_schema.tables WHERE table_schema = 'public'",
    "SELECT table_name, column_name, ordinal_position, column_default, is_nullable, data_type, udt_name, "
    "character_maximum_length, numeric_precision, numeric_scale, datetime_precision, is_identity, "
    "character_octet_length, interval_type, dtd_identifier, identity_start, identity_maximum, "
    "identity_generation FROM information_schema.columns WHERE table_schema = 'public'",
    "SELECT constraint_name, table_name, constraint_type, nulls_distinct "
    "FROM information_schema.table_constraints "
    "WHERE table_schema = 'public' AND constraint_name NOT LIKE '%not_null'",
    "SELECT constraint_name, column_name, ordinal_position, position_in_unique_constraint "
    "FROM information_schema.key_column_usage WHERE table_schema = 'public'",
    "SELECT constraint_name, table_name, column_name FROM information_schema.constraint_column_usage "
    "WHERE table_schema = 'public' AND constraint_name NOT LIKE '%check'",
    "SELECT constraint_name, unique_constraint_name, update_rule, delete_rule "
    "FROM information_schema.referential_constraints",
]


def test_catalog_queries(servers):
    servers.execute(SCHEMA)
    for query in CATALOG_QUERIES:
        servers.compare(query, ignores_modifiers=True)
    servers.assert_no_differences(minimum_success_count=len(CATALOG_QUERIES) - 4)


def test_every_type_has_the_properties_that_it_has_in_postgresql(servers, single_node_group):
    with single_node_group.connect() as connection:
        type_oids = connection.execute("SELECT array_agg(oid)::text FROM pg_type").fetchone()[0]
    outcome = servers.compare(
        "SELECT oid, typname, typlen, typbyval, typtype, typispreferred, typcategory, "
        "typalign, typstorage, typinput, typoutput, typreceive, typsend, "
        f"format_type(oid, NULL), format_type(oid, -1) FROM pg_type WHERE oid = ANY ('{type_oids}')")
    servers.assert_no_differences(minimum_success_count=1)
    assert len(outcome.rows) > 50


def test_every_system_table_can_be_read(servers, single_node_group):
    servers.execute(SCHEMA)
    with single_node_group.connect() as connection:
        tables = connection.execute("SELECT oid::regclass::text, relnatts FROM pg_class WHERE relkind = 'v'")
        for name, column_count in tables.fetchall():
            assert len(connection.execute(f"SELECT * FROM {name}").description) == column_count
        assert tables.rowcount > 40


def test_psql_prints_sizes_and_settings(servers, single_node_group):
    servers.execute(SCHEMA)
    for command in (r"\dt+", r"\di+", r"\l+", r"\dconfig", r"\du", r"\drds"):
        run_command(POSTGRESQL_BIN_DIRECTORY / "psql", "-Xc", command,
                    env=single_node_group.get_environment())
    servers.compare("SELECT pg_size_pretty(((-7) ^ n::numeric)::int8) FROM generate_series(0, 22) n")
    servers.assert_no_differences(minimum_success_count=1)


def test_connection_limit_and_settings_of_the_database(single_node_group):
    with single_node_group.connect() as connection:
        connection.execute("CREATE USER limited PASSWORD 'secret' CONNECTION LIMIT 1")
        connection.execute(f"ALTER DATABASE {connection.info.dbname} SET app.region = 'north'")
    with single_node_group.connect(user="limited", password="secret") as connection:
        row = connection.execute("SELECT current_setting('app.region'), host(inet_client_addr())").fetchone()
        assert row == ("north", "127.0.0.1")
        with pytest.raises(psycopg.OperationalError, match="too many connections for role"):
            single_node_group.connect(user="limited", password="secret")


@pytest.mark.parametrize("command", [
    r"\d", r"\dt", r"\di", r"\ds", r"\dn", r"\dv", r"\df", r"\dT", r"\d accounts", r'\d "Ledger Entries"',
    r"\d notes", r"\d accounts_pkey", r"\d accounts_id_seq", r"\d+ notes", r"\dt acc*",
    r"\dx", r"\dD", r"\dP"])
def test_psql_describes_relations(servers, single_node_group, postgresql, command):
    def describe(server):
        environment = server.get_environment()
        process = run_command(POSTGRESQL_BIN_DIRECTORY / "psql", "-X", "--no-align", "-c", command,
                              env=environment)
        return process.stdout.replace("pg_database_owner", "OWNER").replace(environment["PGUSER"], "OWNER")

    servers.execute(SCHEMA)

    assert describe(single_node_group) == describe(postgresql)


def test_using_column_has_a_modifier_only_if_both_inputs_have_it(servers):
    servers.execute("CREATE TABLE narrow (code varchar(3), id numeric(5)); "
                    "CREATE TABLE wide (code varchar(9), id numeric(5))")
    for join in ("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"):
        servers.compare(f"SELECT *, code, narrow.code FROM narrow {join} wide USING (code, id)")
    servers.assert_no_differences(minimum_success_count=4)


def test_password_expires(servers, single_node_group):
    servers.execute("CREATE USER contractor PASSWORD 'secret' VALID UNTIL '2999-01-01'")
    single_node_group.connect(user="contractor", password="secret").close()
    servers.execute("ALTER USER contractor VALID UNTIL '2001-01-01'")
    servers.compare("SELECT valuntil, rolvaliduntil FROM pg_shadow JOIN pg_roles ON oid = usesysid "
                    "WHERE usename = 'contractor'")
    servers.assert_no_differences(minimum_success_count=1)
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        single_node_group.connect(user="contractor", password="secret")


def test_information_schema_depends_on_privileges(servers):
    servers.execute(f"{SCHEMA} CREATE VIEW names AS SELECT name FROM accounts; CREATE ROLE auditor")
    for privilege in ("SELECT", "INSERT"):
        servers.execute(f"GRANT {privilege} ON ALL TABLES IN SCHEMA public TO auditor; SET ROLE auditor")
        for view in ("table_constraints", "check_constraints", "key_column_usage", "constraint_column_usage",
                     "referential_constraints"):
            servers.compare(f"SELECT count(*) FROM information_schema.{view} "
                            "WHERE constraint_schema = 'public'")
        servers.compare("SELECT view_definition FROM information_schema.views WHERE table_name = 'names'")
        servers.execute("RESET ROLE")
    servers.assert_no_differences(minimum_success_count=12)
