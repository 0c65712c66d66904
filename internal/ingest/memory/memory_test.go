package memory

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

func TestHugeRequestLeavesRoomForSmallOnes(t *testing.T) {
	m := NewBudget(Limits{Total: 1000})
	huge, second, small := m.Reserve(1), m.Reserve(2), m.Reserve(3)
	if huge.Grow(5000) != nil || second.Grow(5000) == nil || small.Grow(200) != nil || second.Grow(200) == nil {
		t.Fatalf("reservations are %d, %d and %d", huge.bytes, second.bytes, small.bytes)
	}
}

func TestOneTenantCannotTakeAllMemory(t *testing.T) {
	m := NewBudget(Limits{Total: 1000})
	for i := 0; m.Reserve(1).Grow(100) == nil; i++ {
		if i == 10 {
			t.Fatal("there is no limit")
		}
	}
	if err := m.Reserve(2).Grow(100); err != nil {
		t.Error(err)
	}
}

func TestTwoBudgetsDoNotEachAdmitAHugeRequest(t *testing.T) {
	const huge = 64 << 20
	limits := Limits{Total: huge / 4, Ceiling: NewCeiling(huge)}
	first, second := NewBudget(limits).Reserve(1), NewBudget(limits)
	if err := first.Grow(huge); err != nil {
		t.Fatal(err)
	}
	if err := second.Reserve(2).Grow(huge); err != ErrExhausted {
		t.Errorf("a second huge request: %v", err)
	}
	if err := second.Reserve(2).Grow(1 << 20); err != nil {
		t.Errorf("a small request: %v", err)
	}
	first.Release()
	if err := second.Reserve(2).Grow(huge); err != nil {
		t.Errorf("a huge request after the first: %v", err)
	}
}

// convertedBeside returns an empty batch of a tenant whose conversion holds 48 MiB, under a ceiling of 72.
func convertedBeside(t *testing.T) (*Reservation, *Ceiling) {
	limits := Limits{Total: 16 << 20, Ceiling: NewCeiling(64 << 20)}
	if err := NewBudget(limits).Reserve(1).Grow(48 << 20); err != nil {
		t.Fatal(err)
	}
	batch := NewBudget(limits).Reserve(1)
	batch.Beside(48 << 20)
	return batch, limits.Ceiling
}

// It either fits or is too large, since no wait would free what it holds itself.
func TestAConvertedRequestDoesNotWaitForItself(t *testing.T) {
	for mib := 1; mib <= 64; mib++ {
		batch, _ := convertedBeside(t)
		if err := batch.ForWork().Grow(mib << 20); (err == nil) != (mib <= 16) || err != nil && !apierr.Is(err, apierr.TooLarge) {
			t.Errorf("%d MiB: %v", mib, err)
		}
	}
}

// NA9.
func TestAConvertedRequestStaysUnderTheCeiling(t *testing.T) {
	batch, ceiling := convertedBeside(t)
	if batch.Grow(64<<20) == nil && ceiling.InUse() > ceiling.bytes {
		t.Errorf("%d MiB are held under a ceiling of %d", ceiling.InUse()>>20, ceiling.bytes>>20)
	}
}

// RJ2.
func TestAConvertedRequestLeavesRoomForOtherTenants(t *testing.T) {
	batch, ceiling := convertedBeside(t)
	for range 2 {
		for batch.Grow(1<<20) == nil { // all that it may have
		}
		small := batch.budget.Reserve(2)
		if err := small.Grow(1 << 20); err != nil || !ceiling.Take(40<<10, 0) {
			t.Fatalf("a tenant that holds nothing gets no connection, or for a small batch: %v", err)
		}
		ceiling.Return(40 << 10)
		small.Release()
		if reachingIt := ceiling.bytes - ceiling.bytes/16 - 64<<20 + 1; ceiling.Take(int(reachingIt), 0) {
			t.Fatal("in the last sixteenth, there is room for a tenant that wants much")
		}
		batch.Release()
	}
	for ceiling.Take(1<<20, 0) {
	}
	if ceiling.InUse() > ceiling.bytes {
		t.Errorf("after the request has ended, %d MiB are held under a ceiling of %d", ceiling.InUse()>>20, ceiling.bytes>>20)
	}
}

// RJ2. A batch of tiny events turns out larger than what was reserved for it.
func TestAMisjudgedRequestLeavesRoomForOtherTenants(t *testing.T) {
	ceiling := NewCeiling(64 << 20)
	m := NewBudget(Limits{Total: 32 << 20, Ceiling: ceiling})
	huge, small := m.Reserve(1), m.Reserve(2)
	if err := huge.Grow(60 << 20); err != nil {
		t.Fatal(err)
	}
	huge.Adjust(20 << 20)
	if err := small.Grow(1 << 20); err != nil || !ceiling.Take(40<<10, 0) {
		t.Fatalf("a tenant that holds nothing gets no connection, or for a small batch: %v", err)
	}
	for ceiling.Take(1<<20, 0) {
	}
	if beside := ceiling.InUse() - int64(huge.Bytes()); beside > ceiling.bytes/16 {
		t.Errorf("past the ceiling, others have been given %d MiB", beside>>20)
	}
}
