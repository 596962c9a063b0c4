"""Generates PL/pgSQL functions, SQL functions and triggers, and statements that run them.

No result depends on the order of a scan: a statement that fires a row trigger or calls a volatile function
changes one row, or takes its rows from an ordered list.
"""

KEY_COUNT = 6
TABLE_NAMES = ["t0", "t1", "t2"]
SCHEMA = [
    "CREATE TABLE trace (id serial, line text)",
    "CREATE FUNCTION add_trace(text) RETURNS void LANGUAGE sql AS 'INSERT INTO trace (line) VALUES ($1)'",
    *(f"CREATE TABLE {name} (id int PRIMARY KEY, v int CHECK (v < 90), amount numeric(6, 2), code int UNIQUE)"
      for name in TABLE_NAMES),
    *(f"ALTER TABLE {name} ADD doubled int GENERATED ALWAYS AS (v * 2) STORED" for name in TABLE_NAMES),
    *(f"CREATE INDEX ON {name} (v)" for name in TABLE_NAMES),
    *(f"INSERT INTO {name} SELECT i, i * 3, i / 3.0, i FROM generate_series(0, {KEY_COUNT - 2}) i"
      for name in TABLE_NAMES),
]
STATE_QUERIES = [
    "WITH deleted AS (DELETE FROM trace RETURNING *) SELECT line FROM deleted ORDER BY id",
    *(f"SELECT * FROM {name} {clause}" for name in TABLE_NAMES
      for clause in ("ORDER BY id", "WHERE v > -1000 ORDER BY v, id", "WHERE code > -1000 ORDER BY code")),
]
CONDITIONS = ["OTHERS", "unique_violation", "division_by_zero OR raise_exception",
              "integrity_constraint_violation", "no_data_found OR too_many_rows", "SQLSTATE '22000'"]


