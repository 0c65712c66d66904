package dataset

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/inspect"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const forceAdvice = `Nothing was deleted; if the condition is right, send it with "force": true`

// Checked is a delete's condition that may be accepted.
type Checked struct {
	Meaning shard.Meaning
	// Covers is a range in which every event matches. It may be empty.
	Covers shard.Interval
	shards []logtypes.Shard
	// at is where the home shard was when the check began.
	at logtypes.Position
	// mayLoseDigits is as in sql.Condition.
	mayLoseDigits bool
	// finishedDrop is the settings' LastDrop, or zero if that was unfinished.
	finishedDrop uint64
}

// Check fixes the meaning of a delete's condition. Unless forced, it refuses one that
// is probably a mistake: `usr IS NULL` is true of every event. It changes nothing.
func (c *Client) Check(ctx context.Context, id shard.DatasetID, d Deletion) (Checked, error) {
	if err := d.Limits.Check(quota.DeleteConditionBytes, int64(len(d.Where))); err != nil {
		return Checked{}, err
	}
	var qualified map[string]string
	err := c.Planning(ctx, id.Tenant, func() (err error) {
		qualified, err = parse.QualifiedNames(d.Where, id.Name)
		return err
	})
	if err != nil {
		return Checked{}, err
	}
	home := shard.AskMetadata{Dataset: id}
	at, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &home)
	if err != nil {
		return Checked{}, err
	}
	if !home.Metadata.Exists {
		return Checked{}, writer.NotFound(id)
	}
	shards := c.Layout.ReadSet(id, home.Metadata.Span)
	meaning := shard.Meaning{Dialect: uint8(sql.CurrentDialect)}
	meaning.Resolved, err = c.resolve(ctx, id, shards, qualified)
	if err != nil {
		return Checked{}, err
	}
	var condition *sql.Condition
	err = c.Planning(ctx, id.Tenant, func() (err error) {
		condition, err = planner.NewCondition(ctx, sql.CurrentDialect, d.Where, meaning.Resolved)
		if err != nil {
			return err
		}
		return bind.CheckCost(condition)
	})
	if err == nil && condition.Misread != "" {
		return Checked{}, meaningFault{apierr.New(apierr.BadQuery, "%s", condition.Misread)}
	}
	if err == nil && d.Positions != nil {
		err = c.checkFirstMeaning(ctx, id, shards, d.Where, qualified, meaning.Resolved, condition)
	}
	if err == nil {
		meaning, err = c.storedMeaning(ctx, id, shards, d, meaning, condition)
	}
	if err == nil {
		if refusal := RefuseDerived(home.Metadata.Settings.Definitions, condition.Named); refusal != nil {
			return Checked{}, meaningFault{refusal}
		}
	}
	if err == nil && !d.Force {
		err = c.checkFields(ctx, id, shards, condition)
	}
	if err == nil && !d.Force {
		err = c.checkNumbers(ctx, id, shards, d, meaning, condition)
	}
	if err == nil && !d.Force {
		err = c.checkDoubts(ctx, id, shards, d, meaning, condition)
	}
	if err == nil && d.Positions == nil {
		err = c.checkRepeats(ctx, id, d, meaning, condition)
	}
	if err == nil {
		err = checkUnlisted(ctx, d, meaning)
	}
	if len(qualified) > 0 && apierr.Is(err, apierr.BadQuery) {
		err = meaningFault{err}
	}
	if err != nil {
		return Checked{}, err
	}
	settings := home.Metadata.Settings
	checked := Checked{meaning, writer.Covers(condition), shards, at, condition.MayLoseDigits, settings.LastDrop}
	if settings.Dropping {
		checked.finishedDrop = 0
	}
	return checked, nil
}

// meaningFault refuses a condition for fields or events that the dataset has. Before
// the last of those came, an earlier try may have passed.
type meaningFault struct{ error }

func (f meaningFault) Unwrap() error { return f.error }

func (c *Client) resolve(ctx context.Context, id shard.DatasetID, shards []logtypes.Shard, qualified map[string]string) (map[string]string, error) {
	if len(qualified) == 0 {
		return nil, nil
	}
	known := Fields{}
	names := slices.AppendSeq(slices.DeleteFunc(slices.Collect(maps.Keys(qualified)), sql.AsksType), maps.Values(qualified))
	slices.Sort(names)
	question := shard.AskFields{Dataset: id, Names: slices.Compact(names)}
	if err := c.askFields(ctx, shards, question, known); err != nil {
		return nil, err
	}
	resolved, _ := known.Resolve(qualified)
	return resolved, nil
}

