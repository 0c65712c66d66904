package alert

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// Revision names one state of a rule or a dashboard. Clients only pass it back.
type Revision string

// NoRevision is that of a rule or a dashboard which does not exist.
const NoRevision Revision = "none"

// ruleRevision is no hash of the definition, from which a target's password could be guessed.
func ruleRevision(rule *rules.Rule) Revision {
	if rule == nil || rule.Deleted() {
		return NoRevision
	}
	return Revision(fmt.Sprint(rule.Defined))
}

// DashboardRevision returns the revision of a document, which is empty if there is no dashboard.
func DashboardRevision(document string) Revision {
	if document == "" {
		return NoRevision
	}
	return Revision(fmt.Sprintf("%.16x", sha256.Sum256([]byte(document))))
}

type revisionKey struct{}

// IfRevision returns a context in which a put or a delete is refused unless it takes that revision. An empty one allows any.
func IfRevision(ctx context.Context, wanted Revision) context.Context {
	return context.WithValue(ctx, revisionKey{}, wanted)
}

// checkRevision must be given the reading that a record is made from. The shard refuses the
// record if its target has changed since that reading, so the check and the change are one step.
func checkRevision(ctx context.Context, kind string, current Revision) error {
	switch wanted, _ := ctx.Value(revisionKey{}).(Revision); {
	case wanted == "" || wanted == current:
		return nil
	case wanted == NoRevision:
		return apierr.New(apierr.Conflict, "there is a %s of that name already", kind)
	case current == NoRevision:
		return apierr.New(apierr.Conflict, "the %s has been deleted since that revision", kind)
	}
	return apierr.New(apierr.Conflict, "the %s has changed since that revision: read it again", kind)
}
