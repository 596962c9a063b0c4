"""A restored view calls another overload of a function than the original view does.

Cause: deparser/object_names.cc, FormatViewQuery and FormatReferencedName, replace the bound identifier by the name
without casts of the arguments, which ExpressionPrinter::PrintRoutineCall adds for other stored expressions.

--control gives the later function another name.
"""
from schema_support import IS_CONTROL, check_round_trip

check_round_trip(f"""
    CREATE FUNCTION compute_fee(units numeric) RETURNS numeric LANGUAGE sql AS 'SELECT units * 0.03';
    CREATE TABLE payments (amount int);
    INSERT INTO payments VALUES (100);
    CREATE VIEW fees AS SELECT compute_fee(amount) AS fee FROM payments;
    CREATE FUNCTION {"compute_fee_of_cents" if IS_CONTROL else "compute_fee"}(cents int) RETURNS numeric
        LANGUAGE sql AS 'SELECT cents * 0.0003'""", ["SELECT fee FROM fees"])
