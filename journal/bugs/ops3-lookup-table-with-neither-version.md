# OPS3: After an accepted loss, a lookup table had neither version

- Status: fixed
- Kind: lost data, wrong answer
- Found by: a model's outside test
- Test: `TestALossLeavesOneVersionOfATableOrNamesIt` in internal/writer
- Cost: `recover --accept-loss` reads every shard's catalog once more
- Upgrade: after a loss that d33a325 accepted, replace each table of several partitions whose replacement may have been lost.
- Format: the reply to a recovery has `lost_replacements`.

**How it showed.** Tables of four partitions were replaced while one log node was down, and the other two were then lost. Seven of twelve tables were empty, and nothing said so.

**Cause.** Each shard was salvaged by itself. Those whose old blocks had been collected took their emptied state. A home that had no old block lacked nothing, so it stayed without the new one.
The same happened if only the home went back.

**Fix.** A round first learns what every shard could get back, and `plan.Dataset.Salvages` then decides for the whole dataset. The home goes forward whenever another part has, and no part that can still be read goes further than the home can.

That left the case in which the home wrote no checkpoint after the replacement. [ADM4](adm4-a-loss-in-the-home-left-half-a-table.md) mends it.
