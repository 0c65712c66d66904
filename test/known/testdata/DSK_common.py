"""Shared by the DSK scripts. Needs root. FS=tmpfs|ext4, DISKS=40,40,40 (MiB), HURRY=0|1, SHARDS."""
from harness import *

env = lambda name, default: type(default)(os.environ.get(name, default))
T0 = time.monotonic()

def state(cluster, name):
    """What `status` shows of one node: `ready` and its detail. Empty if it does not answer."""
    reply = call(cluster.nodes[name]["http"], "GET", "/v1/node", cluster.admin_token, timeout=5)
    return {"ready": reply.body.get("ready"), **reply.body.get("detail", {})} if reply.ok else {}

def small_disk(path, mib):
    """Mounts a file system of that size, which takes root."""
    path.mkdir(parents=True, exist_ok=True)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={int(mib * 1024)}k,mode=700", "tmpfs", path], capture_output=True).returncode:
        skip("cannot mount a tmpfs: this needs root")
    afterwards(lambda: subprocess.run(["umount", "-l", path], capture_output=True))

def free_bytes(path):
    stat = os.statvfs(path)
    return stat.f_bavail * stat.f_frsize

def fill(path, leaving=0):
    """Takes a small disk's room with a file that no node knows."""
    with open(Path(path) / "filler", "ab") as f:
        os.posix_fallocate(f.fileno(), f.tell(), max(1, free_bytes(path) - leaving))

def disk(path, mib):
    if env("FS", "tmpfs") == "tmpfs":
        return small_disk(path, mib)
    path.mkdir(parents=True)
    image = path.parent.parent / (path.name + ".img")
    for c in (["truncate", "-s", f"{mib}M", image], ["mkfs.ext4", "-q", "-b4096", "-m", env("ROOT_PCT", "0"), "-N1000", image], ["mount", "-o", "loop", image, path]):
        if subprocess.run(c, capture_output=True).returncode:
            skip(f"cannot {c}")
    afterwards(lambda: subprocess.run(["umount", "-l", path], capture_output=True))
    (path / "lost+found").rmdir(); path.chmod(0o700)

def reserve(cluster, name):
    held = 0
    try:
        for fd in Path(f"/proc/{cluster.running[name]}/fd").iterdir():
            try: held += fd.stat().st_size if "reserve" in os.readlink(fd) else 0
            except OSError: pass
    except (KeyError, OSError): pass
    return held

def disks(cluster):
    def one(name):
        st = state(cluster, name)
        return f"{name} files {st.get('disk_bytes', 0) / MIB:.1f} res {reserve(cluster, name) / MIB:.1f} free {free_bytes(cluster.nodes[name]['dir']) / MIB:.1f}" + " FULL" * bool(st.get("disk_full")) + " rw" * bool(st.get("rewriting")) + f" uns {st.get('unsettled')}"
    return "; ".join(map(one, cluster.named("log")))

def setup(s, sizes, hurry=0):
    sizes = list(map(int, env("DISKS", sizes).split(",")))
    for i, mib in enumerate(sizes, 1):
        disk(s.folder / "cluster" / f"log-{i}", mib)
    cluster = s.cluster(memory_mib=2048, shards=env("SHARDS", 4), flags=("--hurry",) * env("HURRY", hurry) + ("--log", str(len(sizes))))
    return cluster, editor(cluster, "acme")

def editor(cluster, name):
    tenant = cluster.tenant(name)
    tenant.token = must(call(cluster.url, "POST", f"/v1/tenants/{name}/tokens", cluster.admin_token, {"scopes": ["ingest", "query", "manage", "edit", "admin"]}), "a token").body["token"]
    return tenant

def say(cluster, what):
    if env("V", 0):
        print(f"[{time.monotonic() - T0:.0f}] {what}: {disks(cluster)}", flush=True)
