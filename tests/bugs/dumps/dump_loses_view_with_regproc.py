"""A dump does not restore a view with a regproc constant, which it prints with argument types."""
from backup_support import IS_CONTROL
from view_dump_support import check_restored_view

CONSTANT = "'get_fee(int)'::regprocedure" if IS_CONTROL else "'get_fee'::regproc"
check_restored_view("CREATE FUNCTION get_fee(int) RETURNS int LANGUAGE sql AS 'SELECT 1'",
                    f"SELECT pg_get_function_arguments({CONSTANT})", "DROP FUNCTION get_fee")
