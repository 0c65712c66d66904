package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/clock"
)

const (
	// resumeWithin is how long logs get to elect sequencers once nothing else holds them up.
	resumeWithin    = time.Minute
	resumePollEvery = 500 * time.Millisecond
	maxShardsNamed  = 8
)

// Recover is `shardlog recover`.
type Recover struct {
	Connection
	Vouch      bool `help:"Give your word that no log node that answers was restored from a backup or a snapshot, or left behind by --accept-loss, and that the silent ones are stopped, as is any process that was replaced under its own name. Resumes the logs that then lose nothing."`
	AcceptLoss bool `help:"Also resume the logs that may lose acknowledged writes, from the latest copy that is left. First make sure that the silent nodes are stopped."`

	ConfirmRetention bool `help:"After a restore or an accepted loss, put every held retention in force as it is listed. Events that are past it are deleted for good."`
	ConfirmMembers   bool `help:"After the control log came back on old disks, give your word that no blob node that 'status' lists was ever forced out."`
	ConfirmTime      bool `help:"After all log nodes' machines were off, or their clocks were set ahead, give your word that those clocks are right. Events that are past their retention by them are deleted for good."`
	OriginalIsGone   bool `help:"If the log nodes run on clones or snapshots of a cluster's disks, give your word that it will never run from others again. What only those name in the blob store is deleted for good."`
	EndReplays       bool `help:"After a restore or an accepted loss, give your word that senders have nothing more to replay, and that shippers hold no events which were deleted. Requests then need no epoch."`
	DiscardGivenUp   bool `help:"Delete for good the blocks that accepted losses gave up, without waiting for half of erase_within, and the datasets of tenants that were lost."`
}

// Run says what the cluster knows, and then does what the flags allow. It fails unless every log serves in the end.
func (c *Recover) Run(ctx context.Context) error {
	if c.AcceptLoss && (c.ConfirmRetention || c.EndReplays || c.DiscardGivenUp) {
		return errors.New("give --confirm-retention, --end-replays or --discard-given-up in a later run, once you have seen what --accept-loss has held")
	}
	api, err := c.asAdmin()
	if err != nil {
		return err
	}
	plan, err := survey(ctx, api)
	if err != nil {
		return err
	}
	writePlan(os.Stdout, plan)

	allowed := client.Recovery{Vouch: c.Vouch || c.AcceptLoss}
	if c.AcceptLoss {
		allowed.AcceptLoss = plan.Loss
	}
	if allowed.Vouch && len(plan.Waiting) > 0 {
		plan, err = resume(ctx, api, allowed)
		if err != nil {
			return err
		}
	}
	if plan.ShortOfReplicas > 0 {
		fmt.Printf("%d logs have fewer replicas than they should. They regain them by themselves on log nodes that start on empty folders.\n", plan.ShortOfReplicas)
	}
	if len(plan.Waiting) == 0 {
		// An earlier run may have been cut off after the logs had resumed.
		plan, err = review(ctx, api, client.Recovery{Reconcile: allowed.Vouch, Review: &client.Review{
			ConfirmRetention: c.ConfirmRetention, ConfirmMembers: c.ConfirmMembers, ConfirmTime: c.ConfirmTime,
			EndReplays: c.EndReplays, DiscardGivenUp: c.DiscardGivenUp, OriginalIsGone: c.OriginalIsGone,
		}})
		if err != nil {
			return err
		}
		writeSalvage(os.Stdout, plan)
		writeHeld(os.Stdout, plan.Held)
		writeAftermath(os.Stdout, plan)
	}
	if len(plan.Waiting) == 0 {
		fmt.Println("Every log serves.")
	}
	return verdictOn(plan)
}

// survey outlasts elections, unless some log needs more. A healthy cluster has one whenever a log is handed over.
func survey(ctx context.Context, api *client.Client) (client.RecoveryPlan, error) {
	for deadline := time.Now().Add(resumeWithin); ; {
		plan, err := api.Recover(ctx, client.Recovery{})
		if err != nil || !needsOnly(plan, client.NeedsTime) || time.Now().After(deadline) || !beat.Sleep(ctx, resumePollEvery) {
			return plan, err
		}
	}
}

