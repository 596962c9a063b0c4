"""Generates well-typed constant expressions.

In a template, <type> is an expression of that type, <a|b> is one of the alternatives, and <NAME> is an entry
of CHOICES.
"""

import re

from differential.literals import SAMPLES, generate_literal

CHOICES = {
    "SMALL": ["-3", "-1", "0", "1", "2", "3", "5", "20"],
    "COMPARE": ["=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM"],
    "UNIT": ["microseconds", "milliseconds", "second", "minute", "hour", "day", "week", "month", "quarter",
             "year", "decade", "century", "millennium"],
    "FIELD": ["<UNIT>", "<UNIT>", "dow", "isodow", "doy", "isoyear", "epoch", "timezone", "timezone_hour"],
    "ZONE": ["'UTC'", "'America/New_York'", "'asia/kolkata'", "'CET'", "'UTC+3'", "interval '-2 hours'"],
    "LIKE": ["'%'", "'a%'", "'%b%'", "'_'", "'a_c%'", "'%\\%%'", "'%_é'", "'%a%c_'", "'h%D'"],
    "REGEX": ["'^a'", "'b+'", "'(a|ab)(c)?'", "'[[:upper:]]\\w*'", "'\\d+$'", "'x*'", "'.\\y'", "'('"],
    "TIME_FORMAT": ["'YYYY-MM-DD HH24:MI:SS.US'", "'Day, FMDDth FMMonth YY HH12 am'",
                    "'IYYY-\"W\"IW-ID Q DDD'", "'yyyymmdd\"T\"hh24miss.MS OF'",
                    "'DY dy Mon MON month D WW W BC TZH:TZM'", "''"],
    "NUMBER_FORMAT": ["'FM999,999,990.00'", "'999G999D99'", "'0000'", "'FM9999999.99'", "'S99999.9'",
                      "'$99.00'", "'9999999MI'", "'FM000000'", "'99999.99S'", "'.999'", "'FM990.099'"],
    "LETTERS": ["'Éa ß'", "'ǅİıſ'", "'ΣΑς'", "'é%'", "'é'::name", "('Éé' COLLATE \"C\")", "<text>"],
    "ROW": ["ROW(<SMALL>, <SMALL>)", "(<1|NULL::int>, <RATE>)", "(1, <int8>)", "(1.0, <2|NULL::int>)"],
    "KEY": ["'a'", "'b'", "'ab'", "'0'"],
    "PATH": ["'{}'", "'{a}'", "'{a,b}'", "'{0}'", "'{-1}'", "'{b,0}'", "'{5}'", "'{a,b,1}'"],
    "RATE": ["0.5", "1.05", "2", "3.0", "10", "0.001", "12.345", "0", "-1.5", "0.95", "1000000"],
    "FACTOR": ["0", "0.1", "1.5", "2", "-3", "7", "0.333"],
    "INTEGER": ["<int2>", "<int4>", "<int8>"],
    "NUMBER": ["<INTEGER>", "<numeric>", "<float4>", "<float8>"],
    "STRING": ["<text>", "<varchar>", "<bpchar>"],
    "TIME": ["<date>", "<timestamp>", "<timestamptz>"],
    "FINITE_TIME": ["least(greatest(<TIME>, '0100-01-01 BC'), '9999-01-01')"],
    "ANY": [f"<{type_name}>" for type_name in SAMPLES],
}

COMMON_TEMPLATES = ["coalesce(<T>, <T>)", "CASE WHEN <bool> THEN <T> ELSE <T> END", "<T>::text::T"]
ORDERED_TEMPLATES = ["nullif(<T>, <T>)", "<greatest|least>(<T>, <T>)"]
INTEGER_TEMPLATES = ["<T> <+|-|*|/|%|&|#> <T>", "<-|~|@> <T>", "abs(<T>)", "mod(<T>, <T>)", "<NUMBER>::T",
                     "<T> >> (<SMALL> + 3)"]

