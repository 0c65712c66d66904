# CM4: An export that was cut short ended cleanly over HTTP/1.0

- Status: fixed
- Kind: wrong answer
- Test: `TestAReplyOverHTTP10EndsInOrderOnlyIfItIsWhole` in internal/proxy
- Cost: none

**How it showed.** An export was asked for over HTTP/1.0, which nginx speaks to its upstreams by default, through `host --listen`. Its query node was killed. The client got a 200, part of a Parquet file, and an orderly close. That breaks promise 123.

**Cause.** A reply is broken off by closing its connection before the last chunk. HTTP/1.0 has no chunks, and a close is how a whole reply ends too. The same held for a call straight to a node, and for a long answer to a query.

**Fix.** While a node or a front serves a request over HTTP/1.0, its socket has a linger time of zero, so any close is a reset, even the kernel's after a kill. TLS's `close_notify` is left out as well. Both are undone once the whole reply is with the kernel.
