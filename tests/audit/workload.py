"""Generates transactions that both TallyDB and SQLite can run, with the checks that apply to each reply."""

import enum
import itertools
import random
from dataclasses import dataclass

READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE = "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"
# Only serializable transactions write the tables with the second prefix.
MIXED_PREFIX, SERIAL_PREFIX = "mixed", "serial"
HOT_ACCOUNTS = range(3)
CHURN_ACCOUNTS = range(3, 15)  # The only accounts that are deleted, inserted and renumbered.
WARM_ACCOUNTS = range(15, 55)
COLD_ACCOUNTS = range(55, 3_000)
PAYER_ACCOUNTS = COLD_ACCOUNTS[-2:]
BULK_ROW_COUNT = 18_000  # Above the threshold of compact locks, and larger than a small row cache.
BRANCH_COUNT = 200
DAY_COUNT = 6
HOLD_PARTITION_BOUNDS = ["FOR VALUES FROM (0) TO (4)", "FOR VALUES FROM (4) TO (130)", "DEFAULT"]
POSTING_COLUMNS = "day int NOT NULL, id int NOT NULL, amount bigint NOT NULL, PRIMARY KEY (day, id)"
# The model has the rows of all attached partitions in one table.
MODEL_PARTITION_SCHEMA = [
    "CREATE TABLE partitions (day int PRIMARY KEY, attached_day int UNIQUE)",
    f"CREATE TABLE postings ({POSTING_COLUMNS}, FOREIGN KEY (day) REFERENCES partitions (attached_day))",
    f"CREATE TABLE detached_postings ({POSTING_COLUMNS})",
    """CREATE TRIGGER detach_partition BEFORE UPDATE ON partitions WHEN NEW.attached_day IS NULL BEGIN
        INSERT INTO detached_postings SELECT * FROM postings WHERE day = OLD.day;
        DELETE FROM postings WHERE day = OLD.day; END""",
    """CREATE TRIGGER attach_partition AFTER UPDATE ON partitions WHEN OLD.attached_day IS NULL BEGIN
        INSERT INTO postings SELECT * FROM detached_postings WHERE day = OLD.day;
        DELETE FROM detached_postings WHERE day = OLD.day; END""",
    """CREATE TRIGGER drop_partition BEFORE DELETE ON partitions BEGIN
        DELETE FROM postings WHERE day = OLD.day;
        DELETE FROM detached_postings WHERE day = OLD.day; END""",
]
FULL_BALANCE = 10**9
WALLET_BALANCE = 100
SNAPSHOT_QUERY = "SELECT tallydb_applied_index(), pg_is_in_recovery()"
PREPARED_QUERY = "SELECT gid FROM pg_prepared_xacts ORDER BY gid"
SEQUENCE_QUERY = "SELECT nextval('numbers')"
ACCOUNT_COLUMNS = "id, balance, version, code, branch"
CHILD_TABLE_ACTIONS = {
    "entries": "ON UPDATE CASCADE",
    "holds": "ON UPDATE CASCADE ON DELETE CASCADE",
    "notes": "DEFERRABLE INITIALLY DEFERRED",
}


class Kind(enum.Enum):
    CONTROL = enum.auto()  # The model does not run it.
    READ = enum.auto()
    LOCKED_READ = enum.auto()  # Returned rows stay valid until the transaction ends.
    UPDATE = enum.auto()  # Depends only on the rows that it writes.
    UPDATE_BY_CODE = enum.auto()  # At READ COMMITTED it can miss a code that moves to another row.
    CONSTRAINED_WRITE = enum.auto()  # Depends on the newest state of other keys at every isolation level.


