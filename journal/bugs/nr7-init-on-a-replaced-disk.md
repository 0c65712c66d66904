# NR7: `init` on a replaced disk passed it off as one that forgot nothing

- Status: fixed if any node that saw a record answers. For the rest no fix is possible
- Kind: lost data
- Test: `TestInitRefusesAReplacedDiskThoughNoNodeAnswers` in internal/launch, `TestInitRefusesToReplaceLostDisks`, `TestInitRefusesLogsThatOnlyTheirClientsRemember` and `TestInitWhileEveryLogNodeIsDownLosesNothing` in test/scenario, as is `TestInitOfEveryReplicaDoesNotBeginTheLogsAgain`. `TestDisksThatAreAllFormattedAgainServeNothingThoughNoClientTellsThem` in internal/log/sim is expected to fail
- Cost: a small file beside the cluster file
- Upgrade: `init` and `restore --host` refuse a host that they have formatted before. To begin again with no data, plan a new cluster.

**How it showed.** Only a sentence in operations.md guarded against it. [Founding in two steps](../log-operator-recovery.md) has since let a log's other replicas convict such a disk.
That left `--replicas 1`, hosts with only blob nodes, and every log disk replaced at once. There the logs began empty, queries counted nothing, and the orphan search deleted every block.

**Cause.** All the evidence was on the disks that were replaced.

**Fix.** `init` and `restore --host` leave a note beside the cluster file, which is outside the nodes' folders, and refuse to format that host of that cluster again.
Where that folder is read-only, or the whole machine is new, the log nodes' own checks still apply. Both commands also ask the nodes that store nothing how far they have seen each log go, and refuse if one of this host's has had a record.
In a cluster with TLS, a host without certificates used to ask over plain HTTP, with the admin token. Now it asks nobody.

On a new machine that reaches nobody, `init` sees just what it sees at the founding, and formats. But the log [no longer begins](kn16-stale-files-and-joint-rollbacks.md) if a node that stores nothing has seen a record in it. It waits for its old disks, or for `recover --accept-loss`.

**Why the rest can't be fixed.** Every replica of a log is on a new machine, and no node that remembers it answers `init`, nor when the log starts. Each running node then has what it had at the founding, when the other hosts had not been started yet. Its records went with the old disks. What `init` adds is that the loss goes unreported.
