package httpserver

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	minConnections = 256
	maxConnections = 10_000
	// connectionBytes is about what one takes in buffers and stacks.
	connectionBytes = 40 << 10
	// KeptConnectionBytes is what the connections take that an ingest node keeps however short of memory it is.
	KeptConnectionBytes = minConnections * connectionBytes
	// restingBytes is what a process takes of its budget before it does any work.
	restingBytes = 64 << 20
	// roomyBytes is the least budget that a process gets by default.
	roomyBytes = 256 << 20
	// A connection that has been idle for less than minIdle is probably about to be used.
	minIdle = time.Second
	// capacityWait is how long a newcomer waits for room, and how long it then has to show a token.
	capacityWait = 250 * time.Millisecond
	capacityPoll = 5 * time.Millisecond
	// maxStreams is how many requests a connection may have in progress over HTTP/2.
	maxStreams = 100
	// minReplies lets all the streams of two connections be refused at once.
	minReplies = 2 * maxStreams
)

// connections bounds a server's open connections. Only one that is serving a request
// with a valid token is sure to stay. At the bound, a newcomer takes the place of
// another: of an anonymous one if those are many, or else of the one that has been
// idle longest. Making it wait instead would let strangers shut out real clients.
//
// Evicting one that is in use breaks a request, whose sender comes straight back and
// evicts another. So when all are in use, replies close their connections in good
// order, and a newcomer waits a moment for that.
//
// So that they are never all in use for long, a tenant may have only as many requests
// in progress as there would be places left. One tenant gets half, and k get a (k+1)th each.
type connections struct {
	// limit bounds what strangers can hold, and capacity all connections. That is no less.
	limit, capacity int
	// ceiling, if set, is charged for each of the tenants' requests, since their connections can't be evicted.
	ceiling *memory.Ceiling
	// spareBytes, if set, is the memory that requests leave to the other connections just now.
	spareBytes func() int64
	// unclaimed counts the requests in progress that count against no tenant, from before they take mu.
	unclaimed atomic.Int64

	mu   sync.Mutex
	open map[net.Conn]*connection
	// idle has those whose last request had a valid token, and anonymous the others
	// that may be evicted. Both are of *connection, oldest first.
	idle, anonymous list.List
	// anonymousRequests counts the requests in progress that have shown no valid token.
	anonymousRequests int
	// byTenant counts the tenants' requests in progress, and tenantRequests is the sum.
	byTenant       map[shard.TenantID]int
	tenantRequests int
	// replying has the requests over HTTP/2 whose reply is being sent, and which count against
	// no tenant: those without a valid token, and those with one. Both are of *request, oldest first.
	replying [2]list.List
}

type connection struct {
	conn net.Conn
	// The requests in progress, of which HTTP/2 allows several.
	authenticated, anonymous int
	// trusted is set if the last request to end had a valid token.
	trusted bool
	// queue is nil while the connection can't be evicted.
	queue *list.List
	place *list.Element
	since time.Time
	// idleTimer is nil until it has been idle.
	idleTimer *time.Timer
}

// ConnectionLimit leaves half of the process's descriptors for files and peers, and
// three quarters of its spare memory for work. Past its budget a process does little but collect garbage.
func ConnectionLimit(memoryBytes int64) int {
	limit := uint64(maxConnections)
	if memoryBytes > 0 {
		limit = min(limit, uint64(max((memoryBytes-restingBytes)/4/connectionBytes, minConnections)))
	}
	return withinDescriptors(limit)
}

// IngestConnections is the bound on a port whose requests are charged to a ceiling, which takes idle connections'
// memory back when it is needed. Each small batch holds a connection until the next tick, and a node that is short of
// them spends more on opening and closing them than on batches. So tenants get twice ConnectionLimit, unless the budget is tiny.
func IngestConnections(memoryBytes int64) int {
	limit := ConnectionLimit(memoryBytes)
	if memoryBytes < roomyBytes {
		return limit
	}
	return withinDescriptors(2 * uint64(limit))
}

func withinDescriptors(connections uint64) int {
	if files := new(syscall.Rlimit); syscall.Getrlimit(syscall.RLIMIT_NOFILE, files) == nil {
		connections = min(connections, files.Cur/2)
	}
	return int(connections)
}

func newConnections(limit int) *connections {
	return &connections{limit: limit, capacity: limit, open: map[net.Conn]*connection{}, byTenant: map[shard.TenantID]int{}}
}

