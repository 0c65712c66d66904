# Saying "unknown" without the log

**Problem.** A rule's `unknown` is a record in its log. With that log down, targets heard of it only after the outage.

| Option | |
| --- | --- |
| Send the change early, under the `seq` that it will get | Receivers would mostly see a plain repeat. But an append that is in doubt, or another evaluator, can take that number, and a receiver that goes by `seq` would then drop a real firing. |
| A new state | No receiver that exists would page on it. |
| `unknown` with `seq` 0, and an unrecorded `known` to end it | That `known` can arrive after another node's recorded `unknown`: a false all-clear. |
| `unknown` with `seq` 0, and the node records `unknown` when it can | **Chosen.** Recorded changes keep every promise, and the only all-clear is a recorded one. |

A node that is cut off can't tell that from the loss of all the others. Silence would miss the loss of two zones, and speaking at once would page for every partition. So it speaks at once if it hears most of the evaluators, and otherwise after a minute.

**A wrong guess:** the first version took any quick failure of a heartbeat for a dead node. The pool fails fast on a node that it can't reach, so a zone that was cut off sent false notices after 11 s. Only a refused connection counts now.

**Later:** [a notice that others covered is ended without a record](bugs/tea22-a-false-unknown-after-a-cut.md), and [a node that starts during the outage knows the targets](bugs/kn39-a-starting-node-knew-no-targets.md).
