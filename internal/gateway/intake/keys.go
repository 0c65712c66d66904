package intake

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"net/http"

	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// A request's key is a hash of its decompressed bytes, and of whatever else gives them their meaning. That is a stored
// format. Earlier builds took SHA-256, which was up to a fifth of a request's cost. So for as long as a dataset may
// have their receipts, a request is hashed both ways, and keeps the earlier key if that is known.

func keyPrefix(meaning string, r *http.Request) []byte {
	return fmt.Appendf(nil, "%s %q ", meaning, r.Header.Get("Idempotency-Key"))
}

// QuickKey names a request by the BLAKE3 of its parts.
func QuickKey(protocol Protocol, meaning string, r *http.Request, body ...[]byte) string {
	sum := idempotency.BLAKE3(body...) // by itself, since it is quickest from the start of a chunk
	return quickKeyOf(protocol, meaning, r, sum[:])
}

func quickKeyOf(protocol Protocol, meaning string, r *http.Request, bodySum []byte) string {
	return fmt.Sprintf("%s-b3-%x", protocol, idempotency.BLAKE3(append(keyPrefix(meaning, r), bodySum...)))
}

// StartQuickKey is QuickKey for a body that is written piece by piece.
func StartQuickKey(protocol Protocol, meaning string, r *http.Request) (body hash.Hash, key func() string) {
	h := idempotency.NewBLAKE3()
	return h, func() string { return quickKeyOf(protocol, meaning, r, h.Sum(nil)) }
}

// Key names a request by its SHA-256, as earlier builds did.
func Key(protocol Protocol, meaning string, r *http.Request, body []byte) string {
	h, key := StartKey(protocol, meaning, r)
	h.Write(body)
	return key()
}

// StartKey is Key for a body that is written piece by piece.
func StartKey(protocol Protocol, meaning string, r *http.Request) (body hash.Hash, key func() string) {
	h := sha256.New()
	h.Write(keyPrefix(meaning, r))
	return h, func() string { return fmt.Sprintf("%s-%x", protocol, h.Sum(nil)) }
}

// NeedsEarlierKeys reports whether a batch, of which only the tenant and the dataset are needed, must be given EarlierKeys.
func (in *Intake) NeedsEarlierKeys(ctx context.Context, b Batch) bool {
	has, err := in.to.HasEarlierReceipts(ctx, b.Tenant, b.Dataset)
	return has || err != nil
}

// takeEarlierKey gives a batch the first of its EarlierKeys that is known. No build
// that could make one known runs beside this one, so all tries get the same.
func (in *Intake) takeEarlierKey(ctx context.Context, b *Batch) error {
	for _, key := range b.EarlierKeys {
		first, err := in.to.Recall(ctx, b.Tenant, b.Dataset, key)
		if first.Known() {
			b.Key = key
		}
		if first.Known() || err != nil {
			return err
		}
	}
	return nil
}
