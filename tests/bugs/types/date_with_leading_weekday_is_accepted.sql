-- flags: open long
-- types/datetime_input.cc ignores a weekday in any position. PostgreSQL refuses one before a date with separators.
SELECT '2024-03-01 Fri'::date;
-- expected: SELECT 1 [('2024-03-01',)]
SELECT 'Fri 2024-03-01'::date;
-- expected: ERROR 22007
-- actual: SELECT 1 [('2024-03-01',)]
