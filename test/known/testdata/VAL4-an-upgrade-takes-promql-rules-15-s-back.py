"""A stored rule in PromQL goes 15 s back in time when a new build's node takes it over, so a recent change is undone and made again.

Query nodes go from fe104f07 to the given build, one at a time. One alert has just fired, and one has just resolved.
CONTROL=1 gives the rule a query_offset of its own. With fe104f07 as the given build it holds too.
"""
import sys
from USR_common import *
RULES = "groups: [{name: api, interval: 2s, %s rules: [{alert: Down, expr: 'up == 0'}]}]" % ("query_offset: 1s," if CONTROL else "")


def case(s):
    new, s.binary = s.binary, os.environ.get("PREVIOUS")
    cluster, (url, got), up = s.cluster(flags=()), receiver(), {"mended": 0, "broken": 1}
    tenant = cluster.tenant("acme")
    save(tenant, [({"__name__": "up", "job": job}, [(t, v) for t in range(now_ms() - 60000, now_ms(), 1000)]) for job, v in up.items()])
    background(lambda: [remote_write(tenant, [({"__name__": "up", "job": job}, [(now_ms(), v)]) for job, v in up.items()]) for _ in during(200, 0.5)])
    command(s, tenant, "alert", "apply", "-", "--notify", f"webhook={url}", text=RULES)
    eventually(20, lambda: got)
    up.update(mended=1, broken=0)
    if not eventually(20, lambda: len(got) == 3):
        skip(f"the webhook got {got}")
    for node in cluster.named("query"):
        cluster.stop(node, signal.SIGTERM)
        cluster.nodes[node]["command"][0] = new
        cluster.start(node)
        eventually(20, lambda: call(cluster.nodes[node]["http"], "GET", "/readyz").ok, 0.2)
    time.sleep(25)
    states = {job: [m["state"] for m in got if m.get("labels", {}).get("job") == job] for job in up}
    require(states == {"mended": ["firing", "resolved"], "broken": ["firing"]}, f"each target changed once, and the webhook got {states}")
    return f"the webhook got {states}"


run(case, 150)
