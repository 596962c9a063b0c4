"""Generates statements with bare literals in every clause, and their variants with other literals."""

import re

from differential.expressions import expand_template
from differential.literals import SAMPLES, quote_literal

SCHEMA = """
    CREATE TABLE cards (id int PRIMARY KEY, rank smallint, balance numeric(12, 2), rate float4,
        code varchar(3), currency char(3), note text, valid_from date, valid_until timestamptz(0),
        term interval day, is_active bool, details jsonb, tags text[]);
    CREATE INDEX ON cards (rank, balance) WHERE note = 'a';
    CREATE INDEX ON cards (left(code, 1));
    CREATE INDEX ON cards (currency, valid_from);
    CREATE UNIQUE INDEX ON cards (rank) WHERE id > 2;
    INSERT INTO cards VALUES
        (1, 2, 1.5, 0.1, '007', 'a', 'a', '2024-01-01', '2024-01-31 09:00', '1', true, '{"a": 1}', '{a,b}'),
        (2, 2, 0, 1.5, '7', 'ab', 'a ', '2024-01-31', '2024-01-31 18:00', '2', false, '[1, "a"]', '{}'),
        (3, 1, -1, 2, NULL, 'abc', 'it''s', '2024-02-01', '2024-03-10 03:00', '30', true, '"a"', '{1}'),
        (7, 0, 1.5, NULL, 'ab', NULL, 'a', NULL, NULL, NULL, NULL, NULL, NULL)"""