// checkFields asks the home shard first, which nearly always settles it. Knowing
// more can only turn a refusal into acceptance, so only a refusal needs every shard.
func (c *Client) checkFields(ctx context.Context, id shard.DatasetID, shards []logtypes.Shard, condition *sql.Condition) error {
	known, question := Fields{}, shard.AskFields{Dataset: id, Names: condition.Named}
	var unknown string
	var mistyped error
	isUnknown := func(name string) bool {
		return !known.Has(name) && !(slices.Contains(condition.TypeTested, name) && known.hasMembers(name))
	}
	for _, some := range [][]logtypes.Shard{shards[:1], shards[1:]} {
		if err := c.askFields(ctx, some, question, known); err != nil {
			return err
		}
		if i := slices.IndexFunc(condition.Named, isUnknown); i >= 0 {
			unknown = condition.Named[i]
			continue
		}
		unknown, mistyped = "", known.checkTypes(condition.Uses)
		if mistyped == nil {
			return nil
		}
	}
	if unknown == "" {
		return mistyped
	}
	// The nearest field is only advice, so some shards will do, and so will none.
	_ = c.askFields(ctx, shards[:min(len(shards), 4*maxListings)], shard.AskFields{Dataset: id, All: true}, known)
	if !slices.ContainsFunc(condition.Named, isUnknown) { // They are objects, which only their members show.
		return known.checkTypes(condition.Uses)
	}
	return known.Unknown(unknown, forceAdvice)
}

// checkNumbers refuses a condition that compares a quotient which looks as if it truncated,
// and one that would leave events behind because they have its numbers as text.
func (c *Client) checkNumbers(ctx context.Context, id shard.DatasetID, shards []logtypes.Shard, d Deletion, meaning shard.Meaning, condition *sql.Condition) error {
	if condition.ComparedQuotient != nil {
		return apierr.New(apierr.BadQuery, "/ does not truncate in %.200s, so that 404 / 100 is more than 4: for whole quotients use div(x, y), "+
			"and to keep the fraction write the divisor with a decimal point. %s", condition.ComparedQuotient, forceAdvice)
	}
	question := shard.AskFields{Dataset: id}
	for _, use := range condition.Uses {
		if use.Types == sql.TypesOf(value.TypeNumber) {
			question.Names = append(question.Names, use.Field)
		}
	}
	if len(question.Names) == 0 || d.Count == nil {
		return nil
	}
	slices.Sort(question.Names)
	known := Fields{}
	if err := c.askFields(ctx, shards, question, known); err != nil {
		return err
	}
	mixed := slices.DeleteFunc(question.Names, func(name string) bool { return known[name]&(shard.String|shard.Unlisted) == 0 })
	if len(mixed) == 0 {
		return nil
	}
	var probe string
	err := c.Planning(ctx, id.Tenant, func() (err error) {
		probe, err = inspect.MissedAsText(d.Where, meaning.Resolved, mixed)
		return err
	})
	if err != nil {
		return meaningFault{err}
	}
	missed, err := d.Count(ctx, probe, meaning)
	if err != nil {
		failure := apierr.From(err)
		return meaningFault{apierr.New(failure.Code, "the field %q has strings too, and the search for numbers among them failed (quoting the condition's numbers avoids it): %s",
			mixed[0], failure.Message).After(failure.RetryAfter)}
	}
	if missed > 0 {
		return meaningFault{apierr.New(apierr.BadQuery, "%q has numbers written as text too, so the condition would miss %d events: "+
			"quote the number, as in user_id = '7', or cast the field. %s", mixed, missed, forceAdvice)}
	}
	return nil
}

func (f Fields) checkTypes(uses []sql.FieldUse) error {
	for _, use := range uses {
		has := f[use.Field] &^ shard.Unlisted
		switch {
		case use.Other != "" && has&f[use.Other] == 0:
			return apierr.New(apierr.BadQuery, "the field %q, of type %s, is compared with %q, of type %s, so they never match. %s",
				use.Field, typeWords(has), use.Other, typeWords(f[use.Other]), forceAdvice)
		case use.Other == "" && has&fieldTypes(use.Types) == 0:
			return apierr.New(apierr.BadQuery, "the field %q has only been of type %s, but the condition needs a %s there. %s",
				use.Field, typeWords(has), use.Types, forceAdvice)
		}
	}
	return nil
}

func typeWords(t shard.Types) string { return strings.Join(t.Names(), " or ") }

func fieldTypes(set sql.TypeSet) (types shard.Types) {
	for t, bit := range map[value.Type]shard.Types{value.TypeBool: shard.Boolean, value.TypeNumber: shard.Number, value.TypeString: shard.String} {
		if set.Has(t) {
			types |= bit
		}
	}
	return types
}
