package writer

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// What a tenant keeps is not tallied anywhere: it is read from the shards when it is
// wanted. So there is no tally to repair after a crash, a drop or a restore.

const (
	// sampledShards is how many shards, besides the homes, a survey for quotas reads.
	// It scales up what it finds there.
	sampledShards = 128
	// surveyStep bounds each round of a survey for quotas. A shard that takes longer
	// counts as it did in the last survey, or else as empty, since its outage must not stop writes to the others.
	// Where there is a bound on what it can hold, checkTotals and admitSpread go by that too.
	surveyStep = time.Second
	// patientStep is for a check that a first survey has left unsure. A shard may only be slow, and would then be
	// silent in every survey. It is no longer, since the tenant's other checks wait for the account meanwhile.
	patientStep = 4 * time.Second
)

// survey is what a tenant's shards held at about one time.
type survey struct {
	began moment
	// heard is account.heardSoFar, in a survey for quotas.
	heard quota.Limits
	// listed has every name in the directory, and spans the datasets that exist.
	listed map[string]bool
	spans  map[string]uint32

	fieldBytes, blockBytes, keys, sources, events int64

	// held is what each shard of a survey for quotas was taken to hold.
	held holdings
	// step is how long each shard had to answer.
	step time.Duration
	// partial says that some shard was silent.
	partial bool
	// unlisted says that the directory was silent. unsure has the names whose homes were.
	unlisted bool
	unsure   []string
}

type holdings map[logtypes.Shard][]shard.Holding

// Usage is what a tenant keeps.
type Usage struct {
	Datasets int `json:"datasets"`
	// Events counts each saved event once, also if it has been deleted since.
	Events int64 `json:"events"`
	// Bytes is the size of one copy of the live blocks.
	Bytes      int64 `json:"bytes"`
	FieldBytes int64 `json:"field_bytes"`
}

// Usage reads every shard that has had events of the tenant, and fails if it can't.
func (c *Client) Usage(ctx context.Context, tenant shard.TenantID, within access.Datasets) (Usage, error) {
	// A shard that has left a read set still counts the events that it once took, so ask them all.
	all := make([]logtypes.Shard, c.Layout.Shards)
	for i := range all {
		all[i] = logtypes.Shard(i)
	}
	answers, err := c.askHoldings(ctx, all, shard.AskHoldings{Tenant: tenant, WithBlocks: true})
	if err != nil {
		return Usage{}, err
	}
	for i, q := range answers {
		answers[i].Holdings = slices.DeleteFunc(q.Holdings, func(h shard.Holding) bool { return !within.Has(h.Name) })
	}
	s := newSurvey()
	s.add(answers, 1)
	return Usage{Datasets: len(s.spans), Events: s.events, Bytes: s.blockBytes, FieldBytes: s.fieldBytes}, nil
}

func newSurvey() *survey {
	return &survey{began: now(), listed: map[string]bool{}, spans: map[string]uint32{}, held: holdings{}}
}

// add counts answers, each of which stands for weight shards.
func (s *survey) add(answers []shard.AskHoldings, weight float64) {
	var fieldBytes, blockBytes, keys, sources int64
	for _, q := range answers {
		for _, h := range q.Holdings {
			if h.Listed {
				s.listed[h.Name] = true
			}
			if h.Exists {
				s.spans[h.Name] = h.Span
			}
			fieldBytes += h.FieldBytes
			blockBytes += h.BlockBytes
			keys += h.Keys
			sources += h.Sources
			s.events += int64(h.RowsIngested)
		}
	}
	scaled := func(amount int64) int64 { return int64(math.Round(float64(amount) * weight)) }
	s.fieldBytes += scaled(fieldBytes)
	s.blockBytes += scaled(blockBytes)
	s.keys += scaled(keys)
	s.sources += scaled(sources)
}

// askHoldings puts one question to each shard. The answer of one that fails is empty, and names no tenant.
func (c *Client) askHoldings(ctx context.Context, shards []logtypes.Shard, question shard.AskHoldings) ([]shard.AskHoldings, error) {
	answers := make([]shard.AskHoldings, len(shards))
	err := ForEach(shards, func(i int, s logtypes.Shard) error {
		q := question
		_, err := shard.Ask(ctx, c.Log, s, &q)
		if err == nil {
			answers[i] = q
		}
		return err
	})
	return answers, err
}

