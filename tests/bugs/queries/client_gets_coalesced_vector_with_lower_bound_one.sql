-- flags: open
-- An array value has no lower bound, and a refusal would break the query with which pgcli lists functions.
SELECT coalesce(NULL, '23 25'::oidvector::regtype[]);
-- expected: SELECT 1 [('[0:1]={integer,text}',)]
-- actual: SELECT 1 [('{integer,text}',)]
