package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/samples"
	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
)

// sendSamples sends an export of samples by remote write. It needs no source to resume, since a sample counts once however often it comes.
func (s *sender) sendSamples(ctx context.Context, export *eventfile.File) error {
	const requestBytes = 4 << 20
	var request samples.Writer
	var leftOut error
	flush := func() error {
		saved, err := s.api.WriteSamples(ctx, s.Dataset, request.Bytes(), s.Again)
		s.saved.Add(int64(saved))
		request.Reset()
		if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && refusal.Code == client.SamplesLeftOut {
			leftOut, err = cmp.Or(leftOut, err), nil
		}
		return err
	}
	err := export.Each(func(e eventfile.Event) error {
		err := addSample(&request, e.JSON)
		if err == nil && len(request.Bytes()) >= requestBytes {
			err = flush()
		}
		return err
	})
	if err == nil && request.Len() > 0 {
		err = flush()
	}
	if err == nil && leftOut != nil {
		return fmt.Errorf("%w. Give --again to bring back samples that were deleted", leftOut)
	}
	return err
}

// addSample takes a row of an export.
func addSample(to *samples.Writer, row []byte) error {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(row, &fields); err != nil {
		return err
	}
	var labels []samples.Label
	var value *float64
	var special string
	nanos, err := event.ParseTime(fields[block.TimeField])
	for field, text := range fields {
		name, isLabel := block.LabelOfField(field)
		switch {
		case isLabel:
			labels = append(labels, samples.Label{Name: name})
			err = cmp.Or(err, json.Unmarshal(text, &labels[len(labels)-1].Value))
		case field == block.ValueField:
			err = cmp.Or(err, json.Unmarshal(text, &value))
		case field == block.SpecialField:
			err = cmp.Or(err, json.Unmarshal(text, &special))
		}
	}
	if v, isSpecial := block.SpecialValue(special); isSpecial {
		value = &v
	}
	if err != nil || value == nil {
		return fmt.Errorf("it is not a sample: %w", cmp.Or(err, errors.New("it has no value")))
	}
	slices.SortFunc(labels, func(a, b samples.Label) int { return strings.Compare(a.Name, b.Name) })
	to.Add(labels, nanos/int64(time.Millisecond), *value)
	return nil
}
