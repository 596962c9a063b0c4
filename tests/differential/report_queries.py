"""Generates statements on a ledger that is large and skewed enough for them to be planned by cost."""

SCHEMA = """
CREATE TABLE accounts (id bigint PRIMARY KEY, customer int NOT NULL, kind text, balance numeric(18, 2));
CREATE INDEX ON accounts (customer);
CREATE TABLE transfers (id bigint PRIMARY KEY, reference text UNIQUE, status text NOT NULL, merchant bigint,
                        amount numeric(18, 2), minute int NOT NULL);
CREATE INDEX by_status ON transfers (status);
CREATE INDEX by_minute ON transfers (minute);
CREATE INDEX by_merchant ON transfers (merchant DESC);
CREATE INDEX failed_by_amount ON transfers (amount) WHERE status = 'failed';
CREATE TABLE entries (id bigint NOT NULL, transfer bigint, account bigint, amount numeric(18, 2), minute int);
CREATE INDEX by_account ON entries (account, minute);
CREATE INDEX by_transfer ON entries (transfer);
INSERT INTO accounts
SELECT n, n / 2, CASE WHEN n <= 50 THEN 'merchant' WHEN n % 7 > 0 THEN 'wallet' END, n % 13
FROM generate_series(1, 500) n;
INSERT INTO transfers
SELECT n, 'ref-' || nullif(n, 77),
       CASE WHEN n > 2950 THEN 'pending' WHEN n % 101 = 0 THEN 'failed' ELSE 'posted' END,
       CASE WHEN n % 4 = 0 THEN 1 ELSE nullif(2 + n % 49, 9) END, n * 31 % 997 / 10.0, n / 3
FROM generate_series(1, 3000) n WHERE n % 400 NOT BETWEEN 100 AND 130;
INSERT INTO entries
SELECT n * 2 + side, nullif(n, 1234), CASE WHEN side = 1 THEN 51 + n * 7919 % 470
       WHEN n % 4 = 0 THEN 1 ELSE nullif(2 + n % 49, 9) END, (1 - 2 * side) * (n * 31 % 997) / 10.0, n / 3
FROM generate_series(1, 3000) n, generate_series(0, 1) side WHERE n % 37 > 0 ORDER BY 1
"""
PARTITIONED_ENTRIES = """
ALTER TABLE entries RENAME TO old_entries;
CREATE TABLE entries (LIKE old_entries) PARTITION BY RANGE (minute);
CREATE INDEX ON entries (account, minute);
CREATE INDEX ON entries (transfer);
CREATE TABLE other_entries PARTITION OF entries DEFAULT;
""" + "".join(f"CREATE TABLE entries_{minute} PARTITION OF entries "
              f"FOR VALUES FROM ({minute}) TO ({minute + 200});" for minute in range(100, 1300, 200)) + """
INSERT INTO entries SELECT * FROM old_entries
"""
TABLE_NAMES = {"a": "accounts", "t": "transfers", "e": "entries"}
# By alias: the integer columns, and their largest values.
COLUMNS = {
    "a": {"id": 500, "customer": 250},
    "t": {"id": 3000, "merchant": 50, "minute": 1000},
    "e": {"id": 6000, "transfer": 3000, "account": 520, "minute": 1000},
}
TEXT_CONDITIONS = {
    "a": ["a.kind = 'wallet'", "a.kind IS NULL", "a.balance > 10"],
    "t": ["t.status = 'posted'"] * 4 + ["t.status = 'pending'", "t.status = 'failed'", "t.status <> 'posted'",
                                        "t.status IN ('posted', 'failed')", "t.reference LIKE 'ref-12%'"],
    "e": ["e.amount > 0", "e.account = 1", "e.account IS NULL"],
}
JOIN_CONDITIONS = {
    "at": ["a.id = t.merchant", "a.id = t.id", "(a.id = t.id OR t.reference = 'ref-' || a.customer)",
           "t.minute >= a.id AND t.minute < a.id + 2"],
    "ae": ["a.id = e.account", "a.id = e.account AND a.customer < e.minute"],
    "et": ["e.transfer = t.id"] * 3 + ["e.account = t.merchant AND e.minute = t.minute"],
}


