# flags: open
"""A slot's creation waits for a writer of a published table. Meanwhile ALTER PUBLICATION adds a second table, which has an open writer
too. The creation returns without waiting for that one. The slot's snapshot shows the table as published, but the writer's first
row is in neither the snapshot nor the stream, so the consumer gets half of a transaction. PostgreSQL 15 waits (--postgresql).

Promise: S143 (snapshot and stream contain each commit once), S142 (whole transactions), S151.
Cause: WaitForPublishedWriters (src/sql/publication/replication_slots.cc) loads the catalog once, before its waits, but the
snapshot is taken after them. A write of an unpublished table has no change list.
--control adds the table before the slot's creation starts.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

from leads_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, wait_for_apply

ADD_TABLE = "ALTER PUBLICATION wallets ADD TABLE postings"


def copy_from_new_slot():
    """Returns the published tables and the rows of postings in the slot's snapshot."""
    with source.connect(replication="database") as replication, source.connect() as reader:
        result = replication.pgconn.exec_(b"CREATE_REPLICATION_SLOT wallets LOGICAL pgoutput")
        reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{result.get_value(0, 2).decode()}'")
        return (reader.execute("SELECT tablename FROM pg_publication_tables ORDER BY 1").fetchall(),
                reader.execute("TABLE postings").fetchall())


with (open_postgresql() if "--postgresql" in sys.argv else open_group()) as source, open_group() as target, \
        source.connect() as account_writer, source.connect() as posting_writer, ThreadPoolExecutor() as executor:
    for side in (source, target):
        side.execute_sql("CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE postings (id int PRIMARY KEY, amount int)")
    source.execute_sql("CREATE PUBLICATION wallets FOR TABLE accounts")
    account_writer.execute("BEGIN; INSERT INTO accounts VALUES (1)")
    posting_writer.execute("BEGIN; INSERT INTO postings VALUES (1, -100)")
    steps = [copy_from_new_slot, lambda: source.execute_sql(ADD_TABLE)]
    futures = {}
    for step in reversed(steps) if IS_CONTROL else steps:  # In threads, because a fix can make either one wait.
        futures[step] = executor.submit(step)
        time.sleep(1)
    account_writer.execute("COMMIT")
    wait(futures.values(), timeout=2)
    posting_writer.execute("INSERT INTO postings VALUES (2, 100); COMMIT")
    wait(futures.values())
    table_names, copied_rows = futures[copy_from_new_slot].result()
    print(f"the snapshot has {table_names=} and {copied_rows=}")
    if ("postings",) in table_names:
        connection_string = source.connection_string.replace("'", "''")
        target.execute_sql(f"CREATE SUBSCRIPTION wallets CONNECTION '{connection_string}' PUBLICATION wallets "
                           "WITH (copy_data = false, create_slot = false)")
        assert wait_for_apply(target, source) == ("streaming", None)
        check_equal("rows of the snapshot and the stream", sorted(copied_rows + target.execute_sql("TABLE postings")), [(1, -100), (2, 100)])
exit_with_result()
