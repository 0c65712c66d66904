# Equal requests from shippers

**The problem.** OTLP, `_bulk` and Loki have no idempotency key, so [a request's hash is its key](other-protocols.md). A stock Collector sent 200 messages, 100 of them alike. All were acknowledged, and 101 were saved.

No rule is right for both cases. In one a reply is lost, and the shipper sends the same bytes again. In the other the reply arrives, and the same message is logged again within the second. The cluster sees the same.

| Option | Result |
| --- | --- |
| Count once, in silence | Loses events with no fault at all. |
| Always save | Doubles events at every lost reply, and in silence. |
| Save again if the first reply was written | A written reply can be lost too. |
| A window of a few seconds | Retries come after 5 to 300 s, and equal messages sooner. |
| **Count once and say so, unless the dataset chooses `keep`** | Chosen. |

A request with a key, an id or a time finer than a second is a retry beyond reasonable doubt, and succeeds. One such event is enough, since all the other bytes are equal too. Any other gets a reply that shippers log and don't retry.

The times and the setting are read only once a request has proved to be a repeat. So a new request costs nothing more, and no node caches the setting. Under `keep`, a repeat is uploaded twice and charged to the rates once.
Reading the setting first would spare that upload, but put a question to the home shard before every request.

## Syslog daemons

rsyslog and syslog-ng can't hear "not saved again", and cut every burst of equal lines into equal requests. Up to c1638c7 the cluster guessed from their connections which request was a retry (257 lines, two headers). Each fix left a narrower case. An outside run of that build saved 200 of 5,000 equal lines behind a balancer. With fine times, syslog-ng lost up to half of a burst with no fault, even under `keep`: it deals lines to four workers in turn, so their requests are equal although the times in them advance.

| Option | Result |
| --- | --- |
| Guess better | No rule on content or connections is safe behind a balancer. |
| Treat the repeat as under `keep` | Right, but it uploads twice, and keeps the waivers and the doubts about stand-ins. |
| **Give an unidentified request a random key before anything is saved** | Chosen. There is no repeat, so that code has no daemon's case at all. |

The price is that a lost reply doubles a request without ids. So the documented configurations give ids, and a test takes them out of the manual and runs both real daemons through a balancer that loses replies, while nodes are killed.

rsyslog's advancing fine times still identify a request, since its workers take consecutive lines. A request of one line, or of one time, has no such evidence. So the configuration that c1638c7 documented can now double a line after a lost reply, where that build would have logged it as not saved again.
