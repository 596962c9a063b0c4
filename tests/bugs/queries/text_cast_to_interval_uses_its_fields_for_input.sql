-- types/cast.cc, ConvertScalar: passes the modifier to the input function for a text value. PostgreSQL does so only for a literal.
SELECT ('{"days": "30"}'::jsonb ->> 'days')::interval day;
-- expected: SELECT 1 [('00:00:00',)]
