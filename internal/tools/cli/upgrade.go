package cli

import (
	"context"
	"fmt"

	"github.com/lanternwatch/shardlog/client"
)

// Upgrade is `shardlog upgrade`.
type Upgrade struct {
	Connection
	Finalize struct{} `cmd:"" help:"Start using the new build's formats, once every node runs it. There is no way back."`
}

// Run finalizes.
func (c *Upgrade) Run(ctx context.Context) error {
	api, err := c.asAdmin()
	if err != nil {
		return err
	}
	active, err := api.FinalizeUpgrade(ctx)
	if err == nil {
		fmt.Printf("The cluster is at version %d.\n", active)
	}
	return err
}

func describeVersion(status client.ClusterStatus) string {
	upgraded := 0
	for _, n := range status.Nodes {
		if n.Versions.Latest > status.ClusterVersion {
			upgraded++
		}
	}
	if upgraded == 0 {
		return fmt.Sprint("Cluster version ", status.ClusterVersion)
	}
	return fmt.Sprintf("Cluster version %d. %d of %d nodes run a newer build: once all do, run 'shardlog upgrade finalize'", status.ClusterVersion, upgraded, len(status.Nodes))
}