// review outlasts a restart of the ingest node, and an election, either of which may follow a recovery.
func review(ctx context.Context, api *client.Client, word client.Recovery) (client.RecoveryPlan, error) {
	for deadline := time.Now().Add(resumeWithin); ; {
		plan, err := api.Recover(ctx, word)
		passing := errors.Is(err, client.ErrOutcomeUnknown) || countLogs(plan, client.NeedsTime) > 0
		if !passing || time.Now().After(deadline) || !beat.Sleep(ctx, resumePollEvery) {
			return plan, err
		}
	}
}

func writeSalvage(w io.Writer, plan client.RecoveryPlan) {
	for _, d := range plan.Keyless {
		fmt.Fprintf(w, "Dataset %s of tenant %s was taken from a checkpoint of %s, which has batches without their keys. "+
			"DO NOT send again what was acknowledged before then.\n"+
			"  Until a key window and 5 minutes after that time, it refuses unknown keys, and shippers must wait. "+
			"Send other batches without a key, or under a UUIDv7 made over 5 minutes after it.\n", d.Dataset, d.Tenant, d.Until.Format(time.RFC3339Nano))
	}
	for _, d := range plan.LostReplacements {
		fmt.Fprintf(w, "Dataset %s of tenant %s has lost a replacement that had already removed earlier events. IT HAS NEITHER VERSION WHOLE until you replace its events again.\n", d.Dataset, d.Tenant)
	}
}

func writeHeld(w io.Writer, held []client.HeldRetention) {
	if len(held) == 0 {
		return
	}
	rows := [][]string{{"tenant", "dataset", "held retention"}}
	for _, h := range held {
		rows = append(rows, []string{h.Tenant, h.Dataset, h.Retention})
	}
	writeTable(w, rows, nil)
	fmt.Fprint(w, "\nNOTHING EXPIRES in these datasets, so they keep growing: a change that was lost may have lengthened their retention.\n"+
		"  Put each one's latest retention again, under a new key or none. Or put those that are wrong, and then run this with --confirm-retention.\n")
}

func writeAftermath(w io.Writer, plan client.RecoveryPlan) {
	if plan.Epoch != "" {
		fmt.Fprintf(w, "The epoch is %s. For a key window, and at least an hour, deletes, drops and the batches that match one are refused unless they name it, and shippers get 503.\n"+
			"  Once senders have nothing more to replay, 'shardlog recover --end-replays' ends that.\n", plan.Epoch)
	}
	if plan.ForgottenTenants > 0 {
		fmt.Fprintf(w, "%d tenants were lost, and their datasets are still stored. NO TOKEN REACHES THOSE.\n"+
			"  'shardlog recover --discard-given-up' erases them, once any upgrade is finalized.\n", plan.ForgottenTenants)
	}
	if expiring := slices.DeleteFunc(slices.Clone(plan.GivenUp), func(s int) bool { return slices.Contains(plan.GivenUpKept, s) }); len(expiring) > 0 {
		fmt.Fprintf(w, "%s keep the blocks that an accepted loss gave up, for half of their datasets' erase_within. Deletes stay listed until then.\n"+
			"  'shardlog recover --discard-given-up' discards them now.\n", nameLogs(client.WaitingLogs{Shards: expiring}))
	}
	if len(plan.GivenUpKept) > 0 {
		fmt.Fprintf(w, "%s keep the blocks that a loss gave up before the upgrade. NOTHING EXPIRES IN THOSE, and deletes are not erased from them.\n"+
			"  Once nobody hopes to salvage them, run 'shardlog recover --discard-given-up'.\n", nameLogs(client.WaitingLogs{Shards: plan.GivenUpKept}))
	}
	if u := plan.Unwitnessed; u != nil {
		fmt.Fprintf(w, "Events expire %v late: %s.\n  The log nodes' clocks show %s. If that is right, run this with --confirm-time.\n",
			time.Duration(u.Seconds)*time.Second, clock.WhyUnwitnessed, u.Now.Format(time.RFC3339))
	}
}

