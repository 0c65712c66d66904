package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	syncTimeout  = 3 * time.Second
	loadTimeout  = 10 * time.Second
	maxLoadPause = time.Second
	// A revocation must reach every connected node within five seconds, even if its subscription is dead.
	confirmEvery, confirmTimeout = time.Second, 1500 * time.Millisecond
)

// View is one node's copy of the control state. It is safe for concurrent use.
type View struct {
	// Clock, if set before any use, gives the time by which tokens expire and calls are dated.
	Clock *clock.Clock
	// Witness is told of each witnessed time that the view reads. It may be replaced before any use.
	Witness *clock.Witness
	// FoundedAt, if set before any use, is the cluster version that the cluster began with.
	FoundedAt version.Cluster
	// Floor, if set before any use, returns the version that the node's folder has.
	Floor func() version.Cluster
	// Stretch, if set before any use, lengthens the timeout for the log while this process is starved, as rpc.Config.Stretch does.
	Stretch func(time.Duration) time.Duration

	// since is sinceEvenAsleep, except in tests.
	since    func(time.Time) time.Duration
	log      log.Log
	founders []cluster.Member
	logger   *slog.Logger
	peers    Lenders // nil unless it may borrow
	// startsFromPeers means that it may borrow before it has read the control log at all.
	startsFromPeers bool
	readFile        func() []cluster.Member // nil unless addresses come from there
	doubts          doubts

	mu       sync.RWMutex
	machine  *Machine
	loaded   bool
	position logtypes.Position
	// confirmed is when the last question began whose answer, by a majority, the view has reached.
	confirmed     time.Time
	everConfirmed bool
	// The process is known to have run without a stall from awakeSince to lastAwake.
	awakeSince, lastAwake time.Time
	// lateUntil is when the log, if its last answer was late, can be taken to have fallen silent.
	lateUntil time.Time
	// sighted is what the view carries the running time on from.
	sighted sighting
	// listed is the cluster file's nodes, by name.
	listed map[string]cluster.Member
	// advanced is closed and replaced whenever position moves.
	advanced chan struct{}
}

// NewView returns a view that knows only the founders until Run has loaded more.
func NewView(l log.Log, founders []cluster.Member, logger *slog.Logger) *View {
	return &View{
		Witness: new(clock.Witness), since: sinceEvenAsleep, log: l, founders: founders, logger: logger, machine: NewMachine(),
		advanced: make(chan struct{}), confirmed: time.Now(), sighted: sighting{at: time.Now()},
	}
}

// Watchers hear of changes, one call at a time.
type Watchers struct {
	// Members are given each list that differs from the last, or from the founders.
	Members []func([]Member)
	// Loaded are given the first list that is read from the log, even if it is the founders.
	Loaded []func([]Member)
	// Lists are given the first list that is read from the log, even if it is the founders, and then each later version.
	Lists []func(MemberList)
	// Placement are called when the members or the overrides have changed, after Members.
	Placement []func()
	// OutOfTouch are called again and again while the control log cannot be reached.
	OutOfTouch []func()
	// Drops are called once View.Dropped is true of more tenants.
	Drops []func()
	// Version are given the cluster version once it is read from the log, and then each later one.
	Version []func(version.Cluster)
}

