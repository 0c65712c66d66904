//go:build !linux || race

package node

// preferHugePages does nothing here. The race detector would take a tenth of a second for each gigabyte that is advised.
func (*node) preferHugePages(int64) {}
