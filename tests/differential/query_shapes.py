"""Generates nested queries over integer tables, to combine the rewrites and operators of the planner.

Every relation has the columns a, b and c. No expression can fail, and no result depends on the row order.
"""

TABLE_NAMES = ["keyed", "indexed", "plain"]
COLUMN_NAMES = ["a", "b", "c"]
SCHEMA = [
    "CREATE TABLE keyed (a int PRIMARY KEY, b bigint, c int)",
    "CREATE TABLE indexed (a bigint, b int, c int, PRIMARY KEY (b, a))",
    "CREATE INDEX ON indexed (c DESC, a)",
    "CREATE TABLE plain (a int, b int, c bigint)",
]


class QueryShapeGenerator:
    def __init__(self, random, value_count):
        self._random = random
        self._value_count = value_count
        self._name_count = 0

    def generate_rows(self):
        """Returns one INSERT for each table."""
        statements = []
        for name in TABLE_NAMES:
            rows = ", ".join(
                f"({self._draw_value()}, {self._draw_value()}, {self._draw_value(null_probability=0.2)})"
                for _ in range(self._value_count)
            )
            statements.append(f"INSERT INTO {name} VALUES {rows} ON CONFLICT DO NOTHING")
        return statements

    def generate_query(self, depth, outer_aliases=(), relations=tuple(TABLE_NAMES)):
        """`outer_aliases` are those of enclosing queries, and `relations` the names that FROM can use."""
        if depth > 0 and self._is_drawn(0.12):
            name = self._make_name("w")
            definition = self.generate_query(depth - 1, outer_aliases, relations)
            body = self.generate_query(depth - 1, outer_aliases, (*relations, name, name, name))
            hint = self._random.choice(["", "MATERIALIZED"])
            return f"WITH {name} AS {hint} ({definition}) SELECT * FROM ({body}) {self._make_name('t')}"
        if depth > 0 and self._is_drawn(0.12):
            left, right = (self.generate_query(depth - 1, outer_aliases, relations) for _ in range(2))
            operator = self._random.choice(["UNION ALL", "UNION ALL", "UNION", "INTERSECT", "EXCEPT"])
            return f"({left}) {operator} ({right})"
        if self._is_drawn(0.08):
            return f"SELECT {self._draw_value()} AS a, {self._draw_value()} AS b, {self._draw_value()} AS c"
        source, aliases = self._generate_source(depth, outer_aliases, relations)
        if self._is_drawn(0.6):
            source += f" WHERE {self._generate_condition(depth, aliases, outer_aliases, relations)}"
        query = self._generate_select(depth, source, aliases, outer_aliases, relations)
        if self._is_drawn(0.25):
            direction = self._random.choice(["", "DESC", "NULLS FIRST"])
            order = ", ".join(f"{position} {direction}" for position in self._random.sample([1, 2, 3], 3))
            query += f" ORDER BY {order} LIMIT {self._random.choice([1, 3, self._value_count])}"
        return query

    def _is_drawn(self, probability):
        return self._random.random() < probability

    def _make_name(self, prefix):
        self._name_count += 1
        return f"{prefix}{self._name_count}"

    def _draw_value(self, null_probability=0.0):
        return "NULL" if self._is_drawn(null_probability) else str(self._random.randrange(self._value_count))

    def _draw_column(self, aliases):
        return f"{self._random.choice(aliases)}.{self._random.choice(COLUMN_NAMES)}"

    def _generate_value(self, aliases):
        first, second = self._draw_column(aliases), self._draw_column(aliases)
        forms = [first, f"{first} + 1", f"coalesce({first}, 0)", f"least({first}, {second})", "1",
                 f"nullif({self._generate_operand(aliases)}, 1)",
                 f"CASE {self._generate_operand(aliases)} WHEN 0 THEN 1 WHEN 1 THEN {first} END"]
        return self._random.choices(forms, weights=[12, 1, 1, 1, 1, 1, 1])[0]

    def _generate_operand(self, aliases):
        """Returns a value that is large enough to be bound once and shared by its comparisons."""
        alias = self._random.choice(aliases)
        return f"abs({self._draw_column([alias])} - {self._draw_column([alias])}) % 4"

    def _generate_select(self, depth, source, aliases, outer_aliases, relations):
        first, second, third = (self._generate_value(aliases + list(outer_aliases[-1:])) for _ in range(3))
        key, argument = self._draw_column(aliases), self._draw_column(aliases)
        if depth > 0 and self._is_drawn(0.15):
            third = f"(SELECT max(c) FROM ({self.generate_query(depth - 1, aliases, relations)}) s)"
        plain = f"{first} AS a, {second} AS b, {third} AS c FROM {source}"
        aggregates = f"count({self._random.choice(['', 'DISTINCT '])}{argument}) AS b, min({argument}) AS c"
        window = f"OVER (PARTITION BY {key} ORDER BY {argument})"
        running = f"OVER (ORDER BY {key} ROWS UNBOUNDED PRECEDING)"
        forms = {
            f"SELECT {plain}": 12,
            f"SELECT DISTINCT {plain}": 2,
            f"SELECT {key} AS a, {aggregates} FROM {source} GROUP BY 1": 3,
            f"SELECT max({key}) AS a, {aggregates} FROM {source}": 1,
            f"SELECT {key} AS a, rank() {window} AS b, count({first}) {window} AS c FROM {source}": 1,
            f"SELECT DISTINCT ON (1) {key} AS a, {argument} AS b, generate_series(1, {argument} % 3) AS c "
            f"FROM {source} ORDER BY 1, 2 DESC": 1,
            # Calls over one window order their peers alike, so column a is 0.
            f"SELECT row_number() {running} + 0 * rank() {window} - count(*) {running} AS a, "
            f"{key} AS b, {argument} AS c FROM {source}": 1,
        }
        query = self._random.choices(list(forms), weights=forms.values())[0]
        is_distinct_on = query.startswith("SELECT DISTINCT ON")
        # Without OFFSET, PostgreSQL 15 joins on the DISTINCT ON key as if it were unique, and loses rows.
        return f"SELECT * FROM (SELECT * FROM ({query}) s OFFSET 0) s" if is_distinct_on else query

    def _generate_condition(self, depth, aliases, outer_aliases, relations):
        column = self._draw_column(aliases)
        if outer_aliases and self._is_drawn(0.6):
            return f"{column} = {self._generate_value(outer_aliases)}"
        if self._is_drawn(0.25):
            left, right = (self._generate_condition(depth, aliases, outer_aliases, relations) for _ in "lr")
            return f"({left} {self._random.choice(['AND', 'OR'])} {right})"
        if depth > 0 and self._is_drawn(0.4):
            visible_aliases = aliases if self._is_drawn(0.5) else outer_aliases
            rows = f"({self.generate_query(depth - 1, visible_aliases, relations)}) s"
            tests = [
                f"EXISTS (SELECT FROM {rows})",
                f"{column} IN (SELECT {self._draw_column(['s'])} FROM {rows})",
                f"({column}, {self._draw_column(aliases)}) IN (SELECT a, c FROM {rows})",
            ]
            return self._random.choice(["", "NOT "]) + self._random.choice(tests)
        if self._is_drawn(0.25):
            test = self._random.choice(["BETWEEN 1 AND 2", "IN (0, 2)", "NOT BETWEEN 0 AND 1"])
            return f"{self._generate_operand(aliases)} {test}"
        if self._is_drawn(0.1):
            bounds = " AND ".join(f"({self._draw_value()}, {self._draw_value()}.5)" for _ in range(2))
            return f"({column}, {self._draw_column(aliases)}) BETWEEN SYMMETRIC {bounds}"
        other = self._draw_value() if self._is_drawn(0.7) else self._generate_value(aliases)
        return f"{column} " + self._random.choice([f"= {other}", f"< {other}", f">= {other}", "IS NULL"])

    def _generate_source(self, depth, outer_aliases, relations):
        source, aliases = "", []
        for _ in range(self._random.choice([1, 1, 2, 2, 3])):
            alias = self._make_name("t")
            join = self._random.choice(["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
            item = self._random.choice(relations)
            if depth > 0 and self._is_drawn(0.35):
                is_lateral = aliases and join in ("JOIN", "LEFT JOIN") and self._is_drawn(0.3)
                query = self.generate_query(depth - 1, aliases[:] if is_lateral else outer_aliases, relations)
                item = f"{'LATERAL ' if is_lateral else ''}({query})"
            if not aliases:
                source = f"{item} {alias}"
            else:
                source += f" {join} {item} {alias} ON {self._draw_column([alias])} = "
                source += self._draw_column(aliases)
                if self._is_drawn(0.3):
                    source += f" AND {self._generate_condition(0, [*aliases, alias], (), relations)}"
            aliases.append(alias)
        return source, aliases
