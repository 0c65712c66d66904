package blobserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
)

// Status is a node's view of itself, for operators.
type Status struct {
	// Objects and Bytes count the copies here, of which a fragment is one. DeadBytes awaits reclaiming.
	Objects   int   `json:"objects"`
	Bytes     int64 `json:"bytes"`
	DeadBytes int64 `json:"dead_bytes"`
	// Coding is the scheme by which cold objects are coded, or "none" for want of hosts or memory. It is empty if that is off.
	Coding string `json:"coding,omitempty"`
	// Fragments counts those here, by scheme.
	Fragments map[string]int `json:"fragments,omitempty"`
	// ShortOfCopies counts the objects of this node's groups that lacked a good
	// copy somewhere at the last comparison. Each holder counts such an object,
	// so a sum over nodes overstates it.
	ShortOfCopies int `json:"short_of_copies"`
	// Damaged counts the copies here that await repair.
	Damaged int `json:"damaged"`
	// UnreadableFiles counts the files that could not be read as the node started, nor since.
	UnreadableFiles int `json:"unreadable_files"`
	// Misplaced counts the copies here that are to move elsewhere.
	Misplaced int `json:"misplaced"`
	// MembersVersion is that of the list of members that the node goes by.
	MembersVersion logtypes.Position `json:"members_version"`
	// Drained is set once a draining node holds nothing, and can be removed. It stays so under that version.
	Drained bool `json:"drained"`
	// InSync is set if this node's lack of an object counts as evidence.
	InSync   bool `json:"in_sync"`
	DiskFull bool `json:"disk_full"`
	// Why says what keeps the node from being ready.
	Why string `json:"why,omitempty"`
	// Unsafe says why no other blob node should be taken away now, as far as this one knows.
	Unsafe string `json:"unsafe,omitempty"`
	// Unreachable names the peers that did not answer when last called.
	Unreachable []string `json:"unreachable,omitempty"`
	// Silent is set by FreshStatus if all that makes a step unsafe is that these peers did not answer
	// it in time. They may only be slow, so ask again before telling an operator.
	Silent []string `json:"silent,omitempty"`
}

// Status reports the node's state.
func (s *Server) Status() Status {
	drained, version := s.standing.drained() // first, so that the rest is at least as new as that version
	r, stats, tallies := s.peers.assignment.Load(), s.volume.Stats(), s.volume.Tallies()
	status := Status{
		Objects: stats.Copies, Bytes: stats.Bytes, DeadBytes: stats.DeadBytes, Damaged: stats.Damaged,
		MembersVersion: version, Drained: drained,
		InSync:   s.syncState().InSync,
		DiskFull: stats.Full, UnreadableFiles: stats.Unreadable,
	}
	if err := s.Ready(); err != nil {
		status.Why = err.Error()
	}
	away, gaps := s.peers.away(r), s.peers.gaps()
	for i, member := range r.Members {
		if away[i] {
			status.Unreachable = append(status.Unreachable, member.Name)
		}
	}
	for g := range placement.Group(placement.Groups) {
		holders, t := r.holders[g], tallies[g]
		switch {
		case !r.listed:
		case !r.mine.Has(g):
			status.Misplaced += int(t.Copies)
		case len(holders) < r.Replicas || slices.ContainsFunc(holders, func(n placement.Node) bool { return away[n] }):
			status.ShortOfCopies += int(t.Copies)
		default:
			status.ShortOfCopies += max(gaps[g], int(t.Damaged))
		}
	}
	s.countFragments(&status, r, away)
	status.Unsafe = s.unsafe(status, stats.RegainedAt)
	if status.Unsafe == "" && stats.Doubtful > 0 && r.member && r.Members[r.self].Draining {
		status.Unsafe = fmt.Sprintf("%d copies that a power cut may have torn are yet to be mended, or collected as orphans", stats.Doubtful)
	}
	return status
}

func (s *Server) unsafe(status Status, regainedAt time.Time) string {
	switch {
	case status.Why != "":
		return status.Why
	case status.UnreadableFiles > 0:
		return fmt.Sprintf("%d files cannot be read", status.UnreadableFiles)
	case status.Damaged > 0:
		return fmt.Sprintf("%d copies are damaged", status.Damaged)
	case len(status.Unreachable) > 0:
		return "cannot reach " + strings.Join(status.Unreachable, ", ")
	case status.Misplaced > 0 && s.isCramped():
		return fmt.Sprintf("%d copies are yet to move, and the other nodes lack the room (add a blob node, drop data or shorten retention)", status.Misplaced)
	case status.Misplaced > 0:
		return fmt.Sprintf("%d copies are yet to move to other nodes", status.Misplaced)
	}
	if err := cmp.Or(s.peers.unconverged(regainedAt), s.coder.unconverged(s.peers.assignment.Load())); err != nil {
		if s.isCramped() {
			return err.Error() + ", for want of room (add a blob node, drop data or shorten retention)"
		}
		return err.Error()
	}
	return ""
}

const (
	// secondLook is how long FreshStatus waits for news. It is well within a probe's timeout.
	secondLook = 750 * time.Millisecond
	// pingTimeout is longer, since a slow peer's answer to one FreshStatus counts for the next.
	pingTimeout = 5 * time.Second
	pingPoll    = 5 * time.Millisecond
)

