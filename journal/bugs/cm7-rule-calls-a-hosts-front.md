# CM7: An alert rule could call the port of `host --listen`

- Status: fixed
- Kind: security
- Test: `TestARuleCannotNotifyAHostsFront` in test/contract, `TestAFrontRefusesItsOwnClustersNotifications` in internal/proxy
- Cost: notifications have one more header, `Shardlog-Sender`; the port of `--listen` can't be notified on any of the cluster's hosts
- Upgrade: A receiver of alerts on one of the cluster's hosts must not use the port number that other hosts give to `--listen`.

**How it showed.** With the cluster's own subnet in `--notify-allow`, a rule that named a host's port 7400 was accepted, and the call was made. That breaks promise 81.

**Cause.** `up` told its nodes of its front, and `host` did not. Nor does any list have other hosts' fronts.

**Fix.** `host` tells its nodes, which refuse that port on every member's machine: a rule that names it is 400, and an older rule's calls are not made.

That can't cover a host that listens on another port than the node's own host does, or a load balancer. There the rule is accepted and a connection is made, but the front refuses the call with 403 before it looks at anything else. It knows it by `Shardlog-Sender`, a hash of the cluster's ID that no rule can leave out.
