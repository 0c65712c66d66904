package eventfile

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// isOpenForWriting asks for a read lease, which the kernel gives only if no process can write to the file.
// Only the file's owner and root may ask, and other machines' writers can't be seen.
func isOpenForWriting(file *os.File) (isOpen, known bool) {
	var fs unix.Statfs_t
	shared := []uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC, unix.V9FS_MAGIC}
	if unix.Fstatfs(int(file.Fd()), &fs) != nil || slices.Contains(shared, uint32(fs.Type)) {
		return false, false
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		return err == unix.EAGAIN, err == unix.EAGAIN
	}
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // fails only if the lease has ended
	return false, true
}
