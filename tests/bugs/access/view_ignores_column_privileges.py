"""A view fails with 42501 although its owner can read the columns that it uses, and so does a write of the granted columns of a view.

Cause: RecordAccess checked only the owner's privileges on the table, and RequirePrivileges required each column of a written view.
--control runs the same statements on PostgreSQL.
"""
from access_support import IS_CONTROL, MonitoredServer, PostgresNode, execute_checked, exit_with_failures

ALLOWED_QUERIES = [
    "SELECT id FROM cards", "SELECT count(*) FROM cards", "SELECT a.id FROM cards a JOIN cards b USING (id)",
    "SELECT id FROM cards WHERE id IN (SELECT id FROM cards)", "SELECT id FROM all_cards", "SELECT id FROM own_cards"]
DENIED_QUERIES = [
    "SELECT number FROM cards", "TABLE cards", "SELECT cards::text FROM cards", "SELECT id FROM cards WHERE number = '1'",
    "SELECT id FROM cards ORDER BY number", "SELECT 1 FROM cards GROUP BY number", "SELECT a.id FROM cards a JOIN cards b USING (number)",
    "SELECT 1 FROM cards a NATURAL JOIN cards b", "SELECT 1 FROM cards a FULL JOIN cards b USING (number)",
    "SELECT (SELECT number) FROM cards", "SELECT id FROM (TABLE cards) c", "SELECT size FROM cards, length(number) size",
    "SELECT rank() OVER (ORDER BY number) FROM cards", "SELECT id::text FROM cards UNION SELECT number FROM cards",
    "SELECT number FROM all_cards", "SELECT count(*) FROM pins", "SELECT owner_name FROM own_cards"]
ALLOWED_WRITES = [
    "UPDATE all_cards SET label = 'a'", "UPDATE all_cards SET label = id WHERE id = 1 RETURNING id",
    "INSERT INTO all_cards (id) VALUES (2) RETURNING id", "INSERT INTO all_cards VALUES (3)", "DELETE FROM all_cards WHERE id = 3"]
DENIED_WRITES = [
    "UPDATE all_cards SET number = '1'", "UPDATE all_cards SET (label, id) = ('a', 4)", "UPDATE all_cards SET label = number",
    "UPDATE all_cards SET label = label", "UPDATE all_cards SET label = suffix", "UPDATE all_cards SET label = secret",
    "UPDATE all_cards SET label = all_cards::text", "UPDATE all_cards SET label = (SELECT number)",
    "UPDATE all_cards SET label = 'a' WHERE number = '1'", "UPDATE all_cards SET label = 'a' RETURNING *",
    "UPDATE all_cards SET label = other.number FROM all_cards other", "UPDATE all_cards SET label = 'a' FROM length('a') WHERE secret = 'a'",
    "INSERT INTO all_cards VALUES (5, '5')", "INSERT INTO all_cards (id, label) SELECT 5, 'a'",
    "INSERT INTO all_cards (id) VALUES (5) RETURNING number", "DELETE FROM all_cards WHERE suffix = '1'",
    "DELETE FROM all_cards RETURNING secret", "INSERT INTO card_numbers (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET number = 'a'",
    "UPDATE invoker_cards SET label = 'a'"]

failures = []


def check_sqlstate(session, statement, expected):
    if (actual := session.execute(statement).sqlstate) != expected:
        failures.append(f"{statement}: expected sqlstate={expected!r}, actual={actual!r}")


with PostgresNode() if IS_CONTROL else MonitoredServer() as node:
    teller, administrator = node.connect_as_new_role("teller"), node.connect()
    execute_checked(administrator, """CREATE SCHEMA teller AUTHORIZATION teller;
        CREATE TABLE cards (note text, id int PRIMARY KEY, number text, label text); ALTER TABLE cards DROP note;
        INSERT INTO cards VALUES (1, '1'); GRANT SELECT (id) ON cards TO teller;
        CREATE TABLE pins (pin int); GRANT INSERT (pin) ON pins TO teller;
        CREATE TABLE own_cards (id int, owner_name text); GRANT SELECT (id) ON own_cards TO teller;
        ALTER TABLE own_cards ENABLE ROW LEVEL SECURITY; CREATE POLICY own_rows ON own_cards USING (owner_name = current_user);
        CREATE VIEW all_cards AS SELECT id, number, label, right(number, 4) AS suffix, text 'a' AS secret FROM cards WHERE number IS DISTINCT FROM '';
        GRANT SELECT (id), INSERT (id), UPDATE (label), DELETE ON all_cards TO teller;
        CREATE VIEW card_numbers AS TABLE cards; GRANT SELECT (id), INSERT (id), UPDATE (label) ON card_numbers TO teller;
        CREATE VIEW invoker_cards WITH (security_invoker) AS TABLE cards; GRANT UPDATE (label) ON invoker_cards TO teller""")
    for index, query in enumerate(ALLOWED_QUERIES + DENIED_QUERIES):
        check_sqlstate(teller, f"CREATE VIEW view{index} AS {query}; TABLE view{index}", "" if query in ALLOWED_QUERIES else "42501")
    for statement in ALLOWED_WRITES + DENIED_WRITES:
        check_sqlstate(teller, statement, "" if statement in ALLOWED_WRITES else "42501")
    check_sqlstate(administrator, "TABLE teller.view0", "")
    execute_checked(administrator, "REVOKE SELECT (id) ON cards FROM teller; GRANT SELECT (label) ON cards TO teller")
    check_sqlstate(administrator, "TABLE teller.view0", "42501")
exit_with_failures(failures)