@dataclass
class Statement:
    """`template` has `str.format` fields for `parameters`; `suffix` is syntax that SQLite lacks."""

    kind: Kind
    template: str
    parameters: tuple = ()
    suffix: str = ""
    always_writes: bool = False  # A commit implies its effect, even if its reply is lost.
    model_template: str = None  # For DDL: the model's equivalent, which must change one row.
    start_time: float = None
    end_time: float = None  # None if no reply arrived.
    sqlstate: str = None
    reply: object = None  # A list of rows of text, a row count, or the command tag of a control statement.
    notices: tuple = ()  # Only of function calls.

    def __repr__(self):
        reply = self.sqlstate or str(self.reply)[:300]
        interval = f"[{self.start_time or 0:.4f}, {self.end_time or 0:.4f}]"
        return f"\n  {interval} {self.get_text()}{self.suffix}: {reply}"

    def get_text(self):
        return self.template.format(*self.parameters)


def list_schema_statements(is_model=False):
    """Returns the statements that create the initial state. The model has no partitioned tables."""

    def insert_rows(table, row_count, columns):
        return (
            f"INSERT INTO {table} WITH RECURSIVE series(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM series "
            f"WHERE n < {row_count - 1}) SELECT {columns} FROM series"
        )

    statements = [
        "CREATE TABLE receipts (id bigint PRIMARY KEY)",
        "CREATE TABLE jobs (id int PRIMARY KEY, priority int NOT NULL)",
        "CREATE INDEX jobs_priority_index ON jobs (priority)",
        "CREATE TABLE bulk_rows (id int PRIMARY KEY, version bigint NOT NULL, padding text)",
        insert_rows("bulk_rows", BULK_ROW_COUNT, f"n, 0, '{'x' * 300}'"),
        "CREATE TABLE wallets (id int PRIMARY KEY, balance bigint NOT NULL)",
        "INSERT INTO wallets VALUES (0, 0)",
    ]
    statements += MODEL_PARTITION_SCHEMA if is_model else [
        f"CREATE TABLE postings ({POSTING_COLUMNS}) PARTITION BY RANGE (day)",
        "CREATE INDEX ON postings (amount)",
    ]
    for table in ("advisory_counters", "table_counters"):
        statements += [
            f"CREATE TABLE {table} (id int PRIMARY KEY, value bigint)",
            insert_rows(table, 3, "n, 0"),
        ]
    for prefix in (MIXED_PREFIX, SERIAL_PREFIX):
        accounts = f"{prefix}_accounts"
        statements += [
            f"CREATE TABLE {accounts} (id int PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0), "
            "version bigint NOT NULL, code int UNIQUE, branch int NOT NULL)",
            f"CREATE INDEX {prefix}_branch_index ON {accounts} (branch)",
            insert_rows(
                accounts,
                COLD_ACCOUNTS.stop,
                f"n, CASE WHEN n < {HOT_ACCOUNTS.stop} THEN {FULL_BALANCE} ELSE 200 END, 0, "
                f"n * 2, n % {BRANCH_COUNT}",
            ),
        ]
        for table, actions in CHILD_TABLE_ACTIONS.items():
            bounds = HOLD_PARTITION_BOUNDS if table == "holds" and not is_model else []
            statements += [
                f"CREATE TABLE {prefix}_{table} (id int PRIMARY KEY, account_id int NOT NULL "
                f"REFERENCES {accounts} (id) {actions}, amount bigint NOT NULL) "
                + "PARTITION BY RANGE (id)" * bool(bounds),
                *(f"CREATE TABLE {prefix}_holds_{number} PARTITION OF {prefix}_holds {bound}"
                  for number, bound in enumerate(bounds)),
                f"CREATE INDEX {prefix}_{table}_index ON {prefix}_{table} (account_id)",
            ]
    return statements


def list_row_locking_statements(row_locking):
    tables = [f"{MIXED_PREFIX}_accounts", f"{SERIAL_PREFIX}_accounts", "bulk_rows"]
    tables += ["advisory_counters", "table_counters", "wallets"]
    return [f"ALTER TABLE {table} SET (row_locking = '{row_locking}')" for table in tables]


