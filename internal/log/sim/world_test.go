package sim

import (
	"container/heap"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/wal"
)

const (
	ms        = time.Millisecond
	startTime = logtypes.Time(1_800_000_000 * time.Second)
)

type event struct {
	at     time.Duration
	serial int
	do     func()
}

type agenda []event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(any)     {}
func (a *agenda) Pop() any     { *a = (*a)[:len(*a)-1]; return nil }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].serial < a[j].serial
}

// world is one run.
type world struct {
	oneMachine bool
	// badMemory means that invariants are broken on purpose.
	badMemory bool

	// allowedLead is how far stamps may be ahead of the true time.
	allowedLead time.Duration

	rng    *rand.Rand
	story  io.Writer // nil unless the run is being replayed
	now    time.Duration
	agenda agenda
	serial int
	// digest covers every frame, to show that a seed replays exactly.
	digest uint64

	cluster log.Cluster
	tuning  core.Tuning
	members []log.Member
	// membersVersion counts the changes of members.
	membersVersion logtypes.Position
	// sites has a letter for each host, for the failure domain that it is in. If it is empty, each has its own.
	sites string
	// zones likewise, if the cluster was founded with them.
	zones string
	// memberList names every host, as the cluster file would.
	memberList []log.Member
	// erases has the machines ask for their past to be erased.
	erases bool
	// listWithheld leaves nodes with memberList alone, as when they cannot read the control log.
	listWithheld bool
	hosts        []*host
	logs         []*oracle
	weather      weather
	// witnessed has recovery plans know what the clients have seen.
	witnessed bool
	// asksWitnesses has most reads take provisional answers, and witnessedReads counts those that were borne out.
	asksWitnesses  bool
	witnessedReads int
	healed         bool
	huntUntil      time.Duration
	// oldHistoriesRun lets disks that were given up return cut off from the rest, where they may serve their
	// own history, which clients ignore. In any other world, a reply or a record from one is a violation.
	oldHistoriesRun bool
	// calmUntil holds back new faults while a long one plays out.
	calmUntil time.Duration
	// overwhelmed means that a majority's disks may be gone, so the logs may refuse for good.
	overwhelmed bool
	spoiled     bool // some machine has been made to give wrong verdicts
	requests    uint64
	reached     coverage
}

// host is a machine, on which a log node may be running.
type host struct {
	// keepsCushion has room held for the entries in flight.
	keepsCushion bool

	index int
	name  string
	site  string
	id    placement.NodeID
	dir   *disk.Fake
	// A bad clock is set anew at each start, so it goes backwards too.
	badClock bool
	skew     time.Duration

	process *process // nil while it is down
	backups []*disk.Fake
	// gone keeps it down.
	gone bool
	// listWithheld is the world's, for this host alone.
	listWithheld bool
	// listLateUntil is when it can next read the list of members.
	listLateUntil time.Duration
	// drained means that it has said so to the operator, and has not been added again.
	drained bool
	// everFaulty is faulty, and stays set.
	everFaulty bool
	// faulty means that its disk has lost something that is not repaired yet.
	faulty bool
	// old means that the loss may not show on the disk, so an operator could not truthfully vouch for it.
	old         bool
	pausedUntil time.Duration
	slowUntil   time.Duration // its disk
	diskLag     time.Duration // added to each read and write
	diskJitter  time.Duration // the most that is added to that, at random
	networkLag  time.Duration // added to each frame that it sends
	cut         []bool        // by destination
	lastArrival []time.Duration
	lastFrame   []byte // that it sent, to anyone
	// onFreeze, if set, is called just before a state goes to the background to be encoded.
	onFreeze func()
	// tap, if set, sees each frame that it sends, even over a link that is cut.
	tap func(to *host, frame []byte)
}

type process struct {
	*core.Node
	host    *host
	writing *wal.Batch
	// writeBegan is when it took that batch.
	writeBegan time.Duration
	client     *client
	// frozenUntil is a pause during which the host may run another process.
	frozenUntil time.Duration
	// thawedAs is its incarnation after such a pause. While that lasts, it can't know that it is out of date.
	thawedAs uint64
}

type violation string

func (w *world) failf(format string, args ...any) {
	panic(violation(fmt.Sprintf("at %v: ", w.now) + fmt.Sprintf(format, args...)))
}

func (w *world) must(err error) {
	if err != nil {
		w.failf("%v", err)
	}
}

