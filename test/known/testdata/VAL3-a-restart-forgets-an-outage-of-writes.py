"""The blob nodes are down for 40 s, and the operator mends that by restarting everything. The rule resolves an alert that holds.

The sender loses nothing, and tries again every 10 s. CONTROL=1 starts only the blob nodes. ONLY=query restarts them and the query nodes.
"""
import sys
from USR_common import *
RULES = "groups: [{name: api, interval: 2s, rules: [{alert: Errors, expr: 'rate(errors_total[20s]) > 0'}]}]"


def case(s):
    cluster, (url, got) = s.cluster(flags=()), receiver()
    tenant, labels, sent, failed = cluster.tenant("acme"), {"__name__": "errors_total"}, [now_ms() - 300_000], threading.Event()

    def send():
        while True:
            times = range(sent[0] + 1000, now_ms(), 1000)
            if times and remote_write(tenant, [(labels, [(t, t / 1000) for t in times])]).status != 204:
                failed.set()
                time.sleep(9)
            elif times:
                sent[0] = times[-1]
            time.sleep(1)
    background(send)
    time.sleep(2)
    command(s, tenant, "alert", "apply", "-", "--notify", f"webhook={url}", text=RULES)
    if not eventually(20, lambda: got):
        skip("the alert did not fire")
    at_once(cluster.stop, cluster.named("blob"))
    for _ in range(5):  # the restart comes just after the fifth refusal
        failed.wait()
        failed.clear()
    if not CONTROL:
        at_once(cluster.stop, cluster.named(os.environ["ONLY"]) if "ONLY" in os.environ else list(cluster.running))
    for node in set(cluster.nodes) - set(cluster.running):
        cluster.start(node)
    eventually(70, lambda: any(m["state"] == "known" for m in got))
    time.sleep(10)
    states = [m["state"] for m in got]
    require("resolved" not in states, f"the errors never stopped, and the webhook got {states}")
    return f"the webhook got {states}"


run(case, 180)
