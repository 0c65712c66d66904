# UA1: Alerts are slow for over a minute after a cold start

- Status: partly fixed
- Kind: hang
- Test: `TestOneUnreadableShardDoesNotMoveABusyNodesWork` and `TestAStandInBuildsViewsOnlyIfASilenceLasts` in internal/query/fanout, `TestPanelsAreBuiltWithWhatAlertsBuildsLeave` in internal/admit/sched. `TestAnAlertsViewIsNotMadeFromEventsAgainAfterAColdStart` in internal/query is expected to fail
- Cost: A paused node's standby begins its builds 1.5 s later. A busy cluster takes three tries to pass over a node that can't read

`bench/standard --hosts 3 --host-flag=--memory=1GiB --rate 120k --disturb outage@215s+30s`, on busy cores: alerts were back in 26 s once, and twice not within 65 s. ab18a17 took 51, 22 and 23 s.

**Cause.** On starved nodes a read that timed out, or a late ping, sent a node's queries to its standbys, which built all of its views too. Panels' builds took half of the slots meanwhile.

**Fix.** Neither starts builds any more, and alerts' builds go first. At 250,000 events/s on four quiet cores, alerts were back in 35, 40 and 33 s, and everything in 37, 44 and 35. Before, alerts took 30 s once, and over 70 once ([runs](../incidents.md#runs)).

**What is left.** The goal is 30 s. Nothing of an alert's view is saved, so the builds bound it.

Saving them was not tried.