class BodyGenerator:
    """Generates the statements of one body, which writes only `written_tables` and calls only `functions`."""

    def __init__(self, random, variables, written_tables, functions):
        self._random = random
        self._variables = variables
        self._written_tables = written_tables
        self._functions = functions
        self._labels = []
        self.return_value = "a"

    def _choose(self, *alternatives):
        return self._random.choice(alternatives)()

    def generate_call(self, is_volatile):
        names = [name for name, volatility in self._functions if is_volatile or volatility == "STABLE"]
        if not names:
            return self.generate_integer(0)
        first, second = self.generate_integer(0), self.generate_integer(0)
        arguments = self._random.choice([first, f"{first}, {second}", f"b => {first}, a => {second}"])
        return f"{self._random.choice(names)}({arguments})"

    def generate_integer(self, depth=2):
        """The result cannot fail, because the servers can evaluate it at different times."""
        if depth == 0:
            return self._random.choice([*self._variables, str(self._random.randrange(9))])
        left, right = self.generate_integer(depth - 1), self.generate_integer(self._random.randrange(depth))
        table = self._random.choice(TABLE_NAMES)
        return self._random.choice([
            left, f"({left} + {right}) % 97", f"({left} - {right}) % 97", f"coalesce({left}, {right})",
            f"CASE WHEN {left} > {right} THEN 1 ELSE {right} END",
            f"(SELECT sum(s.v)::int % 97 FROM {table} s)",
            f"(SELECT s.v FROM {table} s WHERE s.id = {self.generate_key()})"])

    def generate_key(self):
        return f"abs(coalesce({self.generate_integer(0)}, 0)) % {KEY_COUNT}"

    def generate_condition(self):
        operator = self._random.choice(["<", ">=", "<>"])
        return self._random.choice([
            f"({self.generate_integer()}) {operator} ({self.generate_integer(1)})",
            f"({self.generate_integer()}) % 2 = 0", "FOUND", "r IS NULL"])

    def generate_write(self):
        table, key_column = self._random.choice(self._written_tables), self._random.choice(["id", "code"])
        key, other_key, value = self.generate_key(), self.generate_key(), self.generate_integer()
        insert = f"INSERT INTO {table} VALUES ({key}, {value}, {self.generate_integer(0)} / 7.0, {other_key})"
        return self._random.choice([
            insert, f"{insert} ON CONFLICT DO NOTHING",
            f"{insert} ON CONFLICT (id) DO UPDATE SET v = excluded.v",
            f"{insert}, ({self.generate_key()}, 1, 1, NULL) ON CONFLICT DO NOTHING",
            f"UPDATE {table} SET v = v + {self.generate_integer(0)} WHERE id = {key}",
            f"UPDATE {table} SET v = {value}, amount = amount + 1 WHERE code = {key}",
            f"UPDATE {table} SET v = {self.generate_call(is_volatile=True)} WHERE id = {key}",
            f"UPDATE {table} SET {key_column} = {other_key} WHERE id = {key}",
            f"DELETE FROM {table} WHERE id = {key}"])

    def generate_statements(self, depth):
        return "".join(f"{self._generate_statement(depth)};\n" for _ in range(self._random.randint(1, 4)))

    def _generate_statement(self, depth):
        if depth > 0 and self._random.random() < 0.45:
            return self._generate_compound_statement(depth - 1)
        if self._written_tables and self._random.random() < 0.45:
            return self._choose(
                self.generate_write, lambda: f"{self.generate_write()} RETURNING * INTO r",
                lambda: f"SELECT * INTO r FROM {self._written_tables[-1]} WHERE id = {self.generate_key()} "
                        "FOR UPDATE",
                lambda: "PERFORM add_trace(concat_ws(',', a, b, r, FOUND))")
        return self._generate_read_only_statement()

    def _generate_read_only_statement(self):
        variable, table = self._random.choice(self._variables), self._random.choice(TABLE_NAMES)
        key, condition = self.generate_key(), self.generate_condition()
        strict = self._random.choice(["", "", "", "STRICT"])
        return self._random.choice([
            f"{variable} := {self.generate_integer()}",
            f"{variable} := {self.generate_call(is_volatile=True)}",
            f"{variable} := r.amount", f"r.amount := {variable} / 3.0",
            f"{variable} := 60 / {self.generate_integer(0)}",
            f"SELECT * INTO {strict} r FROM {table} WHERE id = {key}", "SELECT b, a INTO a, b",
            f"SELECT v INTO {strict} {variable} FROM {table} WHERE id >= {key} ORDER BY id",
            f"EXECUTE 'SELECT v FROM {table} WHERE code = $1' INTO {strict} {variable} USING {key}",
            f"PERFORM FROM {table} WHERE v > {variable}", f"GET DIAGNOSTICS {variable} = ROW_COUNT",
            f"IF {condition} AND {variable} % 3 = 0 THEN RAISE 'value %', {variable}; END IF",
            f"IF {condition} THEN RETURN {self.return_value}; END IF",
            *(f"{keyword} {label} WHEN {condition}"
              for label in self._labels for keyword in ("EXIT", "CONTINUE"))])

    def _generate_compound_statement(self, depth):
        def generate_body():
            return self.generate_statements(depth)

        return self._choose(
            lambda: f"IF {self.generate_condition()} THEN {generate_body()} "
                    f"ELSIF {self.generate_condition()} THEN {generate_body()} END IF",
            lambda: f"CASE {self.generate_key()} WHEN 0, 1, 2 THEN {generate_body()} "
                    f"ELSE {generate_body()} END CASE",
            lambda: f"DECLARE b int := {self.generate_integer()}; BEGIN {generate_body()} END",
            lambda: self.generate_exception_block(depth, self._random.choice(CONDITIONS)),
            lambda: self._generate_loop(depth))

    def generate_exception_block(self, depth, condition):
        return (f"BEGIN {self.generate_statements(depth)} EXCEPTION WHEN {condition} THEN "
                f"a := ascii(right(SQLSTATE, 1)); {self.generate_statements(0)} END")

    def _generate_loop(self, depth):
        label = f"loop{len(self._labels)}"
        query = f"SELECT * FROM {self._random.choice(TABLE_NAMES)} WHERE id + 0 >= {{}} ORDER BY id LIMIT 3"
        header = self._random.choice([
            f"FOR a IN REVERSE {self.generate_key()}..1 BY 2",
            f"FOREACH b IN ARRAY ARRAY[a, {self.generate_integer()}]",
            f"FOR r IN {query.format(self.generate_key())}",
            f"FOR r IN EXECUTE '{query.format('$1')}' USING b"])
        self._labels.append(label)
        body = self.generate_statements(depth)
        self._labels.pop()
        return f"<<{label}>> {header} LOOP {body} END LOOP"


