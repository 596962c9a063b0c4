"""Generates grouping queries over joins whose USING columns differ in type, modifier or domain."""

STRING_TYPES = ["text", "varchar(3)", "varchar(5)", "varchar", "char(5)", "char(3)", "code", "short_code"]
NUMBER_TYPES = ["int", "bigint", "smallint", "numeric(8,2)", "numeric", "quantity", "amount"]
TYPES = STRING_TYPES + NUMBER_TYPES
JOINS = ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
OPERATIONS = [
    "{0} = '1'", "{0} IS NULL", "{0} BETWEEN '1' AND '3'", "{0} IN ('1', '3')", "coalesce({0}, '9')",
    "{0} = {1}", "coalesce({0}, {1})", "concat({0}, 'x')", "{0} || 'x'", "{0} IS DISTINCT FROM '1'",
    "CASE {0} WHEN '1' THEN 'one' END", "nullif({0}, '1')", "greatest({0}, '2')", "pg_typeof({0})::text"]
STRING_OPERATIONS = ["lower({0})", "length({0})", "{0} LIKE '1%'"]
NUMBER_OPERATIONS = ["{0} + 1", "abs({0})", "{0} * 1.5", "{0} + {1}"]


def generate_schema():
    """Each alias has one table for each type, with a common value, a value of its own and a NULL."""
    yield """CREATE DOMAIN code AS text; CREATE DOMAIN short_code AS varchar(3);
             CREATE DOMAIN quantity AS int; CREATE DOMAIN amount AS numeric(8,2) CHECK (VALUE > 0)"""
    for index, type_name in enumerate(TYPES):
        # No value equals the operand of greatest: the plan decides whether a group shows 2 or 2.00.
        for own_value, alias in enumerate("lrs", start=3):
            yield f"""CREATE TABLE {alias}{index} (id int PRIMARY KEY, k {type_name});
                      INSERT INTO {alias}{index} VALUES (1, '1'), (2, '{own_value}'), (3, NULL)"""


class GroupingQueryGenerator:
    def __init__(self, random):
        self._random = random

    def generate_query(self):
        random = self._random
        type_names, operations = random.choice([(STRING_TYPES, STRING_OPERATIONS),
                                                (NUMBER_TYPES, NUMBER_OPERATIONS)])
        aliases = random.choice(["lr", "lr", "lr", "lrs"])
        self._operations = OPERATIONS + operations
        self._type_names = random.choices(type_names, k=len(aliases))
        self._columns = ["k", *(f"{alias}.k" for alias in aliases)]
        tables = [f"{alias}{TYPES.index(name)} {alias}" for alias, name in zip(aliases, self._type_names)]
        joins = "".join(f" {random.choice(JOINS)} {table} USING (k)" for table in tables[1:])
        keys = random.sample(self._columns, random.randint(1, 3))
        for _ in range(random.choice([0, 0, 0, 0, 1, 2])):
            keys.insert(random.randint(0, len(keys)), self._generate_expression(self._columns))
        # A grouped primary key makes the other columns of its table readable in every set.
        items = [f"{alias}.id" for alias in aliases if random.random() < 0.2] + [self._generate_item(keys)]
        outputs = [self._generate_output(keys) for _ in range(random.randint(1, 3))]
        having = f" HAVING {random.choice(keys)} IS NOT NULL" if random.random() < 0.05 else ""
        if random.random() < 0.1:
            having = f" HAVING {random.choice(self._list_grouped_columns(keys))} = '1'"
        return f"SELECT {', '.join(outputs)} FROM {tables[0]}{joins} GROUP BY {', '.join(items)}{having}"

    def _list_grouped_columns(self, keys):
        return [key for key in keys if key in self._columns]

    def _generate_item(self, keys):
        random = self._random
        key_list = ", ".join(keys)
        sets = ", ".join(f"({', '.join(random.sample(keys, random.randint(0, len(keys))))})"
                         for _ in range(2))
        return random.choice([key_list, f"ROLLUP ({key_list})", f"CUBE ({key_list})",
                              f"GROUPING SETS ({key_list})", f"GROUPING SETS ({sets}, ({key_list}))"])

    def _generate_expression(self, columns):
        random = self._random
        if random.random() < 0.3:
            return f"{random.choice(columns)}::{random.choice(self._type_names)}"
        return f"({random.choice(self._operations).format(*random.choices(columns, k=2))})"

    def _generate_output(self, keys):
        random = self._random
        # An ungrouped column must fail with 42803.
        columns = self._columns if random.random() < 0.15 else self._list_grouped_columns(keys)
        return random.choice([random.choice(keys), random.choice(columns), self._generate_expression(columns),
                              self._generate_expression(columns), f"grouping({random.choice(keys)})",
                              f"count({random.choice(self._columns)})"])
