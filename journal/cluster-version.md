# The cluster version

Replaces the choice in [upgrades.md](upgrades.md).

**Problem.** One protocol number covered everything, so it went from 1 to 7 in two days, and each step needed a full stop. An older build also started on newer data, and stopped only at the first record that it could not read.
The speed work to come changes blocks, keys and partial results.

## Options

These were argued, not measured: none touches a hot path.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Who picks a message's form? | Each connection negotiates; or one active version in the control log | The control log. A record or a block is read by nodes that its writer never met, so stored forms need a cluster-wide version anyway, and one rule then covers messages too. A stale view errs towards the old form, which everyone reads. |
| How is it raised? | Check the nodes, then append; or have every disk record it first, and then append | Disks first. With check-then-append, a host that goes back between the two starts on a disk that says nothing, and can be sent new forms before its view shows the record. Now that host either fails the call or does not start. The price: a call that fails halfway has closed the way back on some hosts, and must be repeated. |
| Where on the disk? | A new file; or the line in `SETTINGS` | `SETTINGS`. ab18a17 ignores a new file, but compares that whole line, so its storage nodes refuse a folder that this build has run in, with a message that quotes the version. |
| What does the handshake compare? | Whether two ranges overlap; or also each node's floor | Floors too. Builds 2–3 and 3–4 overlap, but the second uses 3 at once, while the first's cluster may still go back to 2. |
| Does the step from ab18a17 wait for `finalize`? | Yes; no | No. It would keep every rule that version 2 replaces, each a known way to lose data, in force until an operator acts. |

A dead node blocks `finalize` until it is started or removed. Passing over it would be safe, since the handshake keeps it out later, but it would then come back unable to start, in the middle of some other incident.

## What was run

`test/upgrade`, on three hosts under keyed batches, deletes and checked queries: one host forward, `finalize` refused, back, all forward, `finalize`, the old build refused, and a jump of two versions by a full stop.
It also passed when started from ab18a17's own binary.

Since [handovers](handover.md) it rolls all hosts forward, back and forward again, with a rule and its webhook. No try may fail in the first pass, and nodes are killed in each step of the others and before `finalize`.
It passed once from a build whose partial results really had another format version.

## Not done

- The test's builds differ only in their version's number and in whether they exchange partial results, since no form is gated yet. The first gated format must run it from a real older binary.