def list_full_state_queries():
    queries = ["SELECT id FROM receipts ORDER BY id", "SELECT id, version FROM bulk_rows ORDER BY id"]
    queries += ["SELECT * FROM jobs ORDER BY id", "SELECT * FROM postings ORDER BY day, id"]
    queries += [f"SELECT * FROM {table}_counters ORDER BY id" for table in ("advisory", "table")]
    queries.append("SELECT * FROM wallets ORDER BY id")
    for prefix in (MIXED_PREFIX, SERIAL_PREFIX):
        queries += [
            f"SELECT {ACCOUNT_COLUMNS} FROM {prefix}_accounts ORDER BY id",
            f"SELECT code, id FROM {prefix}_accounts WHERE code >= 0 ORDER BY code",
            f"SELECT branch, id FROM {prefix}_accounts WHERE branch >= 0 ORDER BY branch, id",
            *(f"SELECT * FROM {prefix}_{table} ORDER BY id" for table in CHILD_TABLE_ACTIONS),
        ]
    return queries + [PREPARED_QUERY]


def list_schema_changes(generator):
    """Returns schema changes that change no reply of the workload."""
    prefix = generator.choice([MIXED_PREFIX, MIXED_PREFIX, SERIAL_PREFIX])
    accounts, index = f"{prefix}_accounts", f"{prefix}_branch_index"
    concurrently = generator.choice(["", "CONCURRENTLY", "CONCURRENTLY"])
    holds = f"{prefix}_holds"
    partition_index_build = [f"DROP INDEX IF EXISTS {holds}_index",
                             f"CREATE INDEX {holds}_index ON ONLY {holds} (account_id)"]
    for number in range(len(HOLD_PARTITION_BOUNDS)):
        partition_index_build += [
            f"CREATE INDEX CONCURRENTLY {holds}_{number}_index ON {holds}_{number} (account_id)",
            f"ALTER INDEX {holds}_index ATTACH PARTITION {holds}_{number}_index",
        ]
    return generator.choice(
        [
            partition_index_build,
            [f"REINDEX INDEX CONCURRENTLY {generator.choice([index, f'{prefix}_entries_index'])}"],
            [f"DROP INDEX IF EXISTS {index}", f"CREATE INDEX {concurrently} {index} ON {accounts} (branch)"],
            [
                f"DROP INDEX IF EXISTS {prefix}_extra_index",
                f"CREATE UNIQUE INDEX {concurrently} {prefix}_extra_index ON {accounts} (branch, code, id)",
            ],
            [
                f"ALTER TABLE {accounts} ADD COLUMN IF NOT EXISTS extra int DEFAULT 7",
                f"ALTER TABLE {accounts} DROP COLUMN IF EXISTS extra",
            ],
            [f"ALTER TABLE {accounts} ALTER COLUMN version TYPE {generator.choice(['int', 'bigint'])}"],
            [
                f"ALTER TABLE {accounts} DROP CONSTRAINT IF EXISTS version_check",
                f"ALTER TABLE {accounts} ADD CONSTRAINT version_check CHECK (version >= 0) NOT VALID",
                f"ALTER TABLE {accounts} VALIDATE CONSTRAINT version_check",
            ],
        ]
    )


def make_wallet_refill():
    return Statement(Kind.UPDATE, "UPDATE wallets SET balance = {0} WHERE id = 0", (WALLET_BALANCE,))


def make_wallet_debit(is_bounded):
    """A debit without a bound restricts no other debit, so only its delta can make a bounded one wait."""
    update = "UPDATE wallets SET balance = balance - {0} WHERE id = 0"
    return Statement(Kind.UPDATE, update + " AND balance >= {0}" * is_bounded, (WALLET_BALANCE,))


