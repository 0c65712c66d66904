"""d33a325's `send` of a CSV is interrupted. After the upgrade, this build's `send` is given the same, unchanged file.

Promise (docs/sources.md): "If it was interrupted … `send` goes on where it stopped". CHANGELOG: d33a325's "files are still known and resumed".
It fails instead, and says that a column "was saved as" numbers, though it was saved as text. Mending the rows, as it advises, then mixes the types.
Cause: filesource.claim calls Resuming(max(saved, the outline's events)). With no outline it types only the saved rows, while d33a325 typed them by the whole file.
CONTROL=1 has this build make the first run too.
"""
from UPG_common import *

folder = enter(old="d33a325")
first, rows = BINARY if CONTROL else os.environ["OLD_SHARDLOG"], 1_500_000
cluster = Up(folder / "cluster", "--shards", 2, binary=first)
tenant, path = cluster.admin.tenant("acme"), folder / "orders.csv"
path.write_text("time,id,postcode\n" + "".join(f"2027-01-06T09:00:00Z,{i},{'EC1A' if i >= rows - 10 else 10000 + i % 900}\n" for i in range(rows)))
count = lambda: (tenant.at(cluster.url).query("SELECT count(*) FROM orders", insist=20).rows or [[0]])[0][0]
ENV.update(SHARDLOG_URL=tenant.url, SHARDLOG_TOKEN=tenant.token)
sender = spawn(folder / "send.out", first, "send", "orders", path)
del ENV["SHARDLOG_URL"], ENV["SHARDLOG_TOKEN"]
eventually(90, count, 0.01)
sender.kill()
cluster.stop()
cluster = Up(folder / "cluster")
if not 0 < count() < rows:
    verdict("UNSURE", f"the first run saved {count()} rows")
ran = tenant.at(cluster.url).cli("send", "orders", path)
say("a saved postcode:", tenant.at(cluster.url).query("SELECT postcode FROM orders WHERE id = 0").rows)
verdict("holds" if ran.ok and count() == rows else "FAILS", f"{count()} of {rows} rows are saved: {ran}")