// FreshStatus is Status for someone who is waiting to take the next step. What a node knows of its
// peers is as old as its last comparison. So before it says that a step is unsafe, it looks again,
// and it says that one is safe only if every peer that shares its groups has answered meanwhile.
func (s *Server) FreshStatus() Status {
	status, began := s.Status(), time.Now()
	if status.Why != "" {
		return status
	}
	pinged := s.pingSharers()
	if status.Unsafe != "" {
		s.hurry()
	}
	for ; status.Unsafe != "" && time.Since(began) < secondLook; status = s.Status() {
		time.Sleep(repairTick / 2)
	}
	for status.Unsafe == "" {
		silent := s.peers.silentSince(began, pinged)
		if len(silent) == 0 {
			break
		}
		if time.Since(began) >= secondLook {
			status.Silent, status.Unsafe = silent, "has no answer from "+strings.Join(silent, ", ")
			break
		}
		time.Sleep(pingPoll)
	}
	return status
}

// pingSharers calls the peers that hold some of this node's groups, and returns their names at once.
// It does not compare copies, which under load would take longer than anyone waits for a status.
func (s *Server) pingSharers() (names []string) {
	r := s.peers.assignment.Load()
	for i, member := range r.Members {
		if member.Name == s.cfg.Name || r.shared[i].Empty() && (member.Draining || !s.coder.inUse.Load()) {
			continue
		}
		names = append(names, member.Name)
		go func() {
			if _, err := s.call(context.Background(), pingTimeout, member.Addr, protocol.MethodMembers, nil); err == nil {
				s.peers.noteHeard(member.Name)
			}
		}()
	}
	return names
}

type metrics struct {
	calls                         *prometheus.CounterVec
	storedCopies, refusedCopies   prometheus.Counter
	repairedCopies, repairedBytes prometheus.Counter
	suppliedParts                 *prometheus.CounterVec
	handedOff, codedCopies        prometheus.Counter
	scrubbedBytes, scrubPasses    prometheus.Counter
}

func newMetrics(s *Server, registerer prometheus.Registerer) *metrics {
	if registerer != nil {
		registerer.MustRegister(collector{s})
	}
	factory := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	return &metrics{
		calls: factory.NewCounterVec(
			prometheus.CounterOpts{Name: metricPrefix + "calls_total", Help: "Calls answered."}, []string{"method", "outcome"}),
		suppliedParts: factory.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "supplied_fragments_total", Help: "Fragments given to nodes: coded, resumed after a break in that, rebuilt or moved.",
		}, []string{"how"}),
		codedCopies:    counter("coded_copies_total", "Copies dropped because fragments replace them."),
		storedCopies:   counter("stored_copies_total", "Copies taken from clients."),
		refusedCopies:  counter("refused_copies_total", "Copies from clients that could not be stored."),
		repairedCopies: counter("repaired_copies_total", "Copies fetched from peers."),
		repairedBytes:  counter("repaired_bytes_total", "Bytes fetched from peers."),
		handedOff:      counter("handed_off_copies_total", "Copies dropped because other nodes keep them."),
		scrubbedBytes:  counter("scrubbed_bytes_total", "Bytes read by the scrub."),
		scrubPasses:    counter("scrub_passes_total", "Passes of the scrub over all copies."),
	}
}

const metricPrefix = "shardlog_blob_"

// collector reads the status once per scrape.
type collector struct{ server *Server }

func (c collector) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, out) }

func (c collector) Collect(out chan<- prometheus.Metric) {
	status, stats := c.server.Status(), c.server.volume.Stats()
	emit := func(kind prometheus.ValueType, name, help string, value int64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), kind, float64(value))
	}
	flag := map[bool]int64{true: 1}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	emit(gauge, "objects", "Copies on this node.", int64(status.Objects))
	emit(gauge, "bytes", "Data in the copies on this node.", status.Bytes)
	emit(gauge, "dead_bytes", "Space of deleted copies that is not yet reclaimed.", status.DeadBytes)
	emit(gauge, "objects_short_of_copies", "Objects of this node's groups that lack a good copy somewhere.", int64(status.ShortOfCopies))
	emit(gauge, "damaged_copies", "Copies on this node that await repair.", int64(status.Damaged))
	emit(gauge, "doubtful_copies", "Copies on this node that were either torn by a power cut or damaged, and await repair or collection.", int64(stats.Doubtful))
	emit(gauge, "unreadable_files", "Files that could not be read as the node started, nor since.", int64(status.UnreadableFiles))
	emit(gauge, "misplaced_copies", "Copies on this node that are to move elsewhere.", int64(status.Misplaced))
	emit(gauge, "unreachable_peers", "Peers that did not answer when last called.", int64(len(status.Unreachable)))
	emit(gauge, "in_sync", "1 if this node's lack of an object counts as evidence.", flag[status.InSync])
	emit(gauge, "disk_full", "1 if the last write was refused for lack of room.", flag[status.DiskFull])
	emit(counter, "fsyncs_total", "Fsyncs of files.", stats.Syncs)
	emit(counter, "disk_errors_total", "Failed disk operations.", stats.DiskErrors)
	emit(counter, "damage_found_total", "Damaged copies found.", c.server.volume.DamageFound())
	emit(counter, "damaged_fragments_total", "Those of them that were fragments.", stats.DamagedFragments)
	emit(counter, "doubtful_found_total", "Doubtful copies found at the start. They are not counted as damage.", stats.DoubtfulFound)
	emit(counter, "moved_bytes_total", "Bytes copied between segments to reclaim space.", stats.MovedBytes)
	emit(counter, "erased_bytes_total", "Deleted bytes overwritten in place.", stats.ErasedBytes)
}
