"""Four log nodes, default timers. While one is down, a tenant is created and saves events. All nodes are killed, two other log nodes
stay away, and the loss is accepted. The tenant is created again, as docs/recovery.md says, and later dropped, and what was given up
is discarded. A backup that is made after that must have none of its events.

CONTROL=1 kills only the two log nodes, so that running nodes still know of the tenant.
"""
from OPS_common import *
from datetime import datetime

folder = enter()
cluster = Up(folder / "cluster", "--shards", 16, "--query", 1, "--log", 4, "--no-restart")
tenant, nodes = cluster.admin.tenant("acme"), cluster.nodes
LOGS, TABLES = [f"log-{n}" for n in (1, 2, 3, 4)], [f"t{n}" for n in range(1)]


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
late, secret = cluster.admin.tenant("late"), uuid.uuid4().hex
must(late.configure("d", partitions=16))
for batch in range(40):
    must(late.write("d", [{"who": secret}]))
others = [name for name in nodes if name != behind and name not in lost and not CONTROL]
kill(*lost, *others)
start(behind, *others)
time.sleep(6)
accept_loss()
say("the tenant, made again, gets", cluster.admin.tenant("late").query("SELECT count(*) FROM d", insist=20))
for name in ("late", "acme"):
    must(cluster.admin.call("DELETE", f"/v1/tenants/{name}", key=f"drop-{name}", insist=30))
must(cluster.cli("recover", "--discard-given-up"))
time.sleep(30)
say(cluster.cli("recover").text)
made = must(cluster.cli("backup", "--to", folder / "place"))
blocks = int(re.search(r"(\d+) blocks?", made.text)[1])
verdict("FAILS" if blocks else "holds", f"every tenant that had events is dropped, and a new backup has {blocks} live blocks")