// track is an http.Server's ConnState. While it waits, the server accepts no more.
func (cs *connections) track(conn net.Conn, state http.ConnState) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	switch state {
	case http.StateNew:
		cs.shed(capacityWait)
		cs.awaitCapacity()
		c := &connection{conn: conn}
		cs.open[conn] = c
		cs.requeue(c)
		if cs.room() < 0 {
			victim, _ := cs.victim() // the newcomer itself, if all others are busy
			cs.evict(victim)
		}
	case http.StateIdle, http.StateActive:
		if c := cs.open[conn]; c != nil {
			c.setIdle(state == http.StateIdle)
		}
	case http.StateClosed, http.StateHijacked:
		if c := cs.open[conn]; c != nil {
			cs.forget(c)
		}
	}
}

// noteUse is for a request that was answered while net/http took the connection for idle or new. isTenants is set if its token is already known.
func (cs *connections) noteUse(conn net.Conn, isTenants bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c := cs.open[conn]; c != nil {
		c.trusted = c.trusted || isTenants
		c.setIdle(true)
		cs.requeue(c)
	}
}

// setIdle does the work of http.Server's IdleTimeout. Over HTTP/2 that restarts its timer when a
// connection breaks with streams open, and the timer keeps all of the connection's memory until
// it fires. A stranger could so leave behind thousands of connections that nothing counts.
func (c *connection) setIdle(idle bool) {
	switch {
	case idle && c.idleTimer == nil:
		c.idleTimer = time.AfterFunc(IdleTimeout, func() { c.conn.Close() })
	case idle:
		c.idleTimer.Reset(IdleTimeout)
	case c.idleTimer != nil:
		c.idleTimer.Stop()
	}
}

// room is how many more strangers may connect.
func (cs *connections) room() int { return min(cs.capacity-len(cs.open), cs.limit-cs.anonymous.Len()) }

func (cs *connections) isFull() bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.room() <= 0
}

func (cs *connections) awaitCapacity() {
	for began := time.Now(); cs.room() <= 0 && cs.allInUse() && time.Since(began) < capacityWait; {
		cs.mu.Unlock()
		time.Sleep(capacityPoll)
		cs.mu.Lock()
	}
}

// shed evicts anonymous and idle connections while requests need their memory. The limit alone
// would not do, since the largest request may take nearly all of a node's budget. Each has had its time
// to show a token or to be used again, and the newest stay, so that this shuts no real client out.
// It waits up to timeout for those that have not had their time.
func (cs *connections) shed(timeout time.Duration) {
	for began := time.Now(); cs.spareBytes != nil; {
		evictable, longer := cs.anonymous.Len()+cs.idle.Len(), &cs.anonymous
		if evictable <= minConnections || int64(evictable)*connectionBytes <= cs.spareBytes() {
			return
		}
		if cs.idle.Len() > longer.Len() {
			longer = &cs.idle
		}
		switch oldest := oldestOf(longer); {
		case time.Since(oldest.since) >= capacityWait:
			cs.evict(oldest)
		case time.Since(began) >= timeout:
			return
		default:
			cs.mu.Unlock()
			time.Sleep(capacityPoll)
			cs.mu.Lock()
		}
	}
}

// freeCapacity is for a request that has been granted much memory, and is about to take it.
func (cs *connections) freeCapacity() {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.shed(capacityWait)
}

// awaitStreams comes before each read of an HTTP/2 connection. Thousands of connections can each
// open a hundred streams in less time than it takes to refuse them, or to close the connection.
func (cs *connections) awaitStreams() {
	for waited := time.Duration(0); cs.unclaimed.Load() > int64(cs.limit) && waited < capacityWait; waited += capacityPoll {
		time.Sleep(capacityPoll)
	}
}

// victim returns the connection to evict next, if any, and whether it has had its time.
func (cs *connections) victim() (c *connection, overdue bool) {
	idle, anonymous := oldestOf(&cs.idle), oldestOf(&cs.anonymous)
	if cs.anonymous.Len() > max(cs.limit/4, 1) {
		return anonymous, time.Since(anonymous.since) >= capacityWait
	}
	c = anonymous
	if c == nil || idle != nil && idle.since.Before(c.since) {
		c = idle
	}
	return c, c != nil && time.Since(c.since) >= minIdle
}

func oldestOf(queue *list.List) *connection {
	if queue.Len() == 0 {
		return nil
	}
	return queue.Front().Value.(*connection)
}

func (cs *connections) allInUse() bool {
	_, overdue := cs.victim()
	return !overdue
}

// crowded reports whether a reply should close its connection.
func (cs *connections) crowded() bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return (len(cs.open) > cs.capacity*9/10 || cs.anonymous.Len() > cs.limit*9/10) && cs.allInUse()
}

// requeue puts a connection at the back of the queue that it now belongs in.
func (cs *connections) requeue(c *connection) {
	c.dequeue()
	switch {
	case cs.open[c.conn] != c || c.authenticated > 0:
		return
	case c.trusted && c.anonymous == 0:
		c.queue = &cs.idle
	default:
		c.queue = &cs.anonymous
	}
	c.place, c.since = c.queue.PushBack(c), time.Now()
}

