"""CAP1. New datasets with long definitions use up the room that log disks keep for removals. Deletes and drops then stop.

Needs root. KIND=dashboards is the control. FILL=1: another program takes the rest after COUNT items. DISKS, FS, V=1.
"""
from DSK_common import *
import itertools

def case(s):
    cluster, t = setup(s, "40,40,40")
    kind, logs = env("KIND", "derived"), cluster.named("log")
    must(t.write("d", [{"n": n} for n in range(100)]), "writing")
    tenants = [editor(cluster, f"t{i}") for i in range(env("TENANTS", 12))]
    ids, made, count = itertools.count(), [], env("COUNT", 11000)
    def one(i):
        u = tenants[i % len(tenants)]
        if kind == "tokens":
            r = u.call("POST", f"/v1/tenants/{u.name}/tokens", {"scopes": ["query"], "name": s.word(100), "datasets": ["d" + s.word(env("NAME", 60)) for _ in range(32)]}, timeout=8)
            return r, u, r.ok and f"/v1/tenants/{u.name}/tokens/{r.body['id']}"
        if kind == "derived":
            return u.call("PUT", p := f"/v1/datasets/x{i}", {"partitions": 1, "derived": {f"f{k}": f"u = '{s.word(950)}'" for k in range(8)}}, key=f"k{i}", timeout=8), u, p
        return u.call("PUT", p := f"/v1/dashboards/b{i}", {"text": s.word(7600)}, key=f"k{i}", timeout=8), u, p
    end = time.monotonic() + env("SECONDS_MAX", 100)
    def pile(_):
        while (i := next(ids)) < count and time.monotonic() < end:
            r, u, path = one(i)
            if r.ok:
                made.append((u, path))
                if len(made) % 1000 == 0: say(cluster, len(made))
            elif r.status == 429: time.sleep(0.3)
            else: return str(r)
    last = at_once(pile, range(env("WRITERS", 16)))
    say(cluster, f"{len(made)} made, then {last[0]}")
    if not made: skip(last[0])
    time.sleep(5)
    if env("FILL", 0):
        for n in logs: fill(cluster.nodes[n]["dir"])
    for _ in during(env("SETTLE", 20), 5): say(cluster, "waiting")
    tries = {"a delete": lambda: t.delete("d", "n = 1", timeout=20), "a removal": lambda: made[0][0].call("DELETE", made[0][1], timeout=20)}
    drops = {f"the drop of {u.name}": lambda u=u: call(cluster.url, "DELETE", f"/v1/tenants/{u.name}", cluster.admin_token, timeout=20) for u in tenants}
    problems = []
    for stage in tries, drops, {"a write": lambda: t.write("d", [{"n": -1}], key="w", timeout=20)}:
        for spent in during(env("WAIT", 70), 1):
            replies = dict(zip(stage, at_once(lambda f: f(), stage.values())))
            stage = {k: stage[k] for k, r in replies.items() if r.status not in (200, 404)}
            say(cluster, {k: str(r) for k, r in list(replies.items())[:2]})
            if not stage: break
            time.sleep(3)
        else:
            k = next(iter(stage)); problems.append(f"{k} got {replies[k]} for {spent:.0f} s")
            if "drop" in k: break
    warned = sum("no room to finish" in p.read_text() for p in (cluster.folder / "logs").glob("log-*"))
    note = f"{len(made)} {kind}; {warned} nodes abandoned a rewrite. MiB: {disks(cluster)}"
    require(not problems, f"{problems}. {note}")
    return note
run(case, 420)
