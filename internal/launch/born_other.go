//go:build !linux

package launch

func birthTime(string) int64 { return 0 }
