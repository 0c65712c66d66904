"""Rules whose window is as long as their `every` miss a healthy sender's events, unless the window is spelt as a plain bound.

Events are saved 3 s after their time, and the window is 10 s. CONTROL=1 keeps only the plain spellings.
"""
import sys
from PGR_common import *
W = "interval '10 s'"
FORMS = {
    "plain": f"FROM errors WHERE time > now() - {W} GROUP BY id",
    "filter": f"FROM errors GROUP BY id HAVING count(*) FILTER (WHERE time > now() - {W}) > 0",
} | ({} if CONTROL else {
    "difference": f"FROM errors WHERE now() - time < {W} GROUP BY id",
    "sum": f"FROM errors WHERE time + {W} > now() GROUP BY id",
    "epoch": "FROM errors WHERE extract(epoch FROM time) > extract(epoch FROM now()) - 10 GROUP BY id",
    "case": f"FROM errors WHERE time > now() - interval '1 hour' GROUP BY id HAVING sum(CASE WHEN time > now() - {W} THEN 1 ELSE 0 END) > 0",
    "having": f"FROM errors WHERE time > now() - interval '1 hour' GROUP BY id HAVING max(time) > now() - {W}",
    "with": f"FROM (SELECT * FROM errors WHERE time > now() - interval '1 hour') e WHERE time > now() - {W} GROUP BY id",
    "or": f"FROM errors WHERE (id LIKE 'e%' AND time > now() - {W}) OR (id = 'x' AND time > now() - interval '1 hour') GROUP BY id",
    "subquery": f"FROM errors WHERE time > (SELECT now() - {W}) GROUP BY id",
    "join": f"FROM errors JOIN (VALUES (1), (2)) v(n) ON time > now() - {W} GROUP BY id",
})


def case(s):
    cluster, hook = s.cluster(flags=()), Receiver()
    tenant = cluster.tenant("acme")
    must(tenant.write("errors", [{"id": "old", "time": stamp(-7200)}]), "writing")
    for name, rest in FORMS.items():
        reply = put_rule(tenant, name, f"SELECT id, count(*) {rest}", every="10s", notify=[hook.target(name)])
        if reply.body.get("warnings"):
            print(name, reply.body["warnings"])
    time.sleep(11)
    for i in range(20):
        must(tenant.write("errors", [{"id": f"e{i}", "time": stamp(-3)}]), "writing")
        time.sleep(1)
    time.sleep(12)
    missed = {name: len({f"e{i}" for i in range(20)} - {m["labels"].get("id") for m in hook.got(name) if m["state"] == "firing"}) for name in FORMS}
    require(not any(missed.values()), f"of 20 events, the rules missed {missed}")
    return "no rule missed an event"


run(case, 120)
