"""Routines select overloads and convert values of user-defined types as in PostgreSQL."""

from random import Random

TYPE_DEFINITIONS = [
    "CREATE DOMAIN usd AS numeric",
    "CREATE DOMAIN label AS text",
    "CREATE DOMAIN positive AS int CHECK (VALUE > 0)",
    "CREATE TYPE state AS ENUM ('1', '2')",
    "CREATE TYPE posting AS (amount positive, fee numeric(3, 1))",
    "CREATE TYPE transfer AS (debit posting, amounts positive[])",
    "CREATE DOMAIN small_posting AS posting CHECK ((VALUE).amount < 2)",
]
SCALAR_TYPES = ["int", "bigint", "numeric", "float8", "text", "varchar", "usd", "label", "positive", "state"]
LITERAL_FORMATS = {"positive": "{}", "positive[]": "{{{},{}}}", "posting": "({},{}.25)",
                   "small_posting": "({},{})", "posting[]": '{{"({},)",NULL}}',
                   "small_posting[]": '{{"({},{})"}}', "transfer": '("({},1)",{{{}}})'}


def create_types(servers, schema_name):
    for statement in [f"CREATE SCHEMA {schema_name}", f"SET search_path = {schema_name}", *TYPE_DEFINITIONS]:
        servers.execute(statement)


def test_random_overloads(servers, seed):
    random = Random(seed)
    create_types(servers, f"overloads_{seed}")
    for name, argument_count in [("abs", 1), ("upper", 1), ("round", 2), ("f", 1), ("g", 2), ("h", 2)]:
        for _ in range(3 * argument_count):
            types = ", ".join(random.choices(SCALAR_TYPES, k=argument_count))
            servers.execute(f"CREATE OR REPLACE FUNCTION {name}({types}) RETURNS text LANGUAGE sql "
                            f"AS $$ SELECT '{types}' $$")
        for _ in range(30 * argument_count):
            arguments = random.choices(["'1'", *(f"'1'::{type}" for type in SCALAR_TYPES)], k=argument_count)
            servers.compare(f"SELECT {name}({', '.join(arguments)})")
    servers.assert_no_differences(minimum_success_count=50)


def test_random_conversions_from_text(servers, seed):
    random = Random(seed)
    create_types(servers, f"conversions_{seed}")
    for type_name, literal_format in LITERAL_FORMATS.items():
        for assignment in ["v := t", "r.v := t; v := r.v", "EXECUTE 'SELECT $1' INTO r.v USING t; v := r.v"]:
            servers.execute("CREATE OR REPLACE FUNCTION convert_text(t text) RETURNS text LANGUAGE plpgsql "
                            f"AS $$ DECLARE v {type_name}; r record; "
                            f"BEGIN SELECT v INTO r; {assignment}; RETURN v; END $$")
            for _ in range(6):
                literal = literal_format.format(*random.choices([-1, 1, 1, 2], k=2))
                servers.compare(f"SELECT convert_text('{literal}')")
    servers.assert_no_differences(minimum_success_count=20)
