//go:build !linux

package node

func (*node) preferHugePages() {}
