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
