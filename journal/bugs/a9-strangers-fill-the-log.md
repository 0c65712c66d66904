# A9: A stranger filled the data disk with log lines

- Status: fixed
- Kind: security
- Test: `TestStrangersCannotFillTheLog` in internal/api, `TestALogIsRotatedWhileItsNodeWrites` in internal/launch
- Cost: the HTTP server logs one complaint a second at most

## How it showed

2,000 TLS hellos with 60 KB of unknown protocols wrote 574 MiB of log. Later work hid failed handshakes from net/http, but it still logged a line for each bad HTTP/2 connection.

## Cause

net/http's log had no bound on rate or length, and a node's log file was set aside only when the node started.

## Fix

One line a second gets through, cut to 2 KiB. The supervisor looks at each log every 5 s, and past 64 MiB keeps its end as `.old` and empties it.
