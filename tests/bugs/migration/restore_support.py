"""Takes and restores a base backup of a PostgreSQL side, at the same address."""
import shutil
import subprocess


def run_program(database, name, *arguments):
    subprocess.run([database.bin_directory / name, *arguments], user="nobody", cwd=database.server.directory, check=True, stdout=subprocess.DEVNULL)


def take_backup(database):
    run_program(database, "pg_basebackup", "-c", "fast", "-N", "-D", "backup", "-d", database.connection_string)


def restore_backup(database):
    directory = database.server.directory
    run_program(database, "pg_ctl", "-D", "data", "stop", "--mode", "immediate")
    shutil.rmtree(directory / "data")
    (directory / "backup").rename(directory / "data")
    run_program(database, "pg_ctl", "-D", directory / "data", "--log", "server.log", "start", "-o",
                f"-p {database.server.port} -h 127.0.0.1 -k '' -c wal_level=logical -c timezone=UTC -c max_prepared_transactions=100")
