# CK3: Batches were refused for good, with advice that could not be followed

- Status: fixed
- Kind: hang
- Test: `TestConfirmingTheMembersEndsTheRefusalsAfterTheControlLogWentBack` in internal/api
- Cost: once every log serves, `recover` asks every shard two more questions; the flag `--confirm-members`

**How it showed.** In the check from outside. After an accepted loss of the control log, its replicas were put back to before that. Every batch got 503, "force the removal again", although no blob node had ever been removed, and `recover` said that every log served.

**Cause.** A round of reconciliation has shards require the current list of members, whose version the control log then forgot. The only way to renumber the list was [a forced removal](nk3-batches-refused-after-the-control-log-went-back.md).

**Fix.** The error points to `recover`, which compares what the shards require with the control log's list, fails if that is behind, and says what to do. `--confirm-members` renumbers the list as it stands.
That takes the operator's word, since nothing tells this case from a forgotten removal, after which writers must not use the node that was forced out.