LITERALS = {
    "SMALL": ["0", "1", "1", "2", "2", "3", "7"],
    "WIDE": ["-1", "- 1", "007", "32767", "32768", "2147483647", "2147483648", "-2147483648", "-2147483649",
             "9223372036854775807", "-9223372036854775808", "9223372036854775809"],
    "DECIMAL": ["0.1", "1.0", "1.00", "1.5", "2.", ".5", "-1.5", "-0.0", "1.005", "1e1"],
    "TEXT": ["''", "'a'", "'a '", "'ab'", "'abc  '", "'abcd'", "'a%'", "'it''s'", "'1'", "'007'", "'a\\'"],
    "TIME": ["'2024-01-31'", "'2024-01-31 09:00'", "'2024-01-31 09:00:00.4'", "'2024-01-31 23:00-08'",
             "'1/2/2024'", "'infinity'"],
    "TERM": ["'1'", "'2'", "'1 day'", "'36 hours'", "'1 mon'", "'1.5'"],
    "DOCUMENT": ["'{}'", "'1'", "'{\"a\": 1}'", "'\"a\"'", "'[1]'"],
    "LIST": ["'{}'", "'{1}'", "'{1,2}'", "'{0,NULL}'"],
    "FLAG": ["'t'", "'no'", "'1'"],
}
CHOICES = LITERALS | {
    "NUMBER": ["<SMALL>", "<SMALL>", "<SMALL>", "<WIDE>", "<DECIMAL>", "<DECIMAL>", "'<SMALL>'"],
    "ANY": ["<NUMBER>", "<NUMBER>", "<TEXT>", "<TIME>"],
    "COMPARE": ["=", "=", "<>", "<", ">=", "IS DISTINCT FROM"],
    "AMOUNT": ["id", "rank", "balance", "rate"],
    "LABEL": ["code", "currency", "note"],
    "DATE": ["valid_from", "valid_until"],
    "VALUE": [
        "<ANY>", "<AMOUNT> <+|-|*> <NUMBER>", "id % <2|3>", "<NUMBER> - <AMOUNT>", "- <NUMBER>",
        "<NUMBER>::<text|int|numeric(3, 1)|float4>", "<NUMBER> ^ <SMALL>", "left(<LABEL>, <SMALL>)",
        "<coalesce|nullif|greatest>(<AMOUNT>, <NUMBER>)", "<coalesce|nullif|least>(<LABEL>, <TEXT>)",
        "<coalesce|nullif|least>(<TEXT>, <LABEL>)", "<coalesce|nullif>(<TIME>, <DATE>)",
        "nullif(<NUMBER>, <AMOUNT>)", "<LABEL> || <ANY>", "<TEXT>::<varchar(2)|char(2)|char|name|bytea>",
        "<TERM>::interval <day|hour|second(0)>", "<TIME>::<date|timestamp(0)|timestamptz>",
        "valid_until + <TERM>", "valid_from - <SMALL>", "<date|timestamp|timestamp(0)> <TIME>",
        "CASE WHEN <CONDITION> THEN <NUMBER> ELSE <NUMBER> END", "CASE <ANY> WHEN <ANY> THEN <TEXT> END",
        "CASE <LABEL> WHEN <TEXT> THEN <TEXT> ELSE <LABEL> END", "pg_typeof(<ANY>)::text",
        "details -> <SMALL>", "details ->> <TEXT>", "details[<ANY>]", "details - <ANY>", "details #> <LIST>",
        "tags[<NUMBER>]", "tags[<SMALL>:<SMALL>]", "tags || <LIST>", "array_append(tags, <TEXT>)",
        "ARRAY[<NUMBER>, <NUMBER>]", "ARRAY[<TEXT>, <LABEL>]", "ARRAY[<TEXT>]::varchar(2)[]",
        "ROW(<ANY>, id)::text", "to_jsonb(ROW(<ANY>))", "jsonb_build_object(<TEXT>, <ANY>)",
        "concat(<ANY>, <ANY>)", "format('%s %L', <ANY>, <ANY>)", "round(<NUMBER>, <SMALL>)",
        "substring(<LABEL> FROM <ANY>)", "(SELECT <ANY>)", "-(<NUMBER>)",
        "(SELECT <ANY> UNION SELECT <ANY> ORDER BY 1 LIMIT 1)",
        "<TEXT> COLLATE \"C\"", "extract('<day|year>' FROM <DATE>)", "(<CONDITION>)"],
    "CONDITION": [
        "<AMOUNT> <COMPARE> <NUMBER>", "id <COMPARE> <NUMBER>", "<LABEL> <COMPARE> <TEXT>",
        "<DATE> <COMPARE> <TIME>", "term <COMPARE> <TERM>", "is_active = <FLAG>", "<FLAG>", "<ANY> IS NULL",
        "<NUMBER> <COMPARE> <NUMBER>", "<TEXT> <COMPARE> <TEXT>", "<AMOUNT> <IN|NOT IN> (<NUMBER>, <NUMBER>)",
        "<LABEL> IN (<TEXT>, <TEXT>)", "<DATE> IN (<TIME>, <TIME>)", "<TEXT> IN (<LABEL>, <LABEL>)",
        "<AMOUNT> IN (<NUMBER>, <AMOUNT>)", "<NUMBER> IN (<AMOUNT>, <NUMBER>, <NUMBER>)",
        "<AMOUNT> BETWEEN <SYMMETRIC|> <NUMBER> AND <NUMBER>", "<TIME> BETWEEN <DATE> AND <DATE>",
        "(<AMOUNT>, <LABEL>) <COMPARE> (<NUMBER>, <TEXT>)",
        "(<TEXT>, <TIME>) <COMPARE> (currency, valid_from)",
        "(id, <LABEL>) IN ((<NUMBER>, <TEXT>), (<NUMBER>, <TEXT>))", "<AMOUNT> = ANY (<LIST>)",
        "<AMOUNT> IN (VALUES (<NUMBER>), (<NUMBER>))", "<TEXT> IN (SELECT <LABEL> FROM cards)",
        "<LABEL> <LIKE|ILIKE> <TEXT> ESCAPE <''|'b'>", "details @> <DOCUMENT>", "tags && <LIST>",
        "note = <TEXT> AND rank = <NUMBER>", "left(code, <SMALL>) = <TEXT>",
        "(<CONDITION> <AND|OR> <CONDITION>)"],
    "KEY": ["id % <2|3>", "left(note, <1|2>)", "balance + <1|1.0|1.00>", "coalesce(code, <'a'|'7'>)"],
    "ASSIGNMENT": [
        "<rank|balance|rate> = <NUMBER>", "<LABEL> = <ANY>", "<LABEL> = <TEXT>", "<DATE> = <TIME>",
        "term = <TERM>", "is_active = <FLAG>", "details = <DOCUMENT>", "tags = <LIST>",
        "balance = cards.balance <+|-> <NUMBER>", "(code, term) = (<TEXT>, <TERM>)"],
    "ROW": ["(<SMALL>, <NUMBER>, <TEXT>, <TIME>, <TERM>)"],
    "STATEMENT": [
        "SELECT <VALUE> FROM cards ORDER BY id",
        "SELECT <VALUE> FROM cards ORDER BY id",
        "SELECT id FROM cards WHERE <CONDITION> ORDER BY id",
        "SELECT id FROM cards WHERE <CONDITION> ORDER BY id FOR UPDATE",
        "SELECT <VALUE>, -id FROM cards ORDER BY <1|2|(1)>, 2 LIMIT <NUMBER> OFFSET <SMALL>",
        "SELECT id FROM cards ORDER BY <KEY>, id OFFSET <NUMBER> ROWS FETCH FIRST <SMALL> ROWS ONLY",
        "SELECT DISTINCT <KEY> FROM cards ORDER BY <KEY>",
        "SELECT DISTINCT ON (id % <2|3>) id % <2|3>, id FROM cards ORDER BY 1, 2",
        "SELECT id % <2|3> AS bucket, count(*) FROM cards"
        " GROUP BY <1|bucket|id % 2|ROLLUP (1)|CUBE (id % 2, id)>"
        " HAVING id % <2|3> <COMPARE> <SMALL> ORDER BY bucket, count(*)",
        "SELECT <KEY>, count(*) FILTER (WHERE <CONDITION>) FROM cards GROUP BY 1 ORDER BY 1",
        "SELECT array_agg(DISTINCT id % <2|3> ORDER BY id % <2|3>), <min|count|sum>(<NUMBER>) FROM cards",
        "SELECT string_agg(<LABEL>, <TEXT> ORDER BY <SMALL>, id) FROM cards",
        "SELECT lag(<AMOUNT>, <SMALL>, <NUMBER>) OVER (PARTITION BY <SMALL> ORDER BY id)"
        " FROM cards ORDER BY id",
        "SELECT sum(id) OVER (ORDER BY id <ROWS|RANGE> <NUMBER> PRECEDING) FROM cards ORDER BY id",
        "SELECT <ANY> <UNION|UNION ALL|EXCEPT> SELECT <id|balance|code|valid_from> FROM cards ORDER BY 1",
        "VALUES (<NUMBER>, <TEXT>), (<NUMBER>, <ANY>)",
        "SELECT id, value FROM cards LEFT JOIN (SELECT <ANY> AS value) s ON <CONDITION> ORDER BY id",
        "WITH RECURSIVE s (n) AS (SELECT <SMALL> UNION SELECT n + <1|2|1.5> FROM s WHERE 7 > n) TABLE s",
        "SELECT * FROM generate_series(<SMALL>, <3|2.5>), unnest(ARRAY[<ANY>]) ORDER BY 1",
        "UPDATE cards SET <ASSIGNMENT> WHERE id = <NUMBER> RETURNING <VALUE>",
        "UPDATE cards SET <ASSIGNMENT> WHERE <CONDITION>",
        "DELETE FROM cards WHERE <CONDITION>",
        "INSERT INTO cards (id, balance, <LABEL>, <DATE>, term) VALUES <ROW>"
        " ON CONFLICT (id) DO UPDATE SET <ASSIGNMENT>",
        "INSERT INTO cards (id, rate, <LABEL>, <DATE>, term) VALUES <ROW>, <ROW> ON CONFLICT DO NOTHING",
        "INSERT INTO cards (id, rank, <LABEL>, term) SELECT 9, <NUMBER>, <TEXT>, <TERM>",
        "INSERT INTO cards (id, rank) VALUES (9, <SMALL>) ON CONFLICT (rank) WHERE id > <SMALL> DO NOTHING",
        "MERGE INTO cards USING (VALUES (<NUMBER>)) s (key) ON id = key WHEN MATCHED AND <CONDITION>"
        " THEN UPDATE SET <ASSIGNMENT> WHEN NOT MATCHED THEN INSERT (id, <LABEL>) VALUES (9, <TEXT>)"],
}

