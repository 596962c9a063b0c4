-- Probably the literals of ROW() are not recorded in NameBindings::literals with the types of the fields, so
-- deparser/stored_expression.cc (BindLiteral) keeps their text, which each writer reads with its DateStyle and TimeZone.
CREATE TYPE validity AS (first_day date, day_count int);
SET DateStyle = 'ISO, DMY';
CREATE TABLE offers (id int, period validity DEFAULT ROW('01/02/2020', 30));
SET DateStyle = 'ISO, MDY';
INSERT INTO offers (id) VALUES (1) RETURNING (period).first_day;
-- expected: INSERT 0 1 [('2020-02-01',)]
-- actual: INSERT 0 1 [('2020-01-02',)]
DROP TYPE validity CASCADE;
