package holder

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// A split waits for the parts that have keys on both its sides, unless their anchors are out of reach. It divides those, and each
// half then locks its own keys. The anchor knows only the first, and forgets a commit once that is resolved. So the first
// half is written last (X16).

var (
	splitMetPart   = probe.New("split_waited_for_part")
	partDivided    = probe.New("split_divided_part")
	piecesResolved = probe.New("part_resolved_its_pieces")
)

// divideBytes is the size at which a command takes no more parts to divide.
const divideBytes = 256 << 10

// clearCut makes a split wait until no part has keys in both its ranges.
func (h *reshaper) clearCut(c *Call, left, right *wire.Descriptor) verdict {
	mono := h.env.Mono()
	crosses := func(in *txn.Intent) bool {
		return in.Part != nil && !in.Within(left.Span()) && !in.Within(right.Span())
	}
	if in := h.txns.Intents.Find(func(in *txn.Intent) bool {
		divisible := in.Durable && in.Commit == 0 && outOfReach(in, mono)
		return crosses(in) && !divisible
	}); in != nil {
		splitMetPart.Hit()
		h.identify(c, right.Id, &wire.Claim{Since: h.env.Clock.Now()})
		return await(h.txns.AwaitCut(&c.party, right.Start, in, mono))
	}
	cmd, size := &command.Command{Timestamp: h.highWater.Next(h.env.Clock.Now())}, 0
	h.txns.Intents.Find(func(in *txn.Intent) bool {
		if !crosses(in) {
			return false
		}
		size += in.Part.SizeVT()
		if size > divideBytes && cmd.Records != nil {
			return true
		}
		for _, half := range in.Part.Divide(right.Start, cmd.Timestamp) {
			record := command.PartRecord(half)
			record.Value = command.Encode(half)
			cmd.Records = append(cmd.Records, record)
		}
		return false
	})
	if cmd.Records == nil {
		return verdict{}
	}
	// As a change of state, it keeps the parts from being resolved until it has applied.
	cmd.State = h.state.CloneVT()
	return h.change(cmd)
}

// replaceDivided puts the halves that a command has stored in place of their parts.
func (h *committer) replaceDivided(cmd *command.Command) error {
	for _, record := range cmd.Records {
		if record.Kind != command.PartKind {
			continue
		}
		_, attempt := command.ParseRecordID(record.Id)
		if whole := h.txns.Intents.Part(record.Key, attempt); whole != nil {
			partDivided.Hit()
			h.txns.Intents.Delete(whole)
		}
		if err := h.addStoredPart(record.Value); err != nil {
			return err
		}
	}
	return nil
}

// awaitPieces holds a committed part back until the pieces that were divided from it are written.
func (h *committer) awaitPieces(in *txn.Intent) verdict {
	if len(in.Part.Pieces) == 0 || in.PiecesWritten {
		return verdict{}
	}
	if !in.PiecesAsked {
		h.wake(false)
	}
	return waitFor(soon)
}

// resolvePieces returns the task that awaitPieces waits for.
func (h *committer) resolvePieces(in *txn.Intent) Task {
	in.PiecesAsked = true
	resolve := &wire.Resolve{Attempt: in.Part.Attempt.Nonce, Timestamp: in.Commit, Divided: in.Part.Divided}
	return func(ctx context.Context, ask Ask) {
		ctx, cancel := context.WithTimeout(ctx, mostPatience/2)
		defer cancel()
		failed := slices.ContainsFunc(in.Part.Pieces, func(key []byte) bool {
			_, err := ask(ctx, &wire.Request{Key: key, Resolve: resolve})
			return err != nil
		})
		h.mu.Lock()
		defer h.mu.Unlock()
		in.PiecesAsked, in.PiecesWritten = !failed, !failed
		if !failed {
			piecesResolved.Hit()
		}
	}
}

// dropPieces passes an abort on. A piece that misses it keeps its keys until its anchor is back.
func dropPieces(part *command.Part) Task {
	return func(ctx context.Context, ask Ask) {
		for _, key := range part.Pieces {
			ctx, cancel := context.WithTimeout(ctx, mostPatience/2)
			_, _ = ask(ctx, &wire.Request{Key: key, Resolve: &wire.Resolve{Attempt: part.Attempt.Nonce}})
			cancel()
		}
	}
}
