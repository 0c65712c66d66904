# KN60: No test upgraded between two different builds

- Status: fixed
- Kind: test
- Found by: a model's review
- Test: `TestUpgradesFromTheLastReleaseAndBack` in test/upgrade, `TestFormatsChangeOnlyOnPurpose` in test/layers
- Cost: CI builds the last release, twice

## How it showed

Formats changed within cluster version 2 ([OPS1 and OPS2](ops1-formats-changed-within-a-version.md)), and every test passed.

## Cause

The upgrade test's builds were one tree with other version numbers.

## Fix

A test builds d33a325 from the repository's history. Under load it goes to this tree host by host, back, forward again amid kills, and finalizes. After each host of the first two rounds it uses sources, replacements, drops and tokens through every host. It has found nothing so far. It has three hosts, so it codes no blob, and it skips in a tree without history.

A second test pins a hash of each function's calls to the codecs, of tags, of the names of calls between nodes and of JSON fields. It goes by syntax. So it misses a new meaning for old bytes and a changed condition around a field, and it can't tell whether a new form waits for its version.
