"""Four log nodes, default timers. A tenant is dropped while one log node is down. Then all nodes are killed, two other log nodes stay away,
and the loss is accepted. Some shards have kept the drop, so it must be finished in all. Were it undone, each table must have
all of its 100 events, which are older than the time shown.

CONTROL=1 kills only the two log nodes, so that running nodes still know of the drop.
"""
from OPS_common import *
from datetime import datetime

folder = enter()
cluster = Up(folder / "cluster", "--shards", 16, "--query", 1, "--log", 4, "--no-restart")
tenant, nodes = cluster.admin.tenant("acme"), cluster.nodes
LOGS, TABLES = [f"log-{n}" for n in (1, 2, 3, 4)], [f"t{n}" for n in range(8)]


def kill(*names):
    for name in names:
        os.kill(nodes[name]["pid"], signal.SIGKILL)
    time.sleep(0.5)


def start(*names):
    for name in names:
        nodes[name]["pid"] = spawn(folder / "again.out", *nodes[name]["command"]).pid


def has_control_log(name):
    survey = must(cluster.admin.at("http://" + nodes[name]["http"].removeprefix("http://")).call("GET", "/v1/node/recovery"))
    return any(replica["shard"] > 16 and replica["state"] == "current" for replica in survey.body["replicas"])


def accept_loss():
    done = must(cluster.cli("recover", "--accept-loss"))
    say(done.text)
    shown = [datetime.fromisoformat(s.replace("Z", "+00:00")).timestamp() for s in re.findall(r"written after (\S+Z)", done.text)]
    if not shown or min(shown) < acknowledged or "at any time" in done.text:
        verdict("UNSURE", "the time shown is not after the first events")


behind, *lost = filter(has_control_log, LOGS)
for table in TABLES:
    must(tenant.configure(table, partitions=4))
    for batch in range(20):
        must(tenant.write(table, [{"version": "old"}] * 5))
acknowledged = time.time()
time.sleep(4)
must(tenant.configure("other", partitions=16))  # so that every log has a later record
must(cluster.admin.call("PUT", "/v1/tenants/other", {}, "other", insist=20))
time.sleep(1)
kill(behind)
must(cluster.admin.call("DELETE", "/v1/tenants/acme", key="drop", insist=30))
time.sleep(14)
others = [name for name in nodes if name != behind and name not in lost and not CONTROL]
kill(*lost, *others)
start(behind, *others)
time.sleep(6)
accept_loss()
time.sleep(3)
answers = [tenant.query(f"SELECT count(*) FROM {table}", insist=30) for table in TABLES]
counts = [answer.rows[0][0] if answer.ok else f"HTTP {answer.status}" for answer in answers]
verdict("holds" if counts in (["HTTP 401"] * 8, [100] * 8) else "FAILS", f"the dropped tenant's token counts, of 100 events in each table: {counts}")