// askBriefly is askHoldings for a survey that makes do with the shards that answer in time.
func (c *Client) askBriefly(ctx context.Context, shards []logtypes.Shard, question shard.AskHoldings, step time.Duration) []shard.AskHoldings {
	ctx, cancel := context.WithTimeout(ctx, step)
	defer cancel()
	answers, _ := c.askHoldings(ctx, shards, question)
	return answers
}

// surveyTenant reads the directory, then the homes of the names there, and then a
// sample of the other shards that those datasets lie on. last is the previous survey's held, or nil.
func (c *Client) surveyTenant(ctx context.Context, question shard.AskHoldings, last holdings, step time.Duration) (*survey, error) {
	s, tenant := newSurvey(), question.Tenant
	s.step, s.heard = step, c.account(tenant).heardSoFar()
	seen, silent := map[logtypes.Shard]bool{}, map[logtypes.Shard]bool{}
	var next []logtypes.Shard
	want := func(at logtypes.Shard) {
		if !seen[at] {
			seen[at] = true
			next = append(next, at)
		}
	}
	read := func(most int) {
		sample := sampleOf(next, most)
		answers := c.askBriefly(ctx, sample, question, step)
		for i, at := range sample {
			if answers[i].Tenant != tenant {
				answers[i].Holdings, silent[at] = last[at], true
			}
			s.held[at] = answers[i].Holdings
		}
		s.add(answers, float64(len(next))/float64(max(len(sample), 1)))
		next = nil
	}

	want(c.Layout.Directory(tenant))
	read(1)
	for name := range s.listed {
		want(c.Layout.Home(shard.DatasetID{Tenant: tenant, Name: name}))
	}
	read(len(next))
	s.unlisted = silent[c.Layout.Directory(tenant)]
	for name := range s.listed {
		if silent[c.Layout.Home(shard.DatasetID{Tenant: tenant, Name: name})] {
			s.unsure = append(s.unsure, name)
		}
	}
	for name, span := range s.spans {
		for _, at := range c.Layout.ReadSet(shard.DatasetID{Tenant: tenant, Name: name}, span) {
			want(at)
		}
	}
	read(sampledShards)
	s.partial = len(silent) > 0
	return s, ctx.Err() // a survey that its caller cut short must not be kept for others
}

// surveyFields returns the fields that a sample of a dataset's shards list.
func (c *Client) surveyFields(ctx context.Context, id shard.DatasetID, span uint32) (map[shard.FieldHash]bool, error) {
	shards := c.Layout.ReadSet(id, max(span, 1))
	shards = append(shards[:1], sampleOf(shards[1:], sampledShards/2)...)
	fields := map[shard.FieldHash]bool{}
	for _, q := range c.askBriefly(ctx, shards, shard.AskHoldings{Tenant: id.Tenant, FieldsOf: id.Name}, surveyStep) {
		for _, f := range q.Fields {
			fields[f] = true
		}
	}
	return fields, ctx.Err()
}

// FieldNames returns the names that count against a dataset's quota.FieldNames.
func (c *Client) FieldNames(ctx context.Context, id shard.DatasetID) (map[shard.FieldHash]bool, error) {
	metadata, err := c.Metadata(ctx, id)
	if err != nil {
		return nil, err
	}
	return c.surveyFields(ctx, id, metadata.Span)
}

// sampleOf reorders the shards, and returns up to n of them.
func sampleOf(shards []logtypes.Shard, n int) []logtypes.Shard {
	rand.Shuffle(len(shards), func(i, j int) { shards[i], shards[j] = shards[j], shards[i] })
	return shards[:min(n, len(shards))]
}

// Receipt returns what the cluster remembers of a batch's key, and changes nothing.
func (c *Client) Receipt(ctx context.Context, id shard.DatasetID, key shard.Key) (receipt shard.Receipt, known bool, err error) {
	const tries = 3
	for range tries {
		s, err := c.Metadata(ctx, id)
		if err != nil {
			return receipt, false, err
		}
		// Until the new owner accepts the key, the old one has all receipts for it.
		for _, width := range []shard.Width{s.Route.From, s.Route.To} {
			q := shard.AskReceipt{Dataset: id, Key: key}
			_, err := shard.Ask(ctx, c.Log, c.Layout.Owner(id, key, width), &q)
			if err != nil || q.Known || q.Accepts {
				return q.Receipt, q.Known, err
			}
		}
		_, err = c.Converge(ctx, id)
		if err != nil {
			return receipt, false, err
		}
	}
	return receipt, false, errors.New("the dataset's partitions keep changing")
}
