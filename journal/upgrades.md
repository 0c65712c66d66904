# Upgrades

**Problem.** Nodes of two builds meet during an upgrade. A node of bc6673b, among newer ones, acknowledged a delete in the old dialect that then removed nothing, and old readers
logged "malformed encoding" at the first new record. Nothing had said that the two could not work together.

## One number for everything

1. *A version on each message and record, with each writer holding back what its oldest peer can't read.* That allows every upgrade to be a rolling one. But each new record then needs a fallback,
   and a cluster-wide "oldest build" in the control log, and the meaning of SQL has no place to carry a version in an answer that several nodes make.
2. **One protocol number in the handshake.** Chosen. Builds with the same number promise to read all of each other's bytes alike. Others make no connection, so each takes the other for dead, which is a fault
   that every promise already covers. The price: an upgrade that adds a record or changes a message needs a full stop. Before a first release that is every upgrade, and the first option is the way on.

## What was run

`test/upgrade` runs three hosts under keyed batches, deletes and queries. It rolls one build to a second, host by host, with the load making progress while each host is down. It then starts a third build,
which has another protocol, on one host: all of its nodes must say why they can't work, while the other two serve. Then it stops and upgrades all. Every answer is computed again from the receipts, at its positions.

The three builds are one tree, linked three times, so the test needs neither git nor a network, and shows the procedure and the refusal. It can't show that two different trees agree. For that:

| From | To | Way | Result |
| --- | --- | --- | --- |
| 812984f (protocol 2) | 8d7decc and the test (protocol 3) | One host first, which was refused in every role; then a full stop | 438 batches saved once each, and 378 answers exact |
| 92fd1f8 | 5046107 and one commit: 48 files of `internal` differ, under one protocol | Rolling | 962 batches saved once each, and 562 answers exact |

The protocol is raised once between two releases, so builds from between them are not promised to agree.
