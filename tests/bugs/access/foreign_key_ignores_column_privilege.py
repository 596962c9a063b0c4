"""A foreign key needs REFERENCES on the whole table. --control runs the same statements on PostgreSQL."""
from access_support import IS_CONTROL, MonitoredServer, PostgresNode, execute_checked, exit_with_failures

SQLSTATES_BY_KEY = {"(a) REFERENCES cards": "", "(a) REFERENCES cards (number)": "42501",
                    "(a, b) REFERENCES cards (id, number)": "42501"}

with PostgresNode() if IS_CONTROL else MonitoredServer() as node:
    teller = node.connect_as_new_role("teller")
    execute_checked(node.connect(), """CREATE TABLE cards (id int PRIMARY KEY, number int UNIQUE, UNIQUE (id, number));
        INSERT INTO cards VALUES (1, 4111); GRANT REFERENCES (id), SELECT (number) ON cards TO teller;
        CREATE TABLE charges (a, b) AS TABLE cards; ALTER TABLE charges OWNER TO teller""")
    failures = [f"{key}: expected sqlstate={expected!r}, actual={result}" for key, expected in SQLSTATES_BY_KEY.items()
                if (result := teller.execute(f"ALTER TABLE charges ADD FOREIGN KEY {key}")).sqlstate != expected]
exit_with_failures(failures)
