"""Changes archives, mounts, owners, keys and members at random, and ends with `force-new-group`. Arguments: first seed, count.

After each step:
- A restore that exits with 0 reaches the end of every voter's archive, unless its repository was abandoned or replaced. If the repositories have one
  parent directory, it also reaches the end of each readable one. Otherwise each has its own, so that only the registry can find it.
- A node archives its log, or `status` says that it does not.
- No drill makes `restore` refuse a repository.
At the end:
- `force-new-group` refuses beside a running primary that it can see, on the network or in an archive.
- A forced group has every commit of a readable repository, and `restore` of a repository that was readable then fails. That holds
  with --append-log and after the loss of the newest archive file too. A second survivor that sees the record is refused.
Each seed also runs a group of one voter that returns to a volume snapshot:
- `restore` refuses the abandoned history beside a later backup, and `force-new-group` accepts the current one.
- `force-new-group` refuses a copy of the voter while the original archives, at any interval.
"""
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time

from operator_support import EXECUTABLE, exit_with_verdict, open_operated_group, run_tallydb, wait_until

STEP_COUNT = 14
ACTIONS = [*["backup"] * 3, *["change"] * 4, "stop", "stop", "start", "mount", "mount", "replace", "join", "vote", "expire", "promote",
           "chown", "copy", "abandon", "rotate", "drill"]


class RuleViolation(Exception):
    pass


def check_rule(condition, message):
    if not condition:
        raise RuleViolation(message)


