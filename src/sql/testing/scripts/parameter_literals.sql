-- The first comparison of BETWEEN gives a parameter its type.
PREPARE is_valid AS SELECT $1 BETWEEN date '2024-01-01' AND timestamp '2024-01-31 09:00';
EXECUTE is_valid ('2024-01-31 12:00');
> t
SELECT '2024-01-31 12:00' BETWEEN date '2024-01-01' AND timestamp '2024-01-31 09:00';
> f
-- So do the constants of IN.
PREPARE is_listed AS SELECT $1 IN (id, 1.5, 2) FROM (VALUES (1)) v (id);
EXECUTE is_listed ('1.0');
> t
-- The fields of an interval decide how only a literal is read.
PREPARE get_term AS SELECT interval $1 day;
> ERROR 42601
SELECT interval '7' day, interval(0) '7.4';
> 7 days|00:00:07
-- PostgreSQL reads a literal of a body again whenever it has no cached plan.
CREATE FUNCTION is_literal_current() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN 'now' = now(); END $$;
SELECT is_literal_current();
> t
DISCARD PLANS;
SELECT is_literal_current();
> t