class StatementGenerator:
    """Generates the statements of one transaction on the tables with `prefix`."""

    def __init__(self, generator: random.Random, prefix, isolation_level):
        self._generator = generator
        self._prefix = prefix
        self._accounts = f"{prefix}_accounts"
        self._isolation_level = isolation_level
        self._savepoint_numbers = itertools.count()

    def generate_transfer(self):
        """The main job: only increments, with a contended row last or in the middle."""
        accounts = [
            self._choose_account([WARM_ACCOUNTS, COLD_ACCOUNTS]),
            self._choose_account([HOT_ACCOUNTS]),
        ]
        if self._generator.random() < 0.2:
            accounts.append(self._choose_account([HOT_ACCOUNTS, COLD_ACCOUNTS]))
        statements = [self._generate_increment(account) for account in accounts]
        last = statements[-1]
        if last.kind == Kind.UPDATE and self._generator.random() < 0.3:
            kind, condition = self._generator.choice(
                [(Kind.UPDATE, "id = {0} AND balance + {1} >= 0"), (Kind.UPDATE_BY_CODE, "code = {0} * 2")]
            )
            statements[-1] = Statement(kind, last.template.replace("id = {0}", condition), last.parameters)
        if self._generator.random() < 0.2:  # The foreign key locks the contended row first.
            insert = f"INSERT INTO {self._prefix}_entries VALUES ({{0}}, {{1}}, 1)"
            parameters = self._generator.randrange(10**6, 10**9), accounts[1]
            statements.insert(1, Statement(Kind.CONSTRAINED_WRITE, insert, parameters, always_writes=True))
        if self._generator.random() < 0.03:
            # Upgrades its reservation and drains the row, or fills it again.
            balance = self._generator.choice([0, FULL_BALANCE, FULL_BALANCE, FULL_BALANCE])
            drain = f"UPDATE {self._accounts} SET balance = {{1}} WHERE id = {{0}}"
            statements.append(Statement(Kind.UPDATE, drain, (accounts[1], balance), always_writes=True))
        return statements

    def generate_bounded_payment(self):
        """Keeps a balance near its bounds, where concurrent reservations decide each other's results."""
        amount = self._generator.randint(-80, 60)
        minimum_balance = self._generator.choice([0, 80, 150]) if amount < 0 else 0
        update = f"UPDATE {self._accounts} SET balance = balance + {{1}} WHERE id = {{0}}"
        parameters = self._generator.choice(PAYER_ACCOUNTS), amount
        return [Statement(Kind.UPDATE, f"{update} AND balance >= {minimum_balance}", parameters)]

    def generate_queue_access(self):
        """At SERIALIZABLE. Leaves long runs of tombstones, and inserts rows into them."""
        first_id = self._generator.randrange(400)
        insert = (
            "INSERT INTO jobs WITH RECURSIVE series(n) AS (SELECT CAST({0} AS int) UNION ALL "
            "SELECT n + 1 FROM series WHERE n < {1}) SELECT n, 400 - n FROM series"
        )
        write = self._generator.choice(
            [
                Statement(Kind.CONSTRAINED_WRITE, insert, (first_id, first_id + 40)),
                Statement(Kind.CONSTRAINED_WRITE, insert, (first_id, first_id)),
                Statement(Kind.UPDATE, "DELETE FROM jobs WHERE id <= {0}", (first_id + 60,)),
            ]
        )
        return [write, self._generate_queue_read()]

    def _generate_queue_read(self):
        order = self._generator.choice(["id", "priority"])
        query = f"SELECT id FROM jobs WHERE {order} >= {{0}} ORDER BY {order} LIMIT 3"
        return Statement(Kind.READ, query, (self._generator.choice([-100, 200]),))

    def generate_partition_change(self):
        day = self._generator.randrange(DAY_COUNT)
        name, bound = f"postings_{day}", f"FOR VALUES FROM ({day}) TO ({day + 1})"
        update = f"UPDATE partitions SET attached_day = %s WHERE day = {day} AND attached_day IS %s"
        additions = [
            (f"CREATE TABLE {name} PARTITION OF postings {bound}",
             f"INSERT INTO partitions VALUES ({day}, {day})"),
            (f"ALTER TABLE postings ATTACH PARTITION {name} {bound}", update % (day, "NULL")),
        ]
        removals = [
            (f"ALTER TABLE postings DETACH PARTITION {name}", update % ("NULL", day)),
            (f"DROP TABLE {name}", f"DELETE FROM partitions WHERE day = {day}"),
        ]
        template, model_template = self._generator.choice(additions * 3 + removals)
        return [Statement(Kind.CONSTRAINED_WRITE, template, model_template=model_template)]

    def generate_posting_accesses(self):
        """At READ COMMITTED, because the other levels read the current partitions."""
        generator = self._generator
        days = generator.randrange(DAY_COUNT), generator.randrange(DAY_COUNT)
        key = days[0], generator.randrange(30)
        where = "WHERE day = {0} AND id = {1}"
        choices = [
            *[(Kind.CONSTRAINED_WRITE, "INSERT INTO postings VALUES ({0}, {1}, 1)", key)] * 2,
            (Kind.CONSTRAINED_WRITE, f"UPDATE postings SET day = {days[1]} {where}", key),
            (Kind.CONSTRAINED_WRITE, f"DELETE FROM postings {where} RETURNING amount", key),
            (Kind.UPDATE, f"UPDATE postings SET amount = amount + 1 {where} RETURNING amount", key),
            (Kind.READ, "SELECT count(*), sum(amount * (day + id)) FROM postings WHERE day >= {0}", days[:1]),
            (Kind.READ, "SELECT * FROM postings WHERE amount > 1 ORDER BY amount, day, id LIMIT 5", ()),
        ]
        return [Statement(*choice) for choice in generator.sample(choices, generator.randint(1, 2))]

    def generate_report(self):
        """The first plan of each query reads so many rows that the server plans it again by cost."""
        select = f"SELECT count(*), sum(a.balance + b.id) FROM {self._accounts} a JOIN"
        condition = self._generator.choice([
            f"{self._accounts} b ON b.id = a.id WHERE a.branch <= {{0}}",
            f"{self._accounts} b ON b.id = a.code WHERE b.branch <= {{0}}",
            f"{self._prefix}_holds b ON b.account_id = a.id WHERE b.amount >= {{0}}",
        ])
        template = f"{select} {condition} AND a.id BETWEEN 0 AND {COLD_ACCOUNTS.stop}"
        return Statement(Kind.READ, template, (self._generator.randrange(4),))

    def generate_mix(self, account_ranges):
        statements = []
        for _ in range(self._generator.randint(1, 4)):
            generate = self._generator.choices(
                [self._generate_write, self._generate_constrained_write, self._generate_read], [4, 4, 3]
            )[0]
            statements += self._wrap_in_savepoint([generate(self._choose_account(account_ranges))], 0.25)
        return self._wrap_in_savepoint(statements, 0.1)

    def generate_reads(self):
        all_accounts = [HOT_ACCOUNTS, CHURN_ACCOUNTS, WARM_ACCOUNTS, COLD_ACCOUNTS]
        reads = [self._generate_read(self._choose_account(all_accounts), can_lock=False) for _ in range(3)]
        return [*reads, self._generate_queue_read()]

    def generate_guarded_access(self):
        """A plain read that an advisory lock or a table lock keeps valid, at READ COMMITTED."""
        generator = self._generator
        counter = (generator.randrange(3),)
        is_shared = generator.random() < 0.5
        if generator.random() < 0.5:
            table, function = "advisory_counters", f"pg_advisory_xact_lock{'_shared' * is_shared}"
            lock = Statement(Kind.CONTROL, f"SELECT {function}({{0}})", counter)
        else:
            table, mode = "table_counters", "SHARE" if is_shared else "SHARE ROW EXCLUSIVE"
            lock = Statement(Kind.CONTROL, f"LOCK TABLE {table} IN {mode} MODE")
        read = Statement(Kind.LOCKED_READ, f"SELECT value FROM {table} WHERE id = {{0}}", counter)
        write = Statement(Kind.UPDATE, f"UPDATE {table} SET value = value + 1 WHERE id = {{0}}", counter)
        if table == "table_counters" and generator.random() < 0.5:
            return [write]
        return [lock, read] if is_shared else [lock, read, write]

    def generate_bulk_update(self):
        """Compacts its locks, spills, and commits in chunks."""
        first_id = self._generator.randrange(1000)
        update = "UPDATE bulk_rows SET version = version * 3 % 1000003 + 1 WHERE id >= {0} AND id < {1}"
        statements = [
            Statement(Kind.UPDATE, update, (first_id, first_id + 17_000)),
            *self._wrap_in_savepoint([Statement(Kind.UPDATE, update, (first_id, first_id + 5_000))], 1),
            self._generate_bulk_access(),
            Statement(Kind.READ, "SELECT sum(version * (id % 97)) FROM bulk_rows"),
        ]
        if self._generator.random() < 0.25:
            rewrite = (
                f"ALTER TABLE bulk_rows ALTER COLUMN version TYPE {self._generator.choice(['int', 'bigint'])}"
            )
            statements.insert(self._generator.randrange(2), Statement(Kind.CONTROL, rewrite))
        return statements

    def generate_bulk_accesses(self):
        return [self._generate_bulk_access() for _ in range(3)]

    def _generate_bulk_access(self):
        generator = self._generator
        row_id = (generator.choice([generator.randrange(BULK_ROW_COUNT), 2000 + generator.randrange(8)]),)
        read = "SELECT version FROM bulk_rows WHERE id = {0}"
        update = "UPDATE bulk_rows SET version = version + 1 WHERE id = {0}"
        return generator.choice(
            [
                Statement(Kind.READ, read, row_id),
                Statement(Kind.LOCKED_READ, read, row_id, " FOR SHARE"),
                Statement(Kind.UPDATE, update, row_id),
                Statement(Kind.UPDATE, update + " RETURNING version", row_id),
            ]
        )

    def _choose_account(self, account_ranges):
        return self._generator.choice(self._generator.choice(account_ranges))

    def _choose_code(self):
        return self._generator.randrange(CHURN_ACCOUNTS.start * 2, CHURN_ACCOUNTS.stop * 2)

    def _wrap_in_savepoint(self, statements, probability):
        if self._generator.random() >= probability:
            return statements
        name = f"savepoint_{next(self._savepoint_numbers)}"
        ending = [f"ROLLBACK TO {name}"]
        if self._generator.random() < 0.7:  # Keeps the statements unless one fails.
            ending = [f"RELEASE {name}", f"SAVEPOINT {name}", *ending]
        controls = [Statement(Kind.CONTROL, text) for text in [f"SAVEPOINT {name}", *ending]]
        return controls[:1] + statements + controls[1:]

    def _generate_increment(self, account):
        template = (
            f"UPDATE {self._accounts} SET balance = balance + {{1}}, version = version + 1 WHERE id = {{0}}"
        )
        if self._generator.random() < 0.1:
            template = (
                f"INSERT INTO {self._accounts} ({ACCOUNT_COLUMNS}) VALUES ({{0}}, 0, 0, NULL, 0) "
                f"ON CONFLICT (id) DO UPDATE SET balance = {self._accounts}.balance + {{1}}"
            )
        kind = Kind.UPDATE if template.startswith("UPDATE") else Kind.CONSTRAINED_WRITE
        parameters = account, self._generator.randint(-60, 70)
        return Statement(kind, template, parameters, always_writes=account not in CHURN_ACCOUNTS)

    def _generate_write(self, account):
        generator = self._generator
        update, increment = f"UPDATE {self._accounts} SET", "balance = balance + {1}, version = version + 1"
        amount = generator.randint(-150, 150)
        if account in HOT_ACCOUNTS and generator.random() < 0.3:
            # Drains the row while other transactions hold reservations, or fills it again.
            balance = 20 if generator.random() < 0.15 else FULL_BALANCE
            drain = f"{update} balance = {{1}} WHERE id = {{0}} RETURNING version"
            return Statement(Kind.UPDATE, drain, (account, balance))
        return generator.choice(
            [
                self._generate_increment(account),
                self._generate_increment(account),
                *(
                    Statement(Kind.UPDATE, f"{update} {template}", (account, amount))
                    for template in [
                        f"{increment} WHERE id = {{0}} RETURNING balance, version",
                        f"{increment} WHERE id = {{0}} AND balance + {{1}} >= 0",
                        f"branch = (branch + 150 + {{1}}) % {BRANCH_COUNT} WHERE id = {{0}} RETURNING branch",
                    ]
                ),
                Statement(
                    Kind.UPDATE_BY_CODE,
                    f"{update} {increment} WHERE code = {{0}} RETURNING id, balance",
                    (self._choose_code() if account in CHURN_ACCOUNTS else account * 2, amount),
                ),
            ]
        )

    def _generate_constrained_write(self, account):
        generator = self._generator
        children = f"{self._prefix}_{generator.choice(list(CHILD_TABLE_ACTIONS))}"
        child = generator.randrange(8) if account in CHURN_ACCOUNTS else account + 100
        choices = [
            (f"INSERT INTO {children} VALUES ({{0}}, {{1}}, 1)", child, account),
            (f"DELETE FROM {children} WHERE id = {{0}} RETURNING account_id, amount", child),
            (
                f"UPDATE {children} SET account_id = {{1}}, amount = amount + 1 WHERE id = {{0}}",
                child,
                account,
            ),
        ]
        if account in CHURN_ACCOUNTS:
            code, accounts = self._choose_code(), self._accounts
            insert = f"INSERT INTO {accounts} ({ACCOUNT_COLUMNS}) VALUES ({{0}}, 100, 0, {{1}}, 1)"
            upsert = f"DO UPDATE SET version = {accounts}.version + 1 RETURNING id, version"
            choices += [
                (insert, account, code),
                (f"{insert} ON CONFLICT DO NOTHING", account, code),
                (f"{insert} ON CONFLICT (code) {upsert}", account, code),
                (f"DELETE FROM {accounts} WHERE id = {{0}} RETURNING balance", account),
                (f"UPDATE {accounts} SET code = {{1}} WHERE id = {{0}}", account, code),
                (
                    f"UPDATE {accounts} SET id = {{1}} WHERE id = {{0}}",
                    account,
                    generator.choice(CHURN_ACCOUNTS),
                ),
            ]
        template, *parameters = generator.choice(choices)
        return Statement(Kind.CONSTRAINED_WRITE, template, tuple(parameters))

    def _generate_read(self, account, can_lock=True):
        generator = self._generator
        select = f"SELECT {ACCOUNT_COLUMNS} FROM {self._accounts}"
        if can_lock and generator.random() < 0.5:
            mode = generator.choice(["UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"])
            if mode == "KEY SHARE":
                select = f"SELECT id FROM {self._accounts}"
            suffix = f" FOR {mode}{generator.choice(['', '', ' NOWAIT'])}"
            return Statement(Kind.LOCKED_READ, f"{select} WHERE id = {{0}}", (account,), suffix)
        template, parameter = generator.choice(
            [
                (f"{select} WHERE id = {{0}}", account),
                (f"{select} WHERE id = {{0}}", account),
                (f"{select} WHERE code = {{0}}", self._choose_code()),
                (f"{select} WHERE branch = {{0}} ORDER BY id", account % BRANCH_COUNT),
                (f"{select} WHERE id >= {{0}} ORDER BY id LIMIT 5", account),
                (f"{select} WHERE code <= {{0}} ORDER BY code DESC LIMIT 5", self._choose_code()),
                (
                    f"SELECT count(*), sum(amount + balance) FROM {self._prefix}_holds h "
                    f"JOIN {self._accounts} a ON a.id = h.account_id WHERE h.account_id = {{0}}",
                    account,
                ),
            ]
        )
        return Statement(Kind.READ, template, (parameter,))
