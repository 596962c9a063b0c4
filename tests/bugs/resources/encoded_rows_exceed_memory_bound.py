# flags: long
"""A record, key or array is built in full before its size is checked, so one statement allocates gigabytes.

Result rows are counted (sql/types/large_values.h), but the encoders of stored rows, sort and group keys, index keys, held cursors
and materialized WITH queries are not. An array cast collects every converted element first. The script kills the node at
2,000 MB. With a lower process limit, the node ends with std::bad_alloc. Expected: 53200 or 54000.
--control uses small values.
"""
from access_support import IS_CONTROL, exit_with_failures, find_limit_violations

SOURCE = f"repeat('x', {100 if IS_CONTROL else 20000000}) x"
COLUMNS = ", ".join(f"x AS c{index}" for index in range(60))
exit_with_failures(find_limit_violations({
    "array cast": [f"SELECT cardinality(array_fill('a'::text, ARRAY[20000])::char({10 if IS_CONTROL else 200000})[])"],
    "DISTINCT": [f"SELECT count(*) FROM (SELECT DISTINCT {COLUMNS} FROM {SOURCE}) q"],
    "stored row": [f"CREATE TEMP TABLE copies AS SELECT {COLUMNS} FROM {SOURCE}"],
    "held cursor": [f"DECLARE c CURSOR WITH HOLD FOR SELECT {COLUMNS} FROM {SOURCE}"]}))
