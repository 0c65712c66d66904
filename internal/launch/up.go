// Package launch starts and watches a cluster's processes: all of them on one
// machine behind one address (Up), or one host's share of a larger cluster (Host).
package launch

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/certs"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/node"
	"github.com/lanternwatch/shardlog/internal/operator"
	"github.com/lanternwatch/shardlog/internal/proxy"
)

// The files that Up keeps in its folder, beside the nodes' own folders.
const (
	// ManifestName is there only while the cluster runs.
	ManifestName = "cluster.json"
	// TopologyName is the cluster file that the nodes read.
	TopologyName = "topology.json"
	// LogsName is the folder of the nodes' output.
	LogsName = "logs"
)

// Manifest tells clients and tools about a running cluster.
type Manifest struct {
	URL        string `json:"url"`
	AdminToken string `json:"admin_token"`
	// CA is the certificate that clients must trust, if there is TLS.
	CA    string         `json:"ca,omitempty"`
	Nodes []ManifestNode `json:"nodes"`
}

// ManifestNode is one process. Running Command starts it again.
type ManifestNode struct {
	Name     string       `json:"name"`
	Role     cluster.Role `json:"role"`
	PID      int          `json:"pid"`
	HTTP     string       `json:"http"`
	Postgres string       `json:"postgres,omitempty"`
	Dir      string       `json:"dir"`
	Command  []string     `json:"command"`
}

// UpConfig describes a cluster on this machine.
type UpConfig struct {
	Dir    string
	Listen string
	// Shape counts only the first time, apart from its Tuning, and that TLS can be turned on.
	Shape cluster.Shape
	// Asked names the flags that were given for Shape, and so may not be passed over.
	Asked   map[string]bool
	Restart bool
	// OriginalIsGone is the operator's word that, if Dir is a copy, the cluster will never run from another.
	OriginalIsGone bool
	// MuteAlerts, if set, changes whether the cluster's alerts are muted.
	MuteAlerts *bool
	// NodeArgs are added to every node's command.
	NodeArgs []string
	// Serving runs beside the cluster once it serves, until its ctx ends.
	Serving func(ctx context.Context, m Manifest)
}

// Up runs a cluster until ctx ends.
func Up(ctx context.Context, cfg UpConfig, log *slog.Logger) error {
	if err := cfg.Shape.Network.MayListen(cfg.Listen); err != nil {
		return err
	}
	dir, err := filepath.Abs(cfg.Dir)
	if err != nil {
		return err
	}
	lock, err := lockDir(ctx, dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	// Tools take the manifest's presence to mean that the cluster serves.
	manifestPath := filepath.Join(dir, ManifestName)
	if err := removeManifest(manifestPath); err != nil {
		return err
	}
	defer removeManifest(manifestPath)

	listener, err := net.Listen("tcp", cfg.Listen)
	if err != nil {
		return fmt.Errorf("%w: choose another address with --listen", err)
	}
	defer listener.Close()
	reserved := portReservations{}
	defer reserved.release()
	file, err := openTopology(ctx, dir, cfg, reserved, log)
	if err != nil {
		return err
	}
	if cfg.MuteAlerts != nil {
		file.MuteAlerts = *cfg.MuteAlerts
		if err := file.Save(filepath.Join(dir, TopologyName)); err != nil {
			return err
		}
	}
	if file.MuteAlerts {
		log.Warn("alerts are muted, so nobody is notified: --no-mute-alerts ends that")
	}
	certsDir := file.CertsDir(filepath.Join(dir, TopologyName))
	var identity *certs.Identity
	if certsDir != "" {
		identity, err = certify(certsDir, file, cfg.Listen)
		if err != nil {
			return err
		}
	}
	listener = httpserver.NewListener(listener, identity.HTTP())
	cfg.NodeArgs = append(cfg.NodeArgs, notifyArgs(listener.Addr())...)
	sup, err := supervise(file.Nodes, filepath.Join(dir, TopologyName), filepath.Join(dir, LogsName), cfg.NodeArgs, cfg.Restart, log)
	if err != nil {
		return err
	}
	defer sup.stop()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	front := proxy.New(file.Founders(), file.Founders(), identity.Peer(), log).Of(file).WaitingFor(sup.starved)
	go front.Watch(ctx)
	server := httpserver.New(front, 0, nil, log)
	go server.Serve(listener) // it ends with the Close below
	defer server.Close()
	if err := sup.awaitServing(ctx, operator.NewNodes(identity.Peer())); err != nil || ctx.Err() != nil {
		return err
	}
	// That takes logs which serve, and an upgrade that is finalized.
	owesWord := cfg.OriginalIsGone && takeOverStore(ctx, file, filepath.Join(dir, TopologyName)) != nil
	manifest := func() Manifest { return sup.manifest(file, listener.Addr(), certsDir) }
	if err := cluster.WriteJSON(manifestPath, manifest()); err != nil {
		return err
	}
	go func() {
		finalize(ctx, file, filepath.Join(dir, TopologyName), log)
		for owesWord && takeOverStore(ctx, file, filepath.Join(dir, TopologyName)) != nil && beat.Sleep(ctx, time.Second) {
		}
	}()
	if cfg.Serving != nil {
		go cfg.Serving(ctx, manifest())
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-sup.restarted:
			if err := cluster.WriteJSON(manifestPath, manifest()); err != nil {
				log.Error("cannot rewrite the manifest, so its pids are stale", "error", err)
			}
		}
	}
}

