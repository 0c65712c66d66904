# RSV1: A sparse copy of a log node's folder had a reserve without room

- Status: fixed
- Kind: hang
- Found by: a model's reading of [the reserve](../writing-into-the-reserve.md)
- Test: `TestASparseCopyOfTheReserveTakesItsRoomAgain` and `TestASparseCopyThatStartedOnAFullDiskTakesItsRoomLater` in internal/log/logserver
- Cost: one `fallocate` at each start

**Cause.** A copy such as `cp --sparse=always` makes has holes for the free pages of `RESERVE`. The node took the file's size for room that it held, until the reserve next grew. A disk that filled meanwhile could take no delete.

**Fix.** A start reserves the file's whole size again. If the disk has no room for that, the node tries again once it has. The first fix did not, which a model's review found. On a file system without `fallocate`, the holes stay.