TEMPLATES = {
    "bool": [
        "<NUMBER> <COMPARE> <NUMBER>", "<STRING> <COMPARE> <STRING>", "<TIME> <COMPARE> <TIME>",
        "<interval> <COMPARE> <interval>", "<jsonb> <COMPARE> <jsonb>", "<bytea> <COMPARE> <bytea>",
        "<uuid> <COMPARE> <uuid>", "<bytea> LIKE <LIKE>", "<int4[]> <COMPARE> <int4[]>",
        "<bool> <AND|OR|=> <bool>", "NOT <bool>", "<ANY> IS <NULL|NOT NULL>",
        "<bool> IS <TRUE|NOT FALSE|UNKNOWN>", "<int4>::bool", "<int4> BETWEEN <SMALL> AND <SMALL>",
        "<int4> <IN|NOT IN> (<SMALL>, <SMALL>, <1.0|NULL|2>)", "<int4> <=|!=> <ANY|ALL> (<int4[]>)",
        "<STRING> <LIKE|NOT LIKE|ILIKE> <LIKE>", "<text> LIKE <LIKE> ESCAPE <'a'|''|'%'>",
        "<STRING> <~|~*|!~> <REGEX>", "starts_with(<text>, <text>)", "isfinite(<TIME>)",
        "<jsonb> @> <jsonb>", "<jsonb> ? <KEY>", "<jsonb> ?& <text[]>", "<jsonb> ?| <text[]>",
        "<ROW> <COMPARE> <ROW>", "<ROW> <BETWEEN|NOT BETWEEN|BETWEEN SYMMETRIC> <ROW> AND <ROW>",
        "<ROW> <IN|NOT IN> (<ROW>, <ROW>)", "<ROW> IS <NULL|NOT NULL|DISTINCT FROM NULL>",
        "(SELECT <ROW>) IS <NULL|NOT NULL>", "ROW(<1|NULL>) IS NOT DISTINCT FROM NULL",
        "(SELECT (1, <2|2.0>)) <COMPARE> (<0|1>, <2|2.5>)", "(SELECT (1, NULL::int)) <COMPARE> (1, 2)",
        "<LETTERS> <ILIKE|~*> <'é%'|'É.*'|'σασ'>",
        "<int4[]> <=|&&> <int4[]>::int8[]", "<int4[]> @> <int4[]>", "<text[]> && <text[]>"],
    "int2": INTEGER_TEMPLATES,
    "int4": INTEGER_TEMPLATES + [
        "<int2> <+|*> <int4>", "<length|octet_length|bit_length>(<STRING>)", "length(<bytea>)",
        "ascii(<text>)", "strpos(<text>, <text>)", "position(<text> IN <text>)", "<date> - <date>",
        "scale(<numeric>)", "cardinality(<int4[]>)", "array_<length|lower|upper>(<text[]>, <1|2>)",
        "<int4[]>[<SMALL>]", "array_position(<int4[]>, <SMALL>)", "jsonb_array_length(<jsonb>)",
        "<bool>::int4", "<jsonb>::int4", "get_byte(<bytea>, <SMALL>)", "num_nulls(<ANY>, <ANY>)"],
    "int8": INTEGER_TEMPLATES + ["<INTEGER> <+|-|*|/|%> <int8>"],
    "numeric": [
        "<numeric> <+|-|*|/|%> <numeric>", "<numeric> <+|-|*|/> <numeric>", "<INTEGER> <*|/> <numeric>",
        "- <numeric>", "<abs|sign|ceil|floor|round|trunc|trim_scale|sqrt>(<numeric>)",
        "<round|trunc>(<numeric>, <SMALL>)", "div(<numeric>, <numeric>)", "<NUMBER>::numeric",
        "<numeric>::numeric(<5,2|18,2|38,10|3|4,-2|2,4>)", "power((<RATE>)::numeric, <SMALL>)",
        "power((<RATE>)::numeric, <0.5|-0.25|1.5>)", "<ln|log>((<RATE>)::numeric)",
        "exp((<FACTOR>)::numeric)", "log((<RATE>)::numeric, <RATE>)", "extract(<FIELD> FROM <TIME>)",
        "extract(<FIELD> FROM <interval>)"],
    "float4": ["<float4> <+|-|*|/> <float4>", "<NUMBER>::float4"],
    "float8": ["<float8> <+|-|*|/> <NUMBER>", "<float4> * <NUMBER>::float8", "<NUMBER>::float8",
               "<abs|sign|ceil|floor|round|trunc|sqrt|cbrt|ln|log|exp>(<float8>)", "<float8> ^ (<FACTOR>)",
               "date_part('<FIELD>', <TIME>)", "date_part('<second|milliseconds|epoch>', <interval>)"],
    "text": [
        "<STRING> || <STRING>", "<text> || <NUMBER>", "<TIME> || <text>", "<ANY>::text",
        "<lower|upper|initcap|reverse|md5|quote_ident|quote_literal|btrim|ltrim|rtrim>(<STRING>)",
        "<lower|upper|initcap>(<LETTERS> || <LETTERS>)", "hashtext(<text>)::text",
        "trim(<BOTH|LEADING|TRAILING> <text> FROM <text>)",
        "<left|right|substr|repeat|lpad>(<text>, <SMALL>)", "substring(<text> FROM <SMALL> FOR <SMALL>)",
        "<lpad|rpad>(<text>, <SMALL>, <text>)", "overlay(<text> PLACING <text> FROM <SMALL>)",
        "<replace|translate>(<text>, <text>, <text>)", "split_part(<text>, <','|'b'|''>, <SMALL>)",
        "concat(<ANY>, <ANY>)", "concat_ws(<text>, <ANY>, <ANY>)",
        "format(<'%s-%L'|'%2$I %1$5s %%'|'%-4s%s%s'>, <ANY>, <text>)", "quote_nullable(<ANY>)",
        "substring(<text> FROM <REGEX>)", "regexp_replace(<text>, <REGEX>, '[\\&\\1]', <''|'g'|'gi'>)",
        "encode(<bytea>, <'hex'|'base64'|'escape'>)", "to_hex(<int4>)", "to_hex(<int8>)",
        "chr(<0|65|233|9731>)", "array_to_string(<text[]>, <text>)",
        "array_to_string(<int4[]>, ',', <text>)", "pg_typeof(<ANY>)::text", "<jsonb> ->> <KEY>",
        "<json> ->> <KEY>", "<jsonb> ->> <SMALL>", "<json> #>> <PATH>", "<jsonb> #>> <PATH>",
        "jsonb_typeof(<jsonb>)", "json_typeof(<json>)", "ROW(<ANY>, <ANY>)::text",
        "to_char(<TIME>, <TIME_FORMAT>)", "to_char(<RATE> * <int2>, <NUMBER_FORMAT>)",
        "to_char(<int4>, <NUMBER_FORMAT>)"],
    "varchar": ["<STRING>::varchar(<1|3|10>)", "<ANY>::varchar"],
    "bpchar": ["<STRING>::char(<1|3|10>)"],
    "bytea": ["<bytea> || <bytea>", "substr(<bytea>, <SMALL>, <SMALL>)", "sha256(<bytea>)",
              "int8send(<INTEGER>)", "textsend(<text>)", "uuid_send(<uuid>)", "numeric_send(<numeric>)",
              "timestamptz_send(<TIME>)", "substring(<bytea> FROM <SMALL>)",
              "decode(encode(<bytea>, 'base64'), 'base64')", "convert_to(<text>, 'UTF8')"],
    "uuid": ["md5(<text>)::uuid"],
    # PostgreSQL overflows when it negates the smallest int8, and moves the address the wrong way.
    "inet": ["<inet> + <int8>", "<inet> - greatest(<int8>, -9223372036854775807)",
             "~ <inet>", "<inet> & <cidr>", "host(<inet>)::inet",
             "CASE WHEN <inet> && <cidr> OR <cidr> >>= <inet> THEN <inet> + masklen(<inet>) END"],
    "cidr": ["<inet>::cidr", "network(<inet>)"],
    "time": ["<time> <+|-> <interval>", "<timestamptz>::time(1)", "(<time> - <time>)::time",
             "(<date> + <time>)::time", "make_time(extract(hour FROM <time>)::int, <SMALL>, <RATE>)"],
    "date": ["<date> <+|-> <int2>", "<TIME>::date", "date(<timestamptz>)",
             "make_date(<2024|2023|-44|0>, <SMALL>, <1|29|31>)"],
    "timestamp": ["<timestamp> <+|-> <interval>", "<date> <+|-> <interval>", "<TIME>::timestamp",
                  "<timestamp>::timestamp(<0|3>)", "date_trunc('<UNIT>', <timestamp>)",
                  "<timestamptz> AT TIME ZONE <ZONE>",
                  "make_timestamp(2024, 2, 29, <SMALL>, <SMALL>, <RATE>)",
                  "date_bin(<'15 min'|'7 days'>, <timestamp>, '2001-01-01')"],
    "timestamptz": ["<timestamptz> <+|-> <interval>", "<interval> + <timestamptz>", "<TIME>::timestamptz",
                    "date_trunc('<UNIT>', <timestamptz>)", "date_trunc('<UNIT>', <date>)",
                    "<timestamp> AT TIME ZONE <ZONE>", "to_timestamp(<int4>)", "to_timestamp(<float4>)"],
    "interval": ["<interval> <+|-> <interval>", "- <interval>", "<interval> <*|/> (<FACTOR>)",
                 "<timestamp> - <TIME>", "age(<FINITE_TIME>, <FINITE_TIME>)",
                 "justify_<hours|days|interval>(<interval>)", "date_trunc('<UNIT>', <interval>)",
                 "<interval>::interval <year|month|day to minute|hour|second(1)>",
                 "interval '<FACTOR>' <year|month|day|hour|minute|second>",
                 "CAST('<FACTOR>' AS interval <year|day|hour|minute to second>)",
                 "make_interval(<SMALL>, <SMALL>, <SMALL>, <SMALL>)"],
    "json": ["<json> -> <KEY>", "<json> -> <SMALL>", "<json> #> <PATH>", "to_json(<ANY>)", "<jsonb>::json",
             "json_build_object(<KEY>, <ANY>, <SMALL>, <ANY>)", "json_build_array(<ANY>, <ANY>)"],
    "jsonb": ["<jsonb> -> <KEY>", "<jsonb> -> <SMALL>", "<jsonb> #> <PATH>", "to_jsonb(<ANY>)",
              "<json>::jsonb", "jsonb_build_object(<KEY>, <ANY>, <KEY>, <ANY>)", "jsonb_build_array(<ANY>)",
              "<jsonb> || <jsonb>", "<jsonb> - <KEY>", "<jsonb> - <SMALL>", "<jsonb> - <text[]>",
              "<jsonb> #- <PATH>", "jsonb_set(<jsonb>, <PATH>, <jsonb>, <true|false>)",
              "<jsonb>[<SMALL>]", "<jsonb>[<KEY>][<0|'1'|'+1'>]",
              "jsonb_strip_nulls(<jsonb>)", "jsonb_extract_path(<jsonb>, <KEY>, <KEY>)"],
    "int4[]": ["ARRAY[<int4>, <int2>]", "<int4[]> || <int4[]>", "<int4[]> || <int4>",
               "array_prepend(<int4>, <int4[]>)", "array_remove(<int4[]>, <SMALL>)", "<text[]>::int4[]"],
    "text[]": ["ARRAY[<text>, <varchar>]", "array_append(<text[]>, <text>)", "<int4[]>::text[]",
               "string_to_array(<text>, <','|''|NULL>)", "regexp_match(<text>, <REGEX>)"],
}

