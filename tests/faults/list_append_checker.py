"""Checks a history of list-append transactions against the promises and an isolation level.

Each append adds a unique element to one list. The final lists therefore give the version order of each key,
and every read names the exact version that it has seen.
"""

import bisect
import collections
import dataclasses
import graphlib
import itertools

COMMITTED, FAILED, UNKNOWN = "committed", "failed", "unknown"
READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE = "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"


@dataclasses.dataclass(eq=False)
class Transaction:
    start_time: float
    is_on_primary: bool = True
    node_name: str = ""
    end_time: float = float("inf")
    outcome: str = FAILED
    appends: list = dataclasses.field(default_factory=list)  # Of (key, element).
    # Of (key, elements). The client has removed the transaction's own appends from the elements.
    reads: list = dataclasses.field(default_factory=list)
    commit_index: int | None = None
    snapshot_index: int | None = None  # Set if every read is from the snapshot at this log index.


def find_violations(transactions, final_lists, isolation_level):
    """Returns a description of each violation; `final_lists` maps a key to its elements."""
    history = History(transactions, final_lists)
    # Later checks assume that the earlier ones hold.
    for check in (
        history.check_durability,
        history.check_reads,
        history.check_log_order,
        history.check_primary_reads,
        lambda: history.check_cycles(isolation_level),
    ):
        if violations := list(check()):
            return violations
    return []


class History:
    def __init__(self, transactions, final_lists):
        self.transactions = transactions
        self.lists = collections.defaultdict(list, final_lists)
        self.writers = {append: transaction for transaction in transactions for append in transaction.appends}

    def get_key_writers(self, key):
        return [self.writers[key, element] for element in self.lists[key]]

    def iterate_reads(self):
        for reader in self.transactions:
            for key, elements in reader.reads:
                yield reader, key, elements

    def check_durability(self):
        counts = collections.Counter(
            (key, element) for key, elements in self.lists.items() for element in elements
        )
        for append in counts.keys() - self.writers.keys():
            yield f"P2: no client has appended {append}"
        allowed_counts = {COMMITTED: [{1}], FAILED: [{0}], UNKNOWN: [{0}, {1}]}
        for transaction in self.transactions:
            found_counts = {counts[append] for append in transaction.appends}
            if found_counts and found_counts not in allowed_counts[transaction.outcome]:
                yield f"P1/P2: the final lists hold the appends {found_counts} times: {transaction}"

    def check_reads(self):
        """Includes the reads of failed transactions: a client can act on any answer."""
        for reader, key, elements in self.iterate_reads():
            if self.lists[key][: len(elements)] != elements:
                yield f"P4/P6: read of key {key} is no prefix of {self.lists[key]}: {reader}"
            elif 0 < len(elements) < len(self.lists[key]):
                seen_writer, next_writer = self.get_key_writers(key)[len(elements) - 1 : len(elements) + 1]
                if seen_writer is next_writer:
                    yield f"G1b: read of key {key} shows an intermediate version: {reader}"

    def check_log_order(self):
        for key in list(self.lists):
            indexes = [writer.commit_index for writer in self.get_key_writers(key) if writer.commit_index]
            if indexes != sorted(indexes):
                yield f"P4: the version order of key {key} differs from the log order: {indexes}"
        # A transaction without a known index must still become visible at one index, on every node.
        first_visible, last_invisible = {}, {}
        for reader, key, elements in self.iterate_reads():
            if (index := reader.snapshot_index) is None:
                continue
            for position, writer in enumerate(self.get_key_writers(key)):
                is_visible = position < len(elements)
                if writer.commit_index and is_visible != (writer.commit_index <= index):
                    yield f"P4: key {key} is not the log prefix at the snapshot: {reader} and {writer}"
                elif is_visible:
                    first_visible[writer] = min(index, first_visible.get(writer, index))
                else:
                    last_invisible[writer] = max(index, last_invisible.get(writer, index))
        for writer, index in first_visible.items():
            if index <= last_invisible.get(writer, -1):
                yield f"P4: visible at index {index} but not at {last_invisible[writer]}: {writer}"

    def check_primary_reads(self):
        """A primary's snapshot includes every commit that was acknowledged before the reader started."""
        commits = sorted(
            (writer.end_time, writer.commit_index) for writer in self.transactions if writer.commit_index
        )
        highest_indexes = [0, *itertools.accumulate((index for _, index in commits), max)]
        for reader in filter(lambda transaction: transaction.is_on_primary, self.transactions):
            required_index = highest_indexes[bisect.bisect_left(commits, (reader.start_time,))]
            if reader.snapshot_index is not None and reader.snapshot_index < required_index:
                yield f"P6: the snapshot precedes the acknowledged index {required_index}: {reader}"
            for key, elements in reader.reads:
                for writer in self.get_key_writers(key)[len(elements) :]:
                    if writer.outcome == COMMITTED and writer.end_time < reader.start_time:
                        yield f"P6: stale read of key {key}: {reader} misses {writer}"

    def check_cycles(self, isolation_level):
        """Looks for the dependency cycles that `isolation_level` forbids (Adya's G0 to G2)."""
        dependencies = collections.defaultdict(set)  # Write-write and write-read edges.
        anti_dependencies = collections.defaultdict(set)  # Read-write edges.
        committed = {self.writers[key, element] for key in self.lists for element in self.lists[key]}
        for key in list(self.lists):
            for earlier, later in itertools.pairwise(self.get_key_writers(key)):
                dependencies[earlier] |= {later} - {earlier}
        for reader, key, elements in self.iterate_reads():
            # Reads on replicas have snapshot isolation, which check_log_order covers.
            if reader.is_on_primary and (reader in committed or reader.outcome == COMMITTED):
                writers = self.get_key_writers(key)
                if elements:
                    dependencies[writers[len(elements) - 1]].add(reader)
                anti_dependencies[reader] |= set(writers[len(elements) : len(elements) + 1]) - {reader}
        graph = collections.defaultdict(set)
        for source in {*dependencies, *anti_dependencies}:
            graph[source] |= dependencies[source]
            if isolation_level == SERIALIZABLE:
                graph[source] |= anti_dependencies[source]
            elif isolation_level == REPEATABLE_READ:
                # Snapshot isolation permits only the cycles with two adjacent anti-dependencies.
                graph[source].update(*(anti_dependencies[target] for target in dependencies[source]))
        try:
            graphlib.TopologicalSorter(graph).prepare()
        except graphlib.CycleError as error:
            yield f"{isolation_level}: dependency cycle {error.args[1]}"
