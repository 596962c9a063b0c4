-- types/datetime_input.cc accepts one separator between two fields, and allballs only as a whole time.
SELECT '2024--03--01'::date;
-- expected: SELECT 1 [('2024-03-01',)]
SELECT '2024-03-01 allballs'::date;
-- expected: SELECT 1 [('2024-03-01',)]
