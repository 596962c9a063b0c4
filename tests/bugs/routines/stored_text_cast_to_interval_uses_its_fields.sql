-- analyzer/statement_builder.cc, CoerceRepresentation: a stored definition keeps the meaning that earlier releases gave it.
CREATE VIEW periods AS SELECT ('{"days": "30"}'::jsonb ->> 'days')::interval day;
TABLE periods;
-- expected: SELECT 1 [('00:00:00',)]
