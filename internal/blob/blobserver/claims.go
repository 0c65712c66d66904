package blobserver

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

const claimsFile = "CLAIMS"

// claims are the latest that this node was given: see package fence. They are in its folder, which two clusters may use in turn.
type claims struct {
	dir    disk.Dir
	saving gate
	// latest is read without waiting for the disk.
	latest atomic.Pointer[blob.Claims]
}

func loadClaims(dir disk.Dir) *claims {
	c := &claims{dir: dir, saving: newGate(1)}
	c.latest.Store(new(blob.ParseClaims(strings.Fields(readNote(dir, claimsFile)))))
	return c
}

func (c *claims) add(ctx context.Context, added blob.Claims) error {
	leave, err := c.saving.enter(ctx, 1)
	if err != nil {
		return err
	}
	defer leave()
	latest := c.latest.Load().Merge(added, blob.KeptClaims)
	c.latest.Store(&latest)
	return writeNote(c.dir, claimsFile, strings.Join(latest.Strings(), " "))
}

func (s *Server) handleClaims(ctx context.Context, req []byte) (rpc.Reply, error) {
	added, err := protocol.DecodeClaims(req)
	if err == nil && len(added) > 0 {
		err = s.claims.add(ctx, added)
	}
	return replyOf(protocol.EncodeClaims(*s.claims.latest.Load())), err
}

// ForgetClaims is for a stopped node's folder that is a copy, and that no other cluster uses.
func ForgetClaims(dir disk.Dir) error {
	if err := dir.Remove(claimsFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return dir.Sync()
}
