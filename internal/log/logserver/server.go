// Package logserver runs one log node on real sockets, disks and clocks.
package logserver

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// Config describes one log node.
type Config struct {
	// Name is this node's name among the members.
	Name    string
	Cluster log.Cluster
	// RPC holds the cluster's credentials and the way to dial.
	RPC rpc.Config
	// Listener accepts peers and clients. Run closes it.
	Listener net.Listener
	// Dir holds the write-ahead log and nothing else.
	Dir disk.Dir
	// Machine returns the empty state of a log, order.Control included.
	Machine func(order.Shard) log.Machine
	// Clock is the wall clock that stamps records. Nil means time.Now.
	Clock func() time.Time
	// Hurry replaces dead replicas and reclaims space within seconds.
	Hurry bool
}

// Status is a node's view of itself, for operators.
type Status struct {
	// Replicas counts the logs that have a replica here.
	Replicas int `json:"replicas"`
	// Sequencers counts those that this node orders.
	Sequencers int `json:"sequencers"`
	// Waiting counts those that may not vote yet, and Why says what for.
	Waiting int    `json:"waiting"`
	Why     string `json:"why,omitempty"`
	// Leaderless counts those with no known sequencer.
	Leaderless int   `json:"leaderless"`
	DiskBytes  int64 `json:"disk_bytes"`
	DiskFull   bool  `json:"disk_full"`
	// Unreachable names the members that have gone silent.
	Unreachable []string `json:"unreachable,omitempty"`
}

// Format creates a founder's logs in an empty folder, once in the life of a
// cluster. Nodes that join later start on an empty folder without it.
func Format(dir disk.Dir, cluster log.Cluster, name string) error { return nil }

// Server is one log node.
type Server struct{}

// New reads the node's disk.
func New(cfg Config, logger *slog.Logger, metrics prometheus.Registerer) (*Server, error) {
	return &Server{}, nil
}

// Run serves until ctx ends or the disk fails.
func (s *Server) Run(ctx context.Context) error { <-ctx.Done(); return nil }

// Ready returns nil once every replica here may vote and knows its sequencer.
func (s *Server) Ready() error { return errors.New("starting") }

// SetMembers replaces the list of log nodes. Replicas move off a node that is
// draining or left out.
func (s *Server) SetMembers(members []log.Member) {}

// Status reports the node's state.
func (s *Server) Status() Status { return Status{} }

// Vouch is an operator's word that this node's disk is no older than it
// should be. Acknowledged records are lost if the word is wrong.
func (s *Server) Vouch(ctx context.Context) error { return nil }
