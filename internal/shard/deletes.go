package shard

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// maxOriginalDeletes is the limit on pending deletes that earlier builds had replay
// enforce. It still judges their records. Now ingest nodes apply the tenant's limit.
const maxOriginalDeletes = 1024

// Meaning fixes what a delete's text means, once and for all, when the delete is
// accepted. It is zero for the deletes of builds that had only one dialect.
type Meaning struct {
	// Dialect is the number of an sql.Dialect.
	Dialect uint8
	// Resolved maps each name that was qualified by the dataset's to its field.
	Resolved map[string]string
}

// Predicate is a delete that some live block has not had applied yet.
type Predicate struct {
	Position logtypes.Position
	Time     logtypes.Time
	Where    string   // an SQL condition
	Covers   Interval // every event in here matches Where; may be empty
	Meaning  Meaning
	// Origin is the delete's position in the home shard, or zero if Meaning is zero.
	Origin logtypes.Position
	// Announced is the position of the delete's announcement, if it had one.
	Announced logtypes.Position
	// Before, Repeat and BeforeHistory are as in Delete.
	Before        Epoch
	Repeat        bool
	BeforeHistory uint64
}

// Predicate returns the delete as a shard keeps it, given its record's position and time, but
// without its announcement. So it must not be looked up in a later vector: use Effect.Delete for that.
func (r *Delete) Predicate(at logtypes.Position, created logtypes.Time) Predicate {
	p := Predicate{Position: at, Time: created, Where: r.Where, Covers: r.Covers, Meaning: r.Meaning}
	if r.Meaning.Dialect != 0 {
		p.Origin = cmp.Or(r.Origin, at)
	}
	if r.Before != 0 {
		p.Before, p.Repeat, p.BeforeHistory, p.Covers = r.Before, r.Repeat, r.BeforeHistory, Interval{}
	}
	return p
}

// IsOutdatedBy reports whether r is a copy, and the settings have a drop or a replacement that followed it in the home.
func (r *Delete) IsOutdatedBy(s Settings) bool {
	return r.Origin != 0 && (r.LastDrop < s.LastDrop || r.VoidFrom != 0 && r.VoidFrom <= s.Generation)
}

func (r *Delete) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	switch first := r.Origin == 0; {
	case first != c.isHome(r.Dataset):
		return void(Stale)
	case r.DropVersion != 0 && r.DropVersion != d.Settings.Version:
		return void(Stale) // that drop is over
	case first && !d.Exists:
		return void(NoDataset)
	case r.DropVersion == 0 && r.IsOutdatedBy(d.Settings):
		return void(NoDataset)
	case first && r.Meaning.Dialect == 0 && len(d.Deletes) >= maxOriginalDeletes && r.Covers != Always:
		// Only the home shard may say no: the others must finish what it began.
		return void(Busy)
	}
	d.keepsFields = d.keepsFields || r.Meaning.Dialect != 0
	c.protectDelete(d, r)
	p := r.Predicate(c.Position, c.Time)
	p.Announced = d.takeAnnouncement(r)
	c.addDelete(d, p, r.Origin)
	if r.Before != 0 { // readers correct a slice by a delete's condition alone
		c.dropSlices(d, func(*Slice) bool { return true })
	}
	c.correctSummariesFor(d, &p)
	c.removeHidden(d, func(b *Block) bool { return p.Covers.covers(&b.Upload) })
	if r.ForgetFields && len(d.Blocks) == 0 {
		d.forgetFields()
	}
	if r.DropVersion != 0 && len(d.Blocks) == 0 {
		c.setExpiry(d, Expiry{})
	}
	if r.DropVersion != 0 {
		d.sourceTable().drop(max(c.Time, r.Call.Latest))
		d.origin = nil
		c.dropAllTombstones(d)
	}
	c.commit(r.Dataset, d)
	return Verdict{Span: d.Span}
}

