"""A coded block can never be read again, although every 8 KiB chunk of it can be rebuilt. Three fragments of a 4+2 stripe have one damaged byte each.

Two have it in the same chunk, which 4+2 survives, and the third in the next chunk. A read goes down to pieces of 8 KiB of the *object*,
and one of those spans both of the fragments' chunks. With CONTROL=1 the third byte is two chunks further on.
"""
import base64, struct
from COR_common import *

CHUNK = 8192


def fragments(cluster):
    """Yields the object's name, the fragment's index and size, its file, and where its data starts."""
    for node in cluster.named("blob"):
        for path in next(cluster.folder.rglob(node + "/")).glob("*.[so][eb][gj]"):
            try:
                data = path.read_bytes()
            except OSError:
                continue
            for m in re.finditer(rb"\xb1ob1.{13}(s/[0-9a-f/]+)#42[0-9a-f]{16}([0-5])", data, re.S):
                size = struct.unpack_from("<I", data, m.start() + 8)[0]
                yield m[1], int(m[2]), size, path, m.end() + 4 * -(-size // CHUNK)


def case(s):
    c = s.cluster(shards=1, flags=("--hurry", "--blob", "7", "--query", "1"))
    t, hour = c.tenant("acme"), (int(time.time()) // 3600 - 3) * 3600
    events = [{"time": hour + i // 100, "w": base64.b64encode(s.rng.randbytes(45)).decode()} for i in range(20000)]
    must(t.write("d", events), "writing")
    ask = lambda: t.call("POST", "/v1/query", {"sql": "SELECT sum(ascii(substr(w, 17, 1))) FROM d", "result_cache": False})
    want = [[sum(ord(e["w"][16]) for e in events)]]
    large = lambda: [f for f in fragments(c) if f[2] > 20 * CHUNK]
    time.sleep(20)
    eventually(60, lambda: len({f[:2] for f in large()}) >= 6, 1) or skip("nothing was coded")
    time.sleep(10)  # The copies are dropped.
    must(ask(), "the first query").rows == want or skip("the first answer is wrong")
    if any(f[2] % CHUNK == 0 for f in large()):
        skip("the fragments happen to be whole chunks")
    for _, index, _, path, at in large():
        if (chunk := {1: 10, 2: 10, 3: 13 if CONTROL else 11}.get(index)) is not None:
            with path.open("r+b") as file:
                file.seek(at + chunk * CHUNK + 100)
                byte = file.read(1)
                file.seek(-1, 1)
                file.write(bytes([byte[0] ^ 1]))
    c.stop("query-1"), c.start("query-1"), wait_ready(c, "query-1")  # It forgets its cache.
    if not eventually(40, lambda: ask().rows == want, 2):
        fail(f"40 s after three bytes were damaged, no more than two in a chunk of the stripe: {ask()}; "
             f"missing_blocks {c.total('retention', 'missing_blocks'):.0f}, damaged copies {c.total('blob', 'blob_damaged_copies'):.0f}")
    mended = eventually(30, lambda: not c.total("blob", "blob_damaged_copies"))
    return f"the answer is right, and the fragments were {'' if mended else 'not '}rebuilt"


run(case, 220)