HIDDEN_BRACKETS = str.maketrans("<>", "\1\2")
PLACEHOLDER = re.compile(r"<([\w\[\]]+|[^<>]*\|[^<>]*)>")


def expand_template(random, template, generate_operand, choices=CHOICES):
    """Replaces each <type> with generate_operand(type)."""
    def replace(match):
        name = match.group(1)
        if "|" in name:
            return random.choice(name.split("|"))
        if name in choices:
            return expand_template(random, random.choice(choices[name]), generate_operand, choices)
        return generate_operand(name)

    return PLACEHOLDER.sub(replace, template)


def expand_nested_template(random, template, choices):
    """As expand_template, for alternatives that contain a named choice, and choices that contain < or >."""
    def expand_innermost(match):
        name = match.group(1)
        choice = random.choice(choices[name] if name in choices else name.split("|"))
        return hide_operators(choice) if name in choices else choice

    def hide_operators(text):
        return re.sub(r"(?<![^ ])(<>|[<>]=?)(?![^ ])",
                      lambda match: match.group(1).translate(HIDDEN_BRACKETS), text)

    template, count = hide_operators(template), 1
    while count:
        template, count = PLACEHOLDER.subn(expand_innermost, template)
    return template.translate({hidden: bracket for bracket, hidden in HIDDEN_BRACKETS.items()})


