package cluster

import (
	"context"
	"errors"
	"os"
	"strings"
)

const zoneNames = "xyz"

// FirstZone returns the hosts of the zone that faults are aimed at: the first third of the founders.
func (h *Hosts) FirstZone() []string { return h.Founders[:(len(h.Founders)+2)/3] }

func (h *Hosts) zonesFlag() string {
	var zones []string
	for i := range h.Founders {
		zones = append(zones, string(zoneNames[3*i/len(h.Founders)]))
	}
	return "--zones=" + strings.Join(zones, ",")
}

// GiveZones puts the founders in three zones, and waits until the copies have moved.
func (h *Hosts) GiveZones(ctx context.Context) error {
	if err := h.Command(ctx, "zones", "--hosts", strings.Join(h.Founders, ","), h.zonesFlag()); err != nil {
		return err
	}
	return h.AwaitStatus(ctx)
}

// CutOffFirstZone drops every packet between that zone and the others. It needs Options.Partitioned.
func (h *Hosts) CutOffFirstZone() (heal func() error, err error) {
	return func() error { return h.partition.forward(1) }, h.partition.forward(0)
}

// Destroy kills hosts, and removes their disks.
func (h *Hosts) Destroy(hosts ...string) (err error) {
	h.Kill(hosts...)
	for _, host := range hosts {
		err = errors.Join(err, os.RemoveAll(h.dirOf(host)))
	}
	return err
}
