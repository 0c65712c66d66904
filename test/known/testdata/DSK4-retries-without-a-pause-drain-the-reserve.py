"""DSK4, CAP4. On ext4, a program that tries to write to a full disk without a pause gets the log's reserve. Deletes then stop.

Needs root and loop devices. CONTROL=1: it fills the disks once, and stops. FS=tmpfs, EVERY (seconds between its tries), V=1.
"""
from DSK_common import *
import contextlib

os.environ.setdefault("FS", "ext4")

def case(s):
    cluster, t = setup(s, "64,64,64")
    must(t.write("d", [{"n": n, "u": "a"} for n in range(100)]), "writing")
    time.sleep(3)
    def fill():
        for name in cluster.named("log"):
            with open(f"{cluster.nodes[name]['dir']}/filler", "ab", buffering=0) as f, contextlib.suppress(OSError):
                while True:
                    f.write(bytes(4096))
    fill()
    if not env("CONTROL", 0):
        background(lambda: [fill() for _ in during(300, env("EVERY", 0.0))])
    for n in range(80):
        time.sleep(0.5)
        if not (reply := t.delete("d", f"n = {n} OR u = '{s.word(env('BYTES', 500))}'", timeout=35)).ok:
            say(cluster, reply)
            time.sleep(30)
            replies = at_once(lambda f: f(), [lambda: t.delete("d", f"n = {n}", timeout=35), lambda: t.call("DELETE", "/v1/datasets/d", timeout=35)])
            fail(f"delete {n + 1} got {reply}. A minute later it got {replies[0]}, and a drop {replies[1]}. A query got {t.query('SELECT count(*) FROM d')}. MiB: {disks(cluster)}")
    return f"80 deletes worked. MiB: {disks(cluster)}"
run(case, 400)
