"""A constraint that a domain gains while a statement waits for its table must apply to the bound parameters.

A reference to a parameter does not repeat a check that calls a routine, so Portal::CheckChangedDomains must.
"""
import time

from audit_support import check_equal, exit_with_result
from servers import Result, Session, TallyServer

with TallyServer(5600) as server:
    owner, writer = Session(server.dsn), Session(server.dsn)
    result = owner.execute("""CREATE FUNCTION is_positive(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN $1 > 0; END';
        CREATE DOMAIN quantity AS int; CREATE TABLE orders (quantity quantity)""")
    assert not result.sqlstate, result
    for value, expected_sqlstate in [("0", "23514"), ("1", "")]:
        for method in ["Bind", "EXECUTE", "literal"]:
            writer.execute("DEALLOCATE ALL; PREPARE add_order AS INSERT INTO orders VALUES ($1)")
            result = owner.execute("BEGIN; LOCK orders; ALTER DOMAIN quantity ADD CONSTRAINT positive CHECK (is_positive(VALUE))")
            assert not result.sqlstate, result
            if method == "Bind":
                writer.result = Result()
                writer.connection.send_query_prepared(b"add_order", [value.encode()])
            else:
                writer.send_query(f"EXECUTE add_order('{value}')" if method == "EXECUTE" else f"INSERT INTO orders VALUES ('{value}')")
            deadline = time.monotonic() + 30
            while not owner.execute("SELECT FROM pg_locks WHERE NOT granted").rows:
                assert time.monotonic() < deadline, "the INSERT does not wait"
                time.sleep(0.01)
            assert not owner.execute("COMMIT").sqlstate
            check_equal(f"SQLSTATE with value={value}, method={method}", writer.receive_result(30).sqlstate, expected_sqlstate)
            owner.execute("ALTER DOMAIN quantity DROP CONSTRAINT positive")
exit_with_result()
