"""A parameter of a table's row type is read with the wrong layout after it has waited for ALTER TABLE.

Trigger: asyncpg's bulk insertion `SELECT ... FROM unnest($1::postings[])` arrives while a migration holds
the table's lock. Cause: ProtocolSession::BindPortal (src/sql/session/protocol_session.cc) decodes the
parameters before LockAndAuthorize, which then compiles the statement with the new row type and keeps the
decoded values. StatementRunner::StartPreparedStatement (EXECUTE) has the same order.
An error from the insertion is a correct result. --control finishes the insertion before the migration.
"""
import asyncio
import sys

import asyncpg
from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql, wait_until

IS_CONTROL = "--control" in sys.argv


async def insert_during_migration(group, statement, row, migration):
    migrator, observer = group.connect(), group.connect()
    client = await asyncpg.connect(host="127.0.0.1", port=group.base_port, user="tallydb",
                                   password=group.password, database="tallydb")
    prepared = await client.prepare(statement)
    if IS_CONTROL:
        await prepared.fetch([row])
        execute_sql(migrator, migration)
    else:
        execute_sql(migrator, f"BEGIN; {migration}")
        insertion = asyncio.ensure_future(prepared.fetch([row]))
        if not await asyncio.to_thread(wait_until, lambda: execute_sql(observer, "TABLE tallydb_lock_waits")):
            raise RuntimeError("the insertion did not wait for the table lock")
        try_sql(migrator, "COMMIT")
        print("result of the insertion:", await asyncio.gather(insertion, return_exceptions=True))
    client.terminate()


with open_group(27800, 1) as group:
    connection = group.connect()
    execute_sql(connection, """
        CREATE TABLE postings (id int PRIMARY KEY, legacy_code int, debit int, credit int);
        CREATE TABLE payments (id int PRIMARY KEY, amount numeric(12, 2));
        CREATE TABLE receipts (id int PRIMARY KEY, reference text)""")
    asyncio.run(insert_during_migration(
        group,
        "INSERT INTO postings (id, debit, credit) SELECT id, debit, credit FROM unnest($1::postings[])",
        (1, 9999, 30, 0), "ALTER TABLE postings DROP legacy_code"))
    check_equal("postings other than debit=30, credit=0",
                try_sql(connection, "SELECT * FROM postings WHERE (debit, credit) <> (30, 0)"), [])
    asyncio.run(insert_during_migration(
        group, "INSERT INTO payments SELECT * FROM unnest($1::payments[])",
        (1, "12.00"), "ALTER TABLE payments ALTER amount TYPE bigint"))
    check_equal("payments other than amount=12",
                try_sql(connection, "SELECT id, amount + 0 FROM payments WHERE amount + 0 <> 12"), [])
    if not connection.closed:
        asyncio.run(insert_during_migration(
            group, "INSERT INTO receipts SELECT * FROM unnest($1::receipts[])",
            (1, "77"), "ALTER TABLE receipts ALTER reference TYPE int USING reference::int"))
        check_equal("receipts other than reference=77",
                    try_sql(connection, "SELECT * FROM receipts WHERE reference <> 77"), [])
exit_with_result()
