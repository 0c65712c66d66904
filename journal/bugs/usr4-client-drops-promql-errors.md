# USR4: the Go client dropped the code of PromQL's errors

- Status: fixed
- Kind: other broken promise
- Found by: a model's outside test of fe104f07
- Test: `TestBoundsOfPromQL/errors` in test/contract

**How it showed.** A mistyped function in `alert test` gave "http: 400 Bad Request".

**Cause.** The client read only the shape of error in which `error` is an object.

**Fix.** It reads Prometheus's shape too, with Shardlog's `code` and `missing_shards`.

**Cost.** None.
