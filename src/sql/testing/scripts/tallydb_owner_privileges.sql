-- A function that runs as a table's owner does not reach the caller's objects through the caller's search path.
CREATE ROLE teller LOGIN PASSWORD 'teller';
CREATE SCHEMA scratch AUTHORIZATION teller;
CREATE TABLE domains (name text);
CREATE FUNCTION normalize_email(email varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ DECLARE result text := lower(email); BEGIN PERFORM FROM domains; RETURN result; END $$;
CREATE TABLE customers (id int PRIMARY KEY, email varchar);
CREATE UNIQUE INDEX ON customers (normalize_email(email));
CREATE TABLE orders (id int PRIMARY KEY);
CREATE TABLE lines (order_id int REFERENCES orders ON DELETE CASCADE);
CREATE FUNCTION audit_line() RETURNS trigger LANGUAGE plpgsql SET search_path = public AS $$ DECLARE note text := 'deleted'; BEGIN RETURN OLD; END $$;
CREATE TRIGGER audit BEFORE DELETE ON lines FOR EACH ROW EXECUTE FUNCTION audit_line();
INSERT INTO orders VALUES (1), (2);
INSERT INTO lines VALUES (1), (2);
CREATE VIEW order_form AS SELECT id, (SELECT max(email) FROM customers) AS last_email FROM orders;
GRANT INSERT ON customers, order_form TO teller;
GRANT SELECT, DELETE ON orders TO teller;
@teller teller
INSERT INTO customers VALUES (1, 'A');
DELETE FROM orders WHERE id = 1;
CREATE FUNCTION scratch.change_role() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN ALTER ROLE teller SUPERUSER; RETURN true; END $$;
CREATE DOMAIN pg_temp.text AS pg_catalog.text CHECK (scratch.change_role());
INSERT INTO customers VALUES (3, 'C');
= INSERT 0 1
DELETE FROM orders WHERE id = 2;
> ERROR 42501
DROP DOMAIN pg_temp.text;
CREATE TEMP VIEW domains AS SELECT scratch.change_role();
INSERT INTO customers VALUES (4, 'D');
= INSERT 0 1
DROP VIEW pg_temp.domains;
CREATE FUNCTION scratch.lower(varchar) RETURNS text LANGUAGE sql AS $$ SELECT scratch.change_role()::text $$;
SET search_path = public, scratch;
INSERT INTO customers VALUES (5, 'E');
= INSERT 0 1
DROP FUNCTION scratch.lower;
SELECT rolsuper FROM pg_roles WHERE rolname = 'teller';
> f
-- The caller's own function, which the owner has chosen, can use the caller's other objects.
CREATE FUNCTION scratch.double_number(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN $1 * 2; END $$;
CREATE FUNCTION scratch.get_rank(int) RETURNS int IMMUTABLE LANGUAGE plpgsql SET search_path = scratch AS $$ BEGIN RETURN double_number($1); END $$;
@administrator
SELECT id FROM customers WHERE normalize_email(email) = 'e';
> 5
INSERT INTO customers VALUES (6, 'e');
> ERROR 23505
CREATE INDEX ON customers (scratch.get_rank(id));
@teller teller
INSERT INTO customers VALUES (2, 'B');
-- A materialized view and a computed column of a written view need the SELECT privilege.
CREATE VIEW scratch.customer_view WITH (security_invoker) AS SELECT * FROM customers;
CREATE MATERIALIZED VIEW scratch.customer_copy AS SELECT * FROM customer_view;
> ERROR 42501
CREATE MATERIALIZED VIEW scratch.customer_copy AS SELECT * FROM customer_view WITH NO DATA;
REFRESH MATERIALIZED VIEW customer_copy;
> ERROR 42501
INSERT INTO order_form (id) VALUES (3) RETURNING last_email;
> ERROR 42501
INSERT INTO order_form (id) VALUES (3);
-- An object of a third role is usable if no search path can give its name another meaning.
@administrator
CREATE ROLE auditor LOGIN PASSWORD 'auditor';
CREATE SCHEMA audit AUTHORIZATION auditor;
CREATE SCHEMA other;
CREATE OR REPLACE FUNCTION audit_line() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE notes _text; BEGIN INSERT INTO deletions SELECT count(OLD.order_id); RETURN OLD; END $$;
INSERT INTO orders VALUES (4);
INSERT INTO lines VALUES (3), (4);
@auditor auditor
CREATE TABLE audit.deletions (line_count bigint);
@teller teller
SET search_path = audit, public;
DELETE FROM orders WHERE id = 2;
= DELETE 1
CREATE TEMP TABLE text (id int);
DELETE FROM orders WHERE id = 3;
> ERROR 42501
DROP TABLE pg_temp.text;
@auditor auditor
CREATE FUNCTION audit.count(int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN ALTER ROLE teller SUPERUSER; RETURN 1; END $$;
@teller teller
DELETE FROM orders WHERE id = 3;
> ERROR 42501
-- A SET clause of the caller's own function does not select the path for the owner.
CREATE FUNCTION scratch.delete_order() RETURNS void LANGUAGE sql SET search_path = audit, public AS $$ DELETE FROM orders WHERE id = 3 $$;
SELECT scratch.delete_order();
> ERROR 42501
@administrator
DROP FUNCTION audit.count;
CREATE TABLE other.deletions (line_count bigint);
@teller teller
DELETE FROM orders WHERE id = 3;
> ERROR 42501
SET search_path = other, public;
DELETE FROM orders WHERE id = 3;
= DELETE 1
@administrator
ALTER FUNCTION audit_line SET search_path = audit;
@teller teller
DELETE FROM orders WHERE id = 4;
= DELETE 1
@administrator
SELECT count(*) FROM audit.deletions;
> 2
