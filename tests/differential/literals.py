"""Text of values of each type: boundary cases, the spellings that users type, and random ones."""

import json
import uuid

TEXTS = ["", " ", "a", "A", "ab", "abc ", " abc", "a,b,,c", "Hello World", "a%b_c", "it's", 'say "x"', "a\\b",
         "é", "žluťoučký", "日本語", "😀x", "12", "null", "select", "xxabxx", "a\tb\nc"]
DATES = ["2024-02-29", "2023-02-28", "2000-01-01", "1999-12-31", "1970-01-01", "2021-01-03", "2024-12-30",
         "0001-01-01", "0044-03-15 BC", "9999-12-31", "2024-01-31", "20240315", "2024/3/5", "3/15/2024",
         "March 15, 2024", "15 Mar 2024", "15-Mar-24", "2024-Mar-15", "infinity", "-infinity", "epoch"]
TIMESTAMPS = DATES + [
    "2024-03-10 02:30:00", "2024-11-03 01:30:00", "2024-03-31 02:30", "2024-06-01T12:34:56.789Z",
    "2024-06-01 12:34:56+05:30", "2024-06-01 12:34:56.1234567 -0800", "2024-06-01 1:02 PM",
    "2024-06-01 24:00:00", "2016-12-31 23:59:60", "2024-06-01 12:00 Europe/Berlin", "2024-01-15 12:00 EST",
    "20240601T123456", "Sat Jun 1 12:34:56 2024 UTC", "1900-01-01 00:00:00.000001"]
JSON_TEXTS = ['null', 'true', '0', '-1.50', '1e3', '"a"', '"\\u00e9\\n"', '[]', '{}', '[1, "a", null]',
              ' {"b":1, "a":{"b":[1,2]}, "b":2} ', '{"ab": 1, "c": null}', '12345678901234567890.123']
NETWORKS = ["0.0.0.0/0", "10.0.0.0/8", "10.1/16", "10.128.0.0/9", "127.0.0.1", "::1", "2001:db8::/32"]

SAMPLES = {
    "bool": ["t", "f", "TRUE", " no ", "on", "0"],
    "int2": ["0", "1", "-1", "32767", "-32768", " +7 "],
    "int4": ["0", "1", "2", "3", "-1", "-2", "10", "2147483647", "-2147483648"],
    "int8": ["0", "1", "-1", "2147483648", "9223372036854775807", "-9223372036854775808"],
    "numeric": ["0", "0.00", "1", "-1", "0.5", "2.5", "-2.5", "1.005", "9999", "10000", ".001", "1e-20",
                "1e20", "9223372036854775807", "-9223372036854775808", "9223372036854775808.5", "NaN",
                "Infinity", "-inf"],
    "float4": ["0", "-0", "0.1", "1.5", "1e6", "123456.7", "3.4e38", "1e-38", "NaN", "Infinity"],
    "float8": ["0", "-0", "0.1", "0.5", "2.5", "-3.5", "1e15", "1e-5", "1e23", "1e308", "5e-324", "NaN",
               "-Infinity"],
    "text": TEXTS,
    "varchar": TEXTS,
    "bpchar": TEXTS,
    "bytea": ["", "\\x00ff", "\\xDEAD beef", "abc", "a\\\\b\\001"],
    "uuid": ["{A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11}", "a0eebc999c0b4ef8bb6d6bb9bd380a11"],
    "inet": NETWORKS + ["10.1.2.3", "10.1.2.3/8", "10.1.2.3/15", "::ffff:1.2.3.4", "2001:DB8::1/64"],
    "cidr": NETWORKS,
    "time": ["00:00", "24:00:00", "23:59:60", "1:02 PM", "040506", "12:00:00.1234567+02", "2024-06-01 12:34"],
    "date": DATES,
    "timestamp": TIMESTAMPS,
    "timestamptz": TIMESTAMPS,
    "interval": ["0", "1 day", "-1 day", "1 month", "30 days", "24 hours", "1 year 2 mons 3 days 04:05:06.7",
                 "1.5 years", "0.33 mon", "2.5 weeks", "-1 mon +2 days -03:00", "1-2", "3 4:05:06", "90 min",
                 "@ 1 hour 30 secs ago", "P1Y2M3DT4H5M6.5S", "PT36H", "P2W", "1 ms 1 us", "1h30m", "10:20"],
    "json": JSON_TEXTS,
    "jsonb": JSON_TEXTS,
    "int4[]": ["{}", "{1}", "{1,2,3}", "{ 3 , NULL,1 }", '{"2"}'],
    "text[]": ["{}", "{a}", "{a,b}", "{b,0}", '{"a b","",NULL,"null"}', '{a\\,b,"\\""}', "{-1}"],
}


def generate_decimal(random, maximum_digit_count):
    digits = "".join(random.choices("0123456789", k=random.randint(1, maximum_digit_count)))
    point_index = random.randint(0, len(digits))
    return f"{random.choice(['', '', '-'])}{digits[:point_index]}.{digits[point_index:]}"


def generate_integer(random, bit_count):
    magnitude = 2 ** random.randint(1, bit_count - 1)
    return str(random.randrange(-magnitude, magnitude))


def generate_date(random):
    return f"{random.randint(1890, 2110)}-{random.randint(1, 12):02}-{random.randint(1, 28):02}"


def generate_clock_time(random):
    fraction = random.choice(["", ".5", f".{random.randrange(10 ** 6):06}"])
    return f"{random.randrange(24):02}:{random.randrange(60):02}:{random.randrange(60):02}{fraction}"


def generate_json(random, depth=2):
    kind = random.randrange(4 if depth > 0 else 2)
    if kind < 2:
        return random.choice([None, True, False, 0, 1, 1.0, -2.5, "a", "b", "é\"\n"])
    members = [generate_json(random, depth - 1) for _ in range(random.randint(0, 3))]
    return members if kind == 2 else dict(zip(random.sample(["a", "b", "ab", "0"], 3), members))


GENERATORS = {
    "int2": lambda random: generate_integer(random, 16),
    "int4": lambda random: generate_integer(random, 32),
    "int8": lambda random: generate_integer(random, 64),
    "numeric": lambda random: generate_decimal(random, random.choice([4, 10, 19, 45])),
    "float4": lambda random: generate_decimal(random, 6),
    "float8": lambda random: generate_decimal(random, 15),
    "bytea": lambda random: "\\x" + random.randbytes(random.choice([1, 2, 5, 57, 70])).hex(),
    "uuid": lambda random: str(uuid.UUID(int=random.getrandbits(128))),
    "time": generate_clock_time,
    "date": generate_date,
    "timestamp": lambda random: f"{generate_date(random)} {generate_clock_time(random)}",
    "timestamptz": lambda random: f"{generate_date(random)} {generate_clock_time(random)}+02",
    "interval": lambda random: (f"{random.randint(-30, 30)} mons {random.randint(-70, 70)} days "
                                f"{random.choice('+-')}{generate_clock_time(random)}"),
    "json": lambda random: json.dumps(generate_json(random)),
    "jsonb": lambda random: json.dumps(generate_json(random)),
}


def generate_text(random, type_name):
    """Returns valid input of the type."""
    if type_name in GENERATORS and random.random() < 0.6:
        return GENERATORS[type_name](random)
    return random.choice(SAMPLES[type_name])


def quote_literal(text):
    return "'" + text.replace("'", "''") + "'"


def generate_literal(random, type_name):
    """Returns a constant of the type, sometimes NULL."""
    text = "NULL" if random.random() < 0.04 else quote_literal(generate_text(random, type_name))
    return f"{text}::{type_name}"
