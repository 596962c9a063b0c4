"""The power-loss file system, through the kernel."""

import contextlib
import errno
import os
import random
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.power_loss_disk import PowerLossDisk

SECTOR_SIZE = 512
SEEDS = range(60)


@pytest.fixture
def disk(tmp_path):
    with contextlib.closing(PowerLossDisk(tmp_path / "mount")) as mounted_disk:
        yield mounted_disk


@pytest.fixture
def path(disk):
    """A durable file with the content b"old"."""
    file_path = disk.mount_point / "file"
    write_durable_file(file_path, b"old")
    return file_path


def sync_path(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_durable_file(path, content):
    path.write_bytes(content)
    sync_path(path)
    sync_path(path.parent)


def overwrite_file(path, content, flags=0):
    with open(os.open(path, os.O_WRONLY | flags), "wb", buffering=0) as file:
        file.write(content)


def list_files(directory):
    return {entry.name: entry.read_bytes() for entry in directory.iterdir()}


def test_random_operations_match_a_real_file_at_the_last_sync(disk, path, tmp_path):
    generator = random.Random(1)
    reference_path = tmp_path / "reference"
    reference_path.write_bytes(synced_content := b"old")
    for _ in range(600):
        offset, content = generator.randrange(20000), generator.randbytes(generator.randrange(1, 9000))
        operation = generator.choice(["write", "write", "truncate", "allocate", "sync", "cut"])
        for file_path in (path, reference_path):
            with open(file_path, "r+b", buffering=0) as file:
                if operation == "write":
                    os.pwrite(file.fileno(), content, offset)
                elif operation == "truncate":
                    file.truncate(offset)
                elif operation == "allocate":
                    os.posix_fallocate(file.fileno(), offset, len(content))
        if operation == "sync":
            sync_path(path)
            synced_content = reference_path.read_bytes()
        elif operation == "cut":
            disk.cut_power()
            reference_path.write_bytes(synced_content)
        assert path.read_bytes() == reference_path.read_bytes()


def test_synchronous_write_survives(disk, path):
    overwrite_file(path, b"new", os.O_DSYNC)
    disk.cut_power()
    assert path.read_bytes() == b"new"


def test_file_sync_does_not_persist_the_name(disk):
    (disk.mount_point / "file").write_bytes(b"content")
    sync_path(disk.mount_point / "file")
    disk.cut_power()
    assert list_files(disk.mount_point) == {}


def test_directory_sync_persists_neither_content_nor_the_directory_itself(disk):
    directory = disk.mount_point / "directory"
    directory.mkdir()
    write_durable_file(directory / "file", b"content")
    disk.cut_power()
    assert not directory.exists()

    (disk.mount_point / "file").write_bytes(b"content")
    sync_path(disk.mount_point)
    disk.cut_power()
    assert list_files(disk.mount_point) == {"file": b""}


def test_cut_undoes_unsynced_rename_link_and_unlink(disk, path):
    write_durable_file(disk.mount_point / "other", b"other")
    path.rename(disk.mount_point / "renamed")
    os.link(disk.mount_point / "other", disk.mount_point / "link")
    (disk.mount_point / "other").unlink()
    assert list_files(disk.mount_point) == {"renamed": b"old", "link": b"other"}
    disk.cut_power()
    assert list_files(disk.mount_point) == {"file": b"old", "other": b"other"}
    assert path.stat().st_nlink == 1


def test_random_cut_keeps_a_rename_atomic(disk, path):
    contents = set()
    for seed in SEEDS:
        write_durable_file(path, b"old")
        temporary_path = path.with_suffix(".temporary")
        temporary_path.write_bytes(b"new")
        sync_path(temporary_path)
        temporary_path.rename(path)
        disk.cut_power(seed)
        contents.add(path.read_bytes())
    assert contents == {b"old", b"new"}


def test_random_cut_tears_and_reorders_writes_reproducibly(disk, path):
    def cut_during_overwrite(seed):
        write_durable_file(path, b"o" * 3 * SECTOR_SIZE)
        overwrite_file(path, b"n" * 3 * SECTOR_SIZE)
        disk.cut_power(seed)
        return path.read_bytes()[::SECTOR_SIZE]

    results = [cut_during_overwrite(seed) for seed in SEEDS]
    assert set(results) >= {b"ooo", b"nnn", b"noo", b"non", b"onn"}
    assert results == [cut_during_overwrite(seed) for seed in SEEDS]


def test_failed_sync_loses_the_data_although_a_retry_succeeds(disk, path):
    overwrite_file(path, b"new")
    disk.add_rule("fail", ["sync"], fault_count=1)
    with pytest.raises(OSError, match="Input/output"):
        sync_path(path)
    sync_path(path)
    assert path.read_bytes() == b"new"
    disk.cut_power()
    assert path.read_bytes() == b"old"


def test_rule_selects_by_pattern_and_count(disk, path):
    disk.add_rule("fail", ["write"], "f*", error_number=errno.ENOSPC, skip_count=1, fault_count=1)
    (disk.mount_point / "other").write_bytes(b"unaffected")
    overwrite_file(path, b"one")
    with pytest.raises(OSError, match="No space"):
        overwrite_file(path, b"two")
    assert path.read_bytes() == b"one"
    overwrite_file(path, b"three")
    assert disk.get_injected_fault_count() == 1


@pytest.mark.parametrize("action, expected_content", [("hang", b"old"), ("hang_after", b"new")])
def test_hung_sync_takes_effect_only_with_hang_after(disk, path, action, expected_content):
    overwrite_file(path, b"new")
    disk.add_rule(action, ["sync"])
    with ThreadPoolExecutor() as executor:
        sync = executor.submit(sync_path, path)
        disk.wait_for_fault()
        assert not sync.done()
        disk.clear_rules(fails_held_requests=True)
        assert sync.exception().errno == errno.EIO
    disk.cut_power()
    assert path.read_bytes() == expected_content


def test_hung_write_continues_when_the_rules_are_cleared(disk, path):
    disk.add_rule("hang", ["write"])
    with ThreadPoolExecutor() as executor:
        write = executor.submit(overwrite_file, path, b"new")
        disk.wait_for_fault()
        disk.clear_rules()
        write.result()
    disk.add_rule("delay", ["read"], delay_ms=5)
    assert path.read_bytes() == b"new"


def test_reports_the_configured_free_size(disk):
    disk.set_free_size(1 << 20)
    assert shutil.disk_usage(disk.mount_point).free == 1 << 20