// Run follows the control log until ctx ends.
func (v *View) Run(ctx context.Context, watchers Watchers) {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { v.watchForStalls(ctx) })
	watching.Go(func() { v.listenForLateAnswers(ctx) })
	var toldMembers, toldMoves logtypes.Position
	var toldDrops int
	var toldList MemberList
	var toldVersion version.Cluster
	tell := func() {
		if active := v.ClusterVersion(); active > toldVersion && v.isSureOfVersion() {
			toldVersion = active
			for _, watch := range watchers.Version {
				watch(active)
			}
		}
		v.mu.RLock()
		version, moves, drops := v.machine.MembersVersion, v.machine.MovesVersion, len(v.machine.Dropped)
		v.mu.RUnlock()
		if version != toldMembers {
			v.rereadFile()
			for _, watch := range watchers.Members {
				watch(v.Members())
			}
		}
		for _, watch := range watchers.Loaded {
			watch(v.Members())
		}
		watchers.Loaded = nil
		if list := v.MemberList(); !toldList.Read || list.Version != toldList.Version {
			toldList = list
			for _, watch := range watchers.Lists {
				watch(list)
			}
		}
		if version != toldMembers || moves != toldMoves {
			for _, watch := range watchers.Placement {
				watch()
			}
		}
		if drops != toldDrops {
			for _, watch := range watchers.Drops {
				watch()
			}
		}
		toldMembers, toldMoves, toldDrops = version, moves, drops
	}
	outOfTouch := func() {
		for _, watch := range watchers.OutOfTouch {
			watch()
		}
		if v.mayBorrow() && v.borrow(ctx) == nil {
			tell()
		}
	}
	const minPause = 20 * time.Millisecond
	for pause := minPause; ctx.Err() == nil; pause = min(2*pause, maxLoadPause) {
		err := v.load(ctx, pause == minPause)
		if err == nil {
			err = v.follow(ctx, tell, outOfTouch)
		} else {
			outOfTouch()
		}
		if _, trimmed := errors.AsType[*log.GapError](err); trimmed {
			pause = minPause
		} else if ctx.Err() == nil && pause == maxLoadPause {
			v.logger.Warn("cannot follow the control log", "error", err)
		}
		beat.Sleep(ctx, pause/2+rand.N(pause/2))
	}
}

func (v *View) load(ctx context.Context, firstTry bool) error {
	timeout := loadTimeout
	if v.Ready() != nil && v.mayBorrow() && firstTry {
		timeout = borrowAfter
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	began := time.Now()
	state, pos, err := v.log.Inspect(ctx, logtypes.Control, nil)
	if err == nil {
		err = v.install(Copy{pos, state})
	}
	if err == nil {
		v.noteConfirmed(began)
	}
	return err
}

func (v *View) install(c Copy) error {
	snapshot, err := unpack(c.State)
	if err != nil {
		return err
	}
	m := NewMachine()
	if err := m.Restore(snapshot); err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if c.Position >= v.position { // a last page of the old subscription may have got further
		v.machine, v.loaded = m, true
		v.advance(c.Position)
	}
	return nil
}

func (v *View) advance(pos logtypes.Position) {
	v.position = pos
	v.Witness.Note(v.machine.Witnessed)
	v.noteTick()
	close(v.advanced)
	v.advanced = make(chan struct{})
}

func (v *View) progress() (pos logtypes.Position, loaded bool, advanced <-chan struct{}) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.position, v.loaded, v.advanced
}

// follow calls tell from its own goroutine, since the log's must not wait.
func (v *View) follow(ctx context.Context, tell, outOfTouch func()) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	pos, _, advanced := v.progress()
	stop := v.log.Follow(logtypes.Control, pos, func(page log.Page, err error) {
		if err == nil {
			err = v.apply(page)
		}
		if err != nil {
			fail(err)
		}
	})
	defer stop()
	unconfirmed := make(chan struct{}, 1)
	var confirming sync.WaitGroup
	defer confirming.Wait()
	defer fail(nil)
	confirming.Go(func() { fail(v.keepConfirming(ctx, unconfirmed)) })
	for {
		tell()
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-advanced:
			_, _, advanced = v.progress()
		case <-unconfirmed:
			outOfTouch()
		}
	}
}

// keepConfirming reads the log's end, which a majority confirms, again and again. Silence is not
// news: a subscription is as quiet at a sequencer that the log has left as when nothing happens.
// It signals each read that gets no answer, and returns an error if the view must be loaded afresh.
func (v *View) keepConfirming(ctx context.Context, unconfirmed chan<- struct{}) error {
	for beat.Sleep(ctx, confirmEvery) {
		began := time.Now()
		reading, cancel := context.WithTimeout(ctx, v.stretch(confirmTimeout))
		page, err := v.log.Read(reading, logtypes.Control, v.Position(), log.MaxRecordBytes)
		cancel()
		if _, trimmed := errors.AsType[*log.GapError](err); trimmed {
			return err
		}
		if err != nil {
			select {
			case unconfirmed <- struct{}{}:
			default:
			}
			continue
		}
		if page.Through > v.Position() {
			err = v.apply(page)
		}
		if err != nil {
			return err
		}
		v.noteConfirmed(began)
	}
	return nil
}