def force_without_network(directory, *options):
    return subprocess.run(["unshare", "--net", EXECUTABLE, "force-new-group", "--data-dir", directory, "--confirm", *options],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


class OperatorHistory:
    def __init__(self, group, generator):
        self.group, self.generator = group, generator
        self.has_one_parent = generator.random() < 0.5
        self.names, self.unmounted_names, self.backup_names, self.abandoned_names = set(), set(), set(), set()
        self.non_voters, self.outdated_nodes, self.voter_end_indexes, self.commit_indexes, self.steps = set(), set(), {}, [], []
        self.restore_counts = {"restored": 0, "refused": 0}
        first_name = generator.choice(["repository0", "shared", None])
        if first_name:
            self.names.add(first_name)
            group.settings.append(f"log_archive_directory={self.get_path(first_name)}")
        group.found_group(4)
        group.settings = [setting for setting in group.settings if "log_archive_directory" not in setting]
        group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY)")
        self.archive_names = dict.fromkeys(group.nodes, first_name)

    def get_path(self, name, is_mounted=True):
        parent = self.group.root / ("unmounted" if not is_mounted else "volume" if self.has_one_parent else f"volume-{name}")
        parent.mkdir(exist_ok=True)
        return parent / name

    def get_end_index(self, name, includes_backups=False):
        path = self.get_path(name, name not in self.unmounted_names)
        indexes = [int(file.name.split("-")[1]) for file in path.glob("archive/*/*.entries")]
        return max([0, *indexes, *(int(backup.name.split(".")[0]) for backup in path.glob("backups/0*") if includes_backups)])

    def get_readable_end_index(self):
        return max((self.get_end_index(name, includes_backups=True) for name in self.names - self.unmounted_names), default=0)

    def set_mounted(self, name, is_mounted):
        if is_mounted == (name in self.unmounted_names):
            self.get_path(name, not is_mounted).rename(self.get_path(name, is_mounted))
            self.unmounted_names ^= {name}

    def list_running_nodes(self):
        return [node for node in self.group.nodes if node.is_running()]

    def list_stopped_voters(self):
        return [node for node in self.group.nodes if not node.is_running() and node not in self.non_voters]

    def configure_archive(self, node):
        choice, name = self.generator.random(), None
        if choice > 0.55 or not self.names:
            name = f"archive{len(self.names)}"
            run_tallydb("repository", "create", "--data-dir", node.directory, "--repository", self.get_path(name))
            self.names.add(name)
        elif choice > 0.1:
            name = self.generator.choice(sorted(self.names))
        self.archive_names[node] = name
        node.update_settings(log_archive_directory=str(self.get_path(name)) if name else "")

    def start_node(self, node):
        node.start_server()
        self.group.wait_for_nodes([node])

    def take_backup(self, node, *options):
        name = self.generator.choice(["repository0", "repository0", "repository1"])
        if name in self.unmounted_names:
            return None
        result = run_tallydb("backup", "--data-dir", node.directory, "--repository", self.get_path(name), *options, check=False)
        if self.get_path(name).exists():
            self.names.add(name)
        if options:
            self.abandoned_names |= self.backup_names - {name}
        if list(self.get_path(name).glob("backups/0*")):
            self.backup_names.add(name)
        return f"{name} exits with {result.returncode}"

    def replace_voter(self, node, primary):
        voters = [other for other in self.group.nodes if other is not primary and other not in self.non_voters]
        voter = self.generator.choice(self.list_stopped_voters() or voters)
        run_tallydb("member", "replace", "--data-dir", node.directory, "--member", voter.peer_address)
        voter.stop_server(signal.SIGTERM)
        self.group.nodes.remove(voter)
        self.non_voters.remove(node)
        return f"{node.index} with {self.archive_names[node]} replaces {voter.index}"

    def join_node(self, primary):
        node = self.group.create_node()
        node.initialize_joining_node([primary], "--non-voter")
        self.configure_archive(node)
        self.group.nodes.append(node)
        self.non_voters.add(node)
        self.start_node(node)
        return node

    def run_action(self, action):
        """Returns a description of the step, or None if action is not possible now."""
        generator, primary = self.generator, self.group.get_primary()
        node = generator.choice(self.list_running_nodes())
        stopped_nodes = [other for other in self.group.nodes if not other.is_running() and other not in self.outdated_nodes]
        mounted_names = sorted(self.names - self.unmounted_names)
        if action in ("backup", "abandon"):
            return self.take_backup(node, *["--abandon-other-repositories"] * (action == "abandon"))
        if action == "change" and (stopped_nodes or not self.list_stopped_voters()):
            node = stopped_nodes[0] if self.list_stopped_voters() else node
            if set(self.list_stopped_voters()) - {node} and node.is_running():
                return None
            node.stop_server(generator.choice([signal.SIGTERM, signal.SIGKILL]))
            self.configure_archive(node)
            self.start_node(node)
            return f"{node.index} to {self.archive_names[node]}"
        if action == "stop" and not self.list_stopped_voters():
            node.stop_server(generator.choice([signal.SIGTERM, signal.SIGKILL]))
            return node.index
        if action == "start" and stopped_nodes:
            self.start_node(stopped_nodes[0])
            return stopped_nodes[0].index
        if action == "mount" and self.names:
            name = generator.choice(sorted(self.unmounted_names if self.unmounted_names and generator.random() < 0.4 else self.names))
            self.set_mounted(name, name in self.unmounted_names)
            return f"{name} is_mounted={name not in self.unmounted_names}"
        if action == "replace":
            return self.replace_voter(self.join_node(primary), primary)
        if action == "join" and len(self.non_voters) < 2:
            node = self.join_node(primary)
            return f"{node.index} with {self.archive_names[node]}"
        if action == "vote" and (candidates := [other for other in self.list_running_nodes() if other in self.non_voters]):
            return self.replace_voter(candidates[0], primary)
        if action == "expire" and (names := sorted(self.backup_names - self.unmounted_names)):
            run_tallydb("repository", "expire", "--repository", self.get_path(names[0]), "--keep", 1, check=False)
            return names[0]
        if action == "promote":
            run_tallydb("promote", "--data-dir", node.directory, check=False)
            return node.index
        if action == "chown" and mounted_names:
            self.commit_payments()  # check_restores has briefly mounted the absent archives, so their nodes are current.
            stalled_addresses = self.list_stalled_addresses()
            for name in mounted_names:  # The command exits with 1 if it misses a temporary file.
                subprocess.run(["chown", "-R", str(os.getuid()), self.get_path(name)], stderr=subprocess.DEVNULL)
            self.commit_payments()
            check_rule(self.list_stalled_addresses() <= stalled_addresses, "chown has stopped an archiver")
            return mounted_names
        if action == "copy" and mounted_names:
            name, original_name = generator.choice(mounted_names), f"original{len(self.names)}"
            original_path = self.get_path(name).rename(self.get_path(original_name))
            time.sleep(0.1)  # Ends the writes that have opened their file.
            shutil.copytree(original_path, self.group.root / "copy").rename(self.get_path(name))
            self.names.add(original_name)
            self.abandoned_names.add(original_name)
            self.backup_names |= {original_name} if name in self.backup_names else set()
            return f"{name}, which leaves {original_name}"
        if action == "drill" and not self.list_stopped_voters():
            node.stop_server(signal.SIGTERM)
            copy_path = shutil.copytree(node.directory, self.group.root / f"drill{len(self.steps)}")
            self.start_node(node)
            result = force_without_network(copy_path, "--accept-running-group", "--accept-missing-commits", "--archive", copy_path / "archive")
            check_rule(result.returncode == 0, f"the drill fails: {result.stdout}")
            return node.index
        if action == "rotate":
            run_tallydb("credentials", "rotate-key", "--data-dir", primary.directory, "--skip-inactive")
            shutil.copy(primary.directory / "group.pem", self.group.credentials_path)
            self.outdated_nodes |= set(stopped_nodes)
            return primary.index
        return None

    def commit_payments(self):
        for _ in range(2):
            self.commit_indexes.append(wait_until(lambda: self.group.execute_sql(
                "BEGIN; INSERT INTO payments DEFAULT VALUES; COMMIT; SELECT tallydb_last_commit_index()"))[0][0])
        time.sleep(0.45)

    def list_stalled_addresses(self):
        """Waits until each node has archived the last payment, or `status` has its archive_error."""
        stalled_addresses = set()
        for node in self.list_running_nodes():
            def get_state():
                if node.get_metrics()["log_archived_index"] >= self.commit_indexes[-1]:
                    return "current"
                reports = self.group.get_status(node)["nodes"]
                return any(report["name"] == node.peer_address and report.get("archive_error") for report in reports) and "stalled"

            if self.archive_names[node] and self.commit_indexes:
                state = wait_until(get_state, 20)
                check_rule(state, f"node{node.index} does not archive, and status does not say so")
                stalled_addresses |= {node.peer_address} if state == "stalled" else set()
        return stalled_addresses

    def restore_repository(self, name):
        shutil.rmtree(self.group.root / "restored", ignore_errors=True)
        return run_tallydb("restore", "--repository", self.get_path(name), "--data-dir", self.group.root / "restored", "--json", check=False)

    def check_restores(self):
        for node in self.list_running_nodes():
            if (name := self.archive_names[node]) and node not in self.non_voters:
                self.voter_end_indexes[name] = self.get_end_index(name)
        previous_names = set(self.unmounted_names)
        for name in sorted(self.backup_names):
            for is_random in (False, True):
                for other_name in sorted(self.names):
                    if other_name == name or is_random:
                        self.set_mounted(other_name, other_name == name or self.generator.random() < 0.6)
                expected_index = max([0 if name in self.abandoned_names else max(self.voter_end_indexes.values(), default=0),
                                      self.get_readable_end_index() if self.has_one_parent else 0])
                result = self.restore_repository(name)
                self.restore_counts["refused" if result.returncode else "restored"] += 1
                check_rule("force-new-group" not in result.stderr, f"a drill prevents the restore of {name}: {result.output}")
                check_rule(result.returncode or json.loads(result.stdout)["index"] >= expected_index,
                           f"{name} restores to less than {expected_index} without {self.unmounted_names}: {result.output}")
                for other_name in sorted(self.names):
                    self.set_mounted(other_name, other_name not in previous_names)

    def check_forced_group(self):
        primary = self.group.get_primary()
        survivor = self.generator.choice([node for node in self.group.nodes if node is not primary and (node in self.list_stopped_voters() or
                                                                                                        not self.list_stopped_voters())])
        survivor.stop_server(self.generator.choice([signal.SIGTERM, signal.SIGKILL]))
        self.steps.append(f"force {survivor.index}")
        self.commit_payments()
        arguments = ["force-new-group", "--data-dir", str(survivor.directory), "--confirm", "--archive", str(self.group.root / "forced")]
        check_rule(run_tallydb(*arguments, check=False).returncode != 0, "force-new-group succeeds beside a primary")
        primary = self.group.get_primary()
        stalled_addresses = self.list_stalled_addresses()
        knows_repositories = self.has_one_parent and self.archive_names[survivor]
        if knows_repositories and self.archive_names[primary] and primary.peer_address not in stalled_addresses:
            check_rule(subprocess.run(["unshare", "--net", EXECUTABLE, *arguments], capture_output=True).returncode != 0,
                       "force-new-group succeeds beside a primary that archives")
        source = self.generator.choice([node for node in self.list_running_nodes() if node is not primary])
        appends_log = self.generator.random() < 0.5
        time.sleep(1.2)  # The progress records then cover the last payment.
        self.group.kill_nodes()
        own_name = self.archive_names[survivor]
        readable_names = self.names - self.unmounted_names if knows_repositories else {own_name} - {None} - self.unmounted_names
        if appends_log:
            self.steps.append(f"append {source.index}")
            arguments += ["--append-log", str(source.directory)]
            if self.archive_names[source] and source.peer_address not in stalled_addresses:
                readable_names |= {self.archive_names[source]} - self.unmounted_names
        expected_index = max((self.get_end_index(name, includes_backups=True) for name in readable_names), default=0)
        primary_name = self.archive_names[primary]
        if primary_name in readable_names and primary.peer_address not in stalled_addresses and self.generator.random() < 0.5:
            self.steps.append(f"truncate {primary_name}")
            for path in self.get_path(primary_name).glob("archive/*/*.entries"):
                if int(path.name.split("-")[1]) >= self.commit_indexes[-1]:
                    path.unlink()
        result = run_tallydb(*arguments, check=False)
        if result.returncode != 0:
            check_rule("--accept-missing-commits" in result.stderr, f"force-new-group fails: {result.output}")
            result, expected_index = run_tallydb(*arguments, "--accept-missing-commits"), 0
        survivor.start_server()
        [(payment_count,)] = self.group.execute_sql("SELECT count(*) FROM payments", [survivor])
        expected_count = sum(index <= expected_index for index in self.commit_indexes)
        check_rule(payment_count >= expected_count, f"the forced group has {payment_count} of {expected_count} payments: {result.output}")
        # A repository that is outside the survivor's registry and archive can learn of the fork only from a neighbor.
        recorded_names = readable_names - set(re.findall(r"The old repository \S*/(\S+)", result.stderr))
        if own_name in recorded_names:
            for name in recorded_names & self.backup_names:
                check_rule(self.restore_repository(name).returncode != 0, f"{name} restores the history that force-new-group has abandoned")
            if self.archive_names[source] == own_name:
                result = force_without_network(source.directory, "--accept-missing-commits", "--archive", self.group.root / "second")
                check_rule(result.returncode != 0, "force-new-group succeeds on a second survivor")

    def run_steps(self):
        while len(self.steps) < STEP_COUNT:
            action = self.generator.choice(ACTIONS + ([] if self.backup_names else ["backup"] * 9))
            if (description := self.run_action(action)) is not None:
                self.steps.append(f"{action} {description}")
                self.commit_payments()
                self.check_restores()
                self.list_stalled_addresses()
        self.check_forced_group()


