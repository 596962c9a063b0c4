"""A policy reads the setting app.current_user_id, which is equal for all roles. OWNER TO fails with 55000 for a table whose index reads that
policy's table, or has any dynamic SQL.

Promise (partitioning.md): only different policies, or a policy that uses current_user, refuse the new owner.
Cause: CheckObject searches the policy's text for the substring "current_user". --control uses the setting app.tenant_id.
"""
from reports_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, try_sql

with open_group() as group:
    execute_sql(group, f"""CREATE ROLE lender; CREATE ROLE collector; GRANT CREATE ON SCHEMA public TO lender, collector;
        CREATE TABLE notes (author text); GRANT SELECT ON notes TO lender, collector;
        ALTER TABLE notes OWNER TO lender, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY own_notes ON notes USING (author = current_setting('app.{"tenant_id" if IS_CONTROL else "current_user_id"}'));
        SET ROLE lender; CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
            DECLARE result int; BEGIN EXECUTE 'SELECT $1 + 1' INTO result USING $1; RETURN result; END $$;
        CREATE TABLE debts (id int); CREATE INDEX ON debts (get_key(id))""")
    check_equal("OWNER TO", try_sql(group, "ALTER TABLE debts OWNER TO collector"), None)
exit_with_result()
