//go:build !linux

package node

import "github.com/lanternwatch/shardlog/internal/cluster"

// Only Linux keeps a priority for each thread.

func takePlace(cluster.Role)             {}
func takePlaceInFleet(cluster.Role, int) {}
func yieldThread(int)                    {}
func takeShortTimeSlices()               {}
