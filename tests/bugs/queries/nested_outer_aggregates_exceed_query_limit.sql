-- flags: open
-- AnalyzeAfterOuterAggregates analyzes each level twice, so the number of queries is exponential. Release 0.2.0 passes.
CREATE TABLE items (id) AS VALUES (1);
SELECT (SELECT max(t0.id) + (SELECT max(t1.id) + (SELECT max(t2.id) + (SELECT max(t3.id) + (SELECT max(t4.id) + (SELECT max(t5.id) + (SELECT max(t6.id) + (SELECT max(t7.id) + (SELECT max(t8.id) + (SELECT max(t9.id) + (SELECT max(t10.id) + (SELECT max(t11.id) + (SELECT max(t12.id) + (SELECT max(t13.id)) FROM items t13) FROM items t12) FROM items t11) FROM items t10) FROM items t9) FROM items t8) FROM items t7) FROM items t6) FROM items t5) FROM items t4) FROM items t3) FROM items t2) FROM items t1) FROM items t0;
-- expected: SELECT 1 [('14',)]
-- actual: ERROR 54001
