-- functions/comparison_functions.cc has no operators between date, timestamp and timestamptz, so the date is cast.
SELECT nullif(date '2024-01-03', timestamp '2024-01-02');
-- expected: SELECT 1 [('2024-01-03',)]
-- actual: SELECT 1 [('2024-01-03 00:00:00',)]
SELECT date '500000-01-01' > now();
-- expected: SELECT 1 [('t',)]
-- actual: ERROR 22008
