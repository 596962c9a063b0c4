"""An id that passes through JSON makes pg_xact_status answer `committed` for a payment that was rolled back.

Ids are about 7.5e17 (ChooseRangeNumber in src/transaction/two_phase/transaction_ids.cc), and pg_current_xact_id() is a
bigint, which JSON prints as a number. JavaScript, jq 1.6 and Go's interface{} read a double, and so get the nearest multiple
of 128, which is another transaction's id. PostgreSQL's ids are below 2^53, and it prints xid8 as a JSON string.
A number that rounding has changed must have the status NULL, because `aborted` would be wrong for a committed payment.
"""
import json

from audit_support import check_equal, execute_sql, exit_with_result, open_group
from payments_support import IS_CONTROL

with open_group(17100, 1) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE payments (id bigint PRIMARY KEY); INSERT INTO payments VALUES (1) RETURNING pg_current_xact_id()")
    (text,), = execute_sql(connection, "BEGIN; INSERT INTO payments VALUES (2) RETURNING json_build_object('xid', pg_current_xact_id())::text")
    execute_sql(connection, "ROLLBACK")
    transaction_id = int(json.loads(text, parse_int=int if IS_CONTROL else float)["xid"])
    check_equal(f"status of {text}", execute_sql(connection, "SELECT pg_xact_status(%s)", [str(transaction_id)]), [("aborted" if transaction_id == json.loads(text)["xid"] else None,)])
exit_with_result()
