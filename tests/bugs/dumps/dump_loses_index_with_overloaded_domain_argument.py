"""A dump does not restore an index that implicitly converts an argument of an overloaded function to a domain."""
from backup_support import IS_CONTROL
from view_dump_support import check_restored_view

TYPE = "quantity" if IS_CONTROL else "int"
check_restored_view(f"""CREATE DOMAIN quantity AS int; CREATE TABLE orders (item_count {TYPE});
                        CREATE FUNCTION get_fee(quantity) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
                        CREATE INDEX ON orders (get_fee(item_count));
                        CREATE FUNCTION get_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2'""",
                    "SELECT count(*) FROM pg_indexes WHERE tablename = 'orders'",
                    "DROP TABLE orders; DROP FUNCTION get_fee(quantity), get_fee(int); DROP DOMAIN quantity")
