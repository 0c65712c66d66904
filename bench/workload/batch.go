package workload

// MaxBatch is the number of events at which a producer sends without waiting for the second to end.
const MaxBatch = 5000

// A Batch names the events of one request. Its Seq must be unique within the
// tenant, which makes the events' ids unique too.
type Batch struct {
	Tenant     *Tenant `json:"-"`
	Seq        uint32
	Producer   int
	Rows       int
	Start, End int64 // when the producer gathered the events, in Unix milliseconds
}

// An Event is one event of a batch, whose fields are computed when asked for.
type Event struct {
	batch   *Batch
	id      uint64
	row     int32
	feed    uint8
	service uint8
	shape   uint8
}

// firstOfThree skews a choice among three as 10:4:2.
var firstOfThree = [16]uint8{10: 1, 11: 1, 12: 1, 13: 1, 14: 2, 15: 2}

// Event sets e to the batch's event number row.
func (b *Batch) Event(row int, e *Event) {
	t := b.Tenant
	e.batch, e.row = b, int32(row)
	e.id = mix(t.seed + uint64(b.Seq)<<32 + uint64(row))
	e.feed = firstOfThree[e.id&15]
	e.service = t.feeds[b.Producer][e.feed]
	e.shape = t.services[e.service].shapes[firstOfThree[e.id>>4&15]]
}

// Get returns the code of a field's value, or Absent.
func (e *Event) Get(f *Field) Code {
	switch f {
	case Time:
		return e.time()
	case EventID:
		return Code(e.id)
	case Region:
		return Code(e.batch.Producer % len(Region.choices))
	case Service:
		return Code(e.service)
	case Host:
		return e.host()
	case Shape:
		return Code(e.shape)
	case Status:
		return statuses[e.outcome()]
	case Level:
		return statusLevel[e.outcome()]
	case Message:
		return Code(draw(e.id, Message.salt) >> 1)
	case User:
		return e.user()
	}
	if f.shape >= 0 && f.shape != int(e.shape) || f.attribute && e.batch.Tenant.owner[f.index] != int8(e.service) {
		return Absent
	}
	return e.drawn(f)
}

// drawn returns the value of a field that the event may have and that depends on no other.
func (e *Event) drawn(f *Field) Code {
	random := draw(e.id, f.salt)
	switch {
	case f.optional && random&(1<<20) != 0:
		return Absent
	case f.spread != nil:
		return f.spread.of(random)
	}
	return f.pick.of(random)
}

func (e *Event) outcome() Code { return statusPick.of(draw(e.id, Status.salt)) }
func (e *Event) user() Code    { return zipfUser(draw(e.id, User.salt)) }

func (e *Event) host() Code {
	return Code((e.batch.Producer*servicesPerFeed+int(e.feed))*hostsPerFeed) + Code(e.id>>8%hostsPerFeed)
}

// Lateness, as shares of 2^20 events and spans in milliseconds.
const (
	lateByMinutes = 20972 // 2%
	lateByDays    = 1049  // 0.1%
	inTheFuture   = 21    // 0.002%

	minute = 60_000
	day    = 24 * 60 * minute
	jitter = 32
)

func (e *Event) time() Code {
	b := e.batch
	t := b.Start + (b.End-b.Start)*int64(e.row)/int64(b.Rows)
	random := draw(e.id, Time.salt)
	within := func(span uint64) int64 { return int64((random >> 32) * span >> 32) }
	switch lot := random & (1<<20 - 1); {
	case lot >= lateByMinutes+lateByDays+inTheFuture:
		t -= within(jitter)
	case lot < lateByMinutes:
		t -= minute + within(14*minute)
	case lot < lateByMinutes+lateByDays:
		t -= day + within(6*day)
	default:
		t += within(60 * minute)
	}
	return Code(t)
}

// Latest returns a time, in Unix milliseconds, that none of the batch's events is after.
func (b *Batch) Latest() int64 { return b.End + 60*minute }