func (m *Machine) delete(r *Delete) Verdict {
	c := m.catalog
	if r.Origin == 0 && c.datasets[r.Dataset] == nil {
		return void(NoDataset)
	}
	mem := m.memory(r.Dataset)
	if r.DropVersion == 0 || mem.deleteWindow == 0 { // a worker that finishes a drop does not know the window
		mem.deleteWindow = max(r.KeyWindow, minDeleteWindow)
	}
	if v, decided := mem.judgeDelete(r, c.Time); decided {
		return v
	}
	if first, known := m.copyFromLostOrigin(r); known {
		key, content := r.identity()
		first.Key, first.Content, first.Kept = key, content.Hash, max(r.Call.WindowStart(c.Time), r.KeyTime)
		mem.deletes.Add(first)
		return Verdict{First: first.Position}
	}
	outdated := r.IsOutdatedBy(c.lookup(r.Dataset).Settings)
	if r.UnlessResumed != 0 && m.resumed(r.Dataset) >= r.UnlessResumed && !outdated {
		return void(Stale)
	}
	// A drop was judged when it began.
	if outcome := m.guard.Judge(r.Epoch, r.Call.Date); outcome != Applied && r.DropVersion == 0 && !outdated {
		return void(outcome)
	}
	if m.isSuperseded(r) || m.mayBeRepeated(r) || r.Repeat && r.Before != m.guard.Epoch || c.lookup(r.Dataset).mayTakeRepeated(r) {
		return void(Late)
	}
	needless, byTime := false, r.Before != 0 && !r.Repeat
	if byTime {
		needless, _ = m.isPast(r.LaterQuestion(r.Acknowledged))
	}
	v := m.judgeCall(&r.Call, func() Verdict {
		// Only the home shard may say no: the others must finish what it began.
		if r.Origin == 0 && r.UnlessAfter != 0 && mem.deletes.Any(func(other Receipt) bool { return other.Position > r.UnlessAfter }) {
			return void(Busy)
		}
		if mem.wasSalvaged(r) || needless {
			return Verdict{First: c.Position, Span: c.lookup(r.Dataset).Span, Meaning: r.Meaning}
		}
		return r.apply(c)
	})
	if v.Outcome == Applied {
		if m.v1Hold.bySearch && r.Meaning.Dialect == 0 && !m.isClearOfLosses(r.Dataset) {
			m.noteErasure() // it is a drop's
		}
		v.Span = m.rememberKeyless(r, v.Span)
		key, content := r.identity()
		hash, tail := deleteContent(content, r.Meaning, r.WholeHash)
		mem.deletes.Add(Receipt{Key: key, Content: hash, Tail: tail, Shard: logtypes.Shard(v.Span), Position: c.Position, Kept: max(r.Call.WindowStart(c.Time), r.KeyTime)})
		if r.ByKey {
			mem.deletes.Add(Receipt{Key: r.callersKey(), Content: uint64(r.Origin), Position: c.Position, Kept: max(r.Call.WindowStart(c.Time), r.KeyTime)})
		}
		if byTime {
			mem.deletes.Add(Receipt{Key: sparingKey(key), Content: uint64(r.Before), Tail: sparingTail(r.Acknowledged, needless), Position: c.Position, Kept: max(r.Call.WindowStart(c.Time), r.KeyTime)})
		}
		if r.Origin == 0 {
			mem.noteMeaning(key, r.Meaning)
			m.audit(r.Dataset, r.auditEntry())
		}
	}
	return v
}

// callersKey is the second key under which a copy with ByKey is remembered. Its receipt has the origin in Content too.
func (r *Delete) callersKey() Key { return KeyOf(string(r.Key[:]) + r.Where) }

// copyFromLostOrigin returns the receipt of a copy of the same delete, from a record that the home has lost.
// If the home has merely forgotten the key, after its window, this is a new delete.
func (m *Machine) copyFromLostOrigin(r *Delete) (first Receipt, known bool) {
	if r.ByKey {
		first, known = m.memory(r.Dataset).deletes.Find(r.callersKey())
	}
	return first, known && m.originWasLost(r.Dataset, logtypes.Position(first.Content))
}

func (m *memory) noteMeaning(key Key, meaning Meaning) {
	if meaning.Dialect == 0 {
		delete(m.meanings, key)
		return
	}
	if m.meanings == nil {
		m.meanings = map[Key]Meaning{}
	}
	m.meanings[key] = meaning
}

// forgetMeanings drops the meanings of deletes whose keys have been forgotten.
func (m *memory) forgetMeanings() {
	maps.DeleteFunc(m.meanings, func(key Key, _ Meaning) bool {
		_, remembered := m.deletes.Find(key)
		return !remembered
	})
}

// AskDelete asks whether a shard has a delete already.
type AskDelete struct {
	Dataset DatasetID
	Key     Key
	Content Content

	// Known is set if the shard has it. Verdict is then that on a repeat of it.
	Known   bool
	Verdict Verdict
}

// Question returns the question whether a shard has r.
func (r *Delete) Question() *AskDelete {
	key, content := r.identity()
	return &AskDelete{Dataset: r.Dataset, Key: key, Content: content}
}

func (q *AskDelete) ask(c *codec.Codec) {
	q.Dataset.code(c)
	c.Raw(q.Key[:])
	codec.Number(c, &q.Content.Hash)
	c.Raw(q.Content.Tail[:])
	codec.Number(c, &q.Content.Earlier)
}

func (q *AskDelete) answer(m *Machine) {
	if mem := m.memories[q.Dataset]; mem != nil {
		q.Verdict, q.Known = mem.recallDelete(q.Key, q.Content)
	}
}

func (q *AskDelete) reply(c *codec.Codec) {
	c.Flag(&q.Known)
	q.Verdict.code(c)
}

// AskUnerased asks for the deletes whose rows may still be on a shard's disks.
type AskUnerased struct {
	Dataset DatasetID
	// Except lists the origins of deletes that the asker has already, ascending.
	Except []logtypes.Position

	// Deletes have only their Time, Where and Origin.
	Deletes []Predicate
	// HadEvents is false if the shard has had none since the last drop.
	HadEvents bool
}

func (q *AskUnerased) ask(c *codec.Codec) {
	q.Dataset.code(c)
	codeAscending(c, &q.Except)
}

func (q *AskUnerased) answer(m *Machine) {
	d := m.catalog.lookup(q.Dataset)
	q.HadEvents = d.fieldsSince != 0
	for _, r := range d.Retired {
		q.Deletes = append(q.Deletes, r.Predicate)
	}
	q.Deletes = append(q.Deletes, d.Deletes...)
	q.Deletes = slices.DeleteFunc(q.Deletes, func(p Predicate) bool { return contains(q.Except, p.Origin) })
}

func (q *AskUnerased) reply(c *codec.Codec) {
	c.Flag(&q.HadEvents)
	codec.List(c, &q.Deletes, func(c *codec.Codec, p *Predicate) {
		codec.Signed(c, &p.Time)
		c.Text(&p.Where)
		codec.Number(c, &p.Origin)
	})
}
