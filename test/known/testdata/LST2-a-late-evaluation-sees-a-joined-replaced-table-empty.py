"""A rule that joins its window with the latest rows of a replaced table resolves when an evaluation is late, though every version has the row.

The query nodes are paused for 4 s, three times. CONTROL=1 leaves the pauses out.
"""
from PGR_common import *
SQL = """SELECT host, count(*) FROM req r JOIN (SELECT DISTINCT ON (host) host, used FROM disks ORDER BY host, time DESC) d USING (host)
         WHERE r.time > now() - interval '10 s' AND used > 90 GROUP BY host"""


def case(s):
    cluster, hook = s.cluster(flags=()), Receiver()
    tenant = cluster.tenant("acme")

    def tick():
        must(tenant.write("req", [{"host": "db1"}]), "writing")
        must(tenant.call("PUT", "/v1/datasets/disks/events", b'{"host":"db1","used":99}', headers={"Content-Type": "application/x-ndjson"}), "replacing")
    tick()
    background(lambda: [tick() for _ in during(200, 2)])
    for i in range(4):  # several, so that no lucky phase hides it
        put_rule(tenant, f"full{i}", SQL, every="10s", notify=[hook.target("hook")])
    eventually(20, lambda: len(hook.got("hook")) == 4) or skip("the alerts did not fire")
    for _ in range(3):
        for how, wait in (signal.SIGSTOP, 4), (signal.SIGCONT, 7):
            for node in [] if CONTROL else cluster.named("query"):
                cluster.send(node, how)
            time.sleep(wait)
    states = [m["state"] for m in hook.got("hook")][4:]
    require("resolved" not in states, f"the disk was always full, and the webhook then got {states}")
    return f"the webhook then got {states}"


run(case, 150)
