"""A panel that divides 400 series by one gauge, whose pod has been replaced 24 times in the range, gets 422. CONTROL=1 keeps one pod."""
import sys
from PUB_common import *
PODS = 1 if CONTROL else int(os.environ.get("PODS", 24))


def case(s):
    tenant, end, n = s.cluster(memory_mib=int(os.environ.get("MIB", 512)), flags=()).tenant("acme"), now_ms() // 60000 * 60000 - 600000, 720
    times, life = [end - (n - i) * 60000 for i in range(n + 1)], n // PODS
    for part in range(4):
        save(tenant, [({"__name__": "req_total", "job": "api", "pod": f"p{part}-{p}"}, [(t, i) for i, t in enumerate(times)]) for p in range(100)])
    save(tenant, [({"__name__": "limit", "job": "api", "pod": f"ctl{v}"}, [(t, 100) for t in times[v * life:(v + 1) * life]] + [(times[(v + 1) * life], STALE)])
                  for v in range(PODS)])
    reply = promql(tenant, "query_range", query="sum(rate(req_total[5m]) / on(job) group_left limit)", start=times[0] / 1000, end=end / 1000, step=60)
    require(reply.ok, f"{reply.status} {reply.body}")
    return f"{len(reply.body['data']['result'][0]['values'])} steps in {reply.seconds:.2f} s; the largest node had {s.folder and __import__('harness')._clusters[0].peak}"


run(case, 100)
