# HLF5: A log node with a hung disk kept its clients waiting, in no release

- Status: fixed
- Kind: hang
- Test: `TestClientsAreNotReassuredWhileTheTurnstileStandsStill` in internal/log/logserver, and the lane `hosts`

**How it showed.** `check hosts` failed `available` on 76604a7c, on six cores beside a busy disk: 105 of 1,374 calls failed from 10 s after a host's disk had hung. Four logs, the control log among them, could not be used until the disk came back.

**Cause.** Before a log node takes a frame, it grows its reserve by room for all that is in flight. A hung disk lets that pile up, and the reserve's growth then hangs too. So after two seconds the node read no more frames, while its ticks went on.
Its peers took it for dead and elected new sequencers, as they should. But one client's frame held the turnstile, and each tick told the clients behind it that the node was alive (d12175d1). They waited there for as long as the disk hung.

It takes enough in flight before the node has handed its logs over, which is why most runs passed. A slow machine makes it likelier. CI's failure of that lane on 76604a7c left no output, so that it had this cause is likely, and not shown.

**Fix.** Clients are reassured only while the turnstile moves. They then find the node silent, as its peers do.

**A wrong guess.** The node had just said that it was slow, so I first looked for an election that a half-done transfer had blocked. The sign against that was in the clients' logs: each lost the node once, connected again, and never lost it a second time.
