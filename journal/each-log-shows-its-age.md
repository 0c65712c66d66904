# Each log shows its own age

## The problem

A log whose replicas are from before an accepted loss was taken as a sign that all disks are old, and held back every other log. But such
replicas may only have been left behind, so the rule got an exception for silent nodes. That left both a hole
([OLD1](bugs/old1-logs-resume-on-disks-from-before-a-loss.md)) and a needless loss ([RIP4](bugs/rip4-returning-nodes-stopped-every-log.md)).
A further exception let the superseded log itself resume, for its clients to refuse.

## The rule

A log resumes only if an intact replica reaches what clients have seen of it. After a loss, every client asks every log for its end, so that
holds for idle logs too. A superseded log then says nothing about the others. Three exceptions went: `someAway`, `isSuperseded`, and the
clause on histories in `lacksSeen`.

## Options

- **Sharing the positions between nodes** was the plan. It needs a new call, and misses a node that starts empty while its peers are down,
  which is just OLD1's test. Asking the logs needs no new message, so it works beside c1638c7 and needs no cluster version. It costs one call
  for each log, from each node that stores nothing, after a loss and at each start in a cluster that has had one.
- **An exception in `--vouch`'s orders** was planned, and an older log node would have ignored it. It is needless once a superseded log
  never resumes, since a log node asks the clients after vouching too.
- **Letting the superseded log resume** was kept before, because a test awaited it. Nothing needs it, and a client that has not heard of the
  loss could write there. The test now checks that it does not resume.

`recover` still says that the logs went on without these disks, but only old copies keep it from offering `--vouch`.
