package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const formatVersion = 1

// The prefixes of a destination's objects, beside its leases.
const (
	manifestPrefix = "manifests/"
	statePrefix    = "states/"
	blockPrefix    = "blocks/"
	prunedPrefix   = "pruned/"
)

// Manifest describes one backup. It is written last, so a backup that has one is finished.
type Manifest struct {
	Version int `json:"version"`
	// ClusterVersion is the latest whose formats the backup may hold. Without it, that is version.Baseline.
	ClusterVersion version.Cluster `json:"cluster_version,omitempty"`
	// Number counts a destination's finished backups.
	Number int `json:"number"`
	// Run names the run's states.
	Run string `json:"run"`
	// Place is the name of the destination's first run that had this field, and Noted the highest
	// number that the cluster is known to have noted for it: see checkNotBehind.
	Place string `json:"place,omitempty"`
	Noted int    `json:"noted,omitempty"`
	// NotedRun is the latest run here whose name the cluster is known to have noted: this one, unless its note failed.
	NotedRun string `json:"noted_run,omitempty"`
	// Began is before everything that the backup holds was read.
	Began time.Time `json:"began"`
	// RewindTo, if set, has a restore take stamps that are ahead back to that time.
	RewindTo time.Time `json:"rewind_to,omitzero"`

	Cluster   string               `json:"cluster"`
	Shards    int                  `json:"shards"`
	Replicas  int                  `json:"replicas"`
	KeyWindow cluster.Duration     `json:"key_window"`
	TLS       bool                 `json:"tls,omitempty"`
	BlobStore string               `json:"blob_store,omitempty"`
	Nodes     map[cluster.Role]int `json:"nodes"`

	// From cluster version 3 a backup has only the hashes, so that it does not open the running cluster.
	AdminToken       string   `json:"admin_token,omitempty"`
	AdminTokenHashes []string `json:"admin_token_hashes,omitempty"`

	// Positions is by shard. Control is the control log's.
	Positions []logtypes.Position `json:"positions"`
	Control   logtypes.Position   `json:"control"`
	Blocks    int64               `json:"blocks"`
	Bytes     int64               `json:"bytes"`
	// Revisions, if set, says by shard how often the run superseded its state. Each revision has a name of its own.
	Revisions []int `json:"revisions,omitempty"`
	// MoreParts, if set, says by shard how many objects its state has after the first. It needs cluster version 3.
	MoreParts []int `json:"more_parts,omitempty"`
}

// AdmitAdmin has a new cluster take the admin token of the backup's.
func (m *Manifest) AdmitAdmin(file *cluster.File) {
	if m.AdminToken != "" {
		file.AdminToken = m.AdminToken
		return
	}
	file.AdminTokenHashes = slices.Concat(m.AdminTokenHashes, file.AdminHashes())
}

func manifestName(number int) string { return fmt.Sprintf("%s%010d", manifestPrefix, number) }

// prunedName is that of an empty object which says that the backups up to a number have been pruned.
// Removing their manifests is not enough: a try at putting one, which had timed out, may bring it back at any time.
func prunedName(through int) string { return fmt.Sprintf("%s%010d", prunedPrefix, through) }

var numberPattern = regexp.MustCompile(`^\d{10}$`)

// ownName matches what a run writes, so that pruning leaves alone whatever else a folder holds.
var ownName = regexp.MustCompile(`^((manifests|pruned)/\d{10}|closing/[A-Z2-7]{26}|states/[A-Z2-7]{26}-\w+|blocks/[0-9a-f]{5}/[0-9a-f]{8}-[0-9a-f]{24}|.*/\.partial-\d+)$`)

func (m *Manifest) stateName(s logtypes.Shard) string {
	if s == logtypes.Control {
		return statePrefix + m.Run + "-control"
	}
	name := fmt.Sprintf("%s%s-%05x", statePrefix, m.Run, uint32(s))
	if int(s) < len(m.Revisions) && m.Revisions[s] > 0 {
		name += fmt.Sprintf("_%d", m.Revisions[s])
	}
	return name
}

