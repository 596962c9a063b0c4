-- types/datetime_input.cc (a guess) neither reads DDMONYY nor refuses it with 0A000.
SELECT '01JAN17'::date;
-- expected: SELECT 1 [('2017-01-01',)]
-- actual: ERROR 22007