func (w *world) tell(format string, args ...any) {
	if w.story != nil {
		fmt.Fprintf(w.story, "%9.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) chance(p float64) bool { return w.rng.Float64() < p }

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rng.Int64N(int64(d) + 1)) }

func pick[T any](w *world, from ...T) T { return from[w.rng.IntN(len(from))] }

func (w *world) after(d time.Duration, do func()) {
	w.serial++
	w.agenda = append(w.agenda, event{w.now + d, w.serial, do})
	heap.Fix(&w.agenda, len(w.agenda)-1)
}

func (w *world) runFor(d time.Duration) {
	end := w.now + d
	for len(w.agenda) > 0 && w.agenda[0].at <= end {
		e := w.agenda[0]
		heap.Pop(&w.agenda)
		w.now = e.at
		e.do()
	}
	w.now = end
}

// simulate runs one seed, and returns what went wrong, if anything did. Each variation may add to the faults.
func simulate(seed uint64, story io.Writer, variations ...func(*world)) (*world, error) {
	return simulateWorld((*world).build, seed, story, variations...)
}

func simulateWorld(build func(*world), seed uint64, story io.Writer, variations ...func(*world)) (*world, error) {
	w := &world{rng: rand.New(rand.NewPCG(seed, 0x5eed)), story: story}
	return w, w.catch(func() {
		build(w)
		for _, vary := range variations {
			vary(w)
		}
		w.callNow()
		w.runFor(w.upTo(time.Second))
		w.faultNow()
		w.runFor(2*time.Second + w.weather.longer + w.upTo(20*time.Second))
		w.heal()
		w.converge()
	})
}

// catch returns what went wrong in run, if anything did.
func (w *world) catch(run func()) (err error) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case violation:
			err = errors.New(string(p))
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", w.now, p, debug.Stack())
		}
	}()
	run()
	return nil
}

func (w *world) build() {
	replicas := pick(w, 1, 3, 3, 3, 3, 5, 5)
	founders, spares := replicas+pick(w, 0, 0, 1), pick(w, 0, 0, 1, 2)
	w.cluster = log.Cluster{Shards: pick(w, 1, 1, 2), Replicas: replicas}
	w.drawTuning()
	w.drawWeather()
	w.open(founders, spares)
}

func (w *world) drawTuning() {
	w.tuning = core.DefaultTuning(true)
	w.tuning.SegmentBytes = pick[int64](w, 2<<10, 64<<10)
	w.tuning.ChunkBytes = pick(w, 1, 500, 4<<10)
	w.tuning.CacheBytes = pick(w, 500, 1<<20)
	w.tuning.WindowBytes = pick(w, 1<<10, 1<<20)
	w.tuning.HeadroomBytes = pick[int64](w, 0, 2<<10)
	w.tuning.BusySlackBytes, w.tuning.QuietSlackBytes = pick[int64](w, 0, 1<<20), 1<<10
	w.tuning.SweepEvery = pick[core.Ticks](w, 2, 20)
	w.tuning.SteadyAfter = pick[core.Ticks](w, 2, 40)
	w.tuning.ReplaceAfter = pick[core.Ticks](w, 10, 100)
	w.tuning.GoneAfter = w.tuning.ReplaceAfter / 10
}

func (w *world) open(founders, spares int) {
	replicas := w.cluster.Replicas
	w.populate(founders, founders+spares)
	for range replicas / 2 {
		w.anyHost().badClock = true
	}
	w.tell("%d replicas, %d founders, %d spares, %+v, %+v", replicas, founders, spares, w.tuning, w.weather)
	for _, h := range w.hosts {
		w.boot(h)
	}
}

func (w *world) populate(founders, count int) {
	for i := range count {
		name := string(rune('A' + i))
		site := name
		if w.sites != "" {
			site = w.sites[i : i+1]
		}
		w.hosts = append(w.hosts, &host{
			index: i, name: name, site: site, id: placement.IDOf(name), dir: w.emptyDisk(),
			cut: make([]bool, count), lastArrival: make([]time.Duration, count),
		})
		w.memberList = append(w.memberList, log.Member{Name: name, Addr: name, Host: site})
		if w.zones != "" {
			w.memberList[i].Zone = w.zones[i : i+1]
		}
	}
	w.members = w.memberList[:founders:founders]
	w.cluster.Founders = w.members
	w.logs = []*oracle{newOracle(w, logtypes.Control)}
	for shard := range w.cluster.Shards {
		w.logs = append(w.logs, newOracle(w, logtypes.Shard(shard)))
	}
}

// boot starts a host for the first time.
func (w *world) boot(h *host) {
	if h.index < len(w.cluster.Founders) {
		w.must(core.Format(w.config(h)))
	}
	w.start(h)
}

func (w *world) emptyDisk() *disk.Fake { return disk.NewFake(w.rng) }

