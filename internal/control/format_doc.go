package control

// # The control log
//
// It holds tenants, tokens, changes of membership, and where shards go. Records, verdicts and snapshots are JSON with
// `"version": 1`. A node that meets another version, or an unknown field or `op`, goes no further in this log.
//
// Every record has a random `request` id, and `after`, a position that was committed before its first copy was sent.
//
//   - `put_tenant`: `tenant`, `limits`. Creates the tenant under the next id if need be, and sets the limits that are
//     named. From cluster version 4 the id also has 32 bits of the XXH3 of `request`: see logtypes.TenantID.
//   - `drop_tenant`: `tenant`. Removes it and its tokens, and adds its id to `dropped`, by which its data is erased.
//   - `add_token`: `tenant`, `token_id`, `token_hash`, `scopes`, and optionally `datasets`, `token_name`,
//     `token_lifetime` (ns), `person`, `groups` and, from cluster version 3, `account` (issuer#subject), which tells people apart.
//     `token_hash` is SHA-256 in hex. The token itself is stored
//     nowhere. With `person` it is a session: void unless its `groups` still give those rights, and it removes the
//     tenant's expired and surplus sessions.
//   - `revoke_token`: `tenant`, `token_id` and, from cluster version 3, `with_made`, which also ends what it has made.
//   - `put_group`, `drop_group`: `tenant`, `group`, `scopes`, `datasets`. Sets or removes a group's rights. If that
//     changes them, it removes the sessions that name the group.
//   - `set_member`: `member`, `members_seen`. Void unless `members_seen` is the members' version, which then becomes
//     this record's position, or one more than it was if that is higher.
//   - `raise_version`: `cluster_version`. Makes that cluster version active, unless a later one is. Reaching 3
//     after an accepted loss sets `settled` in the state's `ownership` to its position. Reaching 4 sets `purges_read` to it.
//   - `set_zones`: `zones`, `members_seen`. Merges `zones` (by host) into the state's, which win over the members'
//     own. If that changes any, it is a change of members like `set_member`.
//   - `renumber_members`: `above`. Makes the members' version at least `above` + 1. It follows a removal that finds a
//     shard requiring a version which the control log has forgotten.
//   - `void_deletes`, from cluster version 3. Raises the members' version as `set_member` does, and sets the state's
//     `deletes_from` to it. It comes before each round of reconciliation.
//   - `give_up_tenants`, from cluster version 3: `purged`, a time for each id. Marks an unknown id as dropped. Drops a
//     known one if the time is not zero and the id is random, or if the audit log shows that the tenant is older than that time.
//     From cluster version 4, `purges_read` raises the state's. While that is from before an accepted loss, no token is accepted.
//   - `claim_store`, from cluster version 3: `claim`, with `time` and `run`. Unless the state's `ownership` has lapsed, it
//     becomes that run's entry in `claims` there, at a time above all others and `since`. Past 256 runs the earliest
//     goes, and `since` rises to its time.
//   - `lapse_claims`, from cluster version 3. Sets `lapsed`, and `settled` to its position. Ownership has also lapsed
//     if `settled` is from before an accepted loss.
//   - `take_over_store`, from cluster version 3: `time`. If its `after` is within the lapse, it ends that, sets
//     `settled`, and raises `since` to `time`.
//   - `set_loads`: `loads`. Sets the named shards' loads, in events a second. 0 removes one.
//   - `set_busy`: `host`, `percent`. Notes the share of its processors that the host has used, and forgets all such
//     notes older than 3 minutes.
//   - `move_shards`: `moves`, `moves_seen`. By role and shard, sets the override: the `first` node's seat, and during
//     a handover the `next` one's. An empty `first` removes it. Void unless `moves_seen` is the position of the last
//     `move_shards` that took effect.
//   - `note_backup`: `place`, `backup`, `run`, `follows`. Raises the place's number in `backups`. With a `run`, it
//     moves `follows` to the end of the place's list in `backup_runs` if it is there, adds `run`, and keeps the last
//     1,024. A backup refuses a cluster whose number is below its latest manifest's `noted`, or whose list lacks its
//     `noted_run`.
//   - `first_time`, `witness`, `confirm_time`: `time`. Raises the state's `witnessed` to it: the first only if that is
//     unset.
//   - `heartbeat`: `time`. The same, and counts service, by which keys age. The state's `service` is as in a shard.
//
// A record with `caller_hash` is void unless that token is still the tenant's. It reaches only the tokens and groups
// within that token's datasets.
//
// From cluster version 3 an admin's record has `cluster_version`, and these rules apply to it. A token keeps its `maker`.
// Revoking someone else's session is `with_made`. A group `expires` with the rights of its giver, but for `afterwards`. A session may be the
// sum of groups that don't add up in pairs. A record that changes nothing is not audited.
//
// Running time. From cluster version 4, `witness` and an `add_token` with a lifetime have a `tick`, with `since` and `passed` (ns).
// If `since` is the `last_tick` of the state's `running`, `passed` is added to its `total`. Either way the record's position becomes
// the `last_tick`. Such a token gets `runs_out`, which is the total plus its lifetime, and is inherited along with `expires`.
//
// A verdict is `{}`, or the `code` and `message` of a refusal.
//
// The audit log. A record may have `audit`, with `action` and `detail`. If it takes effect, these go at the end of the
// state's `audit`, with its `position`, `time` and `subject`: the tenant or the member's name. Past 2,000 entries the
// oldest goes, or after a record with `caller_hash` or `person` the oldest of the subject that has the most, and is
// counted in `audit_dropped`. Each field is absent while it is empty, so older histories build the same state as
// before.
//
// Repeats. The state remembers the last 1,024 requests, and gives a repeat the first verdict. `forgotten` is the
// position of the last request to leave that list. A record whose `after` is below it could be a repeat of one of
// those, so it is void.
//
// Late tries. The record of an admin's call has `call`: its date (`earliest`, `latest`, `life`), and hashes of its
// idempotency `key` and `content`: 32 and all 64 digits of a SHA-256. A `content` that an earlier build left has 16,
// and is compared by those. With `unchanged` it is only remembered. `twins` is a hash of what is asked, under which
// the state remembers the last such call. A try without a key has an `outset` (`reached`, `earliest`, `held_up`), by
// which it may yield to that one. `sets` has a bit for existence and for each limit that is named, and `waited` is how
// far a wait for calls without a key has moved the date. The state's `calls` has when the last call on each tenant and
// member arrived, and at which `position`, the last ones without a key (`keyless`), the last `change`, and each key's
// verdict for an hour of service. A try from before such a call is void. A token's `created` and `expires` count from
// `latest`.
//
// Snapshots are the whole state, with sorted keys. A node starts from one that it gets from the replicas, in gzip, and
// then follows the log. Whoever appends trims the log, keeping the last 2,048 to 4,096 positions. A node that falls
// behind that gets a snapshot again.
