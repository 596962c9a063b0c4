"""`fleet start --create` founds an erased group again, although its encrypted log archive has entries (P1).

Trigger: the replaced machine lacks the key file at its first start. The operator copies it, and starts again.
Cause: FindArchiveWithEntries (src/cli/founding_record.cc) takes every error of OpenRepository for an empty
archive. The start fails only after it has created a founding node. --control copies the key file first.
"""
import os
import tempfile
from pathlib import Path

from audit_support import check_equal, exit_with_result, try_sql, wait_until
from fleet_creation_support import open_fleet
from storage_support import IS_CONTROL

with tempfile.TemporaryDirectory() as key_directory:
    key_path, saved_key_path = Path(key_directory) / "key", Path(key_directory) / "saved_key"
    key_path.write_text(os.urandom(32).hex())
    key_path.chmod(0o600)
    settings = f', log_archive_directory = "{{root}}/repository", repository_key_file = "{key_path}"'
    with open_fleet(settings=settings) as fleet:
        assert wait_until(lambda: list(fleet.root.glob("repository/archive/*/*.entries")))
        fleet.run_on_machines("stop")
        fleet.replace_machines()
        if not IS_CONTROL:
            key_path.rename(saved_key_path)
            print(fleet.run_on_machines("start", "--create", check=False)[0].stderr)
            saved_key_path.rename(key_path)
        print(fleet.run_on_machines("start", "--create", check=False)[0].stderr)
        connection = fleet.connect(3)
        statement = "CREATE TABLE accounts ()"
        is_created = connection and wait_until(lambda: try_sql(connection, statement) == -1, 5)
        check_equal("an empty group accepts commits", bool(is_created), False)
exit_with_result()