class ExpressionGenerator:
    """Builds expressions from literals and from earlier expressions that have succeeded.

    So only the outermost operation can fail, and the outcome does not depend on the order of evaluation.
    """

    MAXIMUM_OPERAND_LENGTH = 250

    def __init__(self, random):
        self._random = random
        self._operands = {type_name: [] for type_name in TEMPLATES}
        self._weighted_type_names = [name for name, templates in TEMPLATES.items() for _ in templates]

    def generate_expression(self):
        """Returns the name of a type and an expression of it."""
        type_name = self._random.choice(self._weighted_type_names)
        templates = TEMPLATES[type_name]
        if self._random.random() < 0.1:
            templates = COMMON_TEMPLATES + (ORDERED_TEMPLATES if type_name != "json" else [])
        template = self._random.choice(templates)
        template = template.replace("<T>", f"<{type_name}>").replace("::T", f"::{type_name}")
        return type_name, f"({expand_template(self._random, template, self._generate_operand)})"

    def add_operand(self, type_name, expression):
        if len(expression) <= self.MAXIMUM_OPERAND_LENGTH:
            self._operands[type_name].append(expression)

    def _generate_operand(self, type_name):
        if self._operands[type_name] and self._random.random() < 0.3:
            return self._random.choice(self._operands[type_name])
        return f"({generate_literal(self._random, type_name)})"
