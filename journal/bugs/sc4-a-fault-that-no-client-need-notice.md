# SC4: A run of `restart-beside-dead-log` alone was invalid when the cluster did well

- Status: fixed
- Kind: test
- Test: `go run ./test/check --faults restart-beside-dead-log --seed 1 --duration 0s`
- Cost: None

**How it showed.** That run failed `valid-run`, with "no client noticed any fault".

**Cause.** The checker takes a failed request as proof that its faults were real. With that seed the second log node restarts on its own disk, and was back in 134 ms. Its pledges let it vote at once, as they are meant to.
The slowest write took 0.62 s, and clients wait for 4 s. So the system was right, and the checker asked it to do worse.

**Fix.** The fault used to claim that it had bitten whatever happened. Now it must show that: both nodes were running when they were stopped, the second held replicas, and once clients
had been served the first was still dead and a log node called it unreachable. Only a run whose every fault is of a kind that can be hidden (this one, and the steps of clocks), and has shown that, needs no failed request. The fault's timing, the workload and the seed are as they were.
