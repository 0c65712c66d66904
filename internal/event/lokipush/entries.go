// Package lokipush decodes the requests of Loki's push API into events. docs/reference/shippers.md says what fields they get. It does no I/O.
package lokipush

import (
	"strconv"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/event"
)

// maxItems bounds the labels of a stream, and the metadata of an entry. No shipper sends so many.
const maxItems = 4 * event.MaxEventFields

var errTooManyFields = apierr.New(apierr.BadEvent, "an entry has more than %d labels or items of metadata", maxItems)

// field is a label, or an item of an entry's structured metadata.
type field struct {
	name *event.Name
	// value is text, unless it is JSON.
	value  []byte
	isJSON bool
}

// decoder makes an event of each entry. What it makes depends on the request alone.
type decoder struct {
	*event.Records
	body *event.Name
	// reserved marks the names that no field may keep, and ofLabel those of the present stream's labels.
	reserved, ofLabel uint32
	labels            []field
	// items counts the metadata of the present entry.
	items int
	name  []byte
}

func newDecoder(to *event.Records) *decoder {
	d := &decoder{Records: to, reserved: to.NewMark()}
	for _, name := range []string{"", "time", "body"} {
		d.body = d.Name(nil, []byte(name))
		d.body.Mark = d.reserved
	}
	return d
}

// timeOf takes what should be nanoseconds. Zero stands for no time.
func timeOf(nanos int64) value.Value {
	if nanos == 0 {
		return value.Value{}
	}
	return value.Time(event.RepairNanos(nanos))
}

func (d *decoder) isUsed(n *event.Name) bool { return n.Mark == d.ofLabel || d.Taken(n) }

// rename puts prefix before a name. If that is used too, it also gets a number after it, from first on.
func (d *decoder) rename(prefix string, n *event.Name, first int) *event.Name {
	d.name = append(append(d.name[:0], prefix...), n.Bytes()...)
	used := len(d.name)
	n = d.Name(nil, d.name)
	for i := int64(first); d.isUsed(n); i++ {
		d.name = strconv.AppendInt(append(d.name[:used], '_'), i, 10)
		n = d.Name(nil, d.name)
	}
	return n
}

// startStream gives d.labels their final names.
func (d *decoder) startStream() {
	if len(d.labels) > maxItems {
		d.Fail(errTooManyFields)
		return
	}
	d.ofLabel = d.NewMark()
	for i := range d.labels {
		label := &d.labels[i]
		if label.name.Mark == d.reserved {
			label.name = d.rename("labels.", label.name, i)
		} else if label.name.Mark == d.ofLabel {
			label.name = d.rename("", label.name, i)
		}
		label.name.Mark = d.ofLabel
	}
}

// endEntry follows its line and its metadata. An entry with no time gets that of its arrival.
func (d *decoder) endEntry(at value.Value) {
	if !at.IsNull() {
		d.Time(at)
	}
	for i := range d.labels {
		d.add(&d.labels[i])
	}
	d.items = 0
	d.End()
}

func (d *decoder) add(f *field) {
	if f.isJSON {
		d.JSON(f.name, f.value)
	} else {
		d.Text(f.name, f.value)
	}
}

// metadataName returns the name that the entry's next item of metadata gets.
func (d *decoder) metadataName(n *event.Name) *event.Name {
	d.items++
	switch {
	case n.Mark == d.reserved || n.Mark == d.ofLabel:
		return d.rename("metadata.", n, d.items-1)
	case d.Taken(n):
		return d.rename("", n, d.items-1)
	}
	return n
}
