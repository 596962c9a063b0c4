-- session/prepared_statement.cc UpdatePlan first compiles without the fixed parameter types, and returns the error of that attempt.
CREATE TABLE holds (amount int, remaining_amount int);
PREPARE add_hold AS INSERT INTO holds VALUES ($1, $1);
EXECUTE add_hold(5);
/* session 2 */ ALTER TABLE holds ALTER amount TYPE bigint;
EXECUTE add_hold(5);
-- expected: INSERT 0 1
-- actual: ERROR 42P08
