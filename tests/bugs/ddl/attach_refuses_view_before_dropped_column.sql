-- flags: open
-- The attachment renumbers the columns, which would change the meaning of the view's column aliases.
CREATE TABLE old_payments (note int, day int, amount int, fee int);
CREATE VIEW amounts AS SELECT z FROM old_payments p (x, y, z);
ALTER TABLE old_payments DROP note;
CREATE TABLE payments (LIKE old_payments) PARTITION BY LIST (day);
ALTER TABLE payments ATTACH PARTITION old_payments DEFAULT;
-- expected: ALTER TABLE
-- actual: ERROR 0A000
