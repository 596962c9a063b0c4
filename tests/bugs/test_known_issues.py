"""Checks that docs/known-issues.md names exactly the reproductions with the flag `open`."""

import re

from bugs.runner import list_reproductions
from support.paths import REPOSITORY_DIRECTORY


def test_known_issues_name_each_open_reproduction_once():
    text = (REPOSITORY_DIRECTORY / "docs/known-issues.md").read_text()
    listed_names = re.findall(r"`(\w+/\w+)`", text)
    open_names = [reproduction.get_name() for reproduction in list_reproductions()
                  if "open" in reproduction.flags]
    assert sorted(listed_names) == sorted(open_names)
