"""An empty table gets a new owner, as whom its index's function reads other rows. Later rows get NULL keys, so a lookup misses them and the
unique index accepts a duplicate.

Promise (partitioning.md): OWNER TO or the write fails if a policy or a view that the function reads examines the current role, also by information_schema.
Cause: CheckRoutines omits UsesCurrentRole for the views of ListDynamicTargets, and AddMessageReferences recognizes information_schema only in
a qualified name. --control omits OWNER TO.
"""
from owner_change_support import check_owner_change
from reports_support import exit_with_result, open_group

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
        check_owner_change(group, name, f"""CREATE TABLE fees AS SELECT 1 AS fee, 'lender' AS reader; GRANT SELECT ON fees TO collector;
            {definitions}; CREATE FUNCTION add_fee(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
                $$DECLARE amount int; BEGIN {statement}; RETURN $1 + amount; END$$""")
exit_with_result()
