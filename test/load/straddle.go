package load

import (
	"context"

	"github.com/tallowmere/waybill"
)

// A straddle is a read and a later write of one key, between which its range changes hands. Nothing else
// writes that range, so only the read can keep the write's timestamp up. If a step fails, the rest is
// still a fair part of the record.
type straddle struct {
	*client
	// left is where the quiet keys start, and key is one of them.
	left, key []byte
}

// newStraddle gives the quiet keys a range, with replicas on the nodes and the lease on the last of them.
func (l *Load) newStraddle(ctx context.Context, nodes ...int) straddle {
	s := straddle{l.client(0), []byte(l.keys.quiet()), []byte(l.keys.quiet() + "key")}
	_ = s.db.Split(ctx, s.left, []byte(prefix(l.keys.quiet()).To))
	for _, node := range nodes {
		_ = s.db.TransferLease(ctx, s.key, node)
	}
	return s
}

func (s straddle) read(ctx context.Context) {
	s.transact("straddle-read", func(fn func(*waybill.Tx) error) (waybill.Timestamp, error) { return s.db.View(ctx, fn) },
		func(r run) error {
			_, err := r.get(string(s.key), false)
			return err
		})
}

func (s straddle) write(ctx context.Context) { s.putKey(ctx, "straddle-write", string(s.key)) }

// Straddle reads a key at one node and writes it at another, which gets it by a Handoff, by a Split and a
// handoff, or by a Merge. Just before the read it calls ready.
func (l *Load) Straddle(ctx context.Context, from, to int, by Step, ready func()) {
	ctx, cancel := context.WithTimeout(ctx, l.Timeout/5)
	defer cancel()
	s := l.newStraddle(ctx, to, from)
	if by == Merge {
		_ = s.db.Split(ctx, s.key)
		_ = s.db.TransferLease(ctx, s.left, to)
	}
	ready()
	s.read(ctx)
	switch by {
	case Merge:
		_ = s.db.Merge(ctx, s.left)
	case Split:
		_ = s.db.Split(ctx, s.key)
		defer func() { _ = s.db.Merge(ctx, s.left) }()
		fallthrough
	default:
		_ = s.db.TransferLease(ctx, s.key, to)
	}
	s.write(ctx)
}

// StraddleLoss calls ready, reads a key at a node, calls lose, and writes the key.
func (l *Load) StraddleLoss(ctx context.Context, node int, ready, lose func()) {
	ctx, cancel := context.WithTimeout(ctx, l.Timeout*4/5)
	defer cancel()
	s := l.newStraddle(ctx, node)
	ready()
	s.read(ctx)
	lose()
	s.write(ctx)
}
