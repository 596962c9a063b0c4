"""An empty table gets a new owner, as whom its index's function reads other rows. Later rows get NULL keys, so a lookup misses them and the
unique index accepts a duplicate.

Promise (partitioning.md): OWNER TO or the write fails if a policy on a table that the function can read examines the current role.
Cause: UsesCurrentRole reads neither information_schema's views, parameter defaults nor dynamic SQL, and runs only for policies, not for a view
that the function reads. --control omits OWNER TO.
"""
from owner_change_support import check_owner_change
from reports_support import exit_with_result, open_group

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
        check_owner_change(group, name, f"""CREATE TABLE fees AS SELECT 1 AS fee, 'lender' AS reader; GRANT SELECT ON fees TO collector;
            {definitions}; CREATE FUNCTION add_fee(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 + (SELECT fee FROM {relation}); END'""")
exit_with_result()
