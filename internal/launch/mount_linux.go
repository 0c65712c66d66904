package launch

import "golang.org/x/sys/unix"

// isMountPoint also knows a bind mount within one file system, from Linux 5.8.
func isMountPoint(path string) bool {
	var stat unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, 0, 0, &stat) == nil && stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}
