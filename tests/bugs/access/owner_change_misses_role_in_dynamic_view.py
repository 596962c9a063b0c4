"""An empty table gets a new owner, as whom its index's function reads other rows. Later rows get NULL keys, so a lookup misses them and the
unique index accepts a duplicate.

Promise (partitioning.md): OWNER TO or the write fails if a policy or a view that the function reads examines the current role, also by information_schema.
Cause: CheckRoutines omits UsesCurrentRole for the views of ListDynamicTargets, and AddMessageReferences recognizes information_schema only in
a qualified name. --control omits OWNER TO.
"""
from reports_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, try_sql

CASES = {
    "a view in dynamic SQL": ("CREATE VIEW own_fees AS SELECT fee FROM fees WHERE reader = current_user; GRANT SELECT ON own_fees TO collector",
                              "EXECUTE 'SELECT fee FROM own_fees' INTO amount"),
    "information_schema in a search_path": ("""CREATE FUNCTION get_reader() RETURNS text STABLE LANGUAGE sql SET search_path = information_schema
            AS 'SELECT min(role_name::text) FROM enabled_roles';
        ALTER TABLE fees ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own_fees ON fees USING (reader = get_reader())""",
                                            "SELECT fee INTO amount FROM fees"),
}

with open_group() as group:
    for name, (definitions, statement) in CASES.items():
        execute_sql(group, f"""CREATE ROLE lender; CREATE ROLE collector; CREATE SCHEMA lending; GRANT ALL ON SCHEMA lending TO PUBLIC;
            SET search_path = lending; SET ROLE lender; CREATE TABLE fees AS SELECT 1 AS fee, 'lender' AS reader; GRANT SELECT ON fees TO collector;
            {definitions}; CREATE FUNCTION add_fee(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
                $$DECLARE amount int; BEGIN {statement}; RETURN $1 + amount; END$$;
            CREATE TABLE debts (id int); CREATE UNIQUE INDEX ON debts (add_fee(id))""")
        if not IS_CONTROL:
            try_sql(group, "ALTER TABLE lending.debts OWNER TO collector")
        # A refusal of the write stores no wrong key either. The former owner must then be able to write.
        if str(try_sql(group, "INSERT INTO lending.debts VALUES (0)"))[:5] == "55000":
            execute_sql(group, "ALTER TABLE lending.debts OWNER TO lender")
        execute_sql(group, "INSERT INTO lending.debts SELECT generate_series(1, 1000); GRANT SELECT ON lending.debts TO lender")
        check_equal(f"{name}: lookup", try_sql(group, "SET search_path = lending; SET ROLE lender; SELECT id FROM debts WHERE add_fee(id) = 13"), [(12,)])
        check_equal(f"{name}: duplicate", str(try_sql(group, "INSERT INTO lending.debts VALUES (12)"))[:5], "23505")
        execute_sql(group, "DROP SCHEMA lending CASCADE; DROP ROLE lender, collector")
exit_with_result()
