"""`tallydb verify` failed on an intact node that has an index with a conversion to a domain.

Cause: it evaluated the constraints of the domain, which can need a session or be newer than a row.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command

SETUP = """CREATE DOMAIN amount AS numeric(18, 2) CHECK (VALUE > 0);
    CREATE TABLE plans AS SELECT 1.5 AS fee, NULL::amount[] AS fees, '{1.5}'::numeric[] AS default_fees;"""
DEFINITIONS = {
    "array elements": "CREATE INDEX ON plans (coalesce(fees, default_fees))",
    "later constraint": "CREATE INDEX ON plans ((fee::amount)); ALTER DOMAIN amount ADD CHECK (VALUE > 2) NOT VALID",
    "function in a constraint": """
        CREATE FUNCTION is_small(numeric) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 < 9; END';
        CREATE DOMAIN small_amount AS numeric CHECK (is_small(VALUE));
        CREATE INDEX ON plans (fee) WHERE fee::small_amount > 1"""}

for name, definition in DEFINITIONS.items():
    with open_group(23000, node_count=1) as group:
        execute_sql(group.connect(), SETUP + definition)
        run_command("cluster", "stop", "--dir", group.directory)
        result = run_command("verify", "--data-dir", group.get_node_directory(0), check=False)
        check_equal(f"{name}: exit code with stderr={result.stderr!r}", result.returncode, 0)
exit_with_result()
