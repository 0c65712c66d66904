package filesource

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
)

// A description of bounded size can't know every small part of its file. The dataset does, so it is asked for a few events.
const (
	mostProbes   = 8
	probeTimeout = 10 * time.Second
)

// A probe asks for events that are spread evenly over a part of a file, until one is not saved.
type probe struct {
	from, events uint64
	// isEnd says that other unsent events lie beside the part.
	isEnd bool

	asked, dated uint64
	missed       bool
	// unique has those that are saved once. One that is saved several times is of a kind that recurs.
	unique map[string]bool
}

func (p *probe) size() uint64 { return min(mostProbes, p.events) }

func (p *probe) isOpen() bool { return !p.missed && p.asked < p.size() }

func (p *probe) wants(index uint64) bool {
	return p.isOpen() && index >= p.from && (index-p.from)*(p.size()-1) >= p.asked*(p.events-1)
}

func (j *job) ask(ctx context.Context, p *probe, e eventfile.Event, isTable bool) {
	kind := string(e.JSON)
	p.asked++
	if p.isEnd { // Programs that start or stop together say the same, but not for seconds on end.
		row, err := eventfile.AsSaved(e.JSON)
		kind = fmt.Sprint(row.Time / int64(time.Second))
		p.missed = err != nil || row.Time == eventfile.NoTime || p.unique[kind]
		if p.missed {
			return
		}
	}
	copies := j.savedCopies(ctx, e.JSON, isTable)
	p.missed = copies == 0
	if copies == 1 {
		lazymap.Put(&p.unique, kind, true)
	}
	if found := (places{count: copies}); !found.isCommonplace() && hasTime(e.Raw[e.NameBytes:]) {
		p.dated++
	}
}

func (p *probe) showsExcerpt(isTable bool) bool {
	if p.isEnd || p.missed {
		return len(p.unique) == mostProbes
	}
	return 2*p.dated >= p.size() || len(p.unique) == mostProbes && (isTable || p.events >= bannerEvents)
}

// probesOf returns one for all of a new file that is much shorter than a saved one, and one for each end of the unsent events.
func (j *job) probesOf(id *identity, file *comparison) (probes []*probe) {
	hasOtherOf := func(events uint64) bool {
		for source, d := range j.files {
			if source != id.source.name && (d.outline == nil || d.events() >= 2*events) {
				return true
			}
		}
		return false
	}
	if id.saved == 0 && hasOtherOf(file.events) {
		probes = append(probes, &probe{events: file.events})
	}
	// An interrupted file was checked as far as it was described.
	from := id.saved
	if from > 0 {
		from = max(from, j.files[id.source.name].events())
	}
	if file.events >= from+mostProbes && hasOtherOf(mostProbes) {
		probes = append(probes, &probe{from: from, events: mostProbes, isEnd: true}, &probe{from: file.events - mostProbes, events: mostProbes, isEnd: true})
	}
	return probes
}

// checkExcerpt refuses a file if the dataset has the events of one of its probes.
func (j *job) checkExcerpt(ctx context.Context, id *identity, file *comparison) error {
	probes, isTable := j.probesOf(id, file), file.outliner.names != 0
	if id.vouched > 0 || j.Rotated || j.cannotQuery || probes == nil {
		return nil
	}
	index, enough := uint64(0), errors.New("enough")
	err := j.file.Each(func(e eventfile.Event) error {
		for _, p := range probes {
			if p.wants(index) {
				j.ask(ctx, p, e, isTable)
			}
		}
		index++
		if j.cannotQuery || !slices.ContainsFunc(probes, (*probe).isOpen) {
			return enough
		}
		return ctx.Err()
	})
	if !errors.Is(err, enough) {
		return badFile(err)
	}
	if !slices.ContainsFunc(probes, func(p *probe) bool { return !p.isOpen() && p.showsExcerpt(isTable) }) {
		return ctx.Err()
	}
	// Another sender of this very file may have saved them meanwhile.
	if now, err := j.Client.Source(ctx, j.Dataset, id.source.name); err != nil || now.Next > id.saved {
		return cmp.Or(err, errOvertaken)
	}
	return id.refusal(editedCopy)
}

