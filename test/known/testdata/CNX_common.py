"""What the CNX reproductions share, beyond INP_common's user of `shardlog send`."""
from INP_common import *


def text(lines):
    return "".join(line + "\n" for line in lines)


def doubled(u, dataset, name, first, second, *flags):
    """Sends a file, and then the same path with other lines, none of them new. Says what is wrong, if anything."""
    u.sent_whole(dataset, *flags, u.put(name, text(first)))
    right = u.count(dataset)
    sent = u.send(dataset, *flags, u.put(name, text(second)))
    return [] if u.count(dataset) == right else [f"{dataset}: exit {sent.code}, {u.count(dataset)} events for {right}"]
