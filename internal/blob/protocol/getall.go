package protocol

import (
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
)

// MaxGetAllBytes bounds the objects of one GetAll together.
const MaxGetAllBytes = 2<<20 - 64<<10

// GetAll asks for whole objects.
type GetAll []blob.Sized

// Encode returns the message's bytes.
func (m GetAll) Encode() []byte {
	b := wire.AppendUvarint(make([]byte, 0, 64*len(m)), len(m))
	for _, o := range m {
		b = wire.AppendUvarint(wire.AppendString(b, o.Name), o.Size)
	}
	return b
}

// DecodeGetAll is the inverse of Encode. It also returns the sum of the sizes.
func DecodeGetAll(b []byte) (m GetAll, bytes int64, err error) {
	r := wire.NewReader(b)
	m = make(GetAll, readCount(r))
	for i := range m {
		m[i] = blob.Sized{Name: r.Text(), Size: r.Uvarint32()}
		bytes += int64(m[i].Size)
	}
	if bytes > MaxGetAllBytes {
		r.Fail()
	}
	return m, bytes, r.Done()
}

// GetAllReply has each object, or the zero Span if the node has no good copy of that size. That proves nothing.
type GetAllReply []checksum.Span

// Encode leaves the data where it is.
func (m GetAllReply) Encode() [][]byte {
	head, parts := []byte{}, make([][]byte, 1, 1+len(m))
	for _, object := range m {
		head, parts = wire.AppendBytes(head, object.Table), append(parts, object.Data)
	}
	parts[0] = head
	return parts
}

// DecodeGetAllReply leaves out the objects that are not what their writers sealed.
func DecodeGetAllReply(b []byte, asked GetAll) (GetAllReply, error) {
	r, m := wire.NewReader(b), make(GetAllReply, len(asked))
	for i := range m {
		m[i].Table = r.Bytes()
	}
	for i, o := range asked {
		if len(m[i].Table) > 0 {
			m[i].Data = r.Raw(int(o.Size))
		}
		if !m[i].Intact(o.Name) {
			m[i] = checksum.Span{}
		}
	}
	return m, r.Done()
}
