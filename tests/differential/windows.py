"""Generates calls of window functions over every kind of frame. No result depends on the order of peers."""

TABLE = """
CREATE TABLE samples (id int PRIMARY KEY, part int, small smallint, large bigint, amount numeric(12, 2),
                      mixed numeric, ratio float8, day date, moment timestamptz, duration interval,
                      memo text);
INSERT INTO samples
SELECT n, nullif(h % 4 * (h % 3), 6), nullif(h % 11, 3),
       CASE h % 13 WHEN 0 THEN 9223372036854775807 WHEN 1 THEN -9223372036854775807 ELSE h % 50 END,
       nullif(h % 97, 5) / 4.0, CASE WHEN h % 61 = 0 THEN 'NaN' ELSE round(h % 89 / 7.0, h % 3) END,
       CASE h % 53 WHEN 0 THEN 'NaN' WHEN 1 THEN '-Infinity' ELSE h % 17 / 4.0::float8 END,
       date '2024-01-25' + nullif(h % 19, 2), timestamptz '2024-03-01' + h % 41 * interval '7 hours',
       h % 23 * interval '5 hours', nullif(repeat(chr(97 + h % 7), 1 + h % 40), 'b')
FROM generate_series(1, {row_count}) n, abs(hashtext('{seed} ' || n) / 2) h
"""
RANGE_OFFSETS = {
    "small": ["0", "1", "3", "40000"],
    "large": ["2", "9223372036854775807"],
    "amount": ["0.25", "3"],
    "mixed": ["0.5", "2"],
    "ratio": ["0.25", "1"],
    "day": ["'2 days'", "interval '1 month'"],
    "moment": ["'7 hours'", "interval '1 day'"],
    "duration": ["'10 hours'"],
}
COUNT_OFFSETS = ["0", "1", "2", "5", "300", "(SELECT 3)"]
COLUMNS = [*RANGE_OFFSETS, "memo"]
AGGREGATES = ["count(*)", "count(small)", "sum(small)", "sum(large)", "avg(small)", "sum(amount)",
              "avg(amount)", "sum(mixed)", "sum(ratio)", "sum(duration)", "min(memo)", "max(day)"]
EXCLUSIONS = ["", "", "", "", "EXCLUDE CURRENT ROW", "EXCLUDE GROUP", "EXCLUDE TIES", "EXCLUDE NO OTHERS"]


def generate_frame(random, unit, offsets):
    bounds = ["UNBOUNDED PRECEDING", "{} PRECEDING", "CURRENT ROW", "{} FOLLOWING", "UNBOUNDED FOLLOWING"]
    start_index = random.randrange(4)
    start = bounds[start_index].format(random.choice(offsets))
    end = random.choice(bounds[max(1, start_index):]).format(random.choice(offsets))
    return f"{unit} BETWEEN {start} AND {end} {random.choice(EXCLUSIONS)}"


def generate_call(random):
    key = random.choice(list(RANGE_OFFSETS))
    unit = random.choice(["ROWS", "RANGE", "GROUPS"])
    order = f"{key} {random.choice(['', 'DESC'])} {random.choice(['', 'NULLS FIRST', 'NULLS LAST'])}"
    filter_clause = random.choice(["", "", "FILTER (WHERE id % 3 > 0)"])
    calls = [f"{aggregate} {filter_clause}" for aggregate in random.sample(AGGREGATES, 7)]
    calls += ["rank()", "dense_rank()", "percent_rank()", "cume_dist()"]
    value = "round(mixed, 3)" if key == "mixed" else key
    if unit == "ROWS":
        order += ", id"
        value = random.choice([*COLUMNS, "memo || id", "ARRAY[small, id]"])
        distance = random.choice(["0", "2", "-1", "400", "NULL", "small - 5", "id * 7 % 900"])
        calls += [f"ntile({random.choice(['1', '3', '1000', 'NULL', 'small + 1'])})", f"lag({value})",
                  f"lead({value}, {distance})", f"lag({value}, {distance}, {value})", "lead(small, 1, 0.5)"]
    calls += [f"first_value({value})", f"last_value({value})",
              f"nth_value({value}, {random.choice(['1', '3', 'small + 1'])})"]
    frame = generate_frame(random, unit, RANGE_OFFSETS[key] if unit == "RANGE" else COUNT_OFFSETS)
    partition = random.choice(["", "PARTITION BY part", "by_part"])
    return f"{random.choice(calls)} OVER ({partition} ORDER BY {order} {random.choice([frame] * 5 + [''])})"


def generate_query(random):
    calls = ", ".join(generate_call(random) for _ in range(random.randint(1, 2)))
    return f"SELECT id, memo, {calls} FROM samples WINDOW by_part AS (PARTITION BY part)"
