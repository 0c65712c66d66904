# Keys age by service, and events by witnessed time

**The problem.** Keys and events both aged by the log's stamps, which follow the wall clocks. So a stop of the cluster for longer than the key window made honest retries count twice, and brought deleted events back ([NT1](bugs/nt1-held-up-outside.md)).
Clocks that stayed ahead for ten minutes, or went ahead in steps under 5 s, expired events for good ([K3](bugs/k3-clocks-that-leap.md)). Both had been narrowed, not closed.

## Retention

| Option | Result |
| --- | --- |
| Doubt a leap for longer | Only moves the threshold. Steps under it pass. |
| Let stamps catch up slowly | Still expires early, in a model of 488,280 histories. |
| Never let stamps leap | After one power cut they trail for good. No request is then ever late, and keys pile up. |
| Record each leap in the control log before stamps follow it, and subtract | Sound in that model. But every sequencer would wait on the control log, and an Expire that was held up would carry too small a sum. Not built. |
| **A second clock that only steady clocks move** | Chosen. |

The witnessed time is a lower bound, so a late, repeated or stale copy is harmless, and merging is `max`. An Expire carries it, and the shard takes the earlier of that and the stamp. The log's protocol and format did not change.
It costs one control record every 10 to 20 s. After all log nodes' machines were off, events expire late by that long until `recover --confirm-time`. Retention is shifted and never stopped, so disks stay bounded.

## Keys

| Option | Result |
| --- | --- |
| Count minutes in which the shard took a write | No background work. But it can't tell idle from down, so a daily report with the same bytes would be a repeat for two months. The cure, to treat requests without times as new after a wall-clock window, doubles those after an outage. |
| Count minutes with any record | Upkeep's records go on while every ingest node, or the blob store, is down. |
| Count witnessed time | A stop of the processes is witnessed. |
| One count for the cluster | One shard can be down while the others serve. |
| **Batches, and heartbeats from ingest nodes to idle shards** | Chosen. |

A heartbeat follows a put of one byte, since a read passes on a full store. Only shards that hold keys get one: about 120 small records after the last batch. Two nodes ask each shard twice a minute, which is 1,000 questions a second at 16,384 shards.
A Data record is 10 bytes longer. Time between two ticks counts as far as both the stamp and the witnessed time have moved, so small steps of the clocks age nothing either.

Receipts keep their stamps, and a shard keeps up to 32 periods of service that turn a window into a stamp. So handovers, salvages and backups kept their formats.

## Wrong guesses

- **A retry needs only its key's shard, and room for one byte.** It needs the dataset's other shards too ([LED1](bugs/led1-keys-aged-while-the-home-was-down.md)), and needed room for its block ([LED5](bugs/led5-a-retry-through-full-disks.md)).
- **Dropping the oldest period** when there are too many can leave less than a window in all, and then no key is ever forgotten. Merging the pair with the least delay came next. It pushed each new tick back before the last outage: in random histories, keys of a 2-minute window lasted up to 11 minutes. The delay is now weighed against the keys' age.
- **A shard took the horizon of the shard that gave it keys,** and forgot its own by that. With service counted apart, that would age them by another's service. So would a taker's old copy of a receipt, which a handover used to skip.
- **The upgrade is itself an outage.** The first Release of the new build would have forgotten every key under the old rule. So it starts the count too.
