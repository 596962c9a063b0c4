-- analyzer/operator_analyzer.cc, SimplifyExistenceTest, removes the grouping without testing has_grouping_sets.
CREATE TABLE postings (id int PRIMARY KEY, account_id int);
SELECT EXISTS (SELECT 1 FROM postings GROUP BY ROLLUP (account_id));
-- expected: SELECT 1 [('t',)]
-- actual: SELECT 1 [('f',)]
