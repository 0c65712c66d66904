package cli

import (
	"context"
	"fmt"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/cluster"
)

// Zones is `shardlog zones`.
type Zones struct {
	Connection
	Hosts []string `required:"" placeholder:"HOST" help:"The hosts, as 'status' names them. The first time, all of them."`
	Zones []string `required:"" placeholder:"ZONE" help:"One zone for each host."`
}

// Run returns once the zones are recorded, which is before the copies have moved.
func (c *Zones) Run(ctx context.Context) error {
	zones, err := cluster.PairZones(c.Hosts, c.Zones)
	if err != nil {
		return err
	}
	api, err := c.asAdmin()
	if err != nil {
		return err
	}
	if err := api.SetZones(ctx, zones); err != nil {
		return err
	}
	fmt.Println("Copies are moving to their zones. 'shardlog status' succeeds once they are there.")
	return nil
}

// describeZones returns the lines of `status` on zones, if there are any.
func describeZones(status client.ClusterStatus) string {
	zones := cluster.Zones{}
	for _, n := range status.Nodes {
		if n.Zone != "" {
			zones[n.Host] = n.Zone
		}
	}
	switch {
	case len(zones) == 0:
		return ""
	case status.ZoneRisk != "":
		return fmt.Sprintf("zones %s\nWARNING: %s\n", zones, status.ZoneRisk)
	}
	return fmt.Sprintf("zones %s: any one may be lost\n", zones)
}
