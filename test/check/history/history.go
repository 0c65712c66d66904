// Package history is the record of a run: every request that a client sent, what
// came back, and every fault. It is kept as JSON lines, so that a run can be
// recorded on one machine and judged on another.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/bench/oracle"
)

// Time is Unix nanoseconds, counted on the recorder's monotonic clock.
type Time int64

// Add returns the time d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Milli returns Unix milliseconds, which is what events carry.
func (t Time) Milli() int64 { return int64(t) / 1e6 }

// Time converts to the standard type.
func (t Time) Time() time.Time { return time.Unix(0, int64(t)).UTC() }

func (t Time) String() string { return t.Time().Format("15:04:05.000") }

// A Kind says what an Op is.
type Kind string

const (
	Begin     Kind = "begin" // the first line, with the seed in ID, the KeyWindow and Also
	Write     Kind = "write"
	Delete    Kind = "delete"
	Drop      Kind = "drop"
	Read      Kind = "read"
	Configure Kind = "configure"
	Describe  Kind = "describe"
	Define    Kind = "define"  // puts the definitions whose edition is in ID
	Tail      Kind = "tail"    // one call of the tail in ID
	Locate    Kind = "locate"  // asks where a source goes on
	Resending Kind = "resend"  // a call of the feature Marks
	Explain   Kind = "explain" // asks whether summaries would answer the Query
	Sample    Kind = "sample"  // a call of the feature Samples
	Admin     Kind = "admin"
	Visit     Kind = "visit"  // a call by or about a tenant that comes and goes
	Alert     Kind = "alert"  // anything about the tenant that has alert rules
	Signal    Kind = "signal" // an alert, from when its event was acknowledged until its webhook heard
	Fault     Kind = "fault"  // from Sent until it was healed at Returned
	Attack    Kind = "attack" // by a hostile tenant, named in Message, from Sent to Returned
	Lapse     Kind = "lapse"  // something that was waited for did not happen
	Tally     Kind = "tally"  // the cluster's own counters
	End       Kind = "end"
)

// Statuses that are not HTTP's.
const (
	NoReply      = 0
	NotConnected = -1
)

// An Op is one try of one request, or another line of the record.
type Op struct {
	Kind           Kind
	Sent, Returned Time
	Dataset        int    `json:",omitzero"`
	ID             int    `json:",omitzero"` // shared by the tries of a batch or a delete
	Node           string `json:",omitzero"`
	Protocol       string `json:",omitzero"` // empty for the native API

	Status     int    `json:",omitzero"`
	Code       string `json:",omitzero"`
	Message    string `json:",omitzero"`
	RetryAfter bool   `json:",omitzero"`
	// Skewed says that the reply's Date header showed the machine's clock to be wrong, which nothing else in it may.
	Skewed bool `json:",omitzero"`
	// SavedBefore says that a shipper was told that its batch is a repeat, and was not saved again.
	SavedBefore bool `json:",omitzero"`
	// Removed counts the events of such a batch that it was told a delete may have taken.
	Removed int `json:",omitzero"`
	// Expect is the error code that the request was built to get.
	Expect string `json:",omitzero"`

	// Called has when a restored cluster was asked, and when it answered. Sent and Returned are then those of its backup.
	Called [2]Time `json:",omitzero"`

	Batch     *Batch                           `json:",omitzero"`
	Receipt   *oracle.Receipt                  `json:",omitzero"`
	Where     *Where                           `json:",omitzero"`
	Positions map[oracle.Shard]oracle.Position `json:",omitzero"`
	Query     *Query                           `json:",omitzero"`
	Answer    *oracle.Answer                   `json:",omitzero"`
	Missing   []oracle.Shard                   `json:",omitzero"` // as an error names them
	Settings  *Settings                        `json:",omitzero"`
	Fault     *FaultInfo                       `json:",omitzero"`
	Stay      *Stay                            `json:",omitzero"`
	Resend    *Resend                          `json:",omitzero"`
	Sampling  *Sampling                        `json:",omitzero"`
	Page      *Page                            `json:",omitzero"`
	Source    *Offsets                         `json:",omitzero"` // all that a source has, as a reply told it
	Alerting  *Alerting                        `json:",omitzero"`
	KeyWindow time.Duration                    `json:",omitzero"`
	Also      []string                         `json:",omitzero"` // the further clients
	Promise   Promise                          `json:",omitzero"`
	Counters  map[string]float64               `json:",omitzero"`
}

// OK reports whether the request succeeded.
func (o *Op) OK() bool { return o.Status == 200 }

// SavedAnew reports whether this try is known to have saved a batch. Only the native API tells a repeat from that.
func (o *Op) SavedAnew() bool { return o.Protocol == "" && o.Receipt != nil && !o.Receipt.Duplicate }

// Refused reports whether this try is known to have changed nothing.
func (o *Op) Refused() bool { return o.Status == NotConnected || o.Status/100 == 4 }

// A Batch is enough to make its events again. Times are Unix milliseconds.
type Batch struct {
	Rows       int
	Start, End int64
	Key        string `json:",omitzero"`
	// Aged says that the key is a UUIDv7, which may be sent again however late.
	Aged bool `json:",omitzero"`
	// RareField, if set, is one more field of the first event.
	RareField string `json:",omitzero"`
	// WholeSeconds says that no event has a finer time, so that a shipper's repeat can't be told from a twin.
	WholeSeconds bool `json:",omitzero"`
	// Offsets, if set, is its place in a source.
	Offsets *Offsets `json:",omitzero"`
	// Flood says that it is one of too many.
	Flood bool `json:",omitzero"`
	// Replaces says that it takes the place of all other events.
	Replaces bool `json:",omitzero"`
}

