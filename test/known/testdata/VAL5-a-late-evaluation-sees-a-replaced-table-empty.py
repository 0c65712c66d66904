"""A rule over a table that is replaced resolves its alert when one evaluation is a little late, though every version of the table has the row.

The query nodes are paused for 4 s, up to three times. CONTROL=1 leaves the pauses out.
"""
import sys
from PGR_common import *
EVERY = int(os.environ.get("EVERY", 10))


def case(s):
    cluster, hook = s.cluster(flags=()), Receiver()
    tenant = cluster.tenant("acme")

    def replace():
        return tenant.call("PUT", "/v1/datasets/disks/events", b'{"host":"db1","used":99}', headers={"Content-Type": "application/x-ndjson"})
    must(replace(), "replacing")
    background(lambda: [replace() for _ in during(200, 2)])
    names = [f"full{i}" for i in range(4)]  # several, so that no lucky phase hides it
    for name in names:
        put_rule(tenant, name, f"SELECT host, max(used) FROM disks WHERE time > now() - interval '{EVERY} s' GROUP BY host HAVING max(used) > 90",
                 every=f"{EVERY}s", notify=[hook.target("hook")])
    if not eventually(EVERY + 10, lambda: len(hook.got("hook")) == len(names)):
        skip("the alerts did not fire")
    for _ in range(0 if CONTROL else 3):
        for how, wait in (signal.SIGSTOP, 4), (signal.SIGCONT, 7):
            for node in cluster.named("query"):
                cluster.send(node, how)
            time.sleep(wait)
    time.sleep(33 if CONTROL else 3)
    states = [m["state"] for m in hook.got("hook")][len(names):]
    require("resolved" not in states, f"the disk was always full, and the webhook then got {states}")
    return f"the webhook then got {states}"


run(case, 150)
