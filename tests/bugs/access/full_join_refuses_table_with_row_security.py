# flags: open long
"""A FULL JOIN of a table with row security fails with 0A000. PostgreSQL applies the policy before the join.

Cause: ApplySourcePolicies (src/sql/analyzer/row_security.cc) has no condition in which it can put the policy of an input of a full join.
--control runs the same statements on PostgreSQL.
"""
from access_support import IS_CONTROL, MonitoredServer, PostgresNode, execute_checked, exit_with_failures

with PostgresNode() if IS_CONTROL else MonitoredServer() as node:
    teller = node.connect_as_new_role("teller")
    execute_checked(node.connect(), """CREATE TABLE accounts AS SELECT generate_series(1, 2) AS id; GRANT SELECT ON accounts TO teller;
        ALTER TABLE accounts ENABLE ROW LEVEL SECURITY; CREATE POLICY first_account ON accounts USING (id = 1)""")
    results = [teller.execute(f"SELECT id FROM {source} FULL JOIN (VALUES (3)) other (id) USING (id) ORDER BY id")
               for source in ("(TABLE accounts) visible", "accounts")]
assert results[0].rows == [("1",), ("3",)], results[0]
exit_with_failures([] if results[1].rows == results[0].rows else [f"the join of the table gives {results[1]}"])
