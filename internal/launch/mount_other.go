//go:build !linux

package launch

func isMountPoint(string) bool { return false }
