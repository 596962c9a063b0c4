-- analyzer/function_analyzer.cc, AddAggregate, allocates the slot of an enclosing query's aggregate inside the extent of the
-- FROM item that first names it. RejectsNull takes it for a column of the nullable side, and CheckSlotIsGrouped for an ungrouped one.
CREATE TABLE postings (id int PRIMARY KEY, account_id int, amount int);
CREATE TABLE tiers (id int PRIMARY KEY, threshold int);
INSERT INTO postings VALUES (1, 1, 10), (2, 1, 30);
INSERT INTO tiers VALUES (1, 5), (2, 20), (3, 25);
SELECT (SELECT count(*) FROM tiers t LEFT JOIN (SELECT id FROM postings WHERE amount = max(p.amount)) largest USING (id) WHERE t.threshold < max(p.amount)) FROM postings p GROUP BY account_id;
-- expected: SELECT 1 [('3',)]
-- actual: SELECT 1 [('1',)]
SELECT (SELECT sum(x) / cardinality(array_agg(p.amount)) FROM unnest(array_agg(p.amount)) x) FROM postings p GROUP BY account_id;
-- expected: SELECT 1 [('20',)]
-- actual: ERROR 42803