class ReportGenerator:
    """Every method that starts with generate_ returns SQL whose result does not depend on the plan."""

    def __init__(self, random):
        self._random = random

    def generate_query(self):
        """Returns the query, and whether the order of its rows is defined."""
        aliases = self._random.sample(list(TABLE_NAMES), self._random.choice([1, 1, 2, 2, 3]))
        source = f"FROM {self._generate_joins(aliases)} WHERE {self._generate_filter(aliases)}"
        first, second = self._draw_column(aliases), self._draw_column(aliases)
        ids = ", ".join(f"{alias}.id" for alias in aliases)
        direction = self._random.choice(["", "", "DESC", "NULLS FIRST"])
        limit = self._random.choice(["", "LIMIT 5", "LIMIT 300", "LIMIT 20 OFFSET 200"])
        return self._random.choice([
            (f"SELECT * {source}", False),
            (f"SELECT count(*), sum({first}) {source}", False),
            (f"SELECT min({first}), max({first}), max({second}) {source}", False),
            (f"SELECT {ids}, {second} {source} ORDER BY {first} {direction}, {ids} {limit}", True),
            (f"SELECT {first}, count(*), sum({second}) {source} GROUP BY 1 ORDER BY 1 {direction} {limit}",
             True),
            (f"SELECT {first}, count(DISTINCT {second}) {source} GROUP BY 1 HAVING count(*) > 1", False),
            (f"SELECT {first}, {second}, count(*) {source} GROUP BY 1, 2 ORDER BY 1, 3, 2 {limit}", True),
        ])

    def generate_write(self):
        target, other = self._random.sample(list(TABLE_NAMES), 2)
        table = f"{TABLE_NAMES[target]} {target}"
        column = self._random.choice(list(COLUMNS[target])[1:])
        return self._random.choice([
            f"UPDATE {table} SET {column} = {column} + 1 WHERE {self._generate_filter([target])} RETURNING *",
            f"DELETE FROM {table} USING {TABLE_NAMES[other]} {other} WHERE {self._draw_join(target, other)} "
            f"AND {self._generate_filter([target, other])} RETURNING {target}.id",
            f"SELECT * FROM {table} WHERE {self._generate_filter([target])} FOR UPDATE",
            f"INSERT INTO entries SELECT -{target}.id, {self._draw_column([target])} FROM {table} "
            f"WHERE {self._generate_filter([target])} RETURNING *",
        ])

    def _draw_column(self, aliases):
        alias = self._random.choice(aliases)
        return f"{alias}.{self._random.choice(list(COLUMNS[alias]))}"

    def _draw_join(self, left, right):
        return self._random.choice(JOIN_CONDITIONS["".join(sorted([left, right]))])

    def _generate_joins(self, aliases):
        source = f"{TABLE_NAMES[aliases[0]]} {aliases[0]}"
        for index, alias in enumerate(aliases[1:], 1):
            # The entries and the transfers of one account would multiply.
            partners = [other for other in aliases[:index] if {other, alias} == {"e", "t"}] or aliases[:index]
            condition = self._draw_join(alias, self._random.choice(partners))
            kinds = ["JOIN"] * 5 + ["LEFT JOIN", "RIGHT JOIN"]
            if " = " in condition and " OR " not in condition:  # PostgreSQL has no other full joins.
                kinds.append("FULL JOIN")
            source += f" {self._random.choice(kinds)} {TABLE_NAMES[alias]} {alias} ON {condition}"
        return source

    def _generate_filter(self, aliases):
        conditions = [self._generate_condition(self._random.choice(aliases))
                      for _ in range(self._random.randrange(4))]
        if self._random.random() < 0.1:
            conditions.append(self._random.choice(["1 = 0", "(SELECT true)", "(SELECT NULL::bool)"]))
        others = [alias for alias in TABLE_NAMES if alias not in aliases]
        if others and self._random.random() < 0.3:
            other = self._random.choice(others)
            rows = f"FROM {TABLE_NAMES[other]} {other} WHERE {self._generate_condition(other)}"
            exists = f"EXISTS (SELECT {rows} AND {self._draw_join(other, aliases[0])})"
            membership = f"{self._draw_column(aliases)} IN (SELECT {self._draw_column([other])} {rows})"
            conditions.append(self._random.choice([exists, exists, f"NOT {exists}", membership]))
        return " AND ".join(conditions) or "true"

    def _generate_condition(self, alias):
        if self._random.random() < 0.4:
            return self._random.choice(TEXT_CONDITIONS[alias])
        if self._random.random() < 0.15:
            return f"({self._generate_condition(alias)} OR {self._generate_condition(alias)})"
        name, maximum = self._random.choice(list(COLUMNS[alias].items()))
        column, value = f"{alias}.{name}", self._random.randrange(maximum)
        values = ", ".join(str(value + step * 3) for step in range(self._random.choice([3, 60])))
        optional_value = self._random.choice([value, "NULL::int"])
        return self._random.choice([
            f"{column} = {value}", f"{column} > {value}", f"{column} <= {value}", f"{column} IN ({values})",
            f"{column} BETWEEN {value} AND {value + maximum // 20}", f"{column} % 5 = {value % 5}",
            f"({optional_value} IS NULL OR {column} = {optional_value})"])
