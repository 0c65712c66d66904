"""The log nodes' clocks leap ahead. Retention of a day deletes 100 events that truly are older, and is then lengthened to 30 days.
The cluster is taken back as docs/recovery.md says, by `backup --rewind` and a restore. The deleted events must stay deleted.

CONTROL=1 has right clocks, and takes the same steps.
"""
from OPS_common import *

folder = enter()
cluster = Up(folder / "cluster", "--shards", 1, "--query", 1, "--no-restart")
tenant = cluster.admin.tenant("acme")
now = int(time.time())
must(tenant.write("d", [{"time": now - 86400 - 60, "age": "old"}] * 100 + [{"time": now - 86400 + 300, "age": "new"}] * 100))
for node in cluster.nodes.values():
    if node["role"] == "log":
        os.kill(node["pid"], signal.SIGKILL)
time.sleep(0.5)
for node in cluster.nodes.values():
    if node["role"] == "log":
        spawn(folder / "again.out", *node["command"], *([] if CONTROL else ["--clock-offset=40s"]))
time.sleep(50)  # stamps follow a leap once it has stood for as long as it is large, or for 10 minutes
must(tenant.write("other", [{"a": 1}]))
must(tenant.configure("d", retention="24h"))
SQL = "SELECT age, count(*) FROM d GROUP BY 1 ORDER BY 1"
if not eventually(60, lambda: tenant.query(SQL).rows == [["new", 100]]):
    verdict("UNSURE", "nothing expired")
must(tenant.configure("d", retention="720h"))
before = must(tenant.query(SQL, insist=30))
say(must(cluster.cli("backup", "--to", folder / "place", "--rewind")))
must(cli("restore", "--from", folder / "place", "--dir", folder / "restored"))
after = must(tenant.at(Up(folder / "restored").url).query(SQL, insist=30))
verdict("holds" if after.rows == before.rows else "FAILS", f"before the backup: {before.rows}, expired {before.body.get('expired')}; restored: {after.rows}, expired {after.body.get('expired')}")
