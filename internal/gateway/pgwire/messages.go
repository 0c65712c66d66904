package pgwire

import (
	"bufio"
	"context"
	"encoding/binary"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	// A message up to freeMessageBytes costs less than its session. A tenant's longer
	// ones may come to maxReceivedBytes at once, and the others wait up to capacityTimeout.
	freeMessageBytes = 16 << 10
	maxReceivedBytes = maxMessageBytes + 1<<20
	capacityTimeout  = time.Minute
	capacityPoll     = 10 * time.Millisecond

	headerBytes = 5 // a message's type and length
)

// messageReader lets a session charge for a message before the protocol's decoder
// allocates whatever length it announces. It never reads past the message's end.
type messageReader struct {
	from *bufio.Reader
	// left is what remains of the current message. During the login it is zero, and
	// the decoder gets a byte at a time, so that it can't read ahead.
	left int
}

func (r *messageReader) Read(p []byte) (int, error) {
	n, err := r.from.Read(p[:min(len(p), max(r.left, 1))])
	r.left = max(r.left-n, 0)
	return n, err
}

// awaitMessage waits for the next message to begin, and for the tenant to have room for it.
// The caller must call done once it has handled the message, or the error.
func (s *session) awaitMessage(ctx context.Context) (done func(), err error) {
	header, err := s.reader.from.Peek(headerBytes)
	if err != nil {
		return func() {}, err
	}
	length := int(binary.BigEndian.Uint32(header[1:]))
	s.reader.left = 1 + max(length, 4)
	if length <= freeMessageBytes || length > maxMessageBytes { // the decoder refuses the latter unread
		return func() {}, nil
	}
	for began := time.Now(); !s.receiving(length); time.Sleep(capacityPoll) {
		if time.Since(began) > capacityTimeout || ctx.Err() != nil {
			return func() {}, errorf(limitExceeded, "the tenant's other long statements leave no room for this one")
		}
	}
	_ = s.conn.SetReadDeadline(time.Now().Add(writeTimeout)) // it holds the room meanwhile
	return func() {
		s.dropDecoder()
		s.receiving(-length)
	}, nil
}

// dropDecoder follows a long message. The decoder keeps its buffer, and the last message of
// each type, for as long as the session is idle. It has read nothing beyond the message.
func (s *session) dropDecoder() {
	_ = s.flush() // kept in writeErr
	s.wire = pgproto3.NewBackend(s.reader, s.conn)
	s.wire.SetMaxBodyLen(maxMessageBytes)
}

// receiving counts bytes of messages in progress, if the tenant has room for them.
func (s *session) receiving(bytes int) bool {
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	u := s.server.tenants[s.tenant.ID]
	u.received += bytes
	if u.received > maxReceivedBytes {
		return false
	}
	s.server.tenants[s.tenant.ID] = u
	return true
}