// Where is the condition of a delete or a search. The model gives Form and Value their meaning.
type Where struct {
	Form  int
	Value int64
}

// A Query is one of a dataset's rules, over a range of time or of batches.
type Query struct {
	Rule         int
	Window       time.Duration `json:",omitzero"`
	From, To     int64         `json:",omitzero"`
	AllowPartial bool          `json:",omitzero"`
	Audit        bool          `json:",omitzero"`
	Flood        bool          `json:",omitzero"` // it is one of too many
	Scans        int           `json:",omitzero"` // how it is asked in several scans, as the model says
	Instalment   int           `json:",omitzero"` // which of an answer's instalments it is, from 1, or WholeAfterInstalments
	KnownField   string        `json:",omitzero"` // one that it names, and that must not be called unknown
	Search       *Where        `json:",omitzero"` // words that its events must have
	Measure      string        `json:",omitzero"` // the feature whose two aggregates it has too
}

// WholeAfterInstalments is the Instalment of an answer that came after some.
const WholeAfterInstalments = -1

// A Stay is one life of a tenant, from its creation to its drop. The next has the same name where that is safe.
type Stay struct {
	Number int
	// Step is Write (of the batch in the op's ID), Read or Drop. The first two use this stay's token, also after the drop.
	Step Kind
	// Rows is a read's result: a stay, a batch, and the count of its events.
	Rows [][3]int `json:",omitzero"`
}

// StayRows is the size of a stay's batches.
const StayRows = 5

// Settings are those of a dataset that the checker changes.
type Settings struct {
	Partitions int    `json:"partitions,omitzero"`
	Retention  string `json:"retention,omitzero"`
	Autoscale  bool   `json:"autoscale"`
}

// FaultInfo describes a fault.
type FaultInfo struct {
	Kind string
	// Bit says that the injector saw the fault take effect.
	Bit bool
	// Masked marks a fault that clients need not notice. Its Bit rests on what the nodes said of it.
	Masked bool `json:",omitzero"`
	// Outside marks a fault that another tool made, which bit if a client noticed it.
	Outside bool `json:",omitzero"`
	// Fatal marks a fault beyond the failure model, which is never healed.
	Fatal    bool      `json:",omitzero"`
	Minority *Minority `json:",omitzero"`
	// Repaired is when every node was ready and had all of its copies again.
	Repaired Time `json:",omitzero"`
}

// A Recorder appends to a record. It is safe for concurrent use.
type Recorder struct {
	began time.Time
	// suspended is how far the wall clock has got ahead of the steady one. It never falls.
	suspended atomic.Int64

	mu   sync.Mutex
	file *os.File
	err  error
}

// Create starts a record.
func Create(path string, seed int, keyWindow time.Duration, also []string) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	r := &Recorder{began: time.Now(), file: file}
	r.Add(&Op{Kind: Begin, ID: seed, KeyWindow: keyWindow, Also: also, Sent: r.Now()})
	return r, nil
}

// Now reads the record's clock, which never goes back.
func (r *Recorder) Now() Time {
	now := time.Now()
	return r.at(Time(now.UnixNano()), now.Sub(r.began))
}

// at follows the steady clock, and the wall clock's leaps forward. The steady one stands still while
// a virtual machine is suspended, so by it alone every true now() after that would be in the future.
func (r *Recorder) at(wall Time, elapsed time.Duration) Time {
	const leastLeap = 100 * time.Millisecond
	steady := Time(r.began.UnixNano()).Add(elapsed)
	for {
		known, ahead := r.suspended.Load(), int64(wall-steady)
		if ahead < known+int64(leastLeap) {
			return steady.Add(time.Duration(known))
		}
		r.suspended.CompareAndSwap(known, ahead)
	}
}

// Add appends an op.
func (r *Recorder) Add(op *Op) {
	line, err := json.Marshal(op)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		_, err = r.file.Write(append(line, '\n'))
	}
	if r.err == nil {
		r.err = err
	}
}

// Lapse records a broken promise that shows only in waiting for something.
func (r *Recorder) Lapse(p Promise, format string, args ...any) {
	r.Add(&Op{Kind: Lapse, Sent: r.Now(), Promise: p, Message: fmt.Sprintf(format, args...)})
}

// Close ends the record, and reports whether all of it was written.
func (r *Recorder) Close() error {
	r.Add(&Op{Kind: End, Sent: r.Now()})
	return errors.Join(r.err, r.file.Close())
}

// Load reads a record. One that was cut short lacks writes, and can't be judged.
func Load(path string) ([]*Op, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var ops []*Op
	for lines := json.NewDecoder(bufio.NewReader(file)); ; {
		op := new(Op)
		if err := lines.Decode(op); err == io.EOF {
			break
		} else if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, len(ops)+1, err)
		}
		ops = append(ops, op)
	}
	if len(ops) < 2 || ops[0].Kind != Begin || ops[len(ops)-1].Kind != End {
		return nil, fmt.Errorf("%s is not a whole record", path)
	}
	return ops, nil
}
