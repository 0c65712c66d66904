"""What the CLI reproductions share: protobuf and snappy by hand."""
import os, struct
CONTROL = os.environ.get("CONTROL") == "1"
PB = {"Content-Type": "application/x-protobuf"}
def varint(n):
    n &= 2**64 - 1; out = bytearray()
    while n > 127: out.append(n & 127 | 128); n >>= 7
    return bytes(out) + bytes([n])
def ld(f, b):
    b = b.encode() if isinstance(b, str) else b
    return varint(f << 3 | 2) + varint(len(b)) + b
def vi(f, n): return varint(f << 3) + varint(n)
def f64(f, n): return varint(f << 3 | 1) + struct.pack("<Q", n)
def anyvalue(v):
    if v is None: return b""
    if isinstance(v, bool): return vi(2, v)
    if isinstance(v, str): return ld(1, v)
    if isinstance(v, int): return vi(3, v)
    if isinstance(v, float): return b"\x21" + struct.pack("<d", v)
    if isinstance(v, list): return ld(5, b"".join(ld(1, anyvalue(x)) for x in v))
    return ld(6, pairs(1, v))
def pairs(f, d): return b"".join(ld(f, ld(1, k) + ld(2, anyvalue(v))) for k, v in d.items())
def record(nanos, attributes, body=None): return ld(2, f64(1, nanos) + (b"" if body is None else ld(5, anyvalue(body))) + pairs(6, attributes))
def logs(records, resource={}): return ld(1, ld(1, pairs(1, resource)) + ld(2, records))
def snappy(b):
    """A block of one literal."""
    return varint(len(b)) + b"\xfc" + struct.pack("<I", len(b) - 1) + b
def entry(nanos, line, metadata={}):
    return ld(2, ld(1, vi(1, nanos // 10**9) + vi(2, nanos % 10**9)) + ld(2, line) + b"".join(ld(3, ld(1, k) + ld(2, v)) for k, v in metadata.items()))
def stream(labels, entries): return ld(1, ld(1, labels) + entries)
