-- analyzer/operator_analyzer.cc, MakeQuantifiedComparison converts the date with an ordinary cast.
SELECT date '500000-01-01' > ANY (ARRAY[timestamp '2024-01-01']);
-- expected: SELECT 1 [('t',)]
-- actual: ERROR 22008
