package admission

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// Work may learn only after it has been admitted that it needs more: a commit for its rows' index entries, or a large request
// for a page. It must not join the budget's queues, where it could stand behind work that waits for what it holds.
// So an extension waits only for other extensions, and work that has one waits for no budget and no further extension (A5).

// Extensions may have the budget's rows, and this part of its bytes.
const extendedBytesShare = 4

type extensions struct {
	limit       Cost
	bytes, rows *semaphore.Weighted
}

func newExtensions(budget Cost) extensions {
	limit := Cost{Bytes: max(budget.Bytes/extendedBytesShare, 1), Rows: budget.Rows}
	return extensions{limit, semaphore.NewWeighted(limit.Bytes), semaphore.NewWeighted(limit.Rows)}
}

// Extension is what work has beyond what it was admitted with. The zero value is none.
type Extension struct {
	of     *Controller
	cost   Cost
	turns  *semaphore.Weighted
	weight int64
}

// extension takes either bytes or rows, since work that waited for one would hold the other. The largest goes alone.
func (c *Controller) extension(cost Cost) Extension {
	x := &c.extensions
	switch {
	case cost.Calls != 0 || cost.Bytes != 0 && cost.Rows != 0:
		panic("an extension is of bytes or of rows")
	case cost.Rows != 0:
		return Extension{c, cost, x.rows, min(cost.Rows, x.limit.Rows)}
	default:
		return Extension{c, cost, x.bytes, min(cost.Bytes, x.limit.Bytes)}
	}
}

// Extend waits until admitted work may hold more, or returns ctx's error. It is charged as finishing work, so new work makes up for it.
func (c *Controller) Extend(ctx context.Context, cost Cost) (Extension, error) {
	e := c.extension(cost)
	if err := e.turns.Acquire(ctx, e.weight); err != nil {
		return Extension{}, err
	}
	c.Charge(Finishing, cost)
	return e, nil
}

// Release gives the extension back. It must be called once.
func (e Extension) Release() {
	if e.of != nil {
		e.turns.Release(e.weight)
		e.of.Release(Finishing, e.cost)
	}
}