// resume carries out the plan, waits for the logs that it frees, and returns the plan that is left.
//
// An ingest node under load builds itself again as soon as it meets a log that has gone on after a
// loss, and so breaks off the very call that did that. The plans that follow show what was done.
func resume(ctx context.Context, api *client.Client, allowed client.Recovery) (client.RecoveryPlan, error) {
	_, err := api.Recover(ctx, allowed)
	if err != nil && !errors.Is(err, client.ErrOutcomeUnknown) {
		return client.RecoveryPlan{}, err
	}
	unannounced := allowed.AcceptLoss != ""
	deadline := time.Now().Add(resumeWithin)
	for beat.Sleep(ctx, resumePollEvery) {
		// The operator's word is not given again: a node that has started since was not shown.
		plan, err := api.Recover(ctx, client.Recovery{Reconcile: true})
		if unannounced && err == nil && plan.Loss != allowed.AcceptLoss {
			unannounced = false
			fmt.Println("The loss is accepted. Repeat the deletes, revocations and changes of settings that were made since then.")
			fmt.Println("Repeat drops, and deletes by their positions, before batches: see \"Sending lost calls again\" in docs/operations/recovery.md.")
		}
		if len(plan.UncheckedShards) > 0 {
			fmt.Printf("Tenants' tokens work again. %s could not be asked for dropped tenants, so repeat the latest drops of tenants.\n",
				nameLogs(client.WaitingLogs{Shards: plan.UncheckedShards}))
		}
		if err == nil && needsOnly(plan, client.NeedsReconciling) {
			continue // that call has done it, and the next shows the result
		}
		// Logs that need vouching for a node that has started since will not resume, and are not waited for.
		resuming := slices.ContainsFunc(plan.Waiting, func(logs client.WaitingLogs) bool { return logs.Need == client.NeedsTime || logs.Vouched })
		if err == nil && !resuming || time.Now().After(deadline) {
			return plan, err
		}
	}
	return client.RecoveryPlan{}, ctx.Err()
}

func needsOnly(plan client.RecoveryPlan, need string) bool {
	other := func(logs client.WaitingLogs) bool { return logs.Need != need }
	return len(plan.Waiting) > 0 && !slices.ContainsFunc(plan.Waiting, other)
}

// verdictOn returns what the operator has left to do, worst first.
func verdictOn(plan client.RecoveryPlan) error {
	if len(plan.Running) > 0 {
		return fmt.Errorf("other log nodes still hear from %s, so the logs may well be serving: "+
			"let the ingest nodes reach them, or stop them, and run this again", strings.Join(plan.Running, ", "))
	}
	var left []error
	if len(plan.UnfinishedDrops) > 0 {
		left = append(left, fmt.Errorf("an accepted loss has brought back a part of the dropped tenants %s, and their tokens: "+
			"run this again with --accept-loss, which finishes those drops", strings.Join(plan.UnfinishedDrops, ", ")))
	}
	if plan.MembersBehind {
		left = append(left, errors.New("batches are refused, because the control log came back on old disks and may have forgotten a change of blob nodes: "+
			"if 'shardlog status' lists one that was forced out, force its removal again. If it lists none, run this again with --confirm-members"))
	}
	for _, step := range []struct{ need, advice string }{
		{client.NeedsDisk, "%d logs have no copy on any node that answers: bring back one of their disks"},
		{client.NeedsLoss, "%d logs were left waiting, since they may lose acknowledged writes: bring back their silent nodes, or restore their disks. " +
			"Only if those are gone for good, run this again with --accept-loss"},
		{client.NeedsVouching, "%d logs are waiting: bring back the silent nodes. If those are stopped for good, and no disk that answers " +
			"was restored from a backup or a snapshot, run this again with --vouch"},
		{client.NeedsTime, "%d logs have no sequencer yet: if that lasts, 'shardlog status' says why"},
		{client.NeedsReconciling, "%d shards wait to be reconciled after an accepted loss: once every other log serves, run this again with --accept-loss"},
	} {
		if count := countLogs(plan, step.need); count > 0 {
			left = append(left, fmt.Errorf(step.advice, count))
		}
	}
	return errors.Join(left...)
}

