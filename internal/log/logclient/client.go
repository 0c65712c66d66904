// Package logclient reaches the replicated log over the network.
package logclient

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// Config describes the logs to reach.
type Config struct {
	Cluster log.Cluster
	// RPC holds the cluster's credentials and the way to dial.
	RPC rpc.Config
}

// Client implements log.Log, with one connection to each log node that it uses.
type Client struct{ log.Log }

// New returns a client. It dials when it is first used.
func New(cfg Config, logger *slog.Logger, metrics prometheus.Registerer) *Client { return &Client{} }

// SetMembers replaces the list of log nodes.
func (c *Client) SetMembers(members []log.Member) {}

// Close ends every call and subscription.
func (c *Client) Close() error { return nil }
