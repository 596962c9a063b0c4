"""Generates schemas, and statements whose outcome does not depend on the plan or on the row order.

Values come from small domains, so that keys collide and conditions select rows. Conditions cannot fail.
"""

import collections
import re

from differential.expressions import expand_template

Column = collections.namedtuple("Column", "name type_name")
Table = collections.namedtuple("Table", "name columns keys")

DOMAINS = {
    "smallint": ["-2", "0", "1", "2", "3", "7"],
    "integer": ["-1", "0", "1", "2", "3", "4", "300"],
    "bigint": ["-300", "0", "1", "2", "3", "5", "5000000000"],
    "numeric(12,2)": ["-1.5", "0", "0.005", "1", "2", "2.50", "99.99"],
    "double precision": ["-1.5", "0", "0.25", "1", "2", "1024"],
    "text": ["''", "'a'", "'A'", "'ab'", "'b'", "'b '", "'é'"],
    "varchar(4)": ["''", "'a'", "'ab'", "'abcd'", "'b'"],
    "char(3)": ["'a'", "'a '", "'ab'", "'EUR'", "'b'"],
    "boolean": ["true", "false"],
    "uuid": [f"'{digit * 32}'" for digit in "019af"],
    "bytea": ["''", "'\\x00'", "'\\x0001'", "'\\x01'", "'\\xff'"],
    "date": ["'1999-12-31'", "'2000-01-01'", "'2024-02-29'", "'2024-03-01'", "'infinity'"],
    "timestamptz": ["'1999-12-31 23:59:59.5'", "'2000-01-01'", "'2024-02-29 12:00+02'", "'2024-03-01'"],
    "interval": ["'-1 hour'", "'0'", "'90 minutes'", "'1 day'", "'1 month'"],
}
INTEGER_TYPES = ["smallint", "integer", "bigint"]
EXACT_TYPES = INTEGER_TYPES + ["numeric(12,2)"]
TEXT_TYPES = ["text", "varchar(4)", "char(3)"]
# The types of one family are comparable with each other.
FAMILIES = [EXACT_TYPES + ["double precision"], TEXT_TYPES, ["date", "timestamptz"]]
WIDER_TYPES = {"smallint": "integer", "integer": "bigint", "bigint": "numeric(12,2)", "varchar(4)": "text"}
COMPARISONS = ["=", "=", "=", "<>", "<", "<=", ">", ">="]


def get_family(type_name):
    return next((family for family in FAMILIES if type_name in family), [type_name])


def qualify_columns(alias, columns):
    return [Column(f"{alias}.{column.name}", column.type_name) for column in columns]


def join_names(columns):
    return ", ".join(column.name for column in columns)


