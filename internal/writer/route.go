package writer

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// maxKnown bounds the datasets that a client remembers.
	maxKnown = 1 << 16
	// movePoll is how often, during a change of width, a batch asks whether the shard
	// that its key now hashes to is ready to accept it.
	movePoll = 25 * time.Millisecond
	// helpAfter is how long a batch waits for whoever began a change of width
	// before this node moves its key too.
	helpAfter   = time.Second
	helpTimeout = 30 * time.Second
)

// knowledge is what a client remembers of a dataset. The shard checks all of
// it, so when it is stale that costs a retry and nothing else.
type knowledge struct {
	route   atomic.Pointer[seenRoute]
	asking  atomic.Pointer[routeQuestion]
	helping sync.Map    // by giver
	lifting atomic.Bool // a fence
	stalls  sync.Map    // a sentStall by shard
	// finishing is set during FinishIfHungUp.
	finishing atomic.Bool
	// rechecking is set while recheckRoute or CorrectGuess waits for the home.
	rechecking atomic.Bool
	// screen is nil unless a shard has lately asked for the epoch. screening is a lock that a caller can give up on.
	screen    atomic.Pointer[screen]
	screening chan struct{}
	samples   atomic.Pointer[sampleScreen]
	// born is a time by which the name had been a dataset's. Only Age sets it.
	born atomic.Pointer[time.Time]
	// earlier is what HasEarlierReceipts last found.
	earlier   atomic.Pointer[earlierReceipts]
	claimRoom atomic.Pointer[seenRoom]
	// forgotten has a *shard.AskForgotten by shard, and fences a sentFence.
	forgotten, fences sync.Map

	mu      sync.Mutex
	numbers map[string]int // of field names
	listed  map[logtypes.Shard]*listedFields
}

// routeQuestion is one that a batch has put to the home. All the others that need the route take its
// answer together: if they took turns at a lock, on a busy node it would be stale for most of them.
type routeQuestion struct {
	done     chan struct{}
	route    shard.Route
	answered bool
}

type seenRoute struct {
	shard.Route
	at time.Time
}

func (c *Client) knowledge(id shard.DatasetID) *knowledge {
	c.mu.Lock()
	defer c.mu.Unlock()
	k := c.known[id]
	if k == nil {
		if len(c.known) >= maxKnown {
			clear(c.known)
		}
		k = &knowledge{screening: make(chan struct{}, 1)}
		c.known[id] = k
	}
	return k
}

// GuessShard returns the shard that Route is likely to give, and asks no log. Of a dataset that it knows nothing about, that is the home.
func (c *Client) GuessShard(id shard.DatasetID, key shard.Key) logtypes.Shard {
	return c.Layout.Owner(id, key, c.KnownWidth(id))
}

// CorrectGuess reads a dataset's route in the background, since GuessShard has been wrong.
func (c *Client) CorrectGuess(id shard.DatasetID) {
	k := c.knowledge(id)
	if !k.rechecking.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer k.rechecking.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), leastSilence)
		defer cancel()
		_, _ = c.find(ctx, id) // The next wrong guess tries again.
	}()
}

// KnownWidth returns how many partitions Route has last taken a dataset to have, and otherwise one.
func (c *Client) KnownWidth(id shard.DatasetID) shard.Width {
	if r := c.knownRoute(id); r != nil {
		return r.To
	}
	return 1
}

// knownRoute leaves no trace of a name that it does not know.
func (c *Client) knownRoute(id shard.DatasetID) *seenRoute {
	c.mu.Lock()
	defer c.mu.Unlock()
	if k := c.known[id]; k != nil {
		return k.route.Load()
	}
	return nil
}

// Age says whether a name has ever been a dataset's, and since when.
type Age uint8

const (
	// Unborn names have never been a dataset's.
	Unborn Age = iota + 1
	// Young ones may have been unborn within the window of a key that is still remembered.
	Young
	// Old ones have not.
	Old
)

// Age reads the home until it has found a dataset there, and then counts from that time.
func (c *Client) Age(ctx context.Context, id shard.DatasetID) (Age, error) {
	k := c.knowledge(id)
	if born := k.born.Load(); born != nil && time.Since(*born) > c.KeyWindow+2*clock.MaxLife {
		return Old, nil
	} else if born != nil {
		return Young, nil
	}
	s, err := c.Metadata(ctx, id)
	if err != nil || isUnborn(s) {
		return Unborn, err
	}
	k.born.Store(new(time.Now()))
	return Young, nil
}

func isUnborn(s shard.Metadata) bool { return !s.Exists && s.Settings.Version == 0 }

// Presence is what Find has found under a name.
type Presence uint8

const (
	// Exists also stands for a dataset that Route has listed, and that is about to get its first block.
	Exists Presence = iota + 1
	// Dropped names have been a dataset's, and Unused ones never.
	Dropped
	Unused
)

// Find reads the home, unless the client has a route for the dataset. After Exists, Route will not be what creates it.
func (c *Client) Find(ctx context.Context, id shard.DatasetID) (Presence, error) {
	if c.knownRoute(id) != nil {
		return Exists, nil
	}
	return c.find(ctx, id)
}

func (c *Client) find(ctx context.Context, id shard.DatasetID) (Presence, error) {
	s, err := c.Metadata(ctx, id)
	switch {
	case err != nil:
		return 0, err
	case s.Exists:
		c.knowledge(id).route.Store(&seenRoute{s.Route, time.Now()})
		return Exists, nil
	case isUnborn(s):
		return Unused, nil
	}
	return Dropped, nil
}

