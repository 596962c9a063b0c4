"""Stored queries over system tables keep their results when a release adds columns to those tables."""

from support.commands import run_tallydb
from support.paths import TALLYDB_EXECUTABLE
from support.releases import get_release_executable

TABLE_NAMES = ["pg_stat_activity", "pg_settings", "pg_auth_members", "pg_roles", "pg_locks", "pg_class"]


def create_definitions(connection, prefix):
    for name in TABLE_NAMES:
        query = f"SELECT t.*, 'last'::text AS marker FROM {name} t"
        connection.execute(f"CREATE VIEW {prefix}_view_{name} AS {query}")
        connection.execute(f"CREATE MATERIALIZED VIEW {prefix}_copy_{name} AS {query}")


def check_definitions(connection, prefix):
    for name in TABLE_NAMES:
        connection.execute(f"REFRESH MATERIALIZED VIEW {prefix}_copy_{name}")
        for kind in ("view", "copy"):
            rows = connection.execute(f"TABLE {prefix}_{kind}_{name}").fetchall()
            assert {row[-1] for row in rows} == {"last"}, (prefix, kind, name)


def test_stars_of_release_3_keep_their_columns(start_group):
    group = start_group(1, executable=get_release_executable("0.3.0"))
    with group.connect() as connection:
        create_definitions(connection, "old")
    group.stop()
    group.executable = TALLYDB_EXECUTABLE
    group.start()
    with group.connect() as connection:
        check_definitions(connection, "old")
        run_tallydb("upgrade", "finalize", "--dir", group.directory)
        create_definitions(connection, "new")
        for prefix in ("old", "new"):
            check_definitions(connection, prefix)
        connection.execute("CREATE TABLE settings AS SELECT *, 'last'::text AS marker FROM pg_settings")
        assert connection.execute(
            "SELECT DISTINCT marker FROM settings WHERE vartype = 'bool'"
        ).fetchall() == [("last",)]
