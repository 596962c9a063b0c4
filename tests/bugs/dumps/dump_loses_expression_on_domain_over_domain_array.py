"""A dump loses a generated column's table, or an index, whose expression reads a domain over an array of a checked domain.

The dump casts the operand to quantity[]. CheckContainedDomains in analyzer/user_type_coercion.cc adds a STABLE check
to that cast, so the restore fails with 42P17. An index also refuses the cast if quantity has no constraint.
--control uses columns of type quantity[].
"""
import subprocess
import sys

from audit_support import check_equal, exit_with_result
from servers import POSTGRESQL_BIN, Session, TallyServer

COLUMN_TYPE = "quantity[]" if "--control" in sys.argv else "quantity_list"

with TallyServer(5600) as server:
    session = Session(server.dsn)
    result = session.execute(f"""CREATE DOMAIN quantity AS int CHECK (VALUE > 0); CREATE DOMAIN quantity_list AS quantity[];
        CREATE TABLE orders (quantities {COLUMN_TYPE}, is_empty bool GENERATED ALWAYS AS (quantities = '{{}}') STORED);
        INSERT INTO orders VALUES ('{{1}}');
        CREATE TABLE bundles (quantities {COLUMN_TYPE});
        CREATE UNIQUE INDEX ON bundles (quantities) WHERE quantities <> '{{}}'""")
    assert not result.sqlstate, result
    dump = subprocess.run([POSTGRESQL_BIN / "pg_dump", server.dsn], check=True, capture_output=True, timeout=120).stdout
    result = session.execute("DROP TABLE orders, bundles; DROP DOMAIN quantity_list; DROP DOMAIN quantity")
    assert not result.sqlstate, result
    subprocess.run([POSTGRESQL_BIN / "psql", "-Xq", server.dsn], input=dump, check=True, stdout=subprocess.DEVNULL, timeout=120)
    check_equal("restored rows", session.execute("TABLE orders").rows, [("{1}", "f")])
    check_equal("restored index count", session.execute("SELECT count(*) FROM pg_indexes WHERE tablename = 'bundles'").rows, [("1",)])
exit_with_result()
