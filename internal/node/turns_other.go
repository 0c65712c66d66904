//go:build !linux

package node

func takeShortTurns() {}
