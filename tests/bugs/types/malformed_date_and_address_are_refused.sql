-- flags: open long
-- types/datetime_input.cc and types/network_address.cc lack these forms, which PostgreSQL accepts.
SELECT '2024--03--01+02'::date;
-- expected: SELECT 1 [('2024-03-01',)]
-- actual: ERROR 22007
SELECT '::1..2'::inet;
-- actual: ERROR 22P02
