"""Shared code of the scripts that erase the nodes of a fleet's group."""
import contextlib
import shutil
import tempfile
from pathlib import Path

from audit_support import check_equal, execute_sql, open_connection, run_command, try_sql, wait_until

PORT = 15600


class Fleet:
    def __init__(self, root, machines, settings):
        self.root, self.machines = root, machines
        addresses = "\n".join(f'machines.{name} = "127.0.0.{number}"' for number, name in enumerate(machines, 1))
        (root / "fleet.toml").write_text(f"""
            data_directory = "data"
            secrets_directory = "secrets"
            {addresses}
            groups.wallets = {{ port = {PORT}, machines = {list(machines)} }}
            settings = {{ memory_budget_mb = 128, sql_thread_count = 1 {settings.format(root=root)} }}""")
        self.run_command("init")
        shutil.copytree(root / "secrets", root / "original_secrets")
        self.password = (root / "secrets/wallets.password").read_text().strip()

    def run_command(self, *arguments, check=True):
        return run_command("fleet", *arguments, "--topology", self.root / "fleet.toml", check=check)

    def run_on_machines(self, *arguments, check=True):
        return [self.run_command(*arguments, "--machine", name, check=check) for name in self.machines]

    def connect(self, timeout_seconds=30):
        """Returns None unless the first node serves within timeout_seconds."""
        return wait_until(lambda: open_connection([PORT], self.password), timeout_seconds)

    def replace_machines(self):
        """Erases every file of the machines, and copies the secrets to them again."""
        shutil.rmtree(self.root / "data")
        shutil.rmtree(self.root / "secrets")
        shutil.copytree(self.root / "original_secrets", self.root / "secrets")

    def check_start_is_refused(self, description, *options):
        (result,) = self.run_on_machines("start", *options, check=False)
        print(result.stderr)
        if result.returncode == 0 and (connection := self.connect(2)):
            print("the group serves:", try_sql(connection, "TABLE accounts"))
        check_equal(f"exit code of `fleet start` with {options} {description}", result.returncode, 1)
        check_equal("a node was created", (self.root / "data/wallets@a/tallydb.toml").exists(), False)


@contextlib.contextmanager
def open_fleet(machines="a", settings=""):
    """Yields a running fleet of one group. If it has one node, it has the table accounts."""
    with tempfile.TemporaryDirectory() as directory:
        fleet = Fleet(Path(directory), machines, settings)
        try:
            fleet.run_on_machines("start", "--create")
            assert fleet.connect(), "the group was not founded"
            if len(machines) == 1:
                assert wait_until(lambda: execute_sql(fleet.connect(), "CREATE TABLE accounts AS SELECT 1 id"))
            yield fleet
        finally:
            fleet.run_on_machines("stop")
