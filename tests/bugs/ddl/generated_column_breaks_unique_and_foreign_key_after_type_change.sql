-- Same cause. ALTER COLUMN TYPE casts the stored value, as PostgreSQL does, so it differs from the expression.
CREATE TABLE shares (id int PRIMARY KEY, total numeric, note text, part numeric(10, 0) GENERATED ALWAYS AS (total / 3) STORED UNIQUE);
CREATE TABLE claims (part numeric REFERENCES shares (part));
INSERT INTO shares VALUES (1, 10);
INSERT INTO claims VALUES (3);
ALTER TABLE shares ALTER part TYPE numeric(10, 2);
INSERT INTO shares VALUES (2, 10);
UPDATE shares SET note = 'checked';
SELECT id, part FROM shares;
-- expected: SELECT 2 [('1', '3.00'), ('2', '3.33')]
-- actual: SELECT 2 [('1', '3.33'), ('2', '3.33')]
SELECT part FROM claims WHERE part NOT IN (SELECT part + 0 * total FROM shares);
-- expected: SELECT 0
-- actual: SELECT 1 [('3',)]
