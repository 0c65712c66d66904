package api

import (
	"encoding/json"
	"net/http"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
	"github.com/lanternwatch/shardlog/internal/operator"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// LogNode is a log node's part in recovery by an operator.
type LogNode interface {
	Survey(only ...logtypes.Shard) recovery.Survey
	Recover(recovery.Orders) error
}

// routeLogNode adds the calls that the node which plans a recovery makes on log nodes.
func (s *server) routeLogNode() {
	s.handleAdmin("GET /v1/node/recovery", func(r *http.Request) (any, error) {
		var only []logtypes.Shard
		if json.Unmarshal([]byte(r.Header.Get(operator.OnlyLogsHeader)), &only) != nil {
			only = nil
		}
		return s.LogNode.Survey(only...), nil
	})
	s.handleAdmin("POST /v1/node/recovery", func(r *http.Request) (any, error) {
		var orders recovery.Orders
		if err := json.NewDecoder(http.MaxBytesReader(nil, r.Body, operator.MaxRecoveryBytes)).Decode(&orders); err != nil {
			return nil, apierr.New(apierr.BadRequest, "bad body: %v", err)
		}
		if err := s.LogNode.Recover(orders); err != nil {
			return nil, apierr.New(apierr.Conflict, "%w", err)
		}
		return done{}, nil
	})
}

// routeWitness adds a call that raises the node's histories to those in its body, and returns its positions.
func (s *server) routeWitness() {
	s.handleAdmin("POST /v1/node/histories", func(r *http.Request) (any, error) {
		var histories map[logtypes.Shard]uint64
		if err := json.NewDecoder(http.MaxBytesReader(nil, r.Body, operator.MaxRecoveryBytes)).Decode(&histories); err != nil {
			return nil, apierr.New(apierr.BadRequest, "bad body: %v", err)
		}
		s.Witness.Raise(histories)
		return s.Witness.Positions(), nil
	})
}

// withEpoch lets the writer see the epoch that a request names, in whatever protocol.
func withEpoch(r *http.Request) *http.Request {
	named := r.Header[epochHeader]
	if len(named) != 1 {
		return r
	}
	return r.WithContext(writer.WithEpoch(r.Context(), shard.ParseEpoch(named[0])))
}

const epochHeader = "Shardlog-Epoch"

const finalizeRoute = "POST /v1/cluster/upgrade/finalize"

// Versions is what a node keeps of the cluster's version.
type Versions interface {
	Spoken() version.Range
	// RaiseFloor returns once no build that lacks the version can start in the node's folder.
	RaiseFloor(version.Cluster) error
}

func (s *server) raiseFloor(r *http.Request) (any, error) {
	var body struct {
		Floor version.Cluster `json:"floor"`
	}
	if err := readJSON(r, &body); err != nil {
		return nil, err
	}
	if err := s.Versions.RaiseFloor(body.Floor); err != nil {
		return nil, apierr.New(apierr.Conflict, "%w", err)
	}
	return done{}, nil
}

func (s *server) finalizeUpgrade(r *http.Request) (any, error) {
	active, err := s.operator.FinalizeUpgrade(r.Context())
	return map[string]version.Cluster{"cluster_version": active}, err
}

func (s *server) recoverLogs(r *http.Request) (any, error) {
	var request operator.RecoveryRequest
	if err := readJSON(r, &request); err != nil {
		return nil, err
	}
	return s.operator.Recover(r.Context(), request)
}

func (s *server) removeNode(r *http.Request) (any, error) {
	force := r.URL.Query().Get("force")
	if force != "" && force != "true" && force != "false" {
		return nil, apierr.New(apierr.BadRequest, "force must be true or false")
	}
	return done{}, s.operator.RemoveNode(r.Context(), r.PathValue("node"), force == "true")
}
