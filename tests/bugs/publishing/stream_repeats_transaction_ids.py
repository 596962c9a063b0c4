# flags: long
"""Different transactions of one stream have the same id in their Begin messages, about 4,096 commits apart.

A consumer that groups or deduplicates changes by that id (Debezium's source.txId) merges or drops transactions. The
ids also fall back every 4,096 log entries. In PostgreSQL an id returns after 2^32 transactions.

Promise: S141 (pgoutput), S142 (whole transactions); "Differences from PostgreSQL" does not list it.
Cause: DeriveTransactionId (pgoutput_encoder.cc) is commit_lsn modulo 2^32 - 5, and an LSN is index * 2^20 + offset.
So (index, offset + 5) and (index + 4096, offset) collide.
--control gives every transaction the same number of rows.
"""
import collections
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group
from publisher_support import read_slot

IS_CONTROL = "--control" in sys.argv
TRANSACTION_COUNT = 6000

with open_group(24000, 1) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE postings (transfer_id int, line int); CREATE PUBLICATION capture FOR TABLE postings")
    execute_sql(connection, "SELECT pg_create_logical_replication_slot('capture', 'pgoutput')")
    for transfer_id in range(TRANSACTION_COUNT):
        row_count = 7 if transfer_id < TRANSACTION_COUNT // 2 and not IS_CONTROL else 2
        execute_sql(connection, f"INSERT INTO postings SELECT {transfer_id}, generate_series(1, {row_count})")
    transactions = read_slot(connection, "capture", "capture")
    assert len(transactions) == TRANSACTION_COUNT
    counts = collections.Counter(transaction.xid for transaction in transactions)
    check_equal(f"repeated ids among {TRANSACTION_COUNT} transactions", sum(count > 1 for count in counts.values()), 0)
exit_with_result()
