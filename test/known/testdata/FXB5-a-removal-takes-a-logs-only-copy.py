"""P11 ("the cluster refuses and never guesses") and ADM3: without --force, `node remove` must not take out the node that has the only copy of acknowledged data.

Six log nodes. One is down while events are saved. Then a second is switched off, and a third comes back on a new disk. Some logs rightly wait for the second,
which `recover` says. Yet `node remove` takes it out without a word, and the manual's next step is to wipe its disk.

Cause: the fix of ADM3 is only for blob nodes. For a log node, removal.checkSilent (api/remove.go) still takes the others' answering to show that they have everything.
CONTROL=1: the third keeps its disk.
"""
from harness import *

CONTROL = os.environ.get("CONTROL") == "1"
BEHIND, OFF, EMPTIED = "log-4", "log-5", "log-6"  # the control log is on the other three


def case(s):
    c = s.cluster(shards=128, flags=("--log", "6", "--query", "1"))
    t = c.tenant("acme")
    cli = lambda *words: subprocess.run([c.binary, *words, "--cluster", c.folder], capture_output=True, text=True, env=c.env, timeout=100)
    count = lambda: t.query("SELECT count(*) FROM d", 6)
    must(t.configure("d", partitions=128), "the settings")
    must(t.write("d", [{"n": -1}]), "a batch")
    eventually(30, lambda: c.cli("status") == 0)
    c.stop(BEHIND)
    for n in range(399):
        must(t.write("d", [{"n": n}], key=f"k{n}"), "a batch")
    c.stop(OFF), c.stop(EMPTIED)
    if not CONTROL:
        shutil.rmtree(next(p for p in c.folder.rglob(EMPTIED) if p.is_dir()))
    c.start(EMPTIED), c.start(BEHIND)
    time.sleep(5)
    print(cli("recover").stdout[-1500:])
    removal = cli("node", "remove", OFF)
    if removal.returncode:
        if "force" not in removal.stderr:
            skip(f"the removal failed: {removal.stderr}")
        return f"refused: {removal.stderr}"
    cli("recover", "--vouch")
    if eventually(10, lambda: count().rows == [[400]]):
        return "nothing needed the node"
    waiting, accepted = count(), cli("recover", "--accept-loss")
    print(accepted.stdout[-900:])
    eventually(20, lambda: count().ok)
    fail(f"`node remove {OFF}` succeeded without --force ({(removal.stdout + removal.stderr).strip()!r}). Queries then get {waiting}, and after --accept-loss {count().rows} of 400 events")


run(case, 330)
