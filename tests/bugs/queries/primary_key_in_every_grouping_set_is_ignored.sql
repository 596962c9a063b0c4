-- analyzer/grouping.cc, DependsOnGroupedKey, sees only the keys that are written outside GROUPING SETS.
CREATE TABLE accounts (id int PRIMARY KEY, name text, currency text);
INSERT INTO accounts VALUES (1, 'cash', 'EUR');
SELECT name, currency FROM accounts GROUP BY GROUPING SETS ((id, currency), (id));
-- expected: SELECT 2 [('cash', 'EUR'), ('cash', None)]
-- actual: ERROR 42803
