package launch

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/lanternwatch/shardlog/internal/certs"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/node"
)

// HostConfig names one host's share of a cluster.
type HostConfig struct {
	ClusterPath string
	Host        string
	Restart     bool
	NodeArgs    []string
	// InsecureNetwork is as if the cluster file said so.
	InsecureNetwork bool
}

// Init formats the folders of a host's founding nodes. It is for a new cluster
// only: a disk that replaces a lost one must stay empty, so that its node
// knows that it has forgotten things.
func Init(clusterPath, host string) error {
	file, nodes, err := nodesOn(clusterPath, host)
	if err != nil {
		return err
	}
	for _, n := range nodes {
		if err := node.Format(file, n); err != nil {
			return err
		}
	}
	return nil
}

// Host runs one host's nodes until ctx ends.
func Host(ctx context.Context, cfg HostConfig, log *slog.Logger) error {
	path, err := filepath.Abs(cfg.ClusterPath)
	if err != nil {
		return err
	}
	file, nodes, err := nodesOn(path, cfg.Host)
	if err != nil {
		return err
	}
	if cfg.InsecureNetwork {
		file.InsecureNetwork = true
		cfg.NodeArgs = append(cfg.NodeArgs, "--insecure-network")
	}
	// Each node checks these too, but would say so only in its own log.
	if dir := file.CertsDir(path); dir != "" {
		_, err = certs.Load(dir, nodes[0].Machine())
	} else {
		err = file.MayRun(nodes...)
	}
	if err != nil {
		return err
	}
	logDir := filepath.Join(filepath.Dir(nodes[0].Dir), LogsName)
	sup, err := supervise(nodes, path, logDir, cfg.NodeArgs, cfg.Restart, log)
	if err != nil {
		return err
	}
	defer sup.stop()
	log.Info("started this host's nodes", "nodes", len(nodes), "logs", logDir)
	<-ctx.Done()
	return nil
}

func nodesOn(clusterPath, host string) (*cluster.File, []cluster.Node, error) {
	file, err := cluster.Load(clusterPath)
	if err != nil {
		return nil, nil, err
	}
	var nodes []cluster.Node
	for _, n := range file.Nodes {
		if n.Host == host && !n.Retired {
			nodes = append(nodes, n)
		}
	}
	if len(nodes) == 0 {
		return nil, nil, fmt.Errorf("no node in %s has host %q", clusterPath, host)
	}
	return file, nodes, nil
}
