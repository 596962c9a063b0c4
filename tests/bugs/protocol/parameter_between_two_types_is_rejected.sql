-- analyzer/operator_analyzer.cc AnalyzeBetween resolves the parameter for each bound (a guess). PostgreSQL fixes its type at
-- the first. The same happens in a Parse message, and with an int and a bigint column; "$1 >= a AND $1 <= b" works.
CREATE TABLE fee_rates (id int PRIMARY KEY, valid_from date, valid_until timestamptz);
PREPARE find_rate AS SELECT id FROM fee_rates WHERE $1 BETWEEN valid_from AND valid_until;
-- expected: PREPARE
-- actual: ERROR 42P08
