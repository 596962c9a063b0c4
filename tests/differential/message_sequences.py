"""Generates valid sequences of protocol messages, with errors, savepoints, portals and COPY."""

from support.protocol_client import (COPY_DONE, FLUSH, SYNC, encode_bind, encode_describe, encode_execute,
                                     encode_message, encode_parse, encode_query, encode_run)

# No result depends on the plan or on the order of the stored rows.
QUERIES = [
    "SELECT id FROM items ORDER BY id",
    "SELECT id, (SELECT count(*) FROM items other WHERE other.id < items.id) FROM items ORDER BY id",
    "SELECT 6 / (3 - n), current_setting('TimeZone') FROM generate_series(1, 4) n",
    "SELECT nextval('numbers') FROM generate_series(1, 5)",
    "INSERT INTO items SELECT nextval('numbers') FROM generate_series(1, 3) RETURNING id",
    "WITH removed AS (DELETE FROM items WHERE id % 3 = 0 RETURNING id) SELECT id FROM removed ORDER BY id",
]
TRANSACTION_STATEMENTS = [
    "BEGIN", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ", "COMMIT", "COMMIT AND CHAIN", "ROLLBACK",
    "SAVEPOINT s", "SAVEPOINT s", "ROLLBACK TO s", "ROLLBACK TO s", "RELEASE s",
]
OTHER_STATEMENTS = [
    "", "SELEC", "DELETE FROM items WHERE id % 2 = 0", "INSERT INTO items VALUES (1)", "SHOW TimeZone",
    "SET LOCAL TimeZone = 'Asia/Tokyo'", "LOCK items", "TRUNCATE items", "CLOSE ALL", "DISCARD ALL",
    "COPY (SELECT id FROM items ORDER BY id) TO STDOUT", "DEALLOCATE a",
    "EXECUTE a", "FETCH 1 a", "FETCH 2 b", "MOVE 1 a", "CLOSE a", "CLOSE b",
    "DO $$ DECLARE c refcursor := 'a'; BEGIN OPEN c NO SCROLL FOR SELECT id FROM items ORDER BY id; END $$",
    "DO $$ DECLARE c refcursor := 'b'; BEGIN DELETE FROM items; CLOSE c; RAISE EXCEPTION 'undo';"
    " EXCEPTION WHEN OTHERS THEN END $$",
]
NAMES = ["", "a", "b"]
# Only one name is holdable, because a commit runs several such cursors in an unspecified order.
CURSOR_KINDS = [("a", "WITH"), ("a", "WITHOUT"), ("b", "WITHOUT")]


def encode_limited_execute(portal, row_count):
    """PostgreSQL hides the writes of a suspended portal until another statement completes, so one follows."""
    messages = [encode_execute(portal, row_count)]
    if row_count > 0:
        messages += [encode_parse("UNLISTEN *", "n"), encode_bind("n", "n"), encode_execute("n"),
                     encode_message(b"C", b"P", "n"), encode_message(b"C", b"S", "n")]
    return b"".join(messages)


class MessageSequenceGenerator:
    """Needs a table items (id int PRIMARY KEY) and a sequence numbers."""

    def __init__(self, random):
        self._random = random

    def generate_statement(self):
        choose = self._random.choice
        query = choose(QUERIES)
        return choose([
            query, choose(TRANSACTION_STATEMENTS), choose(OTHER_STATEMENTS), choose(OTHER_STATEMENTS),
            choose([f"PREPARE a AS {query}", *(
                f"DECLARE {name} NO SCROLL CURSOR {hold} HOLD FOR {choose(QUERIES[:4])}"
                for name, hold in CURSOR_KINDS)])])

    def generate_extended_messages(self):
        choose = self._random.choice
        portal, statement = choose(NAMES), choose(NAMES)
        # Only queries get names, because SQL commands on named utility statements are not supported.
        parse_query = encode_parse(choose(QUERIES), statement)
        bind, execute = encode_bind(portal, statement), encode_limited_execute(portal, choose([0, 1, 2]))
        return choose([
            encode_parse(self.generate_statement()) + encode_bind() + choose([b"", encode_describe(b"P")])
            + encode_limited_execute("", choose([0, 0, 1])),
            encode_message(b"C", b"S", statement) + parse_query + bind + choose([b"", execute]),
            # Never a FETCH: PostgreSQL discards its rows if its Bind precedes the creation of the cursor.
            encode_bind("", choose("ab")),
            execute, choose([execute, encode_run("COMMIT PREPARED 'unknown'")]),
            choose([FLUSH, encode_describe(b"S", statement), encode_describe(b"P", portal)]),
            encode_message(b"C", b"P", portal)])

    def generate_cycle(self):
        """Returns messages to which the server sends exactly one ReadyForQuery."""
        random = self._random
        kind = random.randrange(10)
        if kind < 5:
            return b"".join(self.generate_extended_messages() for _ in range(random.randint(1, 3))) + SYNC
        if kind < 9:
            return encode_query(";".join(self.generate_statement() for _ in range(random.choice([1, 1, 3]))))
        line = str(-random.getrandbits(30)).rjust(random.choice([1, 100, 5000])) + "\n"
        return (encode_query(f"COPY items FROM STDIN; {self.generate_statement()}")
                + encode_message(b"d", line.encode())
                + random.choice([COPY_DONE, COPY_DONE, encode_message(b"f", "reason")]))
