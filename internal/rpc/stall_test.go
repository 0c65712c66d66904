package rpc

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// pipeCaller serves a connection in memory, and returns the caller's end of it.
func pipeCaller(t *testing.T, s *Server) net.Conn {
	near, far := net.Pipe()
	var serving sync.WaitGroup
	serving.Go(func() { s.serveCalls(t.Context(), newConn(far)) })
	t.Cleanup(func() { near.Close(); serving.Wait() })
	return near
}

// beginCall sends the first frame of a request.
func beginCall(t *testing.T, nc net.Conn, method string, frameBytes, total int) {
	h, body := header{kind: kindCall, id: 1, method: methodID(method), total: uint32(total)}, make([]byte, frameBytes)
	h.describe([][]byte{body})
	if _, err := nc.Write(append(h.append(nil), body...)); err != nil {
		t.Fatal(err)
	}
}

func TestAPausedWriterHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 4 << 20
		s := NewServer(Config{HeldBytes: limit}, slog.New(slog.DiscardHandler))
		s.Handle("put", func(context.Context, []byte) ([]byte, error) { return nil, nil })
		put := func(size int) Code {
			nc := pipeCaller(t, s)
			beginCall(t, nc, "put", size, size)
			h, err := newFrameReader(nc).header(MaxMessageBytes)
			if err != nil {
				t.Fatal(err)
			}
			return h.code
		}
		beginCall(t, pipeCaller(t, s), "put", 100, 2*limit)
		synctest.Wait() // the server has read the frame, but may not have counted it yet
		if small, large := put(100<<10), put(limit); small != 0 || large != CodeBusy {
			t.Errorf("during the upload, a small request got code %d and a large one %d", small, large)
		}
		time.Sleep(15 * time.Second)
		if code := put(limit); code != 0 {
			t.Errorf("long after the upload stopped, a large request got code %d", code)
		}
	})
}

func TestASlowWriterIsNotCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewServer(Config{}, slog.New(slog.DiscardHandler))
		s.Handle("put", func(context.Context, []byte) ([]byte, error) { return nil, nil })
		const frames = 10
		nc, body := pipeCaller(t, s), make([]byte, chunkBytes)
		beginCall(t, nc, "put", chunkBytes, frames*chunkBytes)
		for range frames - 1 {
			time.Sleep(5 * time.Second)
			h := header{kind: kindMore, id: 1}
			h.describe([][]byte{body})
			if _, err := nc.Write(append(h.append(nil), body...)); err != nil {
				t.Fatal(err)
			}
		}
		if h, err := newFrameReader(nc).header(MaxMessageBytes); err != nil || h.code != 0 {
			t.Fatalf("code %d, %v", h.code, err)
		}
		time.Sleep(time.Minute)
		beginCall(t, nc, "put", 1, 1) // an idle connection stays open
	})
}

func TestAPausedReaderGivesItsRepliesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewServer(Config{}, slog.New(slog.DiscardHandler))
		var released atomic.Bool
		s.HandleBorrowing("get", func(context.Context, []byte) (Reply, error) {
			return Reply{Parts: [][]byte{make([]byte, 1<<20)}, Sent: func() { released.Store(true) }}, nil
		})
		beginCall(t, pipeCaller(t, s), "get", 1, 1)
		time.Sleep(15 * time.Second)
		if !released.Load() {
			t.Error("the reply still holds its memory")
		}
	})
}
