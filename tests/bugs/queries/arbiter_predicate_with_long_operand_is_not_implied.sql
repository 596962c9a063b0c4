-- analyzer/expression_analyzer.cc, BindOperand, wraps an IN operand of more than four nodes in kLet, which implication.cc cannot read.
CREATE TABLE events (id int PRIMARY KEY, reference text, body jsonb);
CREATE UNIQUE INDEX ON events (reference) WHERE body -> 'payment' ->> 'state' IN ('open', 'paid');
INSERT INTO events VALUES (1, 'a', '{}') ON CONFLICT (reference) WHERE body -> 'payment' ->> 'state' = 'open' DO NOTHING;
-- expected: INSERT 0 1
-- actual: ERROR 42P10
