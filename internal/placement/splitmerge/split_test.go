package splitmerge

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/btree"

	"github.com/tallowmere/waybill/api/wire"
)

// fleet is a key space whose ranges obey at once.
type fleet struct {
	stores int

	mu     sync.Mutex
	ranges btree.Map[string, *wire.Route] // by start
	sent   map[wire.StoreID]int           // new replicas, by the holder that filled them
}

func (f *fleet) Open() int { return f.stores }

func (*fleet) Zone(store wire.StoreID) string { return fmt.Sprint(uint64(store) % 3) }

func (*fleet) Wanted(*wire.Descriptor) int { return 3 }

func (*fleet) Widen(dealt []wire.StoreID, _ *wire.Descriptor) []wire.StoreID { return dealt }

func (f *fleet) Deal(n int, _ uint64) (homes [][]wire.StoreID) {
	for i := range n {
		homes = append(homes, []wire.StoreID{wire.StoreID(1 + i%f.stores), wire.StoreID(1 + (i+1)%f.stores), wire.StoreID(1 + (i+2)%f.stores)})
	}
	return homes
}

func (f *fleet) find(key []byte) (found *wire.Route) {
	f.ranges.Descend(string(key), func(_ string, r *wire.Route) bool {
		found = r
		return false
	})
	return found
}

func (f *fleet) Cut(_ context.Context, key []byte, _ bool) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	left := f.find(key)
	right := left.CloneVT()
	left.Range.End, right.Range.Start = key, key
	f.ranges.Set(string(key), right)
	return nil
}

func (f *fleet) Do(_ context.Context, req *wire.Request) (*wire.Response, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	r := f.find(req.Key)
	if req.TransferLease != nil {
		r.Holder = req.TransferLease.Store
	}
	if change := req.ChangeReplicas; change != nil {
		r.Range.Replicas = slices.DeleteFunc(r.Range.Replicas, func(r *wire.Replica) bool { return r.Store == change.Remove || r.Store == change.Add })
		if change.Add != 0 {
			r.Range.Replicas = append(r.Range.Replicas, &wire.Replica{Store: change.Add, Role: wire.Replica_VOTER})
			f.sent[r.Holder]++
		}
	}
	return &wire.Response{Routes: []*wire.Route{r.CloneVT()}}, nil
}

func TestALargeSplitIsDealtEvenlyAndNotAllFromOneStore(t *testing.T) {
	const stores, each = 300, 40
	f := &fleet{stores: stores, sent: map[wire.StoreID]int{}}
	first := &wire.Route{Holder: 1, Range: &wire.Descriptor{End: []byte("z")}}
	for _, store := range f.Deal(1, 0)[0] {
		first.Range.Replicas = append(first.Range.Replicas, &wire.Replica{Store: store, Role: wire.Replica_VOTER})
	}
	f.ranges.Set("", first)
	var sorted [][]byte
	for i := range stores * each {
		sorted = append(sorted, fmt.Appendf(nil, "%05d", i))
	}
	require.NoError(t, Split(t.Context(), f, f, sorted, true))

	leases := map[wire.StoreID]int{}
	for _, key := range sorted {
		require.Equal(t, key, f.find(key).Range.Start)
		leases[f.find(key).Holder]++
	}
	for store := wire.StoreID(1); store <= stores; store++ {
		require.Equal(t, each, leases[store])
		require.Less(t, f.sent[store], mostSeeds/10)
	}
}
