"""A parameter without a declared type is checked against its target's domain only if it is evaluated.

PostgreSQL infers the domain as its type, and gives 23514 at Bind.
Cause: the inferred type is the domain's base type.
--postgresql runs the trigger on PostgreSQL.
"""
import contextlib
import sys

from audit_support import check_equal, exit_with_result
from servers import PostgresServer, Session, TallyServer

with contextlib.ExitStack() as stack:
    if "--postgresql" in sys.argv:
        session = Session(stack.enter_context(PostgresServer(5544)).create_database("tallydb"))
    else:
        session = Session(stack.enter_context(TallyServer(5600)).dsn)
    result = session.execute("""
        CREATE DOMAIN positive_amount AS int CHECK (VALUE > 0);
        CREATE TABLE payments (amount positive_amount);
        PREPARE update_payments AS UPDATE payments SET amount = $1 WHERE false""")
    assert not result.sqlstate, result
    print("parameter types:", session.execute("SELECT parameter_types FROM pg_prepared_statements").rows)
    bind_result = session.connection.exec_prepared(b"update_payments", [b"-1"])
    check_equal("SQLSTATE of Bind", bind_result.error_field(ord("C")), b"23514")
exit_with_result()
