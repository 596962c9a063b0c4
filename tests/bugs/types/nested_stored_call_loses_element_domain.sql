CREATE DOMAIN amount AS numeric(18, 2) CHECK (VALUE > 0);
CREATE TABLE plans (fees amount[], all_fees numeric[] GENERATED ALWAYS AS ((fees || '{1.111}' || '{2.222}')::numeric[] || '{3.333}') STORED);
INSERT INTO plans VALUES ('{}') RETURNING all_fees;
-- expected: INSERT 0 1 [('{1.11,2.22,3.333}',)]
