# NJ4: A copy of a cluster's folder at the root of another volume passed for the original

- Status: fixed
- Kind: lost data
- Test: `TestACopyAtTheRootOfAnotherVolumeIsACopy` in internal/launch
- Cost: the field `born` in `DIR/folder.json`

## How it showed

By reading [the fix of A7 and NR1](a7-copy-destroys-the-original.md), and then with two file systems mounted in turn at one path. The files of the first were copied to the second, and `up` ran there without a word. With `--blob-store` it would have deleted the blocks that the original had written since. A volume mounted at `--dir` is the usual layout in a container.

## Cause

`up` knew its folder by path, device and inode. The root of every volume of a kind has the same inode, and the copy had the same path.

## Fix

It also notes the folder's birth time, which a copy of files can't keep. Where there is none, as on some network file systems and outside Linux, such a copy is still like a clone of the whole disk, and operations.md says so.
