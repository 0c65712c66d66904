"""DSK5, CAP3. A deposed sequencer stays low on space: its reserve keeps a cushion for its stranded entries.

Needs root, nftables, iproute2 and util-linux. It is a race, and often holds by chance.
CONTROL=1: no burst. LEAVE (MiB free), EVENTS, DASHBOARDS, V=1.
"""
from DSK_common import *

if sys.argv[-1] != "inside":  # its packet filter must see no network but its own
    os.execvp("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv, "inside"])
subprocess.run("ip link set lo up".split(), check=True)

def case(s):
    for i in 1, 2, 3: disk(s.folder/"cluster"/f"log-{i}", 400)
    cluster = s.cluster(memory_mib=2048, shards=64, flags=()); t = editor(cluster, "acme"); logs = cluster.named("log")
    ts = [editor(cluster, f"t{i}") for i in range(4)]; [u.write("d", [{"n": 0}]) for u in ts]
    must(t.write("d", [{"n": 0}]), "w"); time.sleep(12)
    appended = lambda: {n: sum(cluster.series(n, "log_appended_records_total")) for n in logs}
    b = appended()
    for n in range(50): must(t.write("d", [{"n": n}]), "w")
    a = appended(); L = max(logs, key=lambda n: a[n]-b[n]); rest = [n for n in logs if n != L]
    for i in range(env("DASHBOARDS", 16)): must(t.call("PUT", f"/v1/dashboards/b{i}", {"text": s.word(120000)}), "b")
    mine = {}
    for i in range(70):
        u = ts[i % 4]; must(u.configure(f"e{i}", partitions=1), "c"); b = appended()
        for _ in range(5): r = must(u.write(f"e{i}", [{"n": 1}]), "w")
        a = appended()
        if max(logs, key=lambda n: a[n]-b[n]) == L: mine[r.body["shard"]] = i
    print(len(mine), "logs", flush=True)
    fill(cluster.nodes[L]["dir"], int(env("LEAVE", 13.0)*MIB)); time.sleep(2); say(cluster, f"leader {L}")
    go = threading.Event(); saved = []
    def put(i):
        body = [{f"f{i}x{k}" + s.word(240): 1 for k in range(1000)} for _ in range(env("EVENTS", 1))]; go.wait()
        if ts[i % 4].write(f"e{i}", body, key=f"k{i}", timeout=3).ok: saved.append(i)
    th = [background(lambda i=i: put(i)) for i in mine.values()]; time.sleep(2)
    rows = [l.split() for l in subprocess.run(["ss", "-Htnp"], capture_output=True, text=True).stdout.splitlines()]
    port = lambda a: a.rsplit(":", 1)[1]
    of = lambda n: {(port(r[3]), port(r[4])) for r in rows if f"pid={cluster.running[n]}," in r[-1]}
    links = [(x, y) for x, y in of(L) if any((y, x) in of(n) for n in rest)]
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table inet cap { chain o { type filter hook output priority 0;\n" + "".join(f"tcp sport {x} tcp dport {y} meta length > 20000 drop\n" for x, y in links if not env('CONTROL', 0)) + "}\n}\n")
    go.set() if not env('CONTROL', 0) else 0; time.sleep(1.5); print(L, links, state(cluster, L), free_bytes(cluster.nodes[L]["dir"])/MIB, len(saved), flush=True)
    cluster.send(L, signal.SIGSTOP); cluster.stop('ingest-1'); cluster.start('ingest-1'); time.sleep(8)
    eventually(60, lambda: t.write("d", [{"n": 1}], key="x", timeout=5).ok) or skip("no service")
    subprocess.run("nft delete table inet cap".split()); cluster.send(L, signal.SIGCONT)
    for _ in during(env("WAIT", 35), 5): t.write("d", [{"n": 1}]); say(cluster, f"back, records {[state(cluster, n).get('retained_records') for n in logs]}")
    full, before = state(cluster, L).get("disk_full"), disks(cluster)
    records = [state(cluster, n).get("retained_records") for n in logs]
    cluster.stop(rest[0])  # now it is needed, and so is fed
    ok = eventually(30, lambda: t.write("d", [{"n": 1}], key="y", timeout=5).ok); time.sleep(8)
    if full and state(cluster, L).get("disk_full"): skip(f"{L} is really full: {disks(cluster)}")
    require(ok and not full, f"{L} stayed full, with records {records}: {before}. Once a peer was killed and it was fed: {disks(cluster)}")
    return before
run(case, 300)