// hasFirstEvent reports whether the dataset is known to have the file's first event, with the types that it has now.
func (j *job) hasFirstEvent(ctx context.Context) (has bool) {
	_ = j.file.Each(func(e eventfile.Event) error {
		has = j.savedCopies(ctx, e.JSON, false) > 0
		return errors.New("enough")
	})
	return has
}

// savedCopies counts the dataset's events that equal one, up to a bound. It is zero if the dataset can't be asked: sending needs no query node.
// mayBeText is for a row of a table, whose other rows may have made its columns text.
func (s *Sender) savedCopies(ctx context.Context, event []byte, mayBeText bool) (copies int) {
	row, err := eventfile.AsSaved(event)
	if err != nil || s.cannotQuery {
		return 0
	}
	bounded, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	answer, err := s.Client.Query(bounded, client.Query{SQL: selectLike(s.Dataset, row, mayBeText), AllowMisspeltFields: true, Unweighted: true, Timeout: probeTimeout})
	if err != nil {
		refusal, refused := errors.AsType[*client.Error](err)
		s.cannotQuery = !refused || refusal.Status != http.StatusBadRequest
		if s.cannotQuery && ctx.Err() == nil && (!refused || refusal.Status != http.StatusForbidden) {
			s.Say(fmt.Sprintf("it is compared only with other files' outlines, since a query for its events failed: %v", err))
		}
		return 0
	}
	for _, values := range answer.Rows {
		if hasJust(row.Fields, answer.Columns, values, mayBeText) {
			copies++
		}
	}
	return copies
}

// selectLike returns a query for events that have a row's time and some of its values.
func selectLike(dataset string, row block.Row, mayBeText bool) string {
	const mostConditions, mostBytes = 32, 8 << 10
	conditions := []string{"true"}
	if row.Time != eventfile.NoTime {
		conditions = append(conditions, fmt.Sprintf("time = '%s'", time.Unix(0, row.Time).UTC().Format(time.RFC3339Nano)))
	}
	for _, name := range slices.Sorted(maps.Keys(row.Fields)) {
		literal := fmt.Sprint(row.Fields[name])
		switch row.Fields[name].(type) {
		case string:
			literal = "'" + strings.ReplaceAll(literal, "'", "''") + "'::text"
		case int64:
			literal = "'" + literal + "'"
		default:
			if mayBeText { // in any spelling
				continue
			}
		}
		if len(conditions) < mostConditions && len(literal) < mostBytes && !strings.Contains(name+literal, "\x00") {
			conditions = append(conditions, parse.QuoteName(name)+" = "+literal)
		}
	}
	return fmt.Sprintf("SELECT * FROM %s WHERE %s LIMIT 100", parse.QuoteName(dataset), strings.Join(conditions, " AND "))
}

// hasJust reports whether a row of an answer has some fields, and no others but its time.
func hasJust(fields map[string]any, columns []client.Column, values []any, mayBeText bool) bool {
	found := 0
	for i, c := range columns {
		if values[i] == nil || c.Name == block.TimeField {
			continue
		}
		found++
		if !isValue(values[i], fields[c.Name]) && (!mayBeText || !spells(values[i], fields[c.Name])) {
			return false
		}
	}
	return found == len(fields)
}

func spells(answered, stored any) bool {
	text, isText := answered.(string)
	truth, err := strconv.ParseBool(text)
	return isText && (isValue(json.Number(text), stored) || err == nil && truth == stored)
}

func isValue(answered, stored any) bool {
	number, _ := answered.(json.Number)
	switch stored := stored.(type) {
	case int64:
		return number.String() == strconv.FormatInt(stored, 10)
	case float64:
		f, err := number.Float64()
		return err == nil && f == stored
	}
	return answered == stored
}
