package volume

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// Object is a whole object that the caller has verified, and how storing it went.
type Object struct {
	Name string
	checksum.Span
	// Spare means that readers will ask for another copy, so this one need not stay in memory.
	Spare bool
	// Uncached is set if it is small and was written past the page cache. Memory is then the caller's to give.
	Uncached bool
	// Err is set if the object was not stored. One that has it already is skipped.
	Err error
}

// PutAll returns once each object is durable or has failed. An object replaces
// a damaged copy of the same content.
func (v *Volume) PutAll(objects []Object) { v.putAll(v.young, objects) }

// Put is PutAll for one object.
func (v *Volume) Put(name string, object checksum.Span) error { return v.put(v.young, name, object) }

// Restore is Put for an object that is not new, and so is likely to stay.
func (v *Volume) Restore(name string, object checksum.Span) error {
	return v.put(v.old, name, object)
}

func (v *Volume) put(a *appender, name string, object checksum.Span) error {
	one := []Object{{Name: name, Span: object}}
	v.putAll(a, one)
	return one[0].Err
}

// putAll lets only one put of a name be under way at a time. It waits for a name
// only while it has claimed none, so two calls cannot wait for each other.
func (v *Volume) putAll(a *appender, objects []Object) {
	var left []*Object
	for i := range objects {
		if o := &objects[i]; o.Err == nil {
			name := o.Name
			if f, ok := stripe.Parse(name); ok && len(name) <= blob.MaxNameBytes {
				name = f.Object
			}
			o.Err = blob.CheckPut(name, o.Data)
			if o.Err == nil {
				left = append(left, o)
			}
		}
	}
	for len(left) > 0 {
		var claimed, taken []*Object
		var other chan struct{}
		done := make(chan struct{})
		v.mu.Lock()
		for _, o := range left {
			if holder := v.writing[o.Name]; holder != nil {
				taken, other = append(taken, o), holder
			} else {
				claimed, v.writing[o.Name] = append(claimed, o), done
			}
		}
		v.mu.Unlock()
		v.store(a, claimed)
		v.mu.Lock()
		for _, o := range claimed {
			delete(v.writing, o.Name)
		}
		v.mu.Unlock()
		close(done)
		left = taken
		if other != nil {
			<-other
		}
	}
}

func (v *Volume) store(a *appender, objects []*Object) {
	var small []*Object
	var writes []*write
	for _, o := range objects {
		w := &write{name: o.Name, object: o.Span, sum: o.Sum(), spare: o.Spare}
		switch have, err := v.holds(w); {
		case have || err != nil:
			o.Err = err
		case len(o.Data) >= v.cfg.LargeBytes:
			o.Err = v.classify(v.writeLarge(w))
		default:
			small, writes = append(small, o), append(writes, w)
		}
	}
	if len(writes) > 0 {
		uncached, err := a.submit(writes)
		err = v.classify(err)
		for _, o := range small {
			o.Err, o.Uncached = err, uncached
		}
	}
}

// classify notes how a write ended, and gives its error the store's meaning.
func (v *Volume) classify(err error) error {
	v.writeFailed.Store(err != nil)
	full := errors.Is(err, disk.ErrFull)
	v.full.Store(full)
	if full {
		v.lastRefused.Store(new(v.cfg.Now()))
		return fmt.Errorf("%w: %w", blob.ErrFull, err)
	}
	if err != nil {
		v.counters.diskErrors.Add(1)
	}
	return err
}

// holds reports whether an intact copy is here already. It reads that copy,
// because a repeated put is acknowledged on its strength.
func (v *Volume) holds(w *write) (bool, error) {
	if v.Deleted(w.name) {
		return false, ErrDeleted
	}
	e, ok := v.Stat(w.name)
	if ok && e.Sum != w.sum || v.isCodedFromOther(w.name, w.sum) {
		return false, blob.ErrConflict
	}
	if !ok || e.Damaged {
		return false, nil
	}
	old, err := v.Read(w.name, 0, blob.ToEnd)
	if err != nil {
		return false, nil // write it afresh
	}
	defer old.Release()
	if !bytes.Equal(old.Data, w.object.Data) {
		return false, blob.ErrConflict
	}
	return old.flaw() == nil, nil
}
