# flags: open
"""A pipelined autocommit INSERT gets its CommandComplete before its commit, and a failover then loses the row.

postgres.js pipelines the concurrent queries of a connection, each with its own Sync and without Flush. Up to version 3.4.7 it
resolves a query at CommandComplete. With 3.4.5 the application printed "acknowledged" for payment 2, which the new primary
lacked. On PostgreSQL 15 it got a connection error: without a Flush, that server sends the tag only with ReadyForQuery. This
script sends the same messages.

Here a deferred foreign key waits at Sync, which keeps the window open. A plain pipelined load of 446,300 inserts also had 14
reads that ended with such a tag (PostgreSQL: 0 of 345,600).

Promises: B1 and C2 (an acknowledged commit survives), as such a driver sees them. SendFinalReplies discards this output for the
same reason: "A client would take the result of an implicit transaction for that of a commit".

Cause: CommandProcessor::FlushIfBarrierPassed and FlushOutput (src/pgwire/command_processor.cc) write the whole buffer when an
earlier transaction's replies are due, also the part after tentative_output_offset_. A fix is to retain the last
CommandComplete of an open implicit transaction unless the client has sent Flush.

--control sends payment 2 after the reply to payment 1.
"""
import contextlib
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group
from clients_support import IS_CONTROL
from protocol_support import SYNC, ProtocolClient, encode_bind, encode_execute, encode_parse


def encode_payment(payment_id, account_id):
    return encode_bind("pay", parameters=(str(payment_id), str(account_id))) + encode_execute() + SYNC


with open_group(27500) as group:
    primary_index = group.get_primary_index()
    holder = group.connect()
    execute_sql(holder, """CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (2);
        CREATE TABLE payments (id int PRIMARY KEY, account_id int REFERENCES accounts DEFERRABLE INITIALLY DEFERRED)""")
    execute_sql(holder, "BEGIN; SELECT FROM accounts WHERE id = 2 FOR UPDATE; PREPARE TRANSACTION 'holder'")

    client = ProtocolClient(group.connect())
    client.exchange_messages(encode_parse("INSERT INTO payments VALUES ($1, $2) RETURNING id", "pay"), SYNC)
    first_reply = client.exchange_messages(encode_payment(1, 1), b"" if IS_CONTROL else encode_payment(2, 2))
    assert first_reply.tags == ["INSERT 0 1"], f"payment 1 failed with sqlstate={first_reply.sqlstate}"
    if IS_CONTROL:
        client.socket.sendall(encode_payment(2, 2))
    time.sleep(1)
    group.stop_node(primary_index)
    confirmed_ids = [1]
    with contextlib.suppress(OSError):
        if client.exchange_messages().tags == ["INSERT 0 1"]:
            confirmed_ids.append(2)
    stored_ids = [row[0] for row in execute_sql(group.connect(), "SELECT id FROM payments")]
    check_equal("payments with a CommandComplete that the new primary lacks", sorted(set(confirmed_ids) - set(stored_ids)), [])
exit_with_result()
