CREATE TABLE t (id int PRIMARY KEY, name text, note text DEFAULT 'none');
COPY t FROM STDIN;
< 1	tab\there	\N
< 2	\x41\102\\	
= COPY 2
COPY t TO STDOUT;
> 1	tab\there	\N
> 2	AB\\	
TRUNCATE t;
COPY t (name, id) FROM STDIN (FORMAT csv, HEADER MATCH);
< name,id
< "a,""b""",1
< ,2
< "",3
< "two
< lines",4
SELECT id, replace(name, chr(10), '+'), note FROM t ORDER BY id;
> 1|a,"b"|none
> 2|NULL|none
> 3||none
> 4|two+lines|none
COPY (SELECT id, name FROM t WHERE id < 4 ORDER BY id) TO STDOUT WITH CSV HEADER;
> id,name
> 1,"a,""b"""
> 2,
> 3,""
COPY (DELETE FROM t WHERE id = 2 RETURNING *) TO STDOUT (FORMAT csv, DELIMITER '|', NULL 'nil', FORCE_QUOTE (note));
> 2|nil|"none"
COPY t FROM STDIN (FORMAT csv, FORCE_NOT_NULL (name), FORCE_NULL (note), QUOTE '''', ESCAPE '\');
< 5,,''
< 6,'it\'s',x
SELECT * FROM t WHERE id > 4 ORDER BY id;
> 5||NULL
> 6|it's|x

-- A bad line rejects the whole input.
COPY t FROM STDIN CSV;
< 7,a,b
< 8,a
> ERROR 22P04
COPY t FROM STDIN CSV;
< 7,a,b,c
> ERROR 22P04
COPY t FROM STDIN CSV;
< 7,"a,b
> ERROR 22P04
COPY t FROM STDIN CSV;
< seven,a,b
> ERROR 22P02
COPY t FROM STDIN CSV;
< 7,a,b
< 7,a,b
> ERROR 23505
COPY t FROM STDIN (FORMAT csv, HEADER MATCH);
< id,note,name
> ERROR 22P04
SELECT count(*) FROM t WHERE id >= 7;
> 0

COPY t (id, id) FROM STDIN;
> ERROR 42701
COPY t (missing) TO STDOUT;
> ERROR 42703
COPY t TO STDOUT (FORMAT xml);
> ERROR 22023
COPY t TO STDOUT (DELIMITER 'ab');
> ERROR 0A000
COPY t TO STDOUT (QUOTE '"');
> ERROR 0A000
COPY t TO STDOUT (colour 'red');
> ERROR 42601

-- FREEZE requires a table that the transaction has created or truncated.
BEGIN;
CREATE TABLE frozen (id int);
COPY frozen FROM STDIN (FREEZE);
< 1
COMMIT;
COPY frozen FROM STDIN (FREEZE);
< 2
> ERROR 55000
COPY frozen FROM STDIN (FREEZE off);
< 3
BEGIN;
TRUNCATE frozen;
COPY frozen FROM STDIN (FREEZE on);
< 4
COMMIT;
SELECT id FROM frozen;
> 4