func (c *connection) dequeue() {
	if c.queue != nil {
		c.queue.Remove(c.place)
		c.queue = nil
	}
}

func (cs *connections) forget(c *connection) {
	c.dequeue()
	c.setIdle(false)
	delete(cs.open, c.conn)
}

func (cs *connections) evict(c *connection) {
	cs.forget(c)
	go c.conn.Close() // TLS says goodbye, which may block
}

// request is one request's hold on its connection.
type request struct {
	of            *connections
	conn          *connection
	authenticated bool
	// tenant is whose share the request counts against, if counted is set.
	tenant  shard.TenantID
	counted bool
	// early is set by answered.
	early bool
	// reply is its place in replies, one of connections.replying, if it has one.
	reply   *list.Element
	replies *list.List
}

// begin counts a request as anonymous. The caller must end it.
func (cs *connections) begin(conn net.Conn) *request {
	cs.unclaimed.Add(1)
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := cs.open[conn]
	if c == nil { // it was evicted
		c = &connection{conn: conn}
	}
	c.anonymous++
	cs.anonymousRequests++
	cs.requeue(c)
	// Streams of HTTP/2 must not multiply what strangers can hold.
	if cs.anonymousRequests > cs.limit && c.anonymous > 1 && c.queue != nil {
		cs.evict(c)
	}
	return &request{of: cs, conn: c}
}

// setAuthenticated says whether the request protects its connection from eviction.
func (r *request) setAuthenticated(authenticated bool) {
	r.of.mu.Lock()
	defer r.of.mu.Unlock()
	r.count(-1)
	r.authenticated = authenticated
	r.count(1)
	r.of.requeue(r.conn)
}

// setTenant reports whether the tenant has room for the request.
func (r *request) setTenant(tenant shard.TenantID) bool {
	cs := r.of
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.shed(0)
	held := cs.byTenant[tenant]
	if !r.counted && held < cs.capacity-cs.tenantRequests && cs.ceiling.Take(connectionBytes, held*connectionBytes) {
		r.tenant, r.counted = tenant, true
		cs.byTenant[tenant]++
		cs.tenantRequests++
		cs.unclaimed.Add(-1)
	}
	return r.counted
}

// beginReply is for a request over HTTP/2. There a caller who takes no reply holds a
// goroutine and its buffers with each of a hundred streams, and refusing it only makes one
// more reply. So the replies that no tenant's share bounds are bounded here: past the
// limit, the connection of the one that has waited longest is closed.
func (r *request) beginReply() {
	cs := r.of
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if r.counted || r.reply != nil || cs.open[r.conn.conn] != r.conn {
		return
	}
	r.replies = &cs.replying[0]
	if r.authenticated {
		r.replies = &cs.replying[1]
	}
	r.reply = r.replies.PushBack(r)
	// Each kind has its own limit, so that strangers can't cut off a proxy's tenants.
	if r.replies.Len() > max(cs.limit/4, minReplies) {
		oldest := r.replies.Front().Value.(*request)
		oldest.endReply()
		if cs.open[oldest.conn.conn] == oldest.conn {
			cs.evict(oldest.conn)
		}
	}
}

func (r *request) endReply() {
	if r.reply != nil {
		r.replies.Remove(r.reply)
		r.reply = nil
	}
}

func (r *request) leaveTenant() {
	if !r.counted {
		return
	}
	cs := r.of
	r.counted = false
	cs.tenantRequests--
	cs.ceiling.Return(connectionBytes)
	cs.unclaimed.Add(1)
	cs.byTenant[r.tenant]--
	if cs.byTenant[r.tenant] == 0 {
		delete(cs.byTenant, r.tenant)
	}
}

// answered is for a request that was answered before its body had arrived. Its connection is the first to be evicted.
func (r *request) answered() {
	r.setAuthenticated(false)
	r.of.mu.Lock()
	defer r.of.mu.Unlock()
	r.leaveTenant()
	r.early = true
	r.conn.expire()
}

// expire puts a connection that may be evicted at the front of its queue, as if it had had its time.
func (c *connection) expire() {
	if c.queue != nil {
		c.queue.MoveToFront(c.place)
		c.since = time.Time{}
	}
}

func (r *request) end() {
	r.of.mu.Lock()
	defer r.of.mu.Unlock()
	r.leaveTenant()
	r.of.unclaimed.Add(-1)
	r.endReply()
	r.count(-1)
	r.conn.trusted = r.authenticated
	r.of.requeue(r.conn)
	if r.early {
		r.conn.expire()
	}
}

func (r *request) count(n int) {
	if r.authenticated {
		r.conn.authenticated += n
		return
	}
	r.conn.anonymous += n
	r.of.anonymousRequests += n
}
