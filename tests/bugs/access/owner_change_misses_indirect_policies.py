"""An empty table gets a new owner, as whom its index's function reads other rows. Later rows get NULL keys, so a lookup misses them and the
unique index accepts a duplicate.

Promise (partitioning.md): OWNER TO fails if the owners have different policies on a table that the function can read or, with an EXCEPTION
clause, if only the old owner may use a table that it names. If such a policy uses current_user, OWNER TO or the write fails.
Cause: OwnerAccessChecker searches a policy's own text for "current_user", follows neither its tables nor its functions, skips the sources of
a view with its owner's privileges, and CanUseObject ignores sequences. --control omits OWNER TO.
"""
from owner_change_support import check_owner_change
from reports_support import exit_with_result, open_group

POLICY = """CREATE TABLE fees AS SELECT 1 AS fee, 'lender' AS reader; CREATE TABLE readers AS SELECT 'lender' AS reader; GRANT SELECT ON fees TO collector;
    ALTER TABLE fees ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own_fees ON fees USING"""
GET_READER = "CREATE FUNCTION get_reader() RETURNS text STABLE LANGUAGE sql AS"
CATCH = "EXCEPTION WHEN OTHERS THEN RETURN NULL;"
ROLE_CASES = {
    "current_user through a view": (f"{POLICY} (reader = current_user); CREATE VIEW own_fees AS TABLE fees; GRANT SELECT ON own_fees TO collector", "fee FROM own_fees", ""),
    "current_user in a policy's function": (f"{GET_READER} 'SELECT current_user::text'; {POLICY} (reader = get_reader())", "fee FROM fees", ""),
    "the keyword USER": (f"{POLICY} (reader = user)", "fee FROM fees", ""),
    "pg_has_role": (f"{POLICY} (pg_has_role(reader::name, 'member'))", "fee FROM fees", ""),
}
PRIVILEGE_CASES = {
    "row security in a policy's subquery": (f"{POLICY} (reader IN (TABLE readers)); GRANT SELECT ON readers TO collector; ALTER TABLE readers ENABLE ROW LEVEL SECURITY", "fee FROM fees", ""),
    "a table of a policy's function": (f"SET check_function_bodies = off; {GET_READER} 'TABLE readers'; {POLICY} (reader = get_reader())", "fee FROM fees", CATCH),
    "a sequence": ("CREATE SEQUENCE fees", "last_value::int FROM fees", CATCH),
}

with open_group() as group:
    for name, (definitions, query, handler) in (ROLE_CASES | PRIVILEGE_CASES).items():
        check_owner_change(group, name, f"""{definitions};
            CREATE FUNCTION add_fee(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 + (SELECT {query}); {handler} END'""",
                           is_refused_without_rows=name in PRIVILEGE_CASES)
exit_with_result()
