package archive

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/base/span"
)

// readFlaws returns the notes of damage under a URL, by name.
func readFlaws(ctx context.Context, store blob.Store) (map[string][]byte, error) {
	var names []string
	for object, err := range store.List(ctx, chain.FlawsPrefix) {
		if err != nil {
			return nil, fmt.Errorf("listing the backup: %w", err)
		}
		if _, ok := chain.ParseName(strings.TrimPrefix(object.Name, chain.FlawsPrefix)); ok {
			names = append(names, object.Name)
		}
	}
	return readAll(ctx, store, names, func(name string) string { return name })
}

// NoteFlaw tells all later readers of damage to one of a catalog's links (B14).
func NoteFlaw(ctx context.Context, store blob.Store, catalog []chain.Chain, damage *LinkDamage) error {
	flaw := &chainpb.Flaw{Job: damage.Link.Job, Message: strings.ToValidUTF8(damage.Err.Error(), "?"), NewestChain: catalog[len(catalog)-1].Number}
	if blocks, ok := errors.AsType[*pack.Damage](damage); ok {
		flaw.Span = &chainpb.Span{Start: blocks.Within.Start, End: blocks.Within.End}
	}
	return store.Put(ctx, damage.Link.FlawName(), chain.Encode(flaw))
}

// NoteIncomplete tells all later readers that a link lacks rows, so that they trust neither it nor its sequels (B10).
func NoteIncomplete(ctx context.Context, store blob.Store, l chain.Link) error {
	return store.Put(ctx, l.FlawName(), chain.Encode(&chainpb.Flaw{Job: l.Job, Message: "it lacks rows that the cluster got as a standby", Incomplete: true}))
}

// TraceFlaws follows a read of a chain. If that has failed with a [pack.Damage], it notes each link in which the damage
// lies, as far as the storage lets it.
func TraceFlaws(ctx context.Context, store blob.Store, number uint32, failure error) {
	damage, ok := errors.AsType[*pack.Damage](failure)
	if !ok {
		return
	}
	ctx = retry.Optional(ctx)
	catalog, _ := LoadFrom(ctx, store, number)
	c := catalog.Find(number)
	if c == nil {
		return
	}
	_ = inParallel(ctx, c.Links, func(ctx context.Context, l chain.Link) error {
		err := checkSpan(ctx, store, l, damage.Within)
		if api.HasCode(err, api.Code_DAMAGED) {
			return NoteFlaw(ctx, store, catalog, &LinkDamage{l, err})
		}
		return err
	})
}

// Recheck looks again at each of a chain's flaws, and removes the notes of those that are mended. It stops at the first
// that is not, with a [*LinkDamage].
func Recheck(ctx context.Context, store blob.Store, c chain.Chain) error {
	for _, l := range c.Links {
		var err error
		switch flaw := c.Flaws[l.Link]; {
		case flaw == nil:
			continue
		case flaw.Span == nil:
			err = listWhole(ctx, store, l.Manifest)
		default:
			err = checkSpan(ctx, store, l, flaw.Span.Span())
		}
		if api.HasCode(err, api.Code_DAMAGED) {
			return &LinkDamage{l, err}
		} else if err != nil {
			return err
		}
		if err := withdrawFlaw(ctx, store, l.FlawName()); err != nil {
			return err
		}
	}
	return nil
}

// withdrawFlaw empties a note that it cannot delete, since backups need no right to delete.
func withdrawFlaw(ctx context.Context, store blob.Store, name string) error {
	if err := store.Delete(ctx, name); err == nil {
		return nil
	}
	return store.Put(ctx, name, nil)
}

// checkSpan reads what a link has of some keys.
func checkSpan(ctx context.Context, src pack.Source, l chain.Link, within span.Span) error {
	r := pack.NewReader(ctx, src, l.Root, span.Set{within}, pack.Ahead{BatchBytes: maxBatchBytes})
	defer r.Close()
	for more := true; more; {
		more = r.Next()
	}
	return r.Err()
}
