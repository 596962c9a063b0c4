"""Generates DDL and writes for the tables that a connection sees. A statement can fail."""

import dataclasses
import itertools
import random

SETUP = """
CREATE SCHEMA wallet;
CREATE SCHEMA "Cold Wallet";
CREATE TYPE state AS ENUM ('new', 'paid', 'in review');
CREATE DOMAIN amount AS numeric(12, 2);
CREATE TYPE pair AS (number numeric, label text, state state)"""
# Several literals of a type are equal values with different texts.
LITERALS = {
    "smallint": ["-32768", "0", "1", "2"],
    "integer": ["-1", "0", "1", "2", "2147483647"],
    "bigint": ["-9223372036854775808", "1", "2", "100"],
    "regclass": ["pg_class", "markers"],
    "regtype": ["integer", "state"],
    "oid": ["1", "2", "4294967295"],
    "numeric": ["1.5", "1.50", "0", "0.00", "100", "1e2", "NaN", "-Infinity"],
    "numeric(12,2)": ["1.5", "1.504", "2", "-0.001"],
    "numeric(14,4)": ["1.5", "1.504", "2"],
    "amount": ["1.5", "2", "NaN"],
    "real": ["0", "-0", "0.1", "NaN", "Infinity"],
    "double precision": ["0", "-0", "0.1", "1e300", "NaN"],
    "boolean": ["t", "f"],
    "text": ["", "a", "a ", "1", "é\n\"\\"],
    "character varying(8)": ["", "a", "a ", "1"],
    "character(4)": ["", "a", "a ", "1"],
    "bpchar": ["a", "a ", "1"],
    "name": ["a", "A b"],
    '"char"': ["a", "", "1"],
    "bytea": ["\\x", "\\x00", "\\x00ff"],
    "uuid": ["0" * 32, "f" * 32],
    "date": ["2024-02-29", "0001-01-01 BC", "infinity"],
    "time without time zone": ["00:00", "24:00", "12:00:00.5"],
    "timestamp without time zone": ["2024-02-29 12:00:00.123456", "-infinity"],
    "timestamp(2) with time zone": ["2024-02-29 12:00:00.126+05", "infinity"],
    "timestamp with time zone": ["2024-02-29 12:00+05", "2024-02-29 07:00Z", "1900-01-01Z"],
    "interval": ["1 day", "24 hours", "1 month", "30 days", "-1 second"],
    "bit(3)": ["101", "000"],
    "bit varying": ["", "1", "10"],
    "inet": ["10.0.0.1", "10.0.0.1/8", "::1"],
    "cidr": ["10.0.0.1", "10.0.0.0/8"],
    "json": ['{"b": 1,  "a": 2}', "null"],
    "jsonb": ['{"a": 1.0}', '{"a": 1}', "[]", "null"],
    "numeric[]": ["{1.0}", "{1}", "{}", "{NULL,2}"],
    "numeric(12,2)[]": ["{1.0}", "{}", "{NULL,2}"],
    "text[]": ['{""}', "{NULL}", '{"a b",c}'],
}
LABELS = [f"(enum_range(NULL::state))[{position}]" for position in (1, 2, 3)]
VALUES = {**{name: [f"'{text}'::{name}" for text in texts] for name, texts in LITERALS.items()},
          "state": LABELS, "state[]": [f"ARRAY[{label}]" for label in LABELS],
          "pair": [f"ROW({number}, 'a b', {LABELS[0]})::pair" for number in ("1.0", "1", "NULL")]}
# A change within a family can omit the rewrite of the table.
TYPE_FAMILIES = [["smallint", "integer", "bigint", "oid"], ["real", "double precision"], ["inet", "cidr"],
                 ["numeric", "numeric(12,2)", "numeric(14,4)", "amount"], ["numeric[]", "numeric(12,2)[]"],
                 ["text", "character varying(8)", "character(4)", "bpchar", "name"], ["json", "jsonb"],
                 ["bit(3)", "bit varying"], [name for name in VALUES if name.startswith("timestamp")]]
COLUMNS_QUERY = """
SELECT nspname, relname, quote_ident(nspname) || '.' || quote_ident(relname), relkind, quote_ident(attname),
       format_type(atttypid, atttypmod), attgenerated <> ''
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
     LEFT JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
WHERE relkind IN ('r', 'p', 'm') AND nspname NOT IN ('pg_catalog', 'information_schema')
ORDER BY nspname, relname, attnum"""


@dataclasses.dataclass
class Table:
    schema: str
    name: str
    qualified_name: str
    kind: str
    column_types: dict[str, str] = dataclasses.field(default_factory=dict)  # Without generated columns.

    def __str__(self):
        return self.qualified_name


def list_tables(connection):
    tables = {}
    for *fields, column, type_name, is_generated in connection.execute(COLUMNS_QUERY):
        table = tables.setdefault(fields[2], Table(*fields))
        if column and not is_generated:
            table.column_types[column] = type_name
    return list(tables.values())


class ChangeGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self._numbers = itertools.count()
        self._type_names = self.random.sample(sorted(VALUES), 5) + self.random.choice(TYPE_FAMILIES)

    def generate_statement(self, tables):
        tables = [table for table in tables if table.column_types]
        if len(tables) < 2 or (len(tables) < 8 and self.random.random() < 0.06):
            return self._generate_table()
        table = self.random.choice(tables)
        if table.kind == "m":
            return self.random.choice(["REFRESH"] * 4 + ["DROP"]) + f" MATERIALIZED VIEW {table}"
        if self.random.random() < 0.3:
            return self._generate_definition_change(table, self.random.choice(tables))
        return self._generate_write(table)

    def _create_name(self):
        return self.random.choice(["n{}", "n{}", '"N {}"', '"wallet.n{}"']).format(next(self._numbers))

    def _generate_value(self, type_name):
        return "NULL" if self.random.random() < 0.03 else self.random.choice(VALUES[type_name])

    def _generate_table(self):
        choose = self.random.choice
        schema, own_name = choose(["public", "wallet"]), self._create_name().strip('"')
        name = f'{schema}."{own_name}"'
        key = choose(["", ", PRIMARY KEY (a)", ", PRIMARY KEY (a)", ", PRIMARY KEY (b, a)", ", UNIQUE (a)"])
        key_type = choose(self._type_names)
        definition = (f"TABLE {name} (a {key_type}, b {choose(self._type_names)}, "
                      f"balance {choose(['bigint', 'numeric', 'numeric(12,2)'])} DEFAULT 0{key})")
        options = f"WITH (row_locking = '{choose(['escrow', 'escrow', 'exclusive'])}')"
        if self.random.random() < 0.75:
            return f"CREATE {choose([''] * 5 + ['UNLOGGED'])} {definition} {options}"
        return f"CREATE {definition} PARTITION BY LIST (a)" + "".join(
            f'; CREATE TABLE "{own_name}_{index}" PARTITION OF {name} {bound} {options}'
            for index, bound in enumerate(["DEFAULT", f"FOR VALUES IN ({choose(VALUES[key_type])})"]))

    def _generate_write(self, table):
        column, type_name = self.random.choice(list(table.column_types.items()))
        first_column, first_type_name = next(iter(table.column_types.items()))
        condition = f"{first_column} = {self._generate_value(first_type_name)}"
        assignment = f"{column} = {self._generate_value(type_name)}"
        insertion = (f"INSERT INTO {table} AS t ({', '.join(table.column_types)}) "
                     f"VALUES ({', '.join(map(self._generate_value, table.column_types.values()))})")
        return self.random.choice([
            *[f"{insertion} ON CONFLICT DO NOTHING"] * 3, insertion, insertion,
            f"{insertion} ON CONFLICT ({first_column}) DO UPDATE SET balance = t.balance + 1",
            f"{insertion} ON CONFLICT ({first_column}) DO UPDATE SET {column} = excluded.{column}",
            f"UPDATE {table} SET balance = balance + 3",
            f"UPDATE {table} SET balance = balance - 1 WHERE {condition}",
            f"UPDATE {table} SET balance = balance + 0.25, {assignment} WHERE {condition}",
            f"UPDATE {table} SET {assignment} WHERE {condition}",
            f"DELETE FROM {table} WHERE {condition}",
            f"DELETE FROM {table} WHERE {condition}; {insertion}"])

    def _generate_definition_change(self, table, other):
        choose = self.random.choice
        column, type_name = choose(list(table.column_types.items()))
        name, new_type = self._create_name(), choose(self._type_names)
        similar_type = choose(next((family for family in TYPE_FAMILIES if type_name in family), ["text"]))
        alter = f"ALTER TABLE {table}"
        return choose([
            f"{alter} ADD {name} {new_type}",
            f"{alter} ADD {name} {new_type} DEFAULT {self._generate_value(new_type)}",
            f"{alter} ADD {name} bigint GENERATED BY DEFAULT AS IDENTITY",
            f"{alter} ADD {name} {type_name} GENERATED ALWAYS AS ({column}) STORED",
            f"{alter} DROP {column} CASCADE",
            f"{alter} DROP {column}, ADD {column} {new_type} DEFAULT {self._generate_value(new_type)}",
            f"{alter} RENAME {column} TO {name}",
            f"{alter} RENAME a TO {name}; {alter} RENAME b TO a; {alter} RENAME {name} TO b",
            *[f"{alter} ALTER {column} TYPE {similar_type}"] * 4,
            f"{alter} ALTER {column} SET DEFAULT {self._generate_value(type_name)}",
            f"{alter} ADD PRIMARY KEY ({column})",
            f"CREATE UNIQUE INDEX {name} ON {table} ({column}); {alter} ADD PRIMARY KEY USING INDEX {name}",
            f'{alter} DROP CONSTRAINT "{table.name}_pkey"',
            f"{alter} RENAME TO {name}",
            f'{alter} RENAME TO {name}; ALTER TABLE {other} RENAME TO "{table.name}"; '
            f'ALTER TABLE "{table.schema}".{name} RENAME TO "{other.name}"',
            f"{alter} RENAME TO {name}; CREATE TABLE {table} AS TABLE {other}",
            f'{alter} SET SCHEMA "{choose(["public", "wallet", "Cold Wallet"])}"',
            f"{alter} SET (row_locking = '{choose(['escrow', 'exclusive'])}')",
            *[f'{alter} DETACH PARTITION "{table.name}_0"',
              f'{alter} ATTACH PARTITION "{table.name}_0" DEFAULT'] * (10 if table.kind == "p" else 0),
            f'ALTER SCHEMA wallet RENAME TO {name}; ALTER SCHEMA "Cold Wallet" RENAME TO wallet; '
            f'ALTER SCHEMA {name} RENAME TO "Cold Wallet"',
            f"DO $$BEGIN EXECUTE format('ALTER TYPE state RENAME VALUE %L TO %L', {choose(LABELS)}, "
            f"'{name}'); END$$",
            f"ALTER TYPE state ADD VALUE '{name}'",
            f"CREATE MATERIALIZED VIEW {name} AS TABLE {table}",
            f"DROP TABLE {table} CASCADE; CREATE TABLE {table} (LIKE {other} INCLUDING ALL)",
            f"DROP TABLE {table} CASCADE", f"TRUNCATE {table}", f"REINDEX TABLE {table}"])
