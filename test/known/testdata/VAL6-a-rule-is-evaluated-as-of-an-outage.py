"""After a short outage of writes, a rule is evaluated as of a time within it, and fires for too little traffic.

The sender has 10 events a second without times, and loses none. The ingest node is down for 12 s. CONTROL=1 gives the events times.
"""
import sys
from PGR_common import *


def case(s):
    cluster, hook = s.cluster(flags=()), Receiver()
    tenant, sent = cluster.tenant("acme"), [int(time.time() * 10)]

    def send():
        for _ in during(200, 0.5):
            due = range(sent[0], int(time.time() * 10))
            if due and tenant.write("requests", [{"n": n, **({"time": stamp(n / 10 - time.time())} if CONTROL else {})} for n in due]).ok:
                sent[0] = due.stop
    background(send)
    time.sleep(31)
    for i in range(8):  # several, so that no lucky phase hides it
        put_rule(tenant, f"quiet{i}", "SELECT count(*) AS n FROM requests WHERE time > now() - interval '30 s' HAVING count(*) < 230",
                 every="30s", notify=[hook.target("hook")])
    time.sleep(5)
    node, = cluster.named("ingest")
    cluster.stop(node)
    began = time.time()
    time.sleep(12)
    cluster.start(node)
    time.sleep(30)
    got = [(m["state"], m.get("values"), f"as of {seconds(m['now']) - began:.0f} s", f"sent at {at - began:.0f} s") for at, _, m in hook.calls]
    require(all(m[0] != "firing" for m in got), f"the traffic never fell, and the webhook got {got}")
    return f"the webhook got {got}"


run(case, 150)
