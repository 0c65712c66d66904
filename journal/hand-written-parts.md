# Three hand-written parts, against libraries

**Problem.** The rule is to prefer a well-kept library. The RPC layer, the codecs of records and messages, and the sets of ids were written without libraries, and nobody had measured what that buys.

`cd bench/libraries && go test -run - -bench . -cpu 2`, three runs on two cores of a busy Xeon. Each library was given its best case.

## Calls: `rpc` against grpc-go 1.86

Over loopback, with sixteen callers. gRPC got raw bytes with no protobuf, large windows and buffers, and did not checksum its messages or join their pieces. `rpc` does both.

| CPU µs a call, both ends | `rpc` | gRPC |
| --- | --- | --- |
| 200 bytes, such as a query's request | 9.0, 10.7, 10.4 | 36, 32, 31 |
| 30 KB, a fresh block | 20, 18, 19 | 54, 44, 45 |
| 8 MiB, a merged block | 5,700, 5,500, 5,700 | 7,000, 6,300, 6,300 |
| Allocations a call | 11 | 126 |

**Kept.** Blob and log nodes do little but answer calls, and a small one costs a third as much. For large messages there is no reason to prefer it: gRPC finished those sooner, in 3.5 to 4.2 ms against 4.6 to 4.7.
One thing that was not measured also matters. A server must refuse a request by its size before it sets memory aside, which is how a blob node keeps its budget.

## Codecs: `shard` and `wire` against protobuf

Encoding and decoding the commonest record, a block of four batches. A generated message with as many fields of the same sizes stood in for it.

| | Ours | Protobuf |
| --- | --- | --- |
| ns | 1,580, 1,740, 1,760 | 2,410, 2,700, 2,650 |
| Bytes | 206 | 227 |

**Kept, but not for speed.** I expected a factor of five. A microsecond for a record of 2,400 events is nothing. The reasons that are left are of another kind:

- Replicas compare digests of their encoded state, so one value must have one encoding in every build. Protobuf does not promise that, even in its deterministic mode.
- A record with a field that this build doesn't know must be an error. Protobuf's habit is to skip it, and two builds would then give different verdicts.
- The stored formats are now fixed by fixtures.

Messages that are never stored could be protobuf at no cost that we could see. They stay as they are because they share `wire`, which is 186 lines, and need no generator.

## Sets of ids: `exact.Sets` against Roaring 2.30

`count(DISTINCT user_id)` by group, over panes of 100,000 rows with users drawn by Zipf 1.05. Roaring read its encoded sets in place, and united them with `FastOr`. The counts agreed.

| | Ours, 8 groups | Roaring | Ours, 1,000 groups | Roaring |
| --- | --- | --- | --- | --- |
| Building and encoding a pane, ns a row | 8.6, 8.8, 9.2 | 81, 80, 79 | 19, 18, 18 | 88, 85, 92 |
| Uniting 60 panes, ns a row | 0.48, 0.48, 0.54 | 0.72, 0.73, 0.70 | 4.2, 4.9, 5.3 | 33, 33, 32 |
| KB a pane | 51 | 87 | 217 | 227 |

**Kept.** Ids are handed out from zero up as values first appear, so the common ones are dense and a set is one short bitmap with a list behind it. Roaring can't assume that, and keeps each of its arrays sorted as ids arrive.
Sorting a pane's ids first would narrow the first row, and was not tried.
