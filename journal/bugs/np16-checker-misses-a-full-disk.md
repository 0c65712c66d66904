# NP16: The checker could fail a sound run because it missed that a disk had been full

- Status: fixed
- Kind: test
- Test: `TestAFullDiskCountsIfANodeSaidSoAtAnyTime` in test/check/nemesis; `go run ./test/check --seed 107002 --also all --doom log-majority-silent-or-lost`
- Cost: none

**How it showed.** That run failed `valid-run` with "no fault of the kind full-disk took effect", although a blob node had logged that its disk was full.

**Cause.** The checker asked the nodes only as it healed the fault, when a second fault had killed them all.

**Fix.** It asks throughout the fault. The evidence that it wants is the same: a node that says its disk is full, or a disk that is full at healing.
The change was model-reviewed, and found as strict. That seed then passed, with the same two faults overlapping. The Go test has a node say so and then go down before the healing, and also one that never says so.