func countLogs(plan client.RecoveryPlan, need string) (count int) {
	for _, logs := range plan.Waiting {
		if logs.Need != need {
			continue
		}
		count += len(logs.Shards)
		if logs.Control {
			count++
		}
	}
	return count
}

func writePlan(w io.Writer, plan client.RecoveryPlan) {
	rows := [][]string{{"log node", "disk"}}
	for _, disk := range plan.Disks {
		rows = append(rows, []string{disk.Node, describeDisk(disk)})
	}
	writeTable(w, rows, nil)
	fmt.Fprintln(w)
	if plan.Outdated {
		fmt.Fprint(w, "The disks that answer lack records that other nodes have seen: they are old copies, or the logs went on without them.\n\n")
	}
	for _, logs := range plan.Waiting {
		fmt.Fprintf(w, "%s: %s.\n  %s\n\n", nameLogs(logs), describeReplicas(logs), describeNeed(logs))
	}
}

func describeDisk(disk client.LogDisk) string {
	switch {
	case disk.Silence != "":
		return "SILENT: " + disk.Silence
	case len(disk.Replicas) == 0:
		return "answers, and is EMPTY"
	}
	var counts []string
	for _, state := range slices.Sorted(maps.Keys(disk.Replicas)) {
		counts = append(counts, fmt.Sprint(disk.Replicas[state], " ", strings.ReplaceAll(state, "_", " ")))
	}
	return "answers, with copies of logs: " + strings.Join(counts, ", ")
}

func nameLogs(logs client.WaitingLogs) string {
	var parts []string
	if logs.Control {
		parts = append(parts, "The control log (tenants, tokens and members)")
	}
	if len(logs.Shards) > 0 {
		named := logs.Shards[:min(len(logs.Shards), maxShardsNamed)]
		shards := "Shards " + strings.Trim(fmt.Sprint(named), "[]")
		if more := len(logs.Shards) - len(named); more > 0 {
			shards += fmt.Sprintf(" and %d more", more)
		}
		parts = append(parts, shards)
	}
	return strings.Join(parts, "; ")
}

func describeReplicas(logs client.WaitingLogs) string {
	var parts []string
	add := func(state string, nodes []string) {
		if len(nodes) > 0 {
			parts = append(parts, state+" on "+strings.Join(nodes, ", "))
		}
	}
	add("intact", logs.Intact)
	add("silent", logs.Silent)
	add("empty", logs.Empty)
	add("damaged", logs.Damaged)
	if len(parts) == 0 {
		return "known to no node that answers"
	}
	return strings.Join(parts, "; ")
}

func describeNeed(logs client.WaitingLogs) string {
	switch logs.Need {
	case client.NeedsVouching:
		if len(logs.Intact) == 1 && len(logs.Empty)+len(logs.Damaged) > 0 {
			return logs.Intact[0] + " has every acknowledged write. Going on loses nothing, unless it is a process that was frozen or cut off, and replaced under its own name."
		}
		return "A majority is intact. Going on loses nothing, unless one of those disks was restored from an older copy."
	case client.NeedsLoss:
		since := "at any time"
		if !logs.CompleteUntil.IsZero() {
			since = "after " + logs.CompleteUntil.Format(time.RFC3339)
		}
		return fmt.Sprintf("ACKNOWLEDGED WRITES COULD BE LOST. The latest copy is on %s, and may lack what was written %s:\n"+
			"  such events would be gone, and such deletes undone. The blocks that only the lost records name are discarded\n"+
			"  after half of their dataset's erase_within (3.5 days by default), if the last upgrade has been finalized.", logs.Source, since)
	case client.NeedsReconciling:
		return "A loss has been accepted. These shards take no batches until the datasets on them are made consistent, which gives up nothing more."
	case client.NeedsDisk:
		return "No node that answers has a copy."
	}
	return "A majority is current, and should elect a sequencer by itself."
}
