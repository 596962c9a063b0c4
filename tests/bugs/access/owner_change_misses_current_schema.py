"""An empty table gets a new owner, for whom current_schema() in its index's function differs. A lookup then misses the later rows.

Promise (partitioning.md): OWNER TO or the write fails if the function examines the current role.
Cause: "$user" and the USAGE filter of a search path use GetRoleId, which does not call RecordRoleRead. --control omits OWNER TO.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql
from transactions_support import IS_CONTROL

with open_database(25000) as connect:
    connection = connect()
    execute_sql(connection, """CREATE ROLE lender; CREATE ROLE collector; GRANT CREATE ON SCHEMA public TO PUBLIC;
        CREATE SCHEMA AUTHORIZATION lender; CREATE SCHEMA AUTHORIZATION collector; SET ROLE lender;
        CREATE FUNCTION public.make_code(int) RETURNS text IMMUTABLE LANGUAGE plpgsql SET search_path = "$user", public
            AS 'BEGIN RETURN current_schema() || $1; END';
        CREATE TABLE public.debts (id int); CREATE UNIQUE INDEX ON debts (make_code(id)); RESET ROLE""")
    if not IS_CONTROL:
        try_sql(connection, "ALTER TABLE debts OWNER TO collector")
    if try_sql(connection, "INSERT INTO debts VALUES (0)") == "55000":
        execute_sql(connection, "ALTER TABLE debts OWNER TO lender")
    execute_sql(connection, "INSERT INTO debts SELECT generate_series(1, 1000); GRANT SELECT ON debts TO lender; SET ROLE lender")
    check_equal("lookup", try_sql(connection, "SELECT id FROM debts WHERE make_code(id) = 'lender12'"), [(12,)])
exit_with_result()
