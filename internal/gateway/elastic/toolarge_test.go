package elastic

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// ingestFunc is a node whose Ingest is replaced.
type ingestFunc struct {
	*ledger
	ingest func(context.Context, ingest.Tenant, ingest.Request) (ingest.Receipt, error)
}

func (n ingestFunc) Ingest(ctx context.Context, t ingest.Tenant, r ingest.Request) (ingest.Receipt, error) {
	return n.ingest(ctx, t, r)
}

// SS4. A try is held up on a node that has the memory for it, and its repeat reaches one that has not.
// The shipper then splits the request, so whatever the first try still saved would count twice.
func TestARequestThatIsTooLargeVoidsTheTryThatIsUnderWay(t *testing.T) {
	large := strings.Repeat(fmt.Sprintf(`{"index":{"_index":"large"}}`+"\n"+`{"id":1,"text":%q}`+"\n", strings.Repeat("x", largeBytes/2)), 2)
	for _, body := range []string{wideItems("d", 0, 5), large + wideItems("d", 2, 5)} {
		simtime.Test(t, func(t *testing.T) {
			f, release, slow := newFleet(t), make(chan struct{}), make(chan error)
			ample, small := f.add(quota.Limits{}), f.add(quota.Limits{})
			go func() {
				_, err := f.try(ample, ingestFunc{ample, func(ctx context.Context, t ingest.Tenant, r ingest.Request) (ingest.Receipt, error) {
					<-release
					return ample.Ingest(ctx, t, r)
				}}, body)
				slow <- err
			}()
			time.Sleep(3 * time.Second)
			_, refusal := f.try(small, ingestFunc{small, func(context.Context, ingest.Tenant, ingest.Request) (ingest.Receipt, error) {
				return ingest.Receipt{}, apierr.New(apierr.TooLarge, "no memory")
			}}, body)
			close(release)
			if err := <-slow; !apierr.Is(refusal, apierr.TooLarge) || !apierr.Is(err, apierr.Unavailable) || len(f.saved()) > 0 {
				t.Errorf("the repeat got %v, the first try then %v, and %d items are saved", refusal, err, len(f.saved()))
			}
			time.Sleep(3 * time.Second)
			if _, err := f.try(ample, ample, body); err != nil {
				t.Errorf("a later try got %v", err)
			}
		})
	}
}

// wantHalvesToCountOnce sends a request to a node that can hold it, and to one that has only so many bytes
// for it. The first try is saved before the repeat comes, or is held up until that has been answered.
func wantHalvesToCountOnce(t *testing.T, requestBytes int64, encoding string) {
	tryOnBothNodes(t, requestBytes, encoding, true)
}

// tryOnBothNodes is wantHalvesToCountOnce, but a node that can't skim the request must leave the first try alone, and say 503.
func tryOnBothNodes(t *testing.T, requestBytes int64, encoding string, canSkim bool) {
	body := strings.Repeat(`{"index":{"_index":"d"}}`+"\n"+`{"id":1}`+"\n", 15_000) +
		"\n" + `{"delete":{}}` + "\r\n" + `{"index":{"_index":"d"}}` + "\n" + `{"id":1,"text":"` + strings.Repeat("x", 3*maxActionBytes) + `"}` + "\n" +
		`{"create":{"_index":"e"}}` + "\n" + `{"id":2}`
	for _, held := range []bool{false, true} {
		simtime.Test(t, func(t *testing.T) {
			f, release, first := newFleet(t), make(chan struct{}), make(chan error, 1)
			ample, small := f.add(quota.Limits{}), f.add(quota.Limits{})
			go func() {
				_, err := f.try(ample, ingestFunc{ample, func(ctx context.Context, t ingest.Tenant, r ingest.Request) (ingest.Receipt, error) {
					if held {
						<-release
					}
					return ample.Ingest(ctx, t, r)
				}}, body)
				first <- err
			}()
			time.Sleep(3 * time.Second)
			r := httptest.NewRequest("POST", "/_bulk", bytes.NewReader(encoded(body, encoding))).WithContext(clocktest.Arrive(t.Context(), ""))
			r.Header.Set("Content-Encoding", strings.TrimPrefix(encoding, "reference "))
			_, answer := Bulk(intake.New(small, 64<<20, memory.NewCeiling(requestBytes), nil), r, ingest.Tenant{ID: 1}, quota.Limits{})
			close(release)
			err, saved := <-first, len(f.saved())
			if voids := held && canSkim; voids && (!apierr.Is(answer, apierr.TooLarge) || saved > 0) || !voids && (!apierr.Is(answer, apierr.Unavailable) || saved != 2) {
				t.Errorf("%d bytes, %s, held: %v. The repeat got %v, the first try %v, and %d ids are saved", requestBytes, encoding, held, answer, err, saved)
			}
		})
	}
}

