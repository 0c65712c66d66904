# HLF2: Without TLS, a host's port could not use hosts that joined later

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestCallsReachANodeThatJoinedAfterTheProxyStarted` and `TestAListenerThatCallsCannotUseIsNotReady` in internal/proxy, `TestAFrontUsesAMemberThatItsFileLacks` in internal/launch, and the fault `join` of `check hosts`
- Cost: a round trip for each new probe connection, and one more call to a local node every 5 s

**How it showed.** After four joins, up to 7% of the writes through the older hosts got 503. With the founding ingest node stopped, all did.

**Cause.** A connection must prove which node it leads to, and the proxy looked the name up in the cluster file as it was at its start. Probes skipped the proof, so the node looked ready and idle.

**Fix.** Each call names its node, and probes connect as calls do. The proxy also asks its host's nodes for the members, since a host that was away during a join never gets the newcomer in its file.