// removeManifest refuses any other file of that name. The documents call a cluster file
// cluster.json too, and that may hold the only copy of a cluster's id and secret.
func removeManifest(path string) error {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	var manifest Manifest
	if len(text) > 0 && (json.Unmarshal(text, &manifest) != nil || manifest.URL == "" || manifest.AdminToken == "") {
		return fmt.Errorf("%s was not written by 'up', which needs that name: choose another --dir, or run a planned cluster with 'shardlog host'", path)
	}
	return os.Remove(path)
}

// notifyArgs keeps alerts from calling the front. Only this machine's users reach a front
// on loopback, so their alerts may call this machine.
func notifyArgs(front net.Addr) []string {
	args := []string{"--front=" + front.String()}
	if front.(*net.TCPAddr).IP.IsLoopback() {
		args = append(args, "--notify-allow="+strings.Join(notify.Loopback, ","))
	}
	return args
}

// certify makes one certificate for the nodes and the front, under every name that callers may use.
func certify(dir string, file *cluster.File, listen string) (*certs.Identity, error) {
	names := []string{"localhost"}
	if name, err := os.Hostname(); err == nil {
		names = append(names, name)
	}
	if host, _, _ := net.SplitHostPort(listen); host != "" && !net.ParseIP(host).IsUnspecified() {
		names = append(names, host)
	}
	addrs, _ := net.InterfaceAddrs()
	for _, addr := range addrs {
		if ip, ok := addr.(*net.IPNet); ok {
			names = append(names, ip.IP.String())
		}
	}
	if _, err := certs.Issue(dir, file.Machines(names...), time.Now()); err != nil {
		return nil, err
	}
	return certs.Load(dir, file.Nodes[0].Machine())
}

func (s *supervisor) manifest(file *cluster.File, front net.Addr, certsDir string) Manifest {
	tcp := *front.(*net.TCPAddr)
	if tcp.IP.IsUnspecified() {
		tcp.IP = net.ParseIP(loopback)
	}
	m := Manifest{URL: file.URL(tcp.String()), AdminToken: file.AdminToken}
	if certsDir != "" {
		m.CA = certs.CAPath(certsDir)
	}
	for _, p := range s.processes {
		m.Nodes = append(m.Nodes, ManifestNode{
			Name: p.node.Name, Role: p.node.Role, PID: int(p.pid.Load()),
			HTTP: file.URL(p.node.HTTP), Postgres: p.node.Postgres, Dir: p.node.Dir, Command: p.command,
		})
	}
	return m
}

// patiently gives the processes of a cluster that was just killed time to go.
func patiently(ctx context.Context, try func() error) error {
	for deadline := time.Now().Add(3 * time.Second); ; {
		if err := try(); err == nil || time.Now().After(deadline) || !beat.Sleep(ctx, 50*time.Millisecond) {
			return err
		}
	}
}

