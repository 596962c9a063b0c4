"""A STABLE function in a COPY, or in a routine's expression, reads commits from after the statement's start.

Trigger: a column default reads a fee through a STABLE function, and the fee changes after COPY has started
and before its first row. PostgreSQL stores the old fee. The expression `RETURN wait_for_lock() + get_fee()`
likewise sees a commit from during its wait; the same expression in a SELECT does not.

Cause: StatementExecution::State::Start takes the snapshot if the plan has needs_snapshot.
InternalStatement::Start, which COPY uses, and the simple expressions of PL/pgSQL do not, so the first nested
read takes it.

--control leaves the fee unchanged. AUDIT_ORACLE_PORT selects PostgreSQL.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database, wait_until
from protocol_support import ProtocolClient, encode_message, encode_query

concurrent_fee = 1 if "--control" in sys.argv else 2
with open_database(24700) as connect:
    other, client = connect(), ProtocolClient(connect())
    execute_sql(other, """
        CREATE TABLE fees (fee int); INSERT INTO fees VALUES (1);
        CREATE FUNCTION get_fee() RETURNS int STABLE LANGUAGE plpgsql AS
            'BEGIN RETURN (SELECT fee FROM fees); END';
        CREATE FUNCTION wait_for_lock() RETURNS int LANGUAGE plpgsql AS
            'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN 0; END';
        CREATE FUNCTION get_fee_after_wait() RETURNS int LANGUAGE plpgsql AS
            'BEGIN RETURN wait_for_lock() + get_fee(); END';
        CREATE TABLE payments (id int, fee int DEFAULT get_fee())""")
    client.exchange_messages(encode_query("COPY payments (id) FROM STDIN"), final_message_types=b"G")
    execute_sql(other, "UPDATE fees SET fee = %s", [concurrent_fee])
    client.exchange_messages(encode_message(b"d", b"1\n"), encode_message(b"c"))
    check_equal("fee that COPY stored", execute_sql(other, "SELECT fee FROM payments"), [(1,)])

    execute_sql(other, "UPDATE fees SET fee = 1")
    execute_sql(other, "SELECT pg_advisory_lock(1)")
    client.socket.sendall(encode_query("SELECT get_fee_after_wait()"))
    assert wait_until(lambda: execute_sql(other, "SELECT 1 FROM pg_locks WHERE NOT granted"))
    execute_sql(other, "UPDATE fees SET fee = %s", [concurrent_fee])
    execute_sql(other, "SELECT pg_advisory_unlock(1)")
    check_equal("fee that the expression read", client.exchange_messages().get_result(), [("1",)])
exit_with_result()
