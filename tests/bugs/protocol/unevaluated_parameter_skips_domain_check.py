"""A write commits although a Bind parameter violates its domain, if that parameter is not evaluated.

PostgreSQL checks each parameter at Bind or EXECUTE, and gives 23514.
Cause: BindParameters does not check the constraints; only a reference to the parameter does.
--control passes a valid amount. --postgresql runs the trigger on PostgreSQL.
"""
import contextlib
import sys

from audit_support import check_equal, exit_with_result
from servers import PostgresServer, Session, TallyServer

# The parameter's type, its value and the expected SQLSTATE.
UNREFERENCED_PARAMETERS = [
    ("positive_amount", None, None), ("required_amount", None, b"23502"), ("required_amount", b"-1", b"23514"),
    ("positive_amount[]", b"{1,NULL}", None), ("positive_amount[]", b"{1,-1}", b"23514"),
    ("required_amount[]", None, None), ("amount_list", b"{1}", None), ("amount_list", b"{-1}", b"23514"),
    ("posting", None, None), ("posting", b"(a,1)", None), ("posting", b"(a,)", b"23502"),
    ("posting[]", b'{NULL,"(a,1)"}', None), ("posting[]", b'{"(a,-1)"}', b"23514"),
    ("paid_amount", b"10", None), ("paid_amount", b"11", b"23514"),
]

is_control = "--control" in sys.argv
with contextlib.ExitStack() as stack:
    if "--postgresql" in sys.argv:
        session = Session(stack.enter_context(PostgresServer(5544)).create_database("tallydb"))
    else:
        session = Session(stack.enter_context(TallyServer(5600)).dsn)
    result = session.execute("""
        CREATE DOMAIN positive_amount AS int CHECK (VALUE > 0);
        CREATE TABLE payments (amount int, revision int);
        INSERT INTO payments VALUES (10, 0);
        PREPARE update_payment (positive_amount) AS
            UPDATE payments SET amount = coalesce(amount, $1), revision = revision + 1""")
    assert not result.sqlstate, result
    amount = 1 if is_control else -1
    check_equal("SQLSTATE of EXECUTE", session.execute(f"EXECUTE update_payment({amount})").sqlstate,
                "" if is_control else "23514")
    bind_result = session.connection.exec_prepared(b"update_payment", [str(amount).encode()])
    check_equal("SQLSTATE of Bind", bind_result.error_field(ord("C")), None if is_control else b"23514")
    check_equal("revision", session.execute("SELECT revision FROM payments").rows,
                [("2" if is_control else "0",)])
    result = session.execute("""
        CREATE DOMAIN required_amount AS positive_amount NOT NULL;
        CREATE DOMAIN amount_list AS positive_amount[];
        CREATE TYPE posting AS (account text, amount required_amount);
        CREATE FUNCTION is_paid(int) RETURNS bool STABLE LANGUAGE sql AS 'SELECT $1 IN (SELECT amount FROM payments)';
        CREATE DOMAIN paid_amount AS int CHECK (is_paid(VALUE))""")
    assert not result.sqlstate, result
    for type_name, value, expected_sqlstate in [] if is_control else UNREFERENCED_PARAMETERS:
        result = session.execute(f"DEALLOCATE ALL; PREPARE select_constant ({type_name}) AS SELECT 1")
        assert not result.sqlstate, result
        bind_result = session.connection.exec_prepared(b"select_constant", [value])
        check_equal(f"SQLSTATE of {value!r} as {type_name}", bind_result.error_field(ord("C")), expected_sqlstate)
exit_with_result()