def check_snapshot_history(group, generator):
    archive, has_archive, interval_ms = group.root / "archive", generator.random() < 0.6, generator.choice([40, 40, 3000, 20000])
    group.settings += [f"log_archive_interval_ms={interval_ms}", *[f"log_archive_directory={archive}"] * has_archive]
    group.found_group(1)
    [node] = group.nodes

    def extend_history(repository):
        for _ in range(generator.choice([0, 4])):  # Each restart begins an epoch.
            node.stop_server(signal.SIGTERM)
            node.start_server()
        for _ in range(generator.choice([3, 30])):
            group.execute_sql("INSERT INTO payments DEFAULT VALUES")
        run_tallydb("backup", "--data-dir", node.directory, "--repository", repository)
        node.stop_server(signal.SIGTERM)

    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY)")
    node.stop_server(signal.SIGTERM)
    snapshot_path = node.copy_directory()
    node.start_server()
    extend_history(group.root / "weekly")
    node.restore_directory(snapshot_path)
    node.confirm_directory()
    if has_archive:
        archive.rename(group.root / "archive.abandoned")
        run_tallydb("repository", "create", "--data-dir", node.directory, "--repository", archive)
    node.start_server()
    extend_history(group.root / "daily")
    archive_options = ["--archive", group.root / "archive.abandoned"] * has_archive
    check_rule(not group.restore_node(group.root / "weekly", *archive_options)[1], "restore returns the abandoned history beside a later backup")
    copy_path = shutil.copytree(node.directory, group.root / "copy")
    if has_archive:
        node.start_server()
        group.wait_for_nodes()
        check_rule(force_without_network(copy_path).returncode != 0, f"force-new-group misses the original at interval_ms={interval_ms}")
        node.stop_server(signal.SIGTERM)
    result = force_without_network(node.directory)
    check_rule(result.returncode == 0, f"force-new-group refuses the current history: {result.stdout}")


violations = []
for seed in range(int(sys.argv[1]), int(sys.argv[1]) + int(sys.argv[2])):
    with open_operated_group("log_archive_interval_ms=40", "election_timeout_ms=600") as operated_group:
        history = OperatorHistory(operated_group, random.Random(seed))
        try:
            history.run_steps()
        except RuleViolation as violation:
            violations.append(f"seed={seed}: {violation}")
        finally:
            print(f"seed={seed} has_one_parent={history.has_one_parent} {history.restore_counts} {history.steps}", flush=True)
    with open_operated_group() as operated_group:
        try:
            check_snapshot_history(operated_group, random.Random(seed))
        except RuleViolation as violation:
            violations.append(f"seed={seed}, snapshot: {violation}")
exit_with_verdict("; ".join(violations))