// Route returns the shard for a batch with this key, which for a batch without
// an idempotency key is a random one. While the key is moving, it waits.
func (c *Client) Route(ctx context.Context, id shard.DatasetID, key shard.Key) (logtypes.Shard, error) {
	k := c.knowledge(id)
	for waited := time.Duration(0); ; {
		route, err := c.route(ctx, id, k)
		if err != nil {
			return 0, err
		}
		owner := c.Layout.Owner(id, key, route.To)
		if !route.Changing() {
			return owner, nil
		}
		giver := c.Layout.Owner(id, key, route.From)
		if giver == owner {
			return owner, nil
		}
		if accepts, err := c.accepts(ctx, id, owner, key); err != nil || accepts {
			return owner, err
		}
		// A change of thousands of shards takes seconds to reach the last giver, which takes its keys until then.
		if waited == 0 {
			if accepts, err := c.accepts(ctx, id, giver, key); err != nil || accepts {
				return giver, err
			}
		}
		if waited >= helpAfter {
			if _, helping := k.helping.LoadOrStore(giver, nil); !helping {
				go c.help(context.WithoutCancel(ctx), id, k, giver)
			}
		}
		pause := max(movePoll, waited/4) // or the batches that wait would slow down what they wait for
		waited += pause
		if !beat.Sleep(ctx, min(pause, helpAfter)) {
			return 0, ctx.Err()
		}
	}
}

func (c *Client) accepts(ctx context.Context, id shard.DatasetID, s logtypes.Shard, key shard.Key) (bool, error) {
	q := shard.AskMetadata{Dataset: id, Key: key}
	_, err := shard.Ask(ctx, c.Log, s, &q)
	return q.Accepts, err
}

// hasMoved reports whether a block's record would be void, since one of its keys has left the shard while its batch waited
// for its turn. It asks the shard only if the known route gives reason to. That is a read, and saves a put and an append.
func (c *Client) hasMoved(ctx context.Context, id shard.DatasetID, k *knowledge, to logtypes.Shard, b *Block) (bool, error) {
	doubted := c.firstElsewhere(id, k.route.Load(), to, b)
	if doubted < 0 || b.replaces != nil {
		return false, nil
	}
	accepts, err := c.accepts(ctx, id, to, b.Batches[doubted].Key)
	return !accepts, err
}

// firstElsewhere returns the index of a block's first batch that a route, which may be nil, does not give to a shard, or -1.
func (c *Client) firstElsewhere(id shard.DatasetID, route *seenRoute, to logtypes.Shard, b *Block) int {
	return slices.IndexFunc(b.Batches, func(b shard.Batch) bool { return route == nil || c.Layout.Owner(id, b.Key, route.To) != to })
}

// help moves one giver's keys. The rest is left to whoever began the change, or else to a
// retention worker. If it fails, a batch that still waits starts it again.
func (c *Client) help(ctx context.Context, id shard.DatasetID, k *knowledge, giver logtypes.Shard) {
	defer k.helping.Delete(giver)
	ctx, cancel := context.WithTimeout(ctx, helpTimeout)
	defer cancel()
	if s, err := c.Metadata(ctx, id); err == nil && s.Converging() && c.Layout.Offset(id, giver) < s.Span {
		_ = c.spread(ctx, id, s, []logtypes.Shard{giver})
	}
}

// recheckRoute follows whatever a batch has asked of the shard that Route gave. If that failed, the dataset may have left the
// shard, which can't say so while it is down. The route stays until the home gives another, since the home may be down too.
func (c *Client) recheckRoute(ctx context.Context, id shard.DatasetID, to logtypes.Shard, failure error) {
	if failure == nil || IsRefusal(failure) || to == c.Layout.Home(id) {
		return
	}
	k := c.knowledge(id)
	old := k.route.Load()
	if old == nil || !k.rechecking.CompareAndSwap(false, true) {
		return
	}
	defer k.rechecking.Store(false)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leastSilence) // the failure may have used up its time
	defer cancel()
	if s, err := c.Metadata(ctx, id); err == nil && (!s.Exists || s.Route != old.Route) {
		k.route.CompareAndSwap(old, nil)
	}
}

func (c *Client) route(ctx context.Context, id shard.DatasetID, k *knowledge) (shard.Route, error) {
	for {
		r := k.route.Load()
		if r != nil && (!r.Changing() || time.Since(r.at) < movePoll) {
			return r.Route, nil
		}
		mine := &routeQuestion{done: make(chan struct{})}
		if k.asking.CompareAndSwap(nil, mine) {
			defer close(mine.done)
			defer k.asking.Store(nil)
			route, err := c.askRoute(ctx, id, k)
			mine.route, mine.answered = route, err == nil
			return route, err
		}
		if r != nil {
			return r.Route, nil
		}
		if theirs := k.asking.Load(); theirs != nil {
			select {
			case <-theirs.done:
			case <-ctx.Done():
				return shard.Route{}, ctx.Err()
			}
			if theirs.answered {
				return theirs.route, nil
			}
		}
	}
}

func (c *Client) askRoute(ctx context.Context, id shard.DatasetID, k *knowledge) (shard.Route, error) {
	s, err := c.Metadata(ctx, id)
	if err == nil && !s.Exists {
		added := &addition{dataset: id.Name, creates: true, span: 1}
		defer added.end()
		err = c.admit(ctx, id.Tenant, added)
	}
	if err == nil && !s.Exists {
		err = c.Enlist(ctx, id)
	}
	if err != nil {
		return shard.Route{}, err
	}
	k.route.Store(&seenRoute{s.Route, time.Now()})
	return s.Route, nil
}
