# BND4: PromQL's patterns took gigabytes

- Status: fixed
- Kind: crash
- Found by: a model's outside test of fe104f07
- Test: `TestBoundsOfPromQL/patterns` in test/contract

**How it showed.** A query, a `match[]` or a rule of 30 KB with 20 matchers like `(…){1000}` got the node killed.

**Cause.** Prometheus's parser compiles each pattern, and only tokens were counted before it. `match[]` was parsed before its query was admitted.

**Fix.** The lexer's strings after `=~` and `!~`, and the pattern of `label_replace`, pass SQL's checks first. Their steps are charged to the query, inside its turn. A plain list of values may be longer than SQL allows, since Grafana makes those, and its size is its length.

**Cost.** A pattern is parsed once more. One that SQL refuses is now 400, also in a stored rule.
