"""A FOR loop over a locking query reads its rows in the batches of PostgreSQL."""

import pytest

BODY = """
DECLARE account record;
BEGIN
    FOR account IN {query} LOOP
        UPDATE accounts SET visit = account::text WHERE id = account.id;
        UPDATE accounts SET balance = balance + 1 WHERE id = account.id + 2;
        EXIT WHEN account.id = 125;
    END LOOP;
    INSERT INTO accounts VALUES (0, account.id, FOUND::text);
END"""
QUERY = "SELECT *, accounts AS whole_row FROM accounts ORDER BY id FOR UPDATE"


@pytest.mark.parametrize("query", [QUERY, f"EXECUTE '{QUERY}'"], ids=["static", "dynamic"])
def test_loop_visits_the_rows_that_postgresql_visits(single_node_group, postgresql, query):
    body = BODY.format(query=query)

    def run_loops(server):
        with server.connect() as connection:
            connection.execute("CREATE TEMP TABLE accounts (id int PRIMARY KEY, balance int, visit text)")
            for row_count in (0, 3, 10, 11, 62, 140):
                for statement in (f"DO $${body}$$", f"BEGIN; DO $${body}$$; COMMIT"):
                    connection.execute("TRUNCATE accounts")
                    connection.execute(f"INSERT INTO accounts SELECT generate_series(1, {row_count}), 0")
                    connection.execute(statement)
                    yield connection.execute("TABLE accounts ORDER BY id").fetchall()

    assert list(run_loops(single_node_group)) == list(run_loops(postgresql))
