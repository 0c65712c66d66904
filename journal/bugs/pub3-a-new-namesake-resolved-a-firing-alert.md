# PUB3: A new rule above its namesake resolved that one's alert

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestARuleKeepsItsNameWhereverItMoves` in internal/tools/cli
- Cost: none

**How it showed.** A second `DiskFull` was added above the first, whose page resolved while the disk stayed full.

**Cause.** `alert apply` numbered rules that share a name by their order in the files.

**Fix.** Each rule takes the name of the applied rule that it is most like. Names from a checksum of the contents would have needed no list, but would have renamed every numbered rule that fe104f07 applied, and each rule whose threshold is edited. A token that may not list rules still numbers by order, and is warned.
