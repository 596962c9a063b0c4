"""The dump of an index on a cast in function syntax, such as int8(number), has a syntax error, so a restore lacks it.

Cause: deparser/definitions.cc, FormatIndexColumn, omits the parentheses because the stored node is a function call,
but ExpressionPrinter::PrintCall prints it as (number)::bigint.

--control writes the cast with ::.
"""
from schema_support import IS_CONTROL, check_round_trip

check_round_trip(f"""
    CREATE TABLE cards (number numeric);
    CREATE UNIQUE INDEX ON cards ({"(number::int8)" if IS_CONTROL else "int8(number)"});
    INSERT INTO cards VALUES (1)""", ["INSERT INTO cards VALUES (1)"])
