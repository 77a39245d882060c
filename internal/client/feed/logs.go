package feed

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// logs is how far the stores' logs must go to hold all that a feed has given, since before it last resumed too (F5).
type logs struct {
	mu   sync.Mutex
	runs map[run]*wire.Reached
	// silent are the stores that the last check went without. The next does not wait for them again.
	silent []wire.StoreID
	// voting are those that an export has named since then. They are not gone, whatever the list of nodes says.
	voting map[wire.StoreID]bool
}

type run struct {
	store       wire.StoreID
	incarnation uint64
}

// note takes what an export named or, unless voting, a receipt.
func (l *logs) note(reached []*wire.Reached, voting bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.runs == nil {
		l.runs, l.voting = map[run]*wire.Reached{}, map[wire.StoreID]bool{}
	}
	for _, r := range reached {
		of := run{r.Store, r.Incarnation}
		old := l.runs[of]
		l.voting[r.Store] = l.voting[r.Store] || voting
		l.runs[of] = &wire.Reached{Store: r.Store, Incarnation: r.Incarnation, Position: max(r.Position, old.GetPosition()), Sole: r.Sole || old.GetSole()}
	}
}

// list is in the order of nodes, and then of their lives and runs.
func (l *logs) list() []*wire.Reached {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.SortedFunc(maps.Values(l.runs), func(a, b *wire.Reached) int {
		return cmp.Or(cmp.Compare(wire.NodeOf(a.Store), wire.NodeOf(b.Store)), cmp.Compare(wire.LifeOf(a.Store), wire.LifeOf(b.Store)),
			cmp.Compare(a.Incarnation, b.Incarnation))
	})
}

func (l *logs) namesOthersThan(members []wire.StoreID) bool {
	return slices.ContainsFunc(l.list(), func(r *wire.Reached) bool { return !slices.Contains(members, r.Store) })
}

// passed keeps only each node's last run, whose log holds the others', and nothing that is known to be lost or gone without harm.
func (l *logs) passed(v verdict) {
	list := l.list()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.silent = v.silent
	for i, r := range list {
		left := slices.Contains(v.gone, r.Store) && !l.voting[r.Store]
		if left || slices.Contains(v.lacking, r.Store) || i+1 < len(list) && wire.NodeOf(list[i+1].Store) == wire.NodeOf(r.Store) {
			delete(l.runs, run{r.Store, r.Incarnation})
		}
	}
	clear(l.voting)
}

// A verdict lists the stores that do not confirm their logs.
type verdict struct {
	lacking, gone, silent []wire.StoreID
	// sole says that one which is lacking was some range's only voter.
	sole bool
}

func (v *verdict) noteLacking(store wire.StoreID, sole bool) {
	same := func(id wire.StoreID) bool { return id == store }
	v.gone, v.silent = slices.DeleteFunc(v.gone, same), slices.DeleteFunc(v.silent, same)
	v.lacking, v.sole = append(slices.DeleteFunc(v.lacking, same), store), v.sole || sole
}

// lost reports whether a version may be on no disk. It was on two unless its range had one voter, and a range
// that goes on without it has admitted one of those. Stores that are gone prove nothing by that alone: their ranges were copied first.
func (v verdict) lost() bool { return v.sole || len(v.lacking) > 0 && len(v.lacking)+len(v.gone) > 1 }

// String names the disks that make a loss.
func (v verdict) String() string {
	text := fmt.Sprintf("the disks of the nodes %v have been put back", nodesOf(v.lacking))
	if len(v.gone) > 0 {
		text += fmt.Sprintf(", those of the nodes %v are gone", nodesOf(v.gone))
	}
	return text
}

// checkLogs fails if stores that ranges have admitted have lost what the feed has given.
func (f *reader) checkLogs(ctx context.Context) error {
	for try := 1; ; try++ {
		v := f.askLogs(ctx, try)
		if err := f.askLineages(ctx, &v); err != nil {
			return err
		}
		if v.lost() {
			return api.Errorf(api.Code_NOT_COVERED, "%v, and writes that the feed gave up to %s may be lost: build the consumer again from a scan",
				v, hlc.Format(f.Until))
		}
		doubt := len(v.lacking) > 0 && len(v.silent) > 0
		awaited := slices.ContainsFunc(v.silent, func(id wire.StoreID) bool { return !slices.Contains(f.logs.silent, id) }) &&
			(len(v.silent) > 1 || slices.ContainsFunc(f.logs.list(), func(r *wire.Reached) bool { return r.Sole && r.Store == v.silent[0] }))
		switch {
		case !doubt && (!awaited || try >= outageTries):
			f.logs.passed(v)
			return nil
		case try >= outageTries && !f.Follow:
			return api.Errorf(api.Code_UNAVAILABLE, "the disks of the nodes %v have been put back. Only the nodes %v can tell whether that lost "+
				"writes which the feed gave, and they do not answer: start or replace them", nodesOf(v.lacking), nodesOf(v.silent))
		case !f.awaitStores(ctx, try):
			return api.AsError(ctx.Err())
		}
	}
}

func (f *reader) askLogs(ctx context.Context, try int) (v verdict) {
	of := map[wire.StoreID][]*wire.Reached{}
	for _, r := range f.logs.list() {
		of[r.Store] = append(of[r.Store], r)
	}
	members := f.router.Stores()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for id, reached := range of {
		if !slices.Contains(members, id) {
			mu.Lock()
			v.gone = append(v.gone, id)
			mu.Unlock()
			continue
		}
		asking.Go(func() {
			resp := f.askOnce(ctx, id, &wire.IdleRequest{Reached: reached}, try)
			mu.Lock()
			defer mu.Unlock()
			if resp == nil || resp.Lacks && resp.Unadmitted {
				v.silent = append(v.silent, id)
			} else if resp.Lacks {
				v.noteLacking(id, slices.ContainsFunc(reached, (*wire.Reached).GetSole))
			}
		})
	}
	asking.Wait()
	return v
}

func nodesOf(stores []wire.StoreID) (nodes []uint32) {
	for _, id := range stores {
		nodes = append(nodes, wire.NodeOf(id))
	}
	slices.Sort(nodes)
	return nodes
}
