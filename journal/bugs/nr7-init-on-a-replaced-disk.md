# NR7: `init` on a replaced disk passed it off as one that forgot nothing

- Status: partly fixed: on a new machine that reaches no node which remembers its logs, `init` still formats
- Kind: lost data
- Test: `TestInitRefusesAReplacedDiskThoughNoNodeAnswers` in internal/launch, `TestInitRefusesToReplaceLostDisks`, `TestInitRefusesLogsThatOnlyTheirClientsRemember` and `TestInitWhileEveryLogNodeIsDownLosesNothing` in test/scenario
- Cost: a small file beside the cluster file
- Upgrade: `init` and `restore --host` refuse a host that they have formatted before. To begin again with no data, plan a new cluster.

**How it showed.** Only a sentence in operations.md guarded against it. [Founding in two steps](../log-operator-recovery.md) has since let a log's other replicas convict such a disk.
That left `--replicas 1`, hosts with only blob nodes, and every log disk replaced at once. There the logs began empty, queries counted nothing, and the orphan search deleted every block.

**Cause.** All the evidence was on the disks that were replaced.

**Fix.** `init` and `restore --host` leave a note beside the cluster file, which is outside the nodes' folders, and refuse to format that host of that cluster again.
Where that folder is read-only, or the whole machine is new, the log nodes' own checks still apply. Both commands also ask the nodes that store nothing how far they have seen each log go, and refuse if one of this host's has had a record.
In a cluster with TLS, a host without certificates used to ask over plain HTTP, with the admin token. Now it asks nobody.

**What is left.** If every replica of a log is on a new machine, and no node that remembers it answers, `init` sees just what it sees at the founding. Refusing while a member is silent would refuse every founding too.
