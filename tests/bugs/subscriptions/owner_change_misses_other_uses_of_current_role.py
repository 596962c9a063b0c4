"""An empty table gets a new owner, as whom its index's function reads other rows. Later rows get NULL keys, so a lookup misses them and the
unique index accepts a duplicate.

Promise (partitioning.md): OWNER TO or the write fails if a policy on a table that the function can read examines the current role.
Cause: UsesCurrentRole reads neither information_schema's views, parameter defaults nor dynamic SQL, and runs only for policies, not for a view
that the function reads. --control omits OWNER TO.
"""
from reports_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, try_sql

POLICY = "ALTER TABLE fees ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own_fees ON fees USING"
CASES = {
    "enabled_roles": (f"{POLICY} (reader IN (SELECT role_name FROM information_schema.enabled_roles))", "fees"),
    "a parameter's default": (f"""CREATE FUNCTION get_reader(reader name DEFAULT current_user) RETURNS text STABLE LANGUAGE sql AS 'SELECT $1::text';
        {POLICY} (reader = get_reader())""", "fees"),
    "dynamic SQL": (f"""CREATE FUNCTION get_reader(OUT reader text) STABLE LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SELECT current_user' INTO reader; END$$;
        {POLICY} (reader = get_reader())""", "fees"),
    "a view without a policy": ("CREATE VIEW own_fees AS SELECT fee FROM fees WHERE reader = current_user; GRANT SELECT ON own_fees TO collector",
                                "own_fees"),
}

with open_group() as group:
    for name, (definitions, relation) in CASES.items():
        execute_sql(group, f"""CREATE ROLE lender; CREATE ROLE collector; CREATE SCHEMA lending; GRANT ALL ON SCHEMA lending TO PUBLIC;
            SET search_path = lending; SET ROLE lender; CREATE TABLE fees AS SELECT 1 AS fee, 'lender' AS reader; GRANT SELECT ON fees TO collector;
            {definitions}; CREATE FUNCTION add_fee(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 + (SELECT fee FROM {relation}); END';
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
