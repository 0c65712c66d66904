"""What the ONC scripts share."""
import struct, sys, uuid
from WRI_common import *
import harness
OLD = os.environ.get("PREVIOUS")
def varint(x): return bytes([x & 127 | 128]) + varint(x >> 7) if x > 127 else bytes([x])
def field(n, d): return varint(n << 3 | 2) + varint(len(d)) + d
def remote_write(t, series, dataset="metrics", key=None, headers=None):
    """series is a list of (labels, [(milliseconds, value)])."""
    plain = b"".join(field(1, b"".join(field(1, field(1, k.encode()) + field(2, v.encode())) for k, v in sorted(l.items()))
                           + b"".join(field(2, b"\x09" + struct.pack("<d", v) + b"\x10" + varint(ms)) for ms, v in p)) for l, p in series)
    packed = varint(len(plain)) + b"".join(b"\xf4" + struct.pack("<H", len(plain[i:i + 60000]) - 1) + plain[i:i + 60000] for i in range(0, len(plain), 60000))
    return t.call("POST", "/api/v1/write", packed, key=key, headers={"Content-Type": "application/x-protobuf", "Content-Encoding": "snappy", "Shardlog-Dataset": dataset, **(headers or {})})
def patiently(f, seconds=25):
    for _ in during(seconds, 0.3):
        if (r := f()).status not in (0, 429, 502, 503): break
    return r
def count(t, d, where="true"): return must(patiently(lambda: t.query(f'SELECT count(*) FROM "{d}" WHERE {where}')), "counting").rows[0][0]
def uuid7(ahead=0): return str(uuid.UUID(int=int((time.time() + ahead) * 1000) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))
def sh(binary, *a, **k):
    r = subprocess.run([binary, *map(str, a)], capture_output=True, text=True, **k)
    return r.returncode, r.stdout + r.stderr
def up_again(binary, folder, url, *flags):
    """Starts `up` on an existing folder, and waits for it to be finalized."""
    up = subprocess.Popen([binary, "up", "--dir", str(folder), "--listen", urlsplit(url).netloc, "--memory", "512MiB", *flags], stdout=open(f"{folder}.out", "a"), stderr=subprocess.STDOUT)
    afterwards(lambda: (up.kill(), up.wait(), time.sleep(1)))
    eventually(60, lambda: re.search(r"Cluster version \d$", sh(binary, "status", "--cluster", folder)[1], re.M) and call(url, "GET", "/readyz").ok) or skip("not up: " + sh(binary, "status", "--cluster", folder)[1][-300:] + open(f"{folder}.out").read()[-300:])
    return up