class StatementGenerator:
    def __init__(self, random):
        self._random = random
        self.tables = []
        self._name_count = 0
        self._index_column_names = {}  # By table name.
        self._has_other_unique_columns = set()  # Names of tables with uniqueness beyond Table.keys.

    def generate_schema(self, table_count):
        """Returns the DDL statements, and records their tables."""
        statements = []
        for _ in range(table_count):
            statements += self._generate_table()
        return statements

    def generate_write(self):
        generate = self._random.choices(
            [self._generate_insert, self._generate_upsert, self._generate_insert_select,
             self._generate_update,
             self._generate_update_from, self._generate_delete, self._generate_delete_using],
            weights=[20, 10, 2, 10, 2, 2, 1])[0]
        table = self._random.choice(self.tables)
        statement = generate(table)
        if self._is_drawn(0.1):
            return f"WITH changed AS ({statement} RETURNING {table.name}.*) SELECT * FROM changed"
        return statement + (f" RETURNING {table.name}.*" if self._is_drawn(0.4) else "")

    def generate_query(self):
        """Returns a query, and whether the order of its rows is defined."""
        source, columns = self._generate_source()
        if self._is_drawn(0.8):
            source += f" WHERE {self._generate_condition(columns, 2)}"
        if self._is_drawn(0.3):
            return self._generate_aggregation(source, columns), False
        selected = self._sample(columns, 3)
        query = f"SELECT {self._random.choice(['', '', 'DISTINCT '])}{join_names(selected)} FROM {source}"
        if self._is_drawn(0.1):
            window_calls = ", ".join(self._generate_window_call(selected) for _ in range(2))
            return f"SELECT {join_names(selected)}, {window_calls} FROM {source}", False
        if self._is_drawn(0.15):
            items = ", ".join(self._pick_same_type(column, columns) for column in selected)
            operator = self._expand("<UNION ALL|UNION|INTERSECT|EXCEPT>")
            return f"{query} {operator} SELECT {items} FROM {source}", False
        if self._is_drawn(0.05):
            return f"WITH shared AS ({query}) SELECT * FROM shared UNION ALL SELECT * FROM shared", False
        if self._is_drawn(0.4):
            is_locking = self._is_drawn(0.3) and not re.search(r"LEFT|RIGHT|(^|JOIN |LATERAL )\(", source)
            return query + (" FOR UPDATE" if is_locking else ""), False
        direction = self._expand("<|DESC>")
        order = ", ".join(f"{column.name} {direction if self._is_drawn(0.7) else self._generate_direction()}"
                          for column in selected)
        return f"{query} ORDER BY {order} " + self._expand("<|LIMIT 1|LIMIT 3|LIMIT 4 OFFSET 2>"), True

    def generate_index_query(self):
        """Returns a query with equalities, a range and an order on the columns of an index, as in paging."""
        table = self._random.choice(self.tables)
        names = self._random.choice(self._index_column_names.get(table.name, [[]]) + [
            [column.name for column in key] for key in table.keys])
        key = [column for name in names for column in table.columns
               if column.name == name] or table.columns[:1]
        prefix_length = self._random.randrange(len(key))
        conditions = [f"{column.name} = {self._generate_typed_value(column)}" if self._is_drawn(0.8)
                      else self._generate_condition([column], 0) for column in key[:prefix_length]]
        ordered = key[prefix_length:]
        conditions += [self._generate_condition(ordered[:2], 0) for _ in range(self._random.randrange(3))]
        source = f"FROM {table.name} WHERE {' AND '.join(conditions) or 'true'}"
        if self._is_drawn(0.15):
            return f"SELECT {self._expand('<min|max>')}({ordered[0].name}) {source}"
        direction = self._generate_direction()
        order = ", ".join(f"{column.name} {direction}" for column in ordered)
        return f"SELECT {join_names(ordered)} {source} ORDER BY {order} {self._expand('<|LIMIT 2>')}"

    def generate_alteration(self):
        """Returns a DDL statement, and a function to call once it has succeeded and committed."""
        table = self._random.choice(self.tables)
        column, new_column = self._random.choice(table.columns), self._make_column()
        names = join_names(self._sample(table.columns, 2))
        prefix = f"ALTER TABLE {table.name}"
        default = f" DEFAULT {self._generate_value(new_column)}" if self._is_drawn(0.7) else ""
        wider_type = WIDER_TYPES.get(column.type_name, column.type_name)
        is_key = column in sum(table.keys, [])
        # TallyDB has no foreign key from an integer to a numeric.
        wider_column = column if is_key and column.type_name == "bigint" else Column(column.name, wider_type)
        alterations = [
            (self._generate_index(table, is_unique=self._is_drawn(0.2)), None),
            (f"{prefix} ADD COLUMN {new_column.name} {new_column.type_name}{default}",
             lambda: table.columns.append(new_column)),
            (f"{prefix} ALTER {column.name} {self._expand('<SET|DROP> NOT NULL')}", None),
            (f"{prefix} ALTER {column.name} SET DEFAULT {self._generate_value(column)}", None),
            (f"{prefix} ADD CHECK ({column.name} <> {self._generate_value(column)})", None),
            (f"{prefix} ADD UNIQUE ({names})", None),
            (f"{prefix} ALTER {column.name} TYPE {wider_column.type_name}",
             lambda: self._replace_column(table, column, wider_column)),
            (f"{prefix} RENAME {column.name} TO {new_column.name}",
             lambda: self._replace_column(table, column, Column(new_column.name, column.type_name))),
            (f"TRUNCATE {table.name} {self._expand('<|CASCADE>')}", None)]
        if len(table.columns) > 3 and not is_key:
            alterations.append((f"{prefix} DROP {column.name}", lambda: table.columns.remove(column)))
        statement, update_model = self._random.choices(alterations, [3, 3, *[1] * (len(alterations) - 2)])[0]
        if "UNIQUE" in statement:
            self._has_other_unique_columns.add(table.name)
        return statement, update_model or (lambda: None)

    @staticmethod
    def _replace_column(table, old_column, new_column):
        for columns in [table.columns, *table.keys]:
            columns[:] = [new_column if column == old_column else column for column in columns]

    def _is_drawn(self, probability):
        return self._random.random() < probability

    def _expand(self, template):
        return expand_template(self._random, template, generate_operand=None)

    def _sample(self, items, maximum_count):
        return self._random.sample(items, self._random.randint(1, min(maximum_count, len(items))))

    def _make_name(self, prefix):
        self._name_count += 1
        return f"{prefix}{self._name_count}"

    def _make_column(self):
        return Column(self._make_name("c"), self._random.choice(list(DOMAINS) + EXACT_TYPES * 2))

    def _generate_direction(self):
        return self._expand("<ASC|DESC> <||NULLS FIRST|NULLS LAST>")

    def _generate_value(self, column, null_probability=0.0):
        return "NULL" if self._is_drawn(null_probability) else self._random.choice(DOMAINS[column.type_name])

    def _generate_typed_value(self, column):
        """Returns a constant that is comparable with `column`, but can be outside its type."""
        if self._is_drawn(0.7):
            return self._generate_value(column, null_probability=0.04)
        other = Column(None, self._random.choice(get_family(column.type_name)))
        return f"({self._generate_value(other)})::{other.type_name}"

    def _generate_table(self):
        columns = [self._make_column() for _ in range(self._random.randint(3, 6))]
        table = Table(self._make_name("t"), columns, keys=[])
        definitions = []
        for column in table.columns:
            definition = f"{column.name} {column.type_name}"
            if self._is_drawn(0.15):
                definition += " NOT NULL"
            if self._is_drawn(0.3):
                definition += f" DEFAULT {self._generate_value(column)}"
            if self._is_drawn(0.1):
                definition += f" CHECK ({column.name} <> {self._generate_value(column)})"
            definitions.append(definition)
        for kind, probability in (("PRIMARY KEY", 0.8), ("UNIQUE", 0.2)):
            if self._is_drawn(probability):
                table.keys.append(self._sample(table.columns, 3))
                definitions.append(f"{kind} ({join_names(table.keys[-1])})")
        parents = [parent for parent in self.tables if parent.keys]
        if parents and self._is_drawn(0.4):
            parent = self._random.choice(parents)
            children = [Column(self._make_name("c"), column.type_name) for column in parent.keys[0]]
            table.columns.extend(children)
            definitions += [f"{column.name} {column.type_name}" for column in children]
            definitions.append(
                f"FOREIGN KEY ({join_names(children)}) REFERENCES {parent.name} "
                f"({join_names(parent.keys[0])}) ON UPDATE {self._expand('<NO ACTION|CASCADE>')} "
                f"ON DELETE {self._expand('<NO ACTION|RESTRICT|CASCADE|SET NULL>')}")
        self.tables.append(table)
        return [f"CREATE TABLE {table.name} ({', '.join(definitions)})"] + [
            self._generate_index(table, self._is_drawn(0.1)) for _ in range(self._random.randint(0, 3))]

    def _generate_index(self, table, is_unique):
        if is_unique:
            self._has_other_unique_columns.add(table.name)
        names = [column.name for column in self._sample(table.columns, 3)]
        self._index_column_names.setdefault(table.name, []).append(names)
        columns = ", ".join(f"{name} {self._generate_direction()}" for name in names)
        predicate = ""
        if self._is_drawn(0.25):
            column = self._random.choice(table.columns)
            predicate = f" WHERE {column.name} " + self._random.choice(
                ["IS NOT NULL", f"{self._random.choice(COMPARISONS)} {self._generate_value(column)}"])
        return f"CREATE {'UNIQUE ' if is_unique else ''}INDEX ON {table.name} ({columns}){predicate}"

    def _pick_comparable(self, column, columns):
        """Returns the name of one of `columns` that is comparable with `column`, or a constant."""
        names = [other.name for other in columns if other.type_name in get_family(column.type_name)]
        return self._random.choice(names or [f"({self._generate_value(column)})::{column.type_name}"])

    def _pick_same_type(self, column, columns):
        return self._random.choice([other.name for other in columns if other.type_name == column.type_name])

    def _generate_order(self, columns):
        return ", ".join(f"{column.name} {self._generate_direction()}" for column in columns)

    def _generate_window_call(self, columns):
        partition = self._random.choice(["", f"PARTITION BY {join_names(self._sample(columns, 2))}"])
        column = self._random.choice(columns)
        aggregate = f"{'sum' if column.type_name in EXACT_TYPES else 'count'}({column.name})"
        function = self._random.choice(["rank()", "dense_rank()", aggregate, aggregate])
        return self._random.choice([
            f"{function} OVER ({partition} ORDER BY {self._generate_order(self._sample(columns, 2))})",
            f"{function} OVER ({partition})"])

    def _generate_derived_table(self, table, outer_columns):
        """Returns a subquery with the columns of `table`."""
        names = join_names(table.columns)
        source = f"FROM {table.name} WHERE {self._generate_condition(table.columns, 0)}"
        prefix = ""
        if outer_columns and self._is_drawn(0.4):
            prefix = "LATERAL "
            source += f" AND {self._generate_join_condition(outer_columns, table.columns)}"
        order = self._generate_order(table.columns)
        first_name = table.columns[0].name
        numbered = f"SELECT *, row_number() OVER (PARTITION BY {first_name} ORDER BY {order}) AS n {source}"
        return prefix + "(" + self._random.choice([
            f"SELECT * {source}", f"SELECT * {source}", f"SELECT DISTINCT * {source}",
            f"SELECT * {source} ORDER BY {order} LIMIT 3", f"SELECT {names} {source} GROUP BY {names}",
            f"SELECT DISTINCT ON ({first_name}) * {source} ORDER BY {order}",
            f"SELECT * {source} UNION ALL SELECT * FROM {table.name}",
            f"SELECT {names} FROM ({numbered}) numbered WHERE n <= 2"]) + ")"

    def _generate_condition(self, columns, depth):
        if depth > 0 and self._is_drawn(0.5):
            left, right = (self._generate_condition(columns, depth - 1) for _ in range(2))
            return f"{self._expand('<||||NOT >')}({left} {self._expand('<AND|AND|OR>')} {right})"
        column = self._random.choice(columns)
        comparison = self._random.choice(COMPARISONS)
        first, second = (self._generate_typed_value(column) for _ in range(2))
        if depth > 0 and self._is_drawn(0.25):
            return self._generate_subquery_condition(column, columns)
        other = self._random.choice(columns)
        if column.type_name in TEXT_TYPES and self._is_drawn(0.2):
            return f"{column.name} LIKE '{self._expand('<a%|a|ab%|%b|a_|b %|%>')}'"
        return self._random.choice([
            f"({column.name}, {other.name}) {comparison} ({first}, {self._generate_typed_value(other)})",
            f"{column.name} {comparison} {first}", f"{column.name} {comparison} {first}",
            f"{first} {comparison} {column.name}", f"{column.name} BETWEEN {first} AND {second}",
            f"{column.name} {self._expand('<IN|IN|NOT IN>')} ({first}, {second})",
            f"{column.name} = ANY (ARRAY[{self._generate_value(column)}, {self._generate_value(column, 0.2)}]"
            f"::{column.type_name}[])",
            f"{column.name} {self._expand('<IS NULL|IS NOT NULL>')}",
            f"{column.name} {comparison} {self._pick_comparable(column, columns)}",
            f"{column.name} IS NOT DISTINCT FROM {first}"])

    def _generate_subquery_condition(self, column, outer_columns):
        table, alias = self._random.choice(self.tables), self._make_name("s")
        columns = qualify_columns(alias, table.columns)
        source = f"FROM {table.name} {alias} WHERE {self._generate_condition(columns, 0)}"
        if self._is_drawn(0.5):
            source += f" AND {self._generate_join_condition(outer_columns, columns)}"
        item = self._pick_comparable(column, columns)
        return self._random.choice([
            f"{self._expand('<|NOT >')}EXISTS (SELECT 1 {source})",
            f"{column.name} {self._expand('<IN|NOT IN|= ALL>')} (SELECT {item} {source})",
            f"{column.name} >= (SELECT {item} {source} ORDER BY 1 LIMIT 1)",
            f"(SELECT count(*) {source}) > 1"])

    def _generate_join_condition(self, left_columns, right_columns):
        column = self._random.choice(right_columns)
        return f"{column.name} {self._expand('<=|=|=|!=>')} {self._pick_comparable(column, left_columns)}"

    def _generate_source(self):
        source, columns = "", []
        for _ in range(self._random.choice([1, 1, 1, 2, 2, 3])):
            table, alias = self._random.choice(self.tables), self._make_name("a")
            item = table.name
            if self._is_drawn(0.25):
                item = self._generate_derived_table(table, columns)
            join = self._expand("<INNER|LEFT> JOIN" if "LATERAL" in item else "<|INNER|LEFT|RIGHT> JOIN")
            joined_columns = qualify_columns(alias, table.columns)
            if not source:
                source = f"{item} {alias}"
            else:
                source += (f" {join} {item} {alias} ON "
                           + self._generate_join_condition(columns, joined_columns))
                if self._is_drawn(0.3):
                    source += f" AND {self._generate_condition(columns + joined_columns, 0)}"
            columns += joined_columns
        return source, columns

    def _generate_aggregation(self, source, columns):
        items = ["count(*)"]
        for column in self._sample(columns, 3):
            names = ["count"]
            if column.type_name in EXACT_TYPES:
                names += ["sum", "avg"]
            if column.type_name not in ("boolean", "uuid", "bytea"):
                names += ["min", "max"]
            items.append(f"{self._random.choice(names)}({self._expand('<||DISTINCT >')}{column.name})")
            if self._is_drawn(0.15):
                items[-1] += f" FILTER (WHERE {self._generate_condition(columns, 0)})"
        if self._is_drawn(0.3):
            return f"SELECT {', '.join(self._sample(items, 3))} FROM {source}"
        keys = join_names(self._sample(columns, 2))
        return (f"SELECT {keys}, {', '.join(items)} FROM {source} GROUP BY {keys}"
                + self._expand("<|| HAVING count(*) != 1>"))

    def _generate_insert(self, table):
        columns = table.columns if self._is_drawn(0.8) else self._sample(table.columns, 5)
        rows = ", ".join(
            "(" + ", ".join("DEFAULT" if self._is_drawn(0.03) else self._generate_value(column, 0.1)
                            for column in columns) + ")"
            for _ in range(self._random.choice([1, 1, 1, 2, 4])))
        return f"INSERT INTO {table.name} ({join_names(columns)}) VALUES {rows}"

    def _generate_upsert(self, table):
        if not table.keys or self._is_drawn(0.4):
            return f"{self._generate_insert(table)} ON CONFLICT DO NOTHING"
        column = self._random.choice(table.columns)
        value = f"excluded.{column.name}"
        if column.type_name in EXACT_TYPES and self._is_drawn(0.5):
            value += f" + {table.name}.{column.name}"
        condition = self._generate_condition(qualify_columns(table.name, table.columns), 0)
        return (f"{self._generate_insert(table)} ON CONFLICT ({join_names(self._random.choice(table.keys))}) "
                f"DO UPDATE SET {column.name} = {value}" + (f" WHERE {condition}"
                                                            if self._is_drawn(0.3) else ""))

    def _generate_insert_select(self, table):
        items = ", ".join(f"({self._generate_value(column)})::{column.type_name}"
                          if self._is_drawn(0.4) else column.name
                          for column in table.columns)
        positions = ", ".join(str(index + 1) for index in range(len(table.columns)))
        return (f"INSERT INTO {table.name} SELECT {items} FROM {table.name} ORDER BY {positions} LIMIT 3 "
                "ON CONFLICT DO NOTHING")

    def _generate_row_filter(self, table):
        if table.keys and self._is_drawn(0.5):
            return " AND ".join(f"{column.name} = {self._generate_value(column)}" for column in table.keys[0])
        return self._generate_condition(table.columns, 1)

    def _generate_assignments(self, table):
        """An increment of a unique column would succeed or fail with the order of the rows."""
        assignments = []
        for column in self._sample(table.columns, 2):
            value = self._generate_value(column, 0.1)
            can_be_unique = table.name in self._has_other_unique_columns or column in sum(table.keys, [])
            if column.type_name in EXACT_TYPES and not can_be_unique and self._is_drawn(0.6):
                value = f"{table.name}.{column.name} " + self._expand("<+|-> <1|2>")
            assignments.append(f"{column.name} = {value}")
        return ", ".join(assignments)

    def _generate_delete_using(self, table):
        return f"DELETE FROM {table.name} USING {self._generate_other_source(table)}"

    def _generate_other_source(self, table):
        other = self._random.choice(self.tables)
        columns = qualify_columns("other", other.columns)
        join_condition = self._generate_join_condition(qualify_columns(table.name, table.columns), columns)
        return f"{other.name} other WHERE {join_condition} AND {self._generate_condition(columns, 0)}"

    def _generate_update(self, table):
        return (f"UPDATE {table.name} SET {self._generate_assignments(table)} "
                f"WHERE {self._generate_row_filter(table)}")

    def _generate_update_from(self, table):
        return (f"UPDATE {table.name} SET {self._generate_assignments(table)} "
                f"FROM {self._generate_other_source(table)}")

    def _generate_delete(self, table):
        return f"DELETE FROM {table.name} WHERE {self._generate_row_filter(table)}"
