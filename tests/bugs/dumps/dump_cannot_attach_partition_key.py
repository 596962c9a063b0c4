"""A dump does not restore if only one of a partitioned index and its partition's index is a primary key.

- TallyDB: ADD PRIMARY KEY USING INDEX accepts a partition's index that a unique index of the parent has created. In the
  restored database that unique index is invalid, the foreign key to it is missing, and orphans are accepted.
- PostgreSQL: a partitioned primary key adopts a partition's UNIQUE constraint. After the restore into TallyDB, every
  statement on the partitioned table fails with 0A000.

Promises: S66 (pg_dump works in both directions), S92, S1.
Cause: ddl/inheritance_editor.cc, CanInheritIndex requires equal results of IsPrimaryKey, so ALTER INDEX ... ATTACH PARTITION
fails with 42P17. PostgreSQL does not compare that property, and ConstraintEditor::AdoptIndex does not preserve its equality.
--control gives both levels the same kind of key.
"""
from schema_support import IS_CONTROL, copy_database, execute_checked, report_failures
from servers import PostgresServer, Session, TallyServer

TABLES = """
    CREATE TABLE payments (id int NOT NULL, day int NOT NULL, amount int) PARTITION BY LIST (day);
    CREATE TABLE payments_1 PARTITION OF payments FOR VALUES IN (1);
    INSERT INTO payments SELECT g, 1, g FROM generate_series(1, 2000) g;
    CREATE TABLE refunds (id int, day int);"""
TALLYDB_KEYS = "CREATE UNIQUE INDEX ON payments (id, day);" + (
    "" if IS_CONTROL else "ALTER TABLE payments_1 ADD PRIMARY KEY USING INDEX payments_1_id_day_idx")
POSTGRESQL_KEYS = f"""ALTER TABLE payments_1 ADD {'PRIMARY KEY' if IS_CONTROL else 'UNIQUE'} (id, day);
                      ALTER TABLE payments ADD PRIMARY KEY (id, day)"""


def find_restore_failures(source_name, source_dsn, keys):
    source = Session(source_dsn)
    execute_checked(source, TABLES)
    if source.execute(keys).sqlstate:
        return []  # A refusal leaves no definition that a dump cannot restore.
    execute_checked(source, "ALTER TABLE refunds ADD FOREIGN KEY (id, day) REFERENCES payments (id, day)")
    with TallyServer(24700) as destination:
        failures = copy_database(source_dsn, destination.dsn)
        session = Session(destination.dsn)
        for statement, expected in [("SELECT count(*) FROM payments", [("2000",)]),
                                    ("INSERT INTO refunds VALUES (-1, 1)", "23503"),
                                    ("INSERT INTO refunds VALUES (7, 1) RETURNING id", [("7",)]),
                                    ("DELETE FROM payments WHERE id = 7", "23503"),
                                    ("INSERT INTO payments VALUES (5, 1, 0)", "23505"),
                                    ("INSERT INTO payments AS p VALUES (5, 1, 1) ON CONFLICT (id, day) "
                                     "DO UPDATE SET amount = p.amount + 1 RETURNING amount", [("6",)]),
                                    ("CREATE TABLE payments_2 PARTITION OF payments FOR VALUES IN (2); "
                                     "UPDATE payments SET day = 2 WHERE id = 5 AND day = 1 RETURNING amount", [("6",)]),
                                    ("SELECT id, day FROM payments WHERE id >= 4 ORDER BY id, day LIMIT 3", [("4", "1"), ("5", "2"), ("6", "1")]),
                                    ("SELECT amount FROM payments WHERE id = 9 AND day = 1 FOR UPDATE", [("9",)]),
                                    ("TRUNCATE payments, refunds; INSERT INTO payments VALUES (1, 1), (1, 1)", "23505")]:
            result = session.execute(statement)
            if (result.sqlstate or result.rows) != expected:
                failures.append(f"{statement}: expected={expected} actual={result}")
    return [f"dump of {source_name}: {failure}" for failure in failures]


with TallyServer(24640) as tallydb, PostgresServer(24500) as postgresql:
    failures = (find_restore_failures("TallyDB", tallydb.dsn, TALLYDB_KEYS) +
                find_restore_failures("PostgreSQL", postgresql.create_database("source"), POSTGRESQL_KEYS))
report_failures(failures)
