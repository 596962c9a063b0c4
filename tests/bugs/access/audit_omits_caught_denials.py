# flags: open
"""A function that catches the error leaves no `denied` record for pg_authid, a view's table or a sequence.

Promise: O161 (a function's statement that lacks a table privilege has a record, even if the function catches the error).
Cause: inside a function, only SessionRoutineHost (src/sql/session/session_routine_host.cc) calls SessionAudit::RecordDenial, for
the privilege check of a finished plan. The privileges of a view's owner, of pg_authid and of a sequence are checked elsewhere.
--control does not catch the error.
"""
from access_controls_support import IS_CONTROL, PASSWORD, execute_checked, exit_with_failures, open_session, read_audit_records, run_group

failures = []
with run_group() as group:
    execute_checked(open_session(group), f"""CREATE USER teller PASSWORD '{PASSWORD}'; CREATE TABLE cards (number text);
        CREATE SEQUENCE card_numbers; CREATE VIEW own_view AS TABLE cards; ALTER VIEW own_view OWNER TO teller""")
    session = open_session(group, "teller")
    for relation in ["cards", "own_view", "pg_authid", "card_numbers"]:
        assert session.execute(f"TABLE {relation}").sqlstate == "42501"
        record_count = len(read_audit_records(group))
        handler = "" if IS_CONTROL else "EXCEPTION WHEN insufficient_privilege THEN NULL;"
        session.execute(f"DO $$ BEGIN PERFORM * FROM {relation}; {handler} END $$")
        if not any(record["event"] == "denied" for record in read_audit_records(group)[record_count:]):
            failures.append(f"no denied record for a caught read of {relation}")
exit_with_failures(failures)