func (v *View) noteConfirmed(at time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if at.After(v.confirmed) {
		v.confirmed = at
	}
	if time.Since(at) < confirmTimeout {
		v.lateUntil = time.Time{}
	}
	v.everConfirmed = true
}

// Age is how long ago the view was last known to hold every change, or else was made.
func (v *View) Age() time.Duration {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return time.Since(v.confirmed)
}

// ListLease is how long a list of members counts as current after the control log has confirmed it.
// So once a removal is that old, IsCurrent is false on every node for any list from before it.
const ListLease = 10 * time.Second

// IsCurrent reports whether that version of the members was the latest less than ListLease ago.
func (v *View) IsCurrent(version logtypes.Position) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.everConfirmed && v.since(v.confirmed) < ListLease && version >= v.machine.MembersVersion
}

func (v *View) apply(page log.Page) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if page.After > v.position {
		return fmt.Errorf("control log skipped from %d to %d", v.position, page.After)
	}
	for _, e := range page.Entries {
		if e.Position <= v.position {
			continue
		}
		if _, err := v.machine.Apply(e.Position, e.Time, e.Record); err != nil {
			return err
		}
		v.position = e.Position
	}
	v.advance(max(v.position, page.Through))
	return nil
}

// Position is how far the view has read the control log. All of that was committed.
func (v *View) Position() logtypes.Position {
	pos, _, _ := v.progress()
	return pos
}

// Ready returns nil once the view has been loaded. It stays ready while the log is down.
func (v *View) Ready() error {
	if _, loaded, _ := v.progress(); !loaded {
		return errors.New("waiting for the control log")
	}
	return nil
}

// Sync returns once the view holds every change acknowledged before the call.
func (v *View) Sync(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	committed, err := v.log.Committed(ctx, logtypes.Control)
	for err == nil {
		pos, loaded, advanced := v.progress()
		if loaded && pos >= committed {
			return nil
		}
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-advanced:
		}
	}
	return apierr.New(apierr.Unavailable, "cannot read the control log: %v", err)
}

// Authenticate finds a token's grant. A token that the view lacks may have been
// made a moment ago, so it is called wrong only after a quorum has confirmed
// that the view is current; without one the error is apierr.Unavailable. A token that it
// holds may have been revoked, so the same goes for accepting one, unless mayVouch.
func (v *View) Authenticate(ctx context.Context, token string) (Grant, error) {
	hash, arrived := cluster.HashToken(token), time.Now()
	if v.awaitTrust(ctx, arrived, v.answersComeLate) && !v.AwaitsPurges() {
		if g, ok, err := v.grant(ctx, hash); ok || err != nil {
			return g, err
		}
	}
	synced := v.confirm(ctx)
	if synced || v.awaitTrust(ctx, arrived, func() bool { return v.holds(hash) }) {
		g, ok, err := v.grant(ctx, hash)
		if ok && v.AwaitsPurges() {
			return Grant{}, errAwaitsPurges
		}
		if ok || err != nil {
			return g, err
		}
	}
	if !synced {
		return Grant{}, apierr.New(apierr.Unavailable, "this node cannot verify the token now: try again")
	}
	return Grant{}, apierr.New(apierr.Unauthorized, "the token is unknown, has expired or was revoked")
}

// LastKnownOwner returns the tenant that the view has for a token, or zero. It is for accounting, and verifies nothing.
func (v *View) LastKnownOwner(token string) shard.TenantID {
	hash := cluster.HashToken(token)
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.machine.Tenants[v.machine.Tokens[hash].Tenant].ID
}

func (v *View) holds(hash string) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	_, ok := v.machine.Tokens[hash]
	return ok
}

