"""In a published escrow table, a batch of 5,000 increments waits for a prepared reservation (C57, C56).

C57 promises that a commutative update waits for nobody up to 16,384 reservations or 4 MiB of rows, and release 0.4.0 keeps that
promise. The batch now takes exclusive locks from its 4,097th row on. It waits for a prepare, and if it is prepared itself, it
blocks each payment to those rows.
Cause: HasMaximumReservationCount (statement_reservations.cc) applies kMaximumListedReservationCount to rows of any size.
--control omits the publication.
"""
import psycopg2

from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group


def try_commit(statement):
    try:
        return group.commit_sql(f"SET lock_timeout = '2s'; {statement}")
    except psycopg2.Error as error:
        return error.pgcode


with open_group(0) as group:
    node = group.create_node()
    group.found_group([node])
    group.commit_sql("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint) WITH (row_locking = 'escrow');"
                     "INSERT INTO accounts SELECT id, 100 FROM generate_series(1, 5000) id")
    if not IS_CONTROL:
        group.commit_sql("CREATE PUBLICATION ledger FOR TABLE accounts")
    group.commit_sql("BEGIN; UPDATE accounts SET balance = balance - 1 WHERE id = 5000; PREPARE TRANSACTION 'payment'")
    check_equal("row count of a batch beside a prepared payment", try_commit("UPDATE accounts SET balance = balance + 1"), 5000)
    group.commit_sql("COMMIT PREPARED 'payment'")
    group.commit_sql("BEGIN; UPDATE accounts SET balance = balance + 1; PREPARE TRANSACTION 'batch'")
    check_equal("row count of a payment beside a prepared batch", try_commit("UPDATE accounts SET balance = balance - 1 WHERE id = 5000"), 1)
exit_with_result()