LITERAL = re.compile(r"'(?:[^']|'')*'|(?<![\w.])(?:\d+\.?\d*|\.\d+)(?:e\d+)?")
COLUMN_NUMBER_PREFIX = re.compile(r"BY (ROLLUP )?[\d(), ]*$")
SIMILAR_LITERALS = [*LITERALS.values(),
                    *([quote_literal(text) for text in texts] for texts in SAMPLES.values())]


def generate_statement(random):
    return expand_template(random, "<STATEMENT>", None, CHOICES)


def replace_literals(random, statement):
    """Returns `statement` with about a third of its literals replaced by similar ones."""
    def replace_literal(match):
        candidates = [literals for literals in SIMILAR_LITERALS if match[0] in literals]
        if not candidates or random.random() < 0.65:
            return match[0]
        return random.choice(random.choice(candidates)).lstrip("- ")

    return LITERAL.sub(replace_literal, statement)


def get_literal_type(literal):
    if literal.startswith("'"):
        return "unknown"
    if not literal.isdigit() or int(literal) >= 2 ** 63:
        return "numeric"
    return "int4" if int(literal) < 2 ** 31 else "int8"


def list_value_offsets(statement):
    """Returns the offsets of the literals that are no column numbers."""
    return [match.start() for match in LITERAL.finditer(statement)
            if not COLUMN_NUMBER_PREFIX.search(statement[:match.start()])]


def extract_parameters(statement, offsets):
    """Returns `statement` with parameters in place of the literals at `offsets`, and those literals."""
    literals = []

    def replace_literal(match):
        if match.start() not in offsets:
            return match[0]
        literals.append(match[0])
        return f"${len(literals)}"

    return LITERAL.sub(replace_literal, statement), literals
