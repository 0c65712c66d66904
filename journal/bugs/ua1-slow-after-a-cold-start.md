# UA1: Alerts are slow for over a minute after a cold start

- Status: open
- Kind: hang
- Test: none yet

`bench/standard --hosts 3 --host-flag=--memory=1GiB --rate 120k --disturb outage@215s+30s`, on busy cores: alerts were back in 26 s once, and twice not within 65 s. ab18a17 took 51, 22 and 23 s.
A single run of another commit, at 140,000 events/s, took 20 s. The difference was not traced.

In the `rules` run, many of the 31,000 alerts are refused in the first two minutes, while their views are built and the flow reads its first five minutes. Nothing of an alert's view is saved.
