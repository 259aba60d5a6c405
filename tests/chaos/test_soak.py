"""The soak must tell etcd's cycle of log files from a log that is never purged."""

import os

import pytest

from benchmarks.soak import grown, kept_log_bytes


@pytest.mark.parametrize(
    ("files", "begun_ago_s", "is_leak"), [(2, 999, False), (3, 29, False), (3, 36, True), (4, 1, True)]
)
def test_a_third_file_of_the_log_is_excused_only_until_the_next_purge(tmp_path, files, begun_ago_s, is_leak):
    for index in range(files):
        (path := tmp_path / f"{index}.wal").touch()
        os.truncate(path, 64_000_000)
        os.utime(path, (0, 1000 if index == files - 1 else 1000 - begun_ago_s))
    samples = [{"etcd_log_mb": 64.0}] * 8
    samples[4] = {"etcd_log_mb": kept_log_bytes(tmp_path, 1000) / 1e6}
    assert grown(samples) == ["etcd_log_mb"] * is_leak
