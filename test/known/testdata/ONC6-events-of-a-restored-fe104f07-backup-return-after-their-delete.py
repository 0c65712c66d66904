"""In a cluster restored from a backup that fe104f07 took, events without ids come back if they are resent just after their delete.

The restored cluster is at version 5, and its replay period has been ended. CONTROL=1 upgrades the
cluster before the backup is taken. FINALIZE=1 also runs `upgrade finalize` after the restore.
"""
from ONC_common import *


def case(s):
    new, s.binary = s.binary, OLD
    c = s.cluster(flags=["--hurry", "--key-window", "20s"])
    t, then = c.tenant("acme"), time.time_ns() - 600 * 10**9
    step = lambda *a: (r := sh(*a))[0] == 0 or skip(f"{a}: {r[1]}")
    at_5 = lambda folder: eventually(60, lambda: re.search(r"Cluster version 5$", sh(new, "status", "--cluster", folder)[1], re.M)) or skip("not at version 5")
    T = [then + i * 1000123457 for i in range(50)]
    ways = {"loki": lambda: loki(t, "loki", [(x, "line") for x in T], {"g": "x"}),
            "bulk": lambda: bulk(t, bulk_body("bulk", [(None, {"@timestamp": stamp(x), "g": "x"}) for x in T])),
            "keyed": lambda: t.write("keyed", [{"time": stamp(x), "g": "x"} for x in T], key="backfill")}
    all(patiently(send).status in (200, 204) for send in ways.values()) or skip("saving")
    if CONTROL:
        c.shut_down()
        up = up_again(new, c.folder, c.url, "--hurry")
        at_5(c.folder)
        time.sleep(3)
    step(new if CONTROL else OLD, "backup", "--cluster", c.folder, "--to", s.folder / "b")
    (up.terminate(), up.wait()) if CONTROL else c.shut_down()
    step(new, "restore", "--from", s.folder / "b", "--dir", s.folder / "r")
    up_again(new, s.folder / "r", c.url, "--hurry")
    at_5(s.folder / "r")
    if os.environ.get("FINALIZE"):
        print(sh(new, "upgrade", "finalize", "--cluster", s.folder / "r"))
    step(new, "recover", "--cluster", s.folder / "r", "--confirm-retention", "--end-replays")
    time.sleep(25)
    outlast_keys(t)
    problems = []
    for d, send in ways.items():
        must(patiently(lambda: t.delete(d, "time < '2100-01-01'", key="end")), "the delete")
        count(t, d) == 0 or skip("the delete left events")
        told = patiently(send)
        if back := count(t, d):
            problems.append(f"{d}: {back} of 50 are back, with {told.status}")
    require_none(problems)
    return "all stayed gone"


run(case, 220)
