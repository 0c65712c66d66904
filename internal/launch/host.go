package launch

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/certs"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
	"github.com/lanternwatch/shardlog/internal/node"
	"github.com/lanternwatch/shardlog/internal/operator"
)

// HostConfig names one host's share of a cluster.
type HostConfig struct {
	ClusterPath string
	Host        string
	Restart     bool
	NodeArgs    []string
	// InsecureNetwork is as if the cluster file said so.
	InsecureNetwork bool
	// Listen, if set, is an address that takes any call and passes it to a live node.
	Listen string
	// Joiners, if any, are put in the cluster file, started, and made members.
	Joiners []cluster.Node
	// Handover, if set, has the host hand its work over when it is stopped, unless or until Handover has ended too.
	Handover context.Context
}

// Init formats the folders of a host's founding nodes. It is for a new cluster
// only: a disk that replaces a lost one must stay empty, so that its node
// knows that it has forgotten things.
func Init(ctx context.Context, clusterPath, host string) error {
	file, nodes, err := nodesOn(clusterPath, host)
	if err != nil {
		return err
	}
	if file.Restores != nil {
		return fmt.Errorf("%s was planned for a restore: run 'shardlog restore --from … --cluster %[1]s --host %s' in place of init", clusterPath, host)
	}
	err = checkNotFounded(ctx, clusterPath, file, nodes)
	if err != nil {
		return err
	}
	// One folder with data shows that the cluster is not new, whichever others have been lost.
	for _, n := range nodes {
		if !n.Role.Stores() || n.Joins {
			continue
		}
		if _, err := node.EmptyDir(n); err != nil {
			return fmt.Errorf("%w, nor was any other: if this host has lost a disk, start it with that folder empty", err)
		}
	}
	if err := checkNeverFormatted(clusterPath, file, host); err != nil {
		return err
	}
	for _, n := range nodes {
		if err := node.Format(file, n); err != nil {
			return err
		}
	}
	noteFormatted(clusterPath, file, host)
	return nil
}

// formattedPath is beside the cluster file, and so outlives the host's data disks. It is the only
// evidence of their past when no node answers, or when each log has but one replica.
func formattedPath(clusterPath, host string) string {
	return clusterPath + ".formatted-" + url.PathEscape(host)
}

// noteFormatted does without the note where the file's folder is read-only, as in a container.
func noteFormatted(clusterPath string, file *cluster.File, host string) {
	_ = cluster.WriteJSON(formattedPath(clusterPath, host), file.ID)
}

func checkNeverFormatted(clusterPath string, file *cluster.File, host string) error {
	path := formattedPath(clusterPath, host)
	var id string
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &id) != nil || id != file.ID {
		return nil
	}
	return fmt.Errorf("%s says that this host's disks were formatted before, so nothing was: start the host on empty folders, "+
		"and run 'shardlog recover' if logs then wait. To begin again with no data, plan a new cluster", path)
}

// checkNotFounded fails if a log node that answers has a log that has begun. A restored one
// has a position from the start, so that goes by its epoch. With three replicas or more, a log
// begins only once all log nodes but one have started, and that one can start on an empty folder.
// It also fails if a client remembers one of this host's logs, since all of their replicas may be lost.
func checkNotFounded(ctx context.Context, clusterPath string, file *cluster.File, own []cluster.Node) error {
	foundsLogs := slices.ContainsFunc(own, func(n cluster.Node) bool { return n.Role == cluster.Log && !n.Joins })
	if !foundsLogs {
		return nil
	}
	var trust *tls.Config
	dir := file.CertsDir(clusterPath)
	if dir != "" {
		trust, _ = certs.Trust(dir)
		if trust == nil { // a new host may have no certificates yet, and must not send the token in the clear
			return nil
		}
	}
	peers := operator.NewNodes(trust).Of(file)
	if file.Replicas > 1 {
		logNodes := slices.DeleteFunc(activeMembers(file.Nodes), func(m cluster.Member) bool { return m.Role != cluster.Log })
		if err := checkNoLogHasBegun(peers.Survey(ctx, logNodes, file.AdminToken)); err != nil {
			return err
		}
	}
	witnesses := slices.DeleteFunc(activeMembers(file.Nodes), func(m cluster.Member) bool { return m.Role.Stores() })
	for shard, seen := range peers.Seen(ctx, witnesses, file.AdminToken) {
		if seen > 0 && slices.ContainsFunc(own, func(n cluster.Node) bool { return node.FoundsLog(file, n.Name, shard) }) {
			return errors.New("other nodes have seen records in this host's logs, so this is no new cluster, and nothing was formatted: " +
				"start this host on empty folders, and run 'shardlog recover' if logs then wait")
		}
	}
	return nil
}

func checkNoLogHasBegun(surveys []recovery.Survey) error {
	for _, survey := range surveys {
		if slices.ContainsFunc(survey.Replicas, func(r recovery.Replica) bool { return r.Last.Epoch > 0 }) {
			return fmt.Errorf("%s already has records, so this is no new cluster, and nothing was formatted: "+
				"start this host on empty folders, and run 'shardlog recover' if logs then wait", survey.Node)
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
	if len(cfg.Joiners) > 0 {
		err = listJoiners(path, cfg)
	}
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
	var identity *certs.Identity
	if dir := file.CertsDir(path); dir != "" {
		identity, err = certs.Load(dir, nodes[0].Machine())
	} else {
		err = file.MayRun(nodes...)
	}
	if err := errors.Join(err, eachDir(nodes, node.CheckRestoreFinished)); err != nil {
		return err
	}
	var handovers []func(context.Context)
	if cfg.Listen != "" {
		front, err := serveFront(cfg.Listen, path, file, nodes, identity, log)
		if err != nil {
			return err
		}
		defer front.close()
		handovers = append(handovers, front.leave)
		cfg.NodeArgs = append(cfg.NodeArgs, "--front="+cfg.Listen)
	}
	logDir := filepath.Join(filepath.Dir(nodes[0].Dir), LogsName)
	sup, err := supervise(nodes, path, logDir, cfg.NodeArgs, cfg.Restart, log)
	if err != nil {
		return err
	}
	defer sup.stop()
	log.Info("started this host's nodes", "nodes", len(nodes), "logs", logDir)
	if len(cfg.Joiners) > 0 {
		j := joiner{path: path, file: file, own: nodes, nodes: operator.NewNodes(identity.Peer()).Of(file), log: log}
		err = j.run(ctx)
	}
	if err != nil {
		return err
	}
	<-ctx.Done()
	if cfg.Handover != nil && cfg.Handover.Err() == nil {
		log.Info("handing this host's work over; SIGINT stops it at once")
		var leaving sync.WaitGroup
		for _, leave := range append(handovers, sup.leave) {
			leaving.Go(func() { leave(cfg.Handover) })
		}
		leaving.Wait()
	}
	return nil
}

func listJoiners(path string, cfg HostConfig) error {
	file, err := cluster.Load(path)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(file.Founders(), func(m cluster.Member) bool { return m.Host == cfg.Host }) {
		return fmt.Errorf("%s is one of the founding hosts, and need not join: leave out --join", cfg.Host)
	}
	_, err = cluster.ListIn(path, cfg.Joiners)
	return err
}

func activeMembers(nodes []cluster.Node) (members []cluster.Member) {
	for _, n := range nodes {
		if !n.Retired {
			members = append(members, n.Member)
		}
	}
	return members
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