class RoutineGenerator:
    """The routines of a table write only earlier tables, so every call ends."""

    def __init__(self, random):
        self._random = random
        self._functions = []

    def generate_definitions(self):
        action = self._random.choice(["CASCADE", "SET NULL", "NO ACTION"])
        yield f"ALTER TABLE t0 ADD FOREIGN KEY (code) REFERENCES t1 ON DELETE {action} ON UPDATE {action}"
        for index, table in enumerate(TABLE_NAMES):
            for number in range(self._random.randint(1, 4)):
                yield from self._generate_trigger(f"{table}_trigger{number}", table, TABLE_NAMES[:index])
            yield self._generate_function([])
            yield self._generate_function(TABLE_NAMES[:index + 1])

    def generate_statement(self):
        body = BodyGenerator(self._random, [], TABLE_NAMES, self._functions)
        name, _ = self._random.choice(self._functions)
        return self._random.choice([
            f"{body.generate_write()} RETURNING *", body.generate_write(),
            f"SELECT {body.generate_call(is_volatile=True)}",
            f"SELECT {name}(i), (SELECT sum(v) + i FROM t0) FROM generate_series(1, 3) i",
            f"SELECT f FROM generate_series(3, 4) i, {name}(i) f"])

    def _generate_function(self, written_tables):
        name, volatility = f"function{len(self._functions)}", "VOLATILE" if written_tables else "STABLE"
        functions = [function for function in self._functions if written_tables or function[1] == "STABLE"]
        self._functions.append((name, volatility))
        header = f"CREATE FUNCTION {name}(a int, b int DEFAULT 2) RETURNS int {volatility}"
        if written_tables and self._random.random() < 0.25:
            body = BodyGenerator(self._random, ["a", "$2"], written_tables, functions)
            return f"{header} LANGUAGE sql AS $$ {body.generate_write()}; SELECT {body.generate_integer()} $$"
        body = BodyGenerator(self._random, ["a", "b", "r.v", "r.id"], written_tables, functions)
        return (f"{header} {self._random.choice(['', 'STRICT'])} LANGUAGE plpgsql AS $$ DECLARE r t0; BEGIN "
                f"{body.generate_exception_block(2, 'OTHERS')}; {body.generate_statements(0)} "
                f"RETURN {body.generate_integer()}; END $$")

    def _generate_trigger(self, name, table, written_tables):
        body = BodyGenerator(self._random, ["a", "b", "r.v", "NEW.v"], written_tables, list(self._functions))
        body.return_value = self._random.choice(["NEW", "OLD", "NULL"])
        yield (f"CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql AS $$ "
               "DECLARE a int := OLD.v; b int := NEW.id; r t0; BEGIN "
               "PERFORM add_trace(concat_ws(' ', TG_NAME, TG_OP, OLD, NEW)); "
               f"{body.generate_exception_block(1, self._random.choice(['OTHERS', *CONDITIONS]))}; "
               "RETURN coalesce(NEW, OLD); END $$")
        update_event = self._random.choice(["UPDATE", "UPDATE OF v", "UPDATE OF doubled"])
        events = self._random.sample(["INSERT", "DELETE", update_event], self._random.randint(1, 3))
        row = "OLD" if "INSERT" not in events else "NEW" if "DELETE" not in events else None
        condition = f"WHEN ({row}.v % 3 <> 1)" if row and self._random.random() < 0.4 else ""
        target = f"{' OR '.join(events)} ON {table}"
        timing = self._random.choice(["BEFORE", "AFTER"])
        # A name in upper case precedes those of PostgreSQL's foreign key triggers.
        trigger_name = self._random.choice([name, f'"A_{name}"'])
        yield "CREATE {} EXECUTE FUNCTION {}()".format(self._random.choice([
            f"TRIGGER {trigger_name} {timing} {target}",
            *[f"TRIGGER {trigger_name} {timing} {target} FOR EACH ROW {condition}"] * 3,
            f"CONSTRAINT TRIGGER {trigger_name} AFTER {target} INITIALLY DEFERRED FOR EACH ROW {condition}"]),
            name)
