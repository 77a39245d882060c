package holder

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// A part's coordinator may die or give up at any moment. So the holder itself asks the anchors of the parts that stay, and
// writes those that it knows to have committed (X2).

var partAbandoned = probe.New("part_abandoned")

// How long a part may be in others' way before its holder has the anchor decide it. A transaction that
// keeps being cut short gets more time at each attempt, unless its coordinator has lost the anchor. One that holds
// nobody up gets mostPatience more, since its coordinator is more likely busy than dead.
const (
	leastPatience = 500 * time.Millisecond
	mostPatience  = 10 * time.Second
	// After firstInquiry, the holder already asks whether the coordinator of a part that is in the way has lost the anchor.
	firstInquiry = 30 * time.Millisecond
)

func patienceWith(attempt *wire.Attempt) time.Duration {
	struggled := max(attempt.Born, attempt.Priority) - attempt.Priority
	return leastPatience + time.Duration(min(struggled, uint64(mostPatience)))
}

// outOfReach reports whether a part is still there long after its anchor would have barred it. That range may never be
// back, so nobody waits for the part while keeping other keys (X12).
func outOfReach(in *txn.Intent, mono time.Duration) bool {
	return in.Part != nil && !in.Resolving && mono >= in.Came+patienceWith(in.Part.Attempt)+txn.StuckTime
}

// finishParts returns the work that the range's parts need.
func (h *committer) finishParts(mono time.Duration) (tasks []Task) {
	for _, part := range h.dropped {
		tasks = append(tasks, dropPieces(part))
	}
	h.dropped = nil
	overdue := func(in *txn.Intent) bool { return in.Durable && !in.Resolving && in.Commit == 0 && in.Due <= mono }
	// A request waits for one part at a time, but a lost coordinator leaves many. So one that is in the way has all asked about.
	jammed := h.txns.Intents.Find(func(in *txn.Intent) bool { return overdue(in) && in.Awaited() }) != nil
	h.txns.Intents.Find(func(in *txn.Intent) bool {
		if in.Commit != 0 && !in.PiecesAsked && len(in.Part.Pieces) > 0 {
			tasks = append(tasks, h.resolvePieces(in))
		}
		if in.Commit != 0 && !in.Resolving && !in.Writing {
			tasks = append(tasks, h.writeInTurn(in))
		}
		if overdue(in) && !in.Asking && (jammed || in.Due+mostPatience <= mono) {
			spared := mono+leastPatience/2 < in.Came+patienceWith(in.Part.Attempt) || !in.Awaited() && !outOfReach(in, mono)
			in.Due = mono + leastPatience
			tasks = append(tasks, h.askAnchor(in, spared))
		}
		return false
	})
	if in := h.nextToInquire(mono); in != nil {
		in.Inquired = mono
		tasks = append(tasks, h.askAnchor(in, true))
	}
	return tasks
}

// nextToInquire returns the oldest part in the way that is not yet due. It has one asked about at a time, and each
// ever more rarely, since in a busy range the coordinators are only slow.
func (h *core) nextToInquire(mono time.Duration) (oldest *txn.Intent) {
	asking := h.txns.Intents.Find(func(in *txn.Intent) bool {
		waits := in.Part != nil && in.Durable && !in.Resolving && in.Commit == 0 && in.Awaited()
		if waits && (oldest == nil || in.Came < oldest.Came) {
			oldest = in
		}
		return in.Asking && in.Commit == 0 // One that has committed may wait for its turn behind the next.
	})
	if asking != nil || oldest == nil || mono >= oldest.Came+leastPatience {
		return nil
	}
	if mono < oldest.Came+max(firstInquiry, (oldest.Inquired-oldest.Came)*3/2) {
		return nil
	}
	return oldest
}

// askAnchor has a part's anchor decide its attempt, and resolves it accordingly. One that is spared is
// barred only if its coordinator is no longer the anchor's holder.
func (h *committer) askAnchor(in *txn.Intent, spared bool) Task {
	partAbandoned.Hit()
	part := in.Part
	in.Asking = true
	return func(ctx context.Context, ask Ask) {
		defer h.lower(&in.Asking)
		ctx, cancel := context.WithTimeout(ctx, mostPatience/2)
		defer cancel()
		outcome, err := ask(ctx, &wire.Request{Key: part.Id.Anchor, Settle: &wire.Settle{Id: part.Id, Attempt: part.Attempt, Bar: !spared, BarOrphan: spared}})
		if err == nil || api.HasCode(err, api.Code_ABORTED) {
			_, _ = ask(ctx, &wire.Request{Key: part.Key, Resolve: &wire.Resolve{Attempt: part.Attempt.Nonce, Timestamp: outcome.GetTimestamp()}})
		}
	}
}

// writeInTurn waits for a committed part's turn with a call that is never sent back. Otherwise all the parts behind it
// would stand still whenever its caller was away. Any other obstacle is left to a later tick.
func (h *committer) writeInTurn(in *txn.Intent) Task {
	in.Writing = true
	resumed := make(ownHost, 1)
	c := &Call{
		Request: &wire.Request{Key: in.Part.Key, Resolve: &wire.Resolve{Attempt: in.Part.Attempt.Nonce, Timestamp: in.Commit}},
		Done:    func(*wire.Response) {}, Host: resumed, Patience: mostPatience,
	}
	return func(ctx context.Context, _ Ask) {
		defer h.lower(&in.Writing)
		for {
			c.Began = 0
			wait := h.endPart(c)
			h.resumeWoken()
			if !wait.Parked {
				return
			}
			select {
			case <-resumed:
			case <-ctx.Done():
				return
			}
		}
	}
}

// lower ends a flag that mu guards.
func (h *committer) lower(flag *bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	*flag = false
}

// ownHost is the Host of one call that the holder makes itself.
type ownHost chan struct{}

func (o ownHost) Resume(*Call)           { o <- struct{}{} }
func (ownHost) HandOn(*Call, error) bool { return false }
