"""A sender writes a new row and then deletes the older ones, so that there always is one. A late evaluation sees none.

A rule on the row resolves, and a rule on its absence fires. The query nodes are paused for 4 s, three times. CONTROL=1 leaves the pauses out.
"""
from PGR_common import *
W = "time > now() - interval '10 s'"
RULES = {"window": f"SELECT host, max(used) FROM state WHERE {W} GROUP BY host",
         "or": f"SELECT host, max(used) FROM state WHERE used > 90 OR {W} GROUP BY host",
         "absent": f"SELECT count(*) FROM state WHERE {W} HAVING count(*) = 0"}


def case(s):
    cluster, hook = s.cluster(flags=()), Receiver()
    tenant, versions = cluster.tenant("acme"), iter(range(1000))

    def tick():
        v = next(versions)
        must(tenant.write("state", [{"host": "db1", "used": 99, "v": v}]), "writing")
        tenant.delete("state", f"v < {v}", key=f"d{v}")
    tick()
    background(lambda: [tick() for _ in during(200, 2)])
    for name, sql in RULES.items():
        for i in range(3):  # several, so that no lucky phase hides it
            put_rule(tenant, f"{name}{i}", sql, every="10s", notify=[hook.target(name)])
    eventually(20, lambda: len(hook.got("window")) == len(hook.got("or")) == 3) or skip("the alerts did not fire")
    for _ in range(3):
        for how, wait in (signal.SIGSTOP, 4), (signal.SIGCONT, 7):
            for node in [] if CONTROL else cluster.named("query"):
                cluster.send(node, how)
            time.sleep(wait)
    wrong = {name: sum(m["state"] == ("firing" if name == "absent" else "resolved") for m in hook.got(name)) for name in RULES}
    require(not any(wrong.values()), f"there always was a row, and the rules had false changes: {wrong}")
    return "no false change"


run(case, 150)
