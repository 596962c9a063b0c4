-- Same cause: the parameter is read as seconds, and then truncated to days.
CREATE DOMAIN grace_period AS interval day;
CREATE TABLE contracts (grace grace_period);
PREPARE add_contract AS INSERT INTO contracts VALUES ($1) RETURNING grace;
EXECUTE add_contract('30');
-- expected: INSERT 0 1 [('30 days',)]
-- actual: INSERT 0 1 [('00:00:00',)]