func (w *world) config(h *host) core.Config {
	logger := slog.New(slog.DiscardHandler)
	if w.story != nil {
		logger = slog.New(slog.NewTextHandler(w.story, nil)).With("node", h.name)
	}
	logger = slog.New(slog.NewMultiHandler(logger.Handler(), slog.NewTextHandler(invariantWatch{w}, &slog.HandlerOptions{Level: slog.LevelError})))
	return core.Config{
		Name: h.name, Cluster: w.cluster, MemberList: w.memberList, Tuning: w.tuning, Dir: h.dir, Rand: w.rng, Logger: logger,
		Machine:    func(shard logtypes.Shard) log.Machine { return &machine{oracle: w.oracle(shard), host: h} },
		Clock:      func() logtypes.Time { return startTime.Add(w.now + h.skew) },
		Steady:     func() time.Duration { return w.now },
		Background: func(work func() func()) { w.inBackground(h, work) },
		OneMachine: w.oneMachine,
		Send:       func(to core.Destination, frame []byte) { w.send(h, to, frame) },
	}
}

func (w *world) oracle(shard logtypes.Shard) *oracle { return w.logs[shard+1] } // Control wraps to zero

func (w *world) start(h *host) {
	if h.process != nil || h.gone {
		return
	}
	w.tell("%s starts", h.name)
	if h.badClock {
		h.skew = pick(w, -3*time.Hour, 0, 3*time.Hour)
	}
	node, err := core.Open(w.config(h))
	w.must(err)
	p := &process{Node: node, host: h}
	h.process, p.client = p, newClient(w, p)
	w.tellMembers(p)
	var tick func()
	tick = func() {
		space, _ := h.dir.Space()
		if h.keepsCushion { // as the server's reserve does, for what is in flight
			cushion := min(p.InFlight(), space.Free)
			space.Free -= cushion
			p.SetReserve(cushion)
		}
		p.SetFreeSpace(space.Free)
		p.Tick()
		if h.faulty && w.chance(0.05) {
			p.scrub()
		}
		w.input(p, core.TickInterval, tick)
	}
	w.input(p, w.upTo(core.TickInterval), tick)
}

// input gives a process an input after a delay, or once its pause is over, if it still runs.
func (w *world) input(p *process, delay time.Duration, do func()) {
	w.after(delay, func() {
		switch h := p.host; {
		case p.frozenUntil > w.now:
			w.input(p, p.frozenUntil-w.now, do)
		case h.process != p:
		case h.pausedUntil > w.now:
			w.input(p, h.pausedUntil-w.now, do)
		default:
			do()
			w.observe(p)       // before the flush too, so that a fault can stop what it would send
			if w.chance(0.8) { // otherwise it shares a flush with the next input
				w.flush(p)
			} else {
				w.input(p, ms/10, func() {})
			}
			w.observe(p)
		}
	})
}

// inBackground does the work after a while, and tells the node after another.
func (w *world) inBackground(h *host, work func() (finish func())) {
	p := h.process
	w.input(p, w.diskDelay(h), func() { w.input(p, w.upTo(ms), work()) })
}

// scrub reports whether the node's files are intact.
func (p *process) scrub() bool {
	for _, extent := range p.Extents() {
		if wal.Verify(p.host.dir, extent) != nil {
			p.OnDamage(extent)
			return false
		}
	}
	return true
}

func (w *world) flush(p *process) {
	if p.Unwritten() > 0 && w.chance(0.8) {
		if batch := p.Write(); batch != nil {
			p.writing, p.writeBegan = batch, w.now
			w.write(p, w.diskDelay(p.host))
		}
	} else if p.Unwritten() > 0 && w.chance(0.5) {
		p.Offer()
	}
	p.Flush()
	if p.Unwritten() > 0 {
		w.input(p, w.upTo(ms), func() {})
	}
}

func (w *world) write(p *process, delay time.Duration) {
	w.input(p, delay, func() {
		err := p.writing.Write()
		if errors.Is(err, disk.ErrFull) {
			w.reached.fullDisks++
			w.write(p, 100*ms)
			return
		}
		w.must(err)
		p.writing = nil
		p.Synced()
	})
}

func (w *world) send(from *host, dest core.Destination, frame []byte) {
	w.digest, from.lastFrame = xxh3.HashSeed(frame, w.digest), frame
	if dest.Addr == "" {
		return
	}
	to := w.hosts[dest.Addr[0]-'A']
	if from.tap != nil {
		from.tap(to, frame)
	}
	if from.cut[to.index] || w.chance(w.weather.loss) {
		return
	}
	sender := from.process.Self()
	for copies := 1; copies == 1 || copies == 2 && w.chance(w.weather.duplication); copies++ {
		arrival := w.now + from.networkLag + w.upTo(w.weather.latency)
		if w.chance(w.weather.straggling) {
			arrival += w.upTo(pick(w, 50*ms, 3*time.Second))
		} else {
			arrival = max(arrival, from.lastArrival[to.index])
			from.lastArrival[to.index] = arrival
		}
		// The frame goes to whichever process is there when it arrives.
		w.after(arrival-w.now, func() {
			if p := to.process; p != nil {
				w.input(p, 0, func() {
					p.Introduce(sender)
					w.must(p.Receive(from.id, frame))
				})
			}
		})
	}
}
