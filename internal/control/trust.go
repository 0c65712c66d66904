package control

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
)

// A revocation reaches every connected node within five seconds, and yet service goes on while
// the control log is down. So a view that the log has not confirmed lately may vouch for a token
// only if the log cannot be reached. The view's age does not show that: a process that was paused
// or starved has heard nothing because it was not listening. Silence counts against the log only
// while this process runs, and until there has been enough of it, a request asks the log itself.
//
// Nor is a timeout silence. A log whose answers come late is not down, and it records revocations. So
// one question is always left open for long, and while such questions are answered, requests wait for them.

const (
	// trustFor is how long a confirmation lets the view vouch for tokens: the five seconds, less some slack.
	trustFor = 4 * time.Second
	// A process that notes every awakeEvery that it runs, and has not for stalledAfter, has stalled.
	awakeEvery, stalledAfter = 250 * time.Millisecond, time.Second
	// overdueAfter is an age that the view reaches only if a periodic confirmation is slow.
	overdueAfter = confirmEvery + 250*time.Millisecond
	// latestAnswer is how long a question is left open. It also bounds the wait for a slow log that has gone down since.
	latestAnswer = time.Minute
	// awaitTrustFor is how long a request waits for a late answer, or for enough silence.
	awaitTrustFor = 15 * time.Second
)

// sinceEvenAsleep is time.Since, but counts the time for which the machine was suspended, which only
// the wall clock shows. A leap of that clock passes for such a sleep, and costs one question to the log.
func sinceEvenAsleep(t time.Time) time.Duration {
	now := time.Now()
	return max(now.Sub(t), now.Round(0).Sub(t))
}

func (v *View) ageEvenAsleep() time.Duration {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.since(v.confirmed)
}

// mayVouch reports whether a token that the view holds may be accepted without asking the log.
// On a node that runs unhindered and gets no late answers that is always so, and an outage of the log delays no request.
// After a stall, one Sync that runs out of time is enough to make it so again.
func (v *View) mayVouch() bool {
	age := v.ageEvenAsleep()
	if age < trustFor {
		return true
	}
	return v.noteAwake() >= v.stretch(syncTimeout) && age >= v.stretch(trustFor) && !v.answersComeLate()
}

// answersComeLate reports whether the log's last answer was late, and another may well be on its way.
func (v *View) answersComeLate() bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return time.Now().Before(v.lateUntil)
}

// listenForLateAnswers asks the log, one question at a time, whenever the view is overdue.
// The end of an outage looks like one late answer. The next question follows at once, and its prompt answer says which it was.
func (v *View) listenForLateAnswers(ctx context.Context) {
	for pause := overdueAfter; beat.Sleep(ctx, pause); {
		pause = overdueAfter - v.Age()
		if pause <= 0 && (v.Ready() != nil || !v.askPatiently(ctx)) {
			pause = confirmEvery
		}
	}
}

// askPatiently reports whether the view was confirmed.
func (v *View) askPatiently(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, latestAnswer)
	defer cancel()
	began := time.Now()
	page, err := v.log.Read(ctx, logtypes.Control, v.Position(), log.MaxRecordBytes)
	if _, trimmed := errors.AsType[*log.GapError](err); err != nil && !trimmed {
		return false
	}
	// Time in which this process did not run is not the log's lateness. Nor does an answer count that a prompt one has overtaken.
	lag := min(time.Since(began), v.noteAwake())
	v.mu.Lock()
	if lag >= confirmTimeout && time.Since(v.confirmed) >= overdueAfter {
		v.lateUntil = time.Now().Add(2*lag + trustFor)
	}
	v.mu.Unlock()
	if err == nil && page.Through > v.Position() {
		err = v.apply(page)
	}
	if err == nil { // Otherwise Run meets the same error, and loads the view afresh.
		v.noteConfirmed(began)
	}
	return err == nil
}

// awaitTrust reports whether the view may vouch for a request's token, or a late answer has shown it to be recent enough.
// It waits for that while worthWaiting. It asks nothing itself, which would only time out and add to the log's load.
func (v *View) awaitTrust(ctx context.Context, arrived time.Time, worthWaiting func() bool) bool {
	// The age is read last, so that a stall between the two readings can only make the view look older.
	isTrusted := func() bool { return v.mayVouch() || trustFor+time.Since(arrived) > v.ageEvenAsleep() }
	if isTrusted() {
		return true
	}
	ctx, cancel := context.WithDeadline(ctx, arrived.Add(awaitTrustFor))
	defer cancel()
	v.doubts.waiting.Add(1)
	defer v.doubts.waiting.Add(-1)
	for {
		changed := v.nextChangeOfTrust()
		if trusted := isTrusted(); trusted || !worthWaiting() {
			return trusted
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// noteAwake returns how long this process has run since it last stalled.
func (v *View) noteAwake() time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := time.Now()
	if v.since(v.lastAwake) > stalledAfter {
		v.awakeSince = now
	}
	v.lastAwake = now
	return now.Sub(v.awakeSince)
}

func (v *View) watchForStalls(ctx context.Context) {
	for {
		v.noteAwake()
		select {
		case <-ctx.Done():
			return
		case <-beat.After(awakeEvery):
		}
	}
}

func (v *View) stretch(timeout time.Duration) time.Duration {
	if v.Stretch == nil {
		return timeout
	}
	return v.Stretch(timeout)
}