func encoded(body, encoding string) []byte {
	var out bytes.Buffer
	var w io.WriteCloser
	switch encoding {
	case "snappy":
		return snappy.Encode(nil, []byte(body))
	case "reference snappy": // which encodes each 64 KiB on its own
		block := binary.AppendUvarint(nil, uint64(len(body)))
		for part := range slices.Chunk([]byte(body), 64<<10) {
			elements := snappy.Encode(nil, part)
			_, header := binary.Uvarint(elements)
			block = append(block, elements[header:]...)
		}
		return block
	case "zstd":
		w, _ = zstd.NewWriter(&out, zstd.WithEncoderConcurrency(1)) // the option is valid
	case "x-snappy-framed":
		w = snappy.NewBufferedWriter(&out)
	case "gzip":
		w = gzip.NewWriter(&out)
	default:
		return []byte(body)
	}
	_, _ = io.WriteString(w, body) // a buffer takes all
	_ = w.Close()
	return out.Bytes()
}

// TD1. The node has no room for the items, or else not even for the body.
func TestANodeThatCannotHoldARequestLooksForOtherTries(t *testing.T) {
	for _, requestBytes := range []int64{3 << 20, 400 << 10} {
		for _, encoding := range []string{"identity", "gzip", "x-snappy-framed"} {
			wantHalvesToCountOnce(t, requestBytes, encoding)
		}
	}
	wantHalvesToCountOnce(t, 3<<20, "snappy")
}

func TestANodeThatCannotHoldABlockOfSnappyLooksForOtherTries(t *testing.T) {
	wantHalvesToCountOnce(t, 400<<10, "reference snappy")
	wantHalvesToCountOnce(t, 400<<10, "snappy")
}

// TD1. There is no room for what a block of snappy refers back to, or for the decompressor.
func TestANodeThatCannotSkimARequestDoesNotCallItTooLarge(t *testing.T) {
	tryOnBothNodes(t, 226<<10, "snappy", false)
	tryOnBothNodes(t, 400<<10, "zstd", false)
	tryOnBothNodes(t, 100<<10, "gzip", false)
	tryOnBothNodes(t, 100<<10, "reference snappy", false)
}

// SS5. A large batch is saved, and the log's reply is lost. Meanwhile other requests take the memory that it had been lent.
func TestAnUnknownOutcomeIsNotToldAsALackOfMemory(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const requestBytes = 32 << 20
		f, ceiling, tenant := newFleet(t), memory.NewCeiling(requestBytes), ingest.Tenant{ID: 1}
		l := &ledger{Node: ingest.New(ingest.Config{Log: f.logs, Blobs: f.blobs, Shards: 4, Clock: clocktest.Run(t, 0)}, slog.New(slog.DiscardHandler), nil)}
		var in *intake.Intake
		in = intake.New(ingestFunc{l, func(context.Context, ingest.Tenant, ingest.Request) (ingest.Receipt, error) {
			for other := range requestBytes >> 16 {
				r := in.Reserve(ingest.Tenant{ID: tenant.ID + 1 + shard.TenantID(other)})
				t.Cleanup(r.Release)
				if r.Grow(64<<10) != nil && other > 0 {
					break
				}
			}
			return ingest.Receipt{}, apierr.New(apierr.Unavailable, "the outcome is unknown")
		}}, requestBytes/2, ceiling, nil)
		body := strings.Repeat(`{"index":{"_index":"d"}}`+"\n"+`{"text":"`+strings.Repeat("x", 64)+`"}`+"\n", 20_000)
		if _, err := Bulk(in, httptest.NewRequest("POST", "/_bulk", strings.NewReader(body)), tenant, quota.Limits{}); !apierr.Is(err, apierr.Unavailable) {
			t.Errorf("it got %v", err)
		}
	})
}

// SV3. An earlier try has saved one index, and failed to save another. The third is too large for the repeat's node.
func TestARepeatThatIsPartlyTooLargeSavesTheRest(t *testing.T) {
	large := strings.Repeat(fmt.Sprintf(`{"index":{"_index":"large"}}`+"\n"+`{"id":1,"text":%q}`+"\n", strings.Repeat("x", largeBytes/2)), 2)
	body := large + `{"index":{"_index":"saved"}}` + "\n" + `{"id":2}` + "\n" + `{"index":{"_index":"rest"}}` + "\n" + `{"id":3}` + "\n"
	simtime.Test(t, func(t *testing.T) {
		f := newFleet(t)
		node := f.add(quota.Limits{})
		try := func(failures map[string]apierr.Code) error {
			time.Sleep(5 * time.Second)
			_, err := f.try(node, ingestFunc{node, func(ctx context.Context, t ingest.Tenant, r ingest.Request) (ingest.Receipt, error) {
				if code, fails := failures[r.Dataset]; fails {
					return ingest.Receipt{}, apierr.New(code, "no")
				}
				return node.Ingest(ctx, t, r)
			}}, body)
			return err
		}
		if err := try(map[string]apierr.Code{"large": apierr.QuotaExceeded, "rest": apierr.Unavailable}); err == nil || len(f.saved()) != 1 {
			t.Fatalf("the first try got %v, and saved %d items", err, len(f.saved()))
		}
		if err := try(map[string]apierr.Code{"large": apierr.TooLarge}); err != nil || len(f.saved()) != 2 {
			t.Errorf("the repeat got %v, and %d items are saved", err, len(f.saved()))
		}
	})
}
