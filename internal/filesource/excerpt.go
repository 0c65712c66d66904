package filesource

import (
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
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/eventfile"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// A description of bounded size can't know every small part of its file. The dataset does, so it is asked for a few events.
const (
	mostProbes   = 8
	probeTimeout = 10 * time.Second
)

var errUnsaved = errors.New("an event is not known to be saved")

// checkExcerpt refuses a new file that is much shorter than a saved one, if the dataset has its events.
func (j *job) checkExcerpt(ctx context.Context, id *identity, file *comparison) error {
	mayHoldIt := func(d description) bool { return d.outline == nil || d.events() >= 2*file.events }
	if id.saved > 0 || id.vouched > 0 || j.Rotated || !slices.ContainsFunc(slices.Collect(maps.Values(j.files)), mayHoldIt) {
		return nil
	}
	probes := min(mostProbes, file.events)
	var read, asked, dated uint64
	unique := map[string]bool{} // an event that is saved several times is of a kind that recurs
	err := j.file.Each(func(e eventfile.Event) error {
		read++
		if (read-1)*(probes-1) < asked*(file.events-1) {
			return nil
		}
		asked++
		copies := j.savedCopies(ctx, e.JSON, file.outliner.names != 0)
		if copies == 0 {
			return errUnsaved
		}
		if copies == 1 {
			unique[string(e.JSON)] = true
		}
		if p := (places{count: copies}); !p.isCommonplace() && hasTime(e.Raw[e.NameBytes:]) {
			dated++
		}
		return nil
	})
	switch {
	case errors.Is(err, errUnsaved):
		return ctx.Err()
	case err == nil && (2*dated >= probes || len(unique) == mostProbes && (file.outliner.names != 0 || file.events >= bannerEvents)):
		return id.refusal(editedCopy)
	}
	return badFile(err)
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
