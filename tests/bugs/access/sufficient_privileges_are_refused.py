# flags: open
"""Statements fail with 42501 although the role has every privilege that PostgreSQL requires.

--control runs the same statements on PostgreSQL.
"""
from access_support import IS_CONTROL, MonitoredServer, PostgresNode, execute_checked, exit_with_failures

STATEMENTS = ["WITH unused AS (SELECT number FROM cards) SELECT id FROM cards",
              "SELECT add_all(1)",
              "TABLE verifiers",
              "CREATE MATERIALIZED VIEW stored_ids AS SELECT id FROM cards",
              "CREATE VIEW payment_ids AS SELECT id FROM payments; TABLE payment_ids",
              "CREATE VIEW card_notes AS SELECT id FROM notes WHERE id IN (SELECT id FROM cards); DELETE FROM card_notes",
              "UPDATE masked_cards SET label = 'a' WHERE suffix = '1111'"]

with PostgresNode() if IS_CONTROL else MonitoredServer() as node:
    teller = node.connect_as_new_role("teller")
    execute_checked(node.connect(), """
        CREATE TABLE cards (id int PRIMARY KEY, number text, label text); GRANT SELECT (id) ON cards TO teller;
        CREATE SCHEMA teller AUTHORIZATION teller;
        CREATE TABLE payments (id int); GRANT SELECT ON payments TO teller; ALTER TABLE payments ENABLE ROW LEVEL SECURITY;
        CREATE POLICY has_card ON payments USING (id IN (SELECT id FROM cards));
        CREATE TABLE notes (id int); GRANT ALL ON notes TO teller;
        CREATE VIEW masked_cards AS SELECT *, right(number, 4) AS suffix FROM cards;
        GRANT SELECT (suffix), UPDATE (label) ON masked_cards TO teller;
        CREATE VIEW verifiers AS SELECT rolpassword FROM pg_authid; GRANT SELECT ON verifiers TO teller;
        CREATE FUNCTION add_value(int, int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1 + $2; END';
        CREATE AGGREGATE add_all(int) (sfunc = add_value, stype = int, initcond = 0);
        REVOKE EXECUTE ON FUNCTION add_value FROM PUBLIC""")
    failures = [f"{statement}: {result}" for statement in STATEMENTS if (result := teller.execute(statement)).sqlstate]
exit_with_failures(failures)
