# OPS14: A copy of a folder whose blob folders were links destroyed the original

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestACopyThatSharesANodesFilesIsRefused` in internal/launch
- Cost: a copy whose links lead to disks of its own is refused too, since the original's links may have changed since it last ran
- Format: `folder.json` has `stores`, which d33a325 ignores.

**How it showed.** `cp -r` kept the symbolic links to the blob disks. The copy got a secret of its own, served from the original's folders, and a drop in it took the original's events.

**Cause.** `separateCopy` looked only at the top folder.

**Fix.** A copy is refused if a log or blob node's folder, or a file in it, leads outside the copy. The same holds for hard links (`cp -al`), since segments are changed in place,
and for a folder that is the very one which the original noted, as when a second container mounts the same disks.