func lockDir(ctx context.Context, dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := patiently(ctx, func() error { return syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }); err != nil {
		f.Close()
		return nil, fmt.Errorf("a cluster is already running in %s: %w", dir, err)
	}
	return f, nil
}

// openTopology founds the cluster, or brings back the one that dir holds.
func openTopology(ctx context.Context, dir string, cfg UpConfig, reserved portReservations, log *slog.Logger) (*cluster.File, error) {
	path, shape := filepath.Join(dir, TopologyName), cfg.Shape
	file, err := cluster.Load(path)
	if errors.Is(err, fs.ErrNotExist) {
		return found(dir, shape, reserved)
	}
	if err == nil && !cfg.OriginalIsGone {
		err = separateCopy(dir, file, log)
	}
	if err != nil {
		return nil, err
	}
	if err := checkShape(file, shape, cfg.Asked); err != nil {
		return nil, err
	}
	log.Info("bringing back a cluster, in the shape that it was founded with",
		"shards", file.Shards, "replicas", file.Replicas, "nodes", len(file.Nodes))
	shape.Tuning.ErasureCoding = cmp.Or(shape.Tuning.ErasureCoding, file.ErasureCoding)
	file.Tuning, file.TLSDir = shape.Tuning, cmp.Or(file.TLSDir, shape.Network.TLSDir)
	for i, n := range file.Nodes {
		file.Nodes[i].Dir = filepath.Join(dir, n.Name) // the folder may have been moved or copied
	}
	if err := patiently(ctx, func() error { return reserved.reclaim(file) }); err != nil {
		log.Warn("the nodes get new ports", "because", err)
		reserved.release()
		if err := reserved.assign(file); err != nil {
			return nil, err
		}
	}
	if err := file.Save(path); err != nil {
		return nil, err
	}
	return file, noteFolder(dir, file)
}

// checkShape refuses a flag that asks for another shape than the cluster has. Whoever
// gave --replicas 5 or --key-window 24h would otherwise count on what is not so.
func checkShape(file *cluster.File, shape cluster.Shape, asked map[string]bool) error {
	founded := map[string][2]any{
		"shards": {file.Shards, shape.Shards}, "replicas": {file.Replicas, shape.Replicas},
		"key-window": {time.Duration(file.KeyWindow), shape.KeyWindow}, "blob-store": {file.BlobStore, shape.BlobStore},
	}
	counts := map[cluster.Role]int{}
	for _, m := range file.Founders() {
		counts[m.Role]++
	}
	for role, count := range shape.Counts {
		if role != cluster.Blob || file.BlobStore == "" {
			founded[string(role)] = [2]any{counts[role], count}
		}
	}
	for flag, values := range founded {
		if asked[flag] && values[0] != values[1] {
			return fmt.Errorf("the cluster in this folder was founded with --%s=%v, which 'up' can't change: leave the flag out, or use another --dir", flag, values[0])
		}
	}
	return nil
}

// found formats the nodes' folders. The topology gets its name last, so a
// founding that was cut short is known never to have served, and is done over.
func found(dir string, shape cluster.Shape, reserved portReservations) (*cluster.File, error) {
	path := filepath.Join(dir, TopologyName)
	if err := node.CheckRestoreFinished(dir); err != nil {
		return nil, err
	}
	draft := path + ".draft"
	if abandoned, err := cluster.Load(draft); err == nil {
		for _, n := range abandoned.Nodes {
			if err := os.RemoveAll(filepath.Join(dir, n.Name)); err != nil {
				return nil, err
			}
		}
	}
	file := cluster.New(shape, dir)
	for _, n := range file.Nodes {
		if entries, _ := os.ReadDir(n.Dir); len(entries) > 0 {
			return nil, fmt.Errorf("%s holds data but %s is missing: restore it, or use another folder", n.Dir, path)
		}
	}
	if err := reserved.assign(file); err != nil {
		return nil, err
	}
	if err := file.Save(draft); err != nil {
		return nil, err
	}
	for _, n := range file.Nodes {
		if err := node.Format(file, n); err != nil {
			return nil, err
		}
	}
	if err := noteFolder(dir, file); err != nil {
		return nil, err
	}
	return file, cluster.Rename(draft, path)
}
