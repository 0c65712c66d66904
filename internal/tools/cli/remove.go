package cli

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/certs"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/launch"
	"github.com/lanternwatch/shardlog/internal/operator"
)

// remove takes a node out of the cluster and then, given the cluster file, marks it as
// retired in every host's copy. A host that misses that only starts a node which has no work.
func (c *Node) remove(ctx context.Context, admin *client.Client) error {
	remove := admin.RemoveNode
	if c.Remove.Force {
		remove = admin.ForceRemoveNode
	}
	err := remove(ctx, c.Remove.Name)
	if err != nil || c.Cluster == "" {
		return err
	}
	file, err := c.file()
	if err != nil {
		return err
	}
	node, err := file.Node(c.Remove.Name)
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s is removed, but not marked as retired: run this again with its own host's cluster file.\n", c.Remove.Name)
		return nil
	}
	node.Retired = true
	_, err = cluster.ListIn(c.filePath(), []cluster.Node{node})
	if err != nil {
		return err
	}
	status, err := admin.Status(ctx)
	if err != nil {
		return err
	}
	var trust *tls.Config
	dir := file.CertsDir(c.filePath())
	if dir != "" {
		trust, err = certs.Trust(dir)
	}
	if err != nil {
		return err
	}
	members := append(launch.MembersOf(status), node.Member)
	_, failures := operator.NewNodes(trust).Of(file).ListOnAll(ctx, members, file.AdminToken, []cluster.Node{node})
	for _, failure := range failures {
		fmt.Fprintf(os.Stderr, "Not marked as retired on %v\n", failure)
	}
	return nil
}
