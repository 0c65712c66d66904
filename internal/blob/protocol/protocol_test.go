package protocol

import (
	"bytes"
	"errors"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
)

func TestReaderTrustsOnlyTheWritersChecksums(t *testing.T) {
	const chunk = checksum.ChunkBytes
	whole := checksum.Seal("a", make([]byte, 3*chunk))
	second := checksum.Span{Start: chunk, Table: whole.Table[4:8], Data: whole.Data[chunk : 2*chunk]}
	check := func(name string, span checksum.Span) error {
		reply := GetReply{Outcome: Found, Size: 3 * chunk, Span: span}
		_, err := DecodeGetReply(bytes.Join(reply.Encode(), nil), Get{Name: name, Offset: chunk + 5, Length: 10})
		return err
	}
	if err := check("a", second); err != nil {
		t.Fatal(err)
	}
	flipped, misplaced := second, second
	flipped.Data = append([]byte{1}, second.Data[1:]...)
	misplaced.Table = whole.Table[:4]
	for what, err := range map[string]error{
		"another object": check("b", second),
		"a flipped bit":  check("a", flipped),
		"another chunk":  check("a", misplaced),
		"another range":  check("a", whole),
		"nothing":        check("a", checksum.Span{Start: chunk}),
	} {
		if !errors.Is(err, blob.ErrDamaged) {
			t.Errorf("%s: %v", what, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	entries := []Entry{{Name: "a", Size: 3, Sum: 4}}
	f.Add(bytes.Join(GetReply{Outcome: Found, Size: 3, Span: checksum.Seal("a", []byte("abc"))}.Encode(), nil))
	f.Add(Offer{From: "x", Entries: entries}.Encode())
	f.Add(CompareReply{Groups: []GroupDigest{{1, 2, 3}}}.Encode())
	f.Add(ListReply{Names: Names{"a"}}.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, err := DecodeGetReply(b, Get{Name: "a", Offset: 1, Length: 2}); err == nil && m.Outcome == Found {
			m.Span.Trim(1, 3)
		}
		if m, err := DecodePuts(b); err == nil && len(m) > 0 {
			m[0].Object.Intact(m[0].Name)
		}
		DecodeResults(b, 2)
		DecodeGet(b)
		DecodeList(b)
		DecodeListReply(b)
		DecodeDelete(b)
		DecodeMembers(b)
		DecodeRetract(b)
		DecodeCompare(b)
		DecodeCompareReply(b)
		DecodeInventory(b)
		DecodeInventoryReply(b)
		DecodeOffer(b)
	})
}