func (m *Manifest) partNames(s logtypes.Shard) []string {
	names := []string{m.stateName(s)}
	for i := 1; int(s) < len(m.MoreParts) && i <= m.MoreParts[s]; i++ {
		names = append(names, fmt.Sprintf("%s_part%d", names[0], i))
	}
	return names
}

// blockName has one folder for each shard.
func blockName(s logtypes.Shard, b shard.BlobID) string {
	return fmt.Sprintf("%s%05x/%08x-%x", blockPrefix, uint32(s), uint32(b.Era), b.Unique[:])
}

// finished returns the numbers of the finished backups, oldest first, and the number up to which all have been pruned.
func (d *Destination) finished(ctx context.Context) (numbers []int, pruned int, err error) {
	// A run writes its manifest before it marks others as pruned. So in this order, a manifest above the mark is seen too.
	marks, err := d.numbers(ctx, prunedPrefix)
	if err != nil {
		return nil, 0, err
	}
	pruned = slices.Max(append(marks, 0))
	numbers, err = d.numbers(ctx, manifestPrefix)
	if err == nil && len(numbers) > 0 && slices.Max(numbers) <= pruned {
		err = fmt.Errorf("every backup there is marked as pruned, which no run does: if they were put back by hand, remove all under %s", prunedPrefix)
	}
	return slices.DeleteFunc(numbers, func(number int) bool { return number <= pruned }), pruned, err
}

// numbers returns, in order, those that name objects under a prefix.
func (d *Destination) numbers(ctx context.Context, prefix string) (numbers []int, err error) {
	names, err := d.list(ctx, prefix)
	for _, name := range names {
		if digits := strings.TrimPrefix(name, prefix); numberPattern.MatchString(digits) {
			number, _ := strconv.Atoi(digits) // the pattern has matched
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// Manifest returns a finished backup's, or with the number zero the latest one's. It never
// falls back on an earlier backup, which would quietly restore less.
func (d *Destination) Manifest(ctx context.Context, number int) (*Manifest, error) {
	numbers, _, err := d.finished(ctx)
	switch {
	case err != nil:
		return nil, err
	case len(numbers) == 0:
		return nil, errors.New("there is no finished backup there")
	case number == 0:
		number = numbers[len(numbers)-1]
	case !slices.Contains(numbers, number):
		return nil, fmt.Errorf("there is no backup %d there, only %v", number, numbers)
	}
	text, err := d.read(ctx, manifestName(number))
	if err != nil {
		return nil, err
	}
	var m Manifest
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&m); err != nil || m.Version != formatVersion {
		return nil, fmt.Errorf("backup %d was written in a newer format: upgrade", number)
	}
	if err := version.CheckRunnable(fmt.Sprint("backup ", number), m.ClusterVersion); err != nil {
		return nil, err
	}
	return &m, nil
}

// Machine reads a shard's state as a backup has it.
func (d *Destination) Machine(ctx context.Context, m *Manifest, s logtypes.Shard) (*shard.Machine, error) {
	var snapshot []byte
	for _, name := range m.partNames(s) {
		part, err := d.read(ctx, name)
		if err != nil {
			return nil, err
		}
		snapshot = append(snapshot, part...)
	}
	machine := shard.NewMachine(shard.Layout{Shards: uint32(m.Shards)}, s)
	return machine, machine.Restore(snapshot)
}

// ControlState reads the control log's snapshot.
func (d *Destination) ControlState(ctx context.Context, m *Manifest) ([]byte, error) {
	return d.read(ctx, m.stateName(logtypes.Control))
}

// Block reads one of the blocks that a shard's state names.
func (d *Destination) Block(ctx context.Context, s logtypes.Shard, u shard.Upload) ([]byte, error) {
	return d.read(ctx, blockName(s, u.Blob))
}
