"""Four log nodes, default timers. Tables of four partitions are replaced while one log node is down. Two others are then lost, the first
returns, and the loss is accepted. Only the logs that had both lost nodes go back, and nothing is salvaged. Each table must have
its 100 old events, which are older than the time shown, or its 7 new ones.

CONTROL=1 leaves the replacements out.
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
for table in TABLES * (not CONTROL):
    must(tenant.write(table, [{"version": "new"}] * 7, method="PUT"))
kill(*lost)
start(behind)
time.sleep(5)
accept_loss()
answers = {table: must(tenant.query(f"SELECT version, count(*) FROM {table} GROUP BY 1", insist=30)).rows for table in TABLES}
wrong = {table: rows for table, rows in answers.items() if rows not in ([["old", 100]], [["new", 7]])}
verdict("FAILS" if wrong else "holds", f"{len(wrong)} of 8 tables answer 200 with neither version: {wrong}")