func (v *View) grant(ctx context.Context, hash string) (g Grant, ok bool, err error) {
	v.mu.RLock()
	t, ok := v.machine.Tokens[hash]
	g = Grant{Tenant: v.machine.Tenants[t.Tenant], Rights: t.Rights, TokenID: t.ID, Person: t.Person, Expires: t.Expires, hash: hash}
	ranOut := t.RunsOut != 0 && t.ranOut(v.ran())
	v.mu.RUnlock()
	if t.Expires == 0 {
		return g, ok, nil
	}
	if ranOut {
		return Grant{}, false, nil
	}
	now := logtypes.TimeOf(time.Now())
	if v.Clock != nil {
		now, err = v.Clock.Now(ctx)
	}
	if err != nil || now > t.Expires {
		return Grant{}, false, err
	}
	return g, true, nil
}

// Tenant finds a tenant by name.
func (v *View) Tenant(name string) (Tenant, bool) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	t, ok := v.machine.Tenants[name]
	return t, ok
}

// Limits returns a tenant's limits, or the defaults if the view does not know the tenant.
func (v *View) Limits(id shard.TenantID) quota.Limits {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.machine.Tenants[v.machine.tenantNames[id]].Limits
}

// TenantIDs returns the ids that were ever given out, or nil if they are still as many as the caller knows.
func (v *View) TenantIDs(known int) []shard.TenantID {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if len(v.machine.tenantNames)+len(v.machine.Dropped) == known {
		return nil
	}
	return slices.AppendSeq(slices.Collect(maps.Keys(v.machine.tenantNames)), maps.Keys(v.machine.Dropped))
}

// Tenants lists the tenants by name.
func (v *View) Tenants() []Tenant {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return slices.SortedFunc(maps.Values(v.machine.Tenants), func(a, b Tenant) int { return cmp.Compare(a.Name, b.Name) })
}

// Dropped reports whether a tenant is gone for good, so that its data may be
// erased. A stale view errs towards false: an id that it has not seen is not dropped.
func (v *View) Dropped(id shard.TenantID) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.machine.Dropped[id]
}

// Members lists every node that is or was a member: the founders in their
// order, then the others by name.
func (v *View) Members() []Member { return v.MemberList().Members }

// MemberList is the members as of one position in the control log.
type MemberList struct {
	// Members are in the order of View.Members.
	Members []Member
	// Version is the position of the last change to any member, or zero if there
	// has been none, or higher after Admin.Renumber. Of two lists, the one with the higher version is the later.
	Version logtypes.Position
	// DeletesFrom is the Version that the last Admin.VoidDeletes made. No deletion of a blob under an earlier one counts any more.
	DeletesFrom logtypes.Position
	// Read is false until the view has loaded the control state. Members are then
	// only the founders, who may all have been removed long ago. A storage node
	// never starts from a borrowed state, so there Read means that the list was current at
	// some moment since the process started.
	Read bool
}

// TakeAddressesFrom has the cluster file decide the addresses of the members that it lists.
// It is read now, and again at each change of members. Call it before Run.
func (v *View) TakeAddressesFrom(readFile func() []cluster.Member) {
	v.readFile = readFile
	v.rereadFile()
}

func (v *View) rereadFile() map[string]cluster.Member {
	if v.readFile == nil {
		return nil
	}
	listed := map[string]cluster.Member{}
	for _, m := range v.readFile() {
		listed[m.Name] = m
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.listed = listed
	return listed
}

// MemberList returns the members together with their version.
func (v *View) MemberList() MemberList {
	v.mu.RLock()
	defer v.mu.RUnlock()
	changed := maps.Clone(v.machine.Members)
	members := make([]Member, 0, len(v.founders)+len(changed))
	for _, f := range v.founders {
		// A founder's address is the cluster file's to change.
		members = append(members, Member{Member: f, Status: cmp.Or(changed[f.Name].Status, Active)})
		delete(changed, f.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(changed)) {
		m := changed[name]
		// So is any other's, once the file lists it. The log could not say where the log is.
		if l, ok := v.listed[name]; ok && l.Role == m.Role {
			m.RPC, m.HTTP, m.Postgres = l.RPC, l.HTTP, l.Postgres
		}
		members = append(members, m)
	}
	for i, m := range members {
		members[i].Zone = cmp.Or(v.machine.Zones[m.Host], m.Zone)
	}
	return MemberList{Members: members, Version: v.machine.MembersVersion, DeletesFrom: v.machine.DeletesFrom, Read: v.loaded}
}
