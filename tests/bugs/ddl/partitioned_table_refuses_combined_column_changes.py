"""ALTER TABLE on a partitioned table refuses a column change that depends on another of its commands.

Trigger: DROP NOT NULL after DROP CONSTRAINT of the primary key, or SET DEFAULT after DROP EXPRESSION.
Cause: ApplyWithPartitions (src/sql/ddl/alter_table.cc) changes the partitions before UpdatePartitions has
applied the earlier commands to them. Release 0.2.0 passes. --control uses one statement for each command.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

COMMANDS = [("DROP CONSTRAINT postings_pkey", "ALTER id DROP NOT NULL"),
            ("ALTER fee DROP EXPRESSION", "ALTER fee SET DEFAULT 5")]

failures = []
with TallyServer(24640) as server:
    session = Session(server.dsn)
    execute_checked(session, """
        CREATE TABLE postings (region int, id int, fee int GENERATED ALWAYS AS (id) STORED,
                               PRIMARY KEY (region, id)) PARTITION BY LIST (region);
        CREATE TABLE postings_1 PARTITION OF postings FOR VALUES IN (1)""")
    for commands in COMMANDS:
        separator = "; ALTER TABLE postings " if IS_CONTROL else ", "
        statement = "ALTER TABLE postings " + separator.join(commands)
        if (result := session.execute(statement)).sqlstate:
            failures.append(f"{statement}: {result}")
report_failures(failures)
