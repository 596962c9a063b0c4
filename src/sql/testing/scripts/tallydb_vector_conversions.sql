-- PostgreSQL's result has the lower bound 0.
SELECT coalesce(NULL, '1 2'::int2vector::int2[]);
> ERROR 0A000
SELECT coalesce(proallargtypes, proargtypes::oid[]) FROM pg_proc;
> ERROR 0A000
