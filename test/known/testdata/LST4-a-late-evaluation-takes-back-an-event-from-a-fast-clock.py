"""An alert that fires for an event from a fast clock resolves and fires again when one evaluation is late.

The event is dated 30 s ahead, and the query nodes are paused twice for 4 s. CONTROL=1 leaves the pauses out.
"""
from PGR_common import *


def case(s):
    cluster, hook = s.cluster(flags=()), Receiver()
    tenant = cluster.tenant("acme")
    must(tenant.write("errors", [{"host": "db1", "time": stamp(30)}]), "writing")
    for i in range(8):  # several, so that no lucky phase hides it
        put_rule(tenant, f"errors{i}", "SELECT host, count(*) FROM errors WHERE time > now() - interval '10 s' GROUP BY host", every="10s", notify=[hook.target("hook")])
    eventually(12, lambda: len(hook.got("hook")) == 8) or skip("the alerts did not fire")
    for wait_first in 3, 0:
        time.sleep(wait_first)
        for how, wait in (signal.SIGSTOP, 4), (signal.SIGCONT, 3):
            for node in [] if CONTROL else cluster.named("query"):
                cluster.send(node, how)
            time.sleep(wait)
    states = [m["state"] for m in hook.got("hook")][8:]
    require("resolved" not in states, f"the event always met the condition, and the webhook then got {states}")
    return f"the webhook then got {states}"


run(case, 90)
