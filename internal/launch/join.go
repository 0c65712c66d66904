package launch

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/certs"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/operator"
)

const joinRetry = 2 * time.Second

// joiner makes a host's nodes members of a running cluster. Every step is safe to
// repeat, so a host that is restarted halfway carries on, and one that has joined does nothing.
type joiner struct {
	path  string
	file  *cluster.File
	own   []cluster.Node
	nodes *operator.Nodes
	log   *slog.Logger
}

// run tries until the nodes are members, the cluster refuses them, or ctx ends.
// A refused token is tried again, since it may be a new one that the other hosts have yet to get.
func (j *joiner) run(ctx context.Context) error {
	for {
		err := j.try(ctx)
		refusal, refused := errors.AsType[*client.Error](err)
		if err == nil || refused && refusal.Status/100 == 4 && refusal.Status != http.StatusUnauthorized {
			return err
		}
		j.log.Warn("this host has not joined yet", "because", err)
		if !beat.Sleep(ctx, joinRetry) {
			return nil
		}
	}
}

func (j *joiner) try(ctx context.Context) error {
	admin, err := adminOf(j.file, j.path)
	if err != nil {
		return err
	}
	status, err := admin.Status(ctx)
	if err != nil {
		return err
	}
	if status.ControlProblem != "" {
		return errors.New(status.ControlProblem)
	}
	members := MembersOf(status)
	isMember := func(n cluster.Node) bool {
		return slices.ContainsFunc(members, func(m cluster.Member) bool { return m.Name == n.Name })
	}
	outsiders := slices.DeleteFunc(slices.Clone(j.own), isMember)
	if len(outsiders) == 0 {
		return nil
	}

	// After a power cut, a log node with an old disk learns from its cluster file whom to
	// ask (docs/internals/log.md). So a log node must be in every file before it holds any replica.
	// Other roles are found through the control log, and need not wait for a node that is down.
	listed, failures := j.nodes.ListOnAll(ctx, members, j.file.AdminToken, outsiders)
	// Of two hosts that join at once, the one that a member listed second has just learnt of
	// the first, which may not have learnt of it. So it lists itself there too.
	var joiningLogs []cluster.Member
	for _, n := range listed {
		if n.Role == cluster.Log && !n.Retired && !isMember(n) {
			joiningLogs = append(joiningLogs, n.Member)
		}
	}
	_, more := j.nodes.ListOnAll(ctx, joiningLogs, j.file.AdminToken, outsiders)
	failures = append(failures, more...)
	_, err = cluster.ListIn(j.path, listed)
	if err != nil {
		return err
	}
	var logWaits error
	for _, n := range outsiders {
		if n.Role == cluster.Log && len(failures) > 0 {
			logWaits = fmt.Errorf("a log node must be in every host's cluster file first; bring back or remove the nodes that did not list it: %w", errors.Join(failures...))
			continue
		}
		// A node that is not running must not be given replicas or shards.
		err = j.nodes.Probe(ctx, n.Member)
		if err != nil && !errors.Is(err, operator.ErrNotReady) {
			return fmt.Errorf("%s: %w", n.Name, err)
		}
		err = admin.AddNode(ctx, client.Member{Name: n.Name, Role: string(n.Role), Host: n.Host, Zone: n.Zone, RPC: n.RPC, HTTP: n.HTTP, Postgres: n.Postgres})
		if refusal, refused := errors.AsType[*client.Error](err); refused && refusal.Status == http.StatusConflict && len(outsiders) < len(j.own) {
			j.log.Warn("a node cannot join, and this host's members go on without it", "node", n.Name, "because", err)
			continue
		}
		if err != nil {
			return fmt.Errorf("%s: %w", n.Name, err)
		}
		j.log.Info("joined the cluster", "node", n.Name)
	}
	return logWaits
}

func adminOf(file *cluster.File, path string) (*client.Client, error) {
	cfg := client.Config{Token: file.AdminToken, RetryFor: joinRetry, HTTPClient: httpserver.ClientOf(file)}
	dir := file.CertsDir(path)
	if dir != "" {
		cfg.CAFile = certs.CAPath(dir)
	}
	cfg.URLs, cfg.QueryURLs = file.URLsOf(cluster.Ingest), file.URLsOf(cluster.Query)
	return client.New(cfg)
}

// MembersOf lists the nodes of a status.
func MembersOf(status client.ClusterStatus) []cluster.Member {
	var members []cluster.Member
	for _, n := range status.Nodes {
		members = append(members, cluster.Member{Name: n.Name, Role: cluster.Role(n.Role), Host: n.Host, Zone: n.Zone, RPC: n.RPC, HTTP: n.HTTP, Postgres: n.Postgres})
	}
	return members
}
