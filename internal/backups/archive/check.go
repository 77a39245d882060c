package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/span"
)

const (
	// requestCost is how many bytes a request counts as, and a listing takes one for each server and for every listPage objects.
	requestCost = 128 << 10
	listPage    = 1000
	// listBytes is about the most of a link that one listing takes from each server.
	listBytes = 4 << 30
)

// LinkDamage is what [Check] has found in one link.
type LinkDamage struct {
	Link chain.Link
	Err  error
}

func (d *LinkDamage) Error() string { return fmt.Sprintf("%v is damaged: %v", d.Link.ID(), d.Err) }

func (d *LinkDamage) Unwrap() error { return d.Err }

// Check goes on with two passes through a sound chain's links, each for about budget bytes and once around
// at most. One lists objects, and so soon finds any that is lost or cut off. The other reads blocks, and so
// in the end finds any that has changed. The cursor stays before damage, which is a [*LinkDamage].
func Check(ctx context.Context, store blob.Store, c chain.Chain, at *wire.CheckCursor, budget int) error {
	var group panics.Group
	group.Go(func() error {
		return goAround(c, &at.ListLink, budget, func(l chain.Link, fresh bool, budget *int) (bool, error) {
			if fresh || at.ListJob != l.Job {
				at.ListJob, at.ListedWriters, at.ListedBytes = l.Job, 0, 0
			}
			return listLink(ctx, store, l, at, budget)
		})
	})
	group.Go(func() error {
		return goAround(c, &at.ReadLink, budget, func(l chain.Link, fresh bool, budget *int) (bool, error) {
			if fresh {
				at.ReadKey = nil
			}
			return readLink(ctx, store, l, at, budget)
		})
	})
	return group.Wait()
}

// goAround calls step for the links from a number on, until one is left unfinished. Only in the link of
// that very number may step go on from where it stopped.
func goAround(c chain.Chain, number *uint32, budget int, step func(l chain.Link, fresh bool, budget *int) (done bool, err error)) error {
	first := max(slices.IndexFunc(c.Links, func(l chain.Link) bool { return l.Link >= *number }), 0)
	for i := range c.Links {
		l := c.Links[(first+i)%len(c.Links)]
		fresh := i > 0 || l.Link != *number
		*number = l.Link
		if done, err := step(l, fresh, &budget); api.HasCode(err, api.Code_DAMAGED) {
			return &LinkDamage{l, err}
		} else if !done || err != nil {
			return err
		}
	}
	return nil
}

// See fails unless a listing from here shows all of a manifest's objects. Other nodes have stored them, and have only
// their own servers' word for it (B3).
func See(ctx context.Context, store blob.Store, m *chainpb.Manifest) error {
	err := listWhole(ctx, store, m)
	if api.HasCode(err, api.Code_DAMAGED) {
		return fmt.Errorf("the storage does not show what was just stored; the URL must lead every node to the same servers: %w", err)
	}
	return err
}

// listWhole compares the size of a link's objects with that in its manifest.
func listWhole(ctx context.Context, store blob.Store, m *chainpb.Manifest) error {
	writers, found := slices.Sorted(slices.Values(m.Writers)), uint64(0)
	err := listAll(ctx, store, foldersOf(slices.Values(writers)), func(object blob.Object) error {
		if madeBy(writers, object.Name) {
			found += uint64(object.Size)
		}
		return nil
	})
	return cmp.Or(err, checkSize(m, found))
}

func checkSize(m *chainpb.Manifest, found uint64) error {
	if len(m.Writers) > 0 && found < m.Bytes {
		return api.Errorf(api.Code_DAMAGED, "its objects under %s have %d bytes, and should have %d, so one is lost or cut off",
			strings.Join(foldersOf(slices.Values(m.Writers)), ", "), found, m.Bytes)
	}
	return nil
}

// listLink is listWhole in steps.
func listLink(ctx context.Context, store blob.Store, l chain.Link, at *wire.CheckCursor, budget *int) (done bool, err error) {
	writers := slices.Sorted(slices.Values(l.Writers))
	servers := serversOf(store)
	atOnce := max(uint64(len(writers))*uint64(servers)*listBytes/max(l.Bytes, 1), 1)
	for int(at.ListedWriters) < len(writers) {
		if *budget <= 0 {
			return false, nil
		}
		prefix, group := nextWriters(writers, int(at.ListedWriters), len(chain.FolderOf(writers[at.ListedWriters])), atOnce)
		objects, bytes := 0, uint64(0)
		for object, err := range store.List(ctx, prefix) {
			if err != nil {
				return false, err
			}
			objects++
			if madeBy(group, object.Name) {
				bytes += uint64(object.Size)
			}
		}
		at.ListedWriters, at.ListedBytes = at.ListedWriters+uint32(len(group)), at.ListedBytes+bytes
		*budget -= requestCost * (servers + objects/listPage)
	}
	found := at.ListedBytes
	at.ListedWriters, at.ListedBytes = 0, 0
	err = checkSize(l.Manifest, found)
	return err == nil, err
}

// nextWriters returns the shortest prefix of writers[from], of at least some length, that at most so many writers
// share, and those of them from there on. The writers are sorted.
func nextWriters(writers []string, from, shortest int, most uint64) (prefix string, group []string) {
	for n := shortest; n < len(writers[from]); n++ {
		prefix = writers[from][:n]
		first, _ := slices.BinarySearch(writers, prefix)
		end := from + sort.Search(len(writers)-from, func(i int) bool { return !strings.HasPrefix(writers[from+i], prefix) })
		if uint64(end-first) <= most {
			return prefix, writers[from:end]
		}
	}
	return writers[from], writers[from : from+1]
}

// readLink fetches a link's blocks, from the cursor's key on, and checks their hashes.
func readLink(ctx context.Context, src pack.Source, l chain.Link, at *wire.CheckCursor, budget *int) (done bool, err error) {
	if *budget <= 0 {
		return false, nil
	}
	rest := span.Set{{Start: at.ReadKey, End: keys.All.End}}
	var batch []*chainpb.Ref
	var next []byte
	for ref, err := range pack.Walk(ctx, src, l.Root, rest) {
		if err != nil {
			return false, err
		}
		// A key's versions may fill many blocks, and the cursor can only stand between keys.
		if *budget <= 0 && string(ref.Start) > string(at.ReadKey) {
			next = ref.Start
			break
		}
		if *budget -= int(ref.Size); len(batch) == 0 || batch[len(batch)-1].Object != ref.Object {
			*budget -= requestCost
		}
		batch = append(batch, ref)
	}
	if err := pack.CheckBlocks(ctx, src, batch, maxBatchBytes); err != nil {
		return false, err
	}
	at.ReadKey = next
	return next == nil, nil
}
