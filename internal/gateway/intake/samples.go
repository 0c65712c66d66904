package intake

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/samples"
	"github.com/lanternwatch/shardlog/internal/ingest"
)

// Samples is one request's samples of metrics.
type Samples struct {
	Tenant ingest.Tenant
	// Dataset is samples.DefaultDataset if it is empty.
	Dataset string
	Memory  *Reservation
	// Format is one for which IsSamples holds, and Text is not compressed.
	Format event.Format
	Text   []byte
}

// SavedSamples says what came of them. The receipt is empty if none was saved.
type SavedSamples struct {
	Receipt ingest.Receipt
	Tally   samples.Tally
}

// ClusterVersion is the active one, as far as the node knows.
func (in *Intake) ClusterVersion() version.Cluster { return in.to.ClusterVersion() }

// SaveSamples saves a request's good samples as one batch. It needs no key, since a sample that is saved again still counts once.
func (in *Intake) SaveSamples(ctx context.Context, s Samples) (saved SavedSamples, err error) {
	dataset := cmp.Or(s.Dataset, samples.DefaultDataset)
	if err := s.Tenant.Datasets.CheckWrite(dataset); err != nil || len(s.Text) == 0 {
		return saved, err
	}
	if len(s.Text) > event.MaxBodyBytes {
		return saved, ErrTooLarge
	}
	saved.Receipt, err = in.to.Ingest(ctx, s.Tenant, ingest.Request{
		Dataset: dataset, Format: s.Format, Body: new(bytes.Buffer), Text: s.Text, ConversionBytes: s.Memory.Bytes(), Tally: &saved.Tally,
	})
	switch {
	case errors.Is(err, ingest.ErrNoSamples):
		err = nil
	case apierr.Is(err, apierr.EpochRequired): // A sender drops a request on 409, and keeps it on 503.
		err = apierr.New(apierr.Unavailable, "%s", apierr.From(err).Message).After(5 * time.Second)
	}
	return saved, err
}
