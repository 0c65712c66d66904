# TLS, the connection limit and the web page

## What TLS costs

`bench/standard` for 20 s after 5 s, with and without `-- --tls`, in turn. Cluster and generator shared four cores of a heavily loaded machine, over loopback.
The figures are CPU µs per event, over all roles but query.

| Load | Plain | TLS | Medians |
| --- | --- | --- | --- |
| 250k/s, one seed | 5.01, 4.91, 5.85 | 5.69, 5.61, 5.85 | +0.7, 14% |
| 50k/s, a new seed each run | 8.02, 8.26, 8.11 | 8.30, 9.20, 9.55 | +1.1, 13% |

The spread is as large as the difference, so read it as "about a microsecond". Two later TLS runs at 250k/s, beside other tests, gave 5.86 and 5.93. No answer was wrong.
Two of the five TLS runs at 250k/s missed the limit on acknowledgements (p99 of 2.3 s and 1.0 s) and none of the three plain ones did. In both the generator itself
was late, by 1.06 s and 0.16 s, which points at the machine, but a quiet one has not confirmed that.

Query nodes are left out because at first TLS seemed to make them *cheaper*. Each run took 31 s, so the two kinds fell in different halves of the minute, and
the load's queries follow the clock: about 900 answers against 1,400, on one seed. A TLS run in the other half had 1,401. So the cost for queries is not measured.

## Choices

- **One certificate for each machine,** not for each node or for the cluster. A machine's nodes share a user and can read each other's keys anyway; one for the
  cluster would have to be replaced everywhere for each new host. The secret's handshake still runs inside TLS, so there is one path and not two.
- **`plan` refuses to choose** between `--tls` and `--insecure-network`. Either default would surprise someone only later, on another machine.
- **At the connection limit, the longest idle one is closed.** A limit on accepting is less code, but idle connections last 3 minutes, and would shut out health checks.
- **Replay lag is the longest recent wait for replay.** The age of the last record replayed would show hours for a quiet shard, and would mix two clocks.
- **The page had no libraries** ([it has now](the-page.md)). Charts were SVG made without a library, so that the policy could forbid all markup from strings (Trusted Types), and no escaping could be forgotten.
  The view is in the address's fragment, which no server logs. Only the demo's link has a token, and the page takes it out at once.
- **The OpenAPI test learns the routes from `/metrics`,** where each has a series from the start, so a new call fails it until it is described.

## What went wrong

- The test of the loopback rule used addresses reserved for documentation, trusting that no machine has them. This one did, so a node really listened
  there, and the test hung. It now stops the node at its folder, before any socket is opened.
- The browser test passed while its screenshots showed two bugs: badges broken across lines, and one dataset's fields beside another's answer when
  shards were missing.
