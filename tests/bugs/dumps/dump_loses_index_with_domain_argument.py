"""A dump does not restore an index with an implicit conversion to a domain, which it prints as a cast."""
from backup_support import IS_CONTROL
from view_dump_support import check_restored_view

TYPE = "int" if IS_CONTROL else "quantity"
check_restored_view(f"""CREATE DOMAIN quantity AS int; CREATE TABLE orders (id int, quantities {TYPE}[]);
                        CREATE FUNCTION get_fee({TYPE}) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
                        CREATE INDEX ON orders (get_fee(id));
                        CREATE INDEX ON orders (id) WHERE CASE WHEN id > 0 THEN quantities END IS NULL""",
                    "SELECT count(*) FROM pg_indexes WHERE tablename = 'orders'",
                    "DROP TABLE orders; DROP FUNCTION get_fee; DROP DOMAIN quantity")
