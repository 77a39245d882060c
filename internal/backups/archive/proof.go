package archive

import (
	"context"
	"errors"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// A file goes only on one of two proofs (B9): something sound has replaced it, or no manifest refers to it.

// ReadBack reads and checks all that some of a chain's links hold.
type ReadBack func(chain.Chain, ...chain.Link) error

// ReadBackHere returns a ReadBack that does all the reading in this process.
func ReadBackHere(ctx context.Context, store blob.Store) ReadBack {
	return func(c chain.Chain, links ...chain.Link) error { return ReadAll(ctx, store, c.Versions(links...)) }
}

// prover gives one expiry or compaction its proofs.
type prover struct {
	store    blob.Store
	readBack ReadBack
	// passed holds the hashes of the manifests whose links have been read back. One job may write several bases.
	passed map[string]bool
}

func newProver(store blob.Store, readBack ReadBack) prover {
	return prover{store, readBack, map[string]bool{}}
}

// replaces fails unless some of a chain's links read back sound, and nothing is known to be wrong with the chain afterwards.
// Only then may anything that they stand in for be deleted.
func (p prover) replaces(ctx context.Context, c chain.Chain, links ...chain.Link) error {
	if err := p.readsBack(ctx, c, links...); err != nil {
		return err
	}
	// That may have taken hours.
	s, err := readChains(ctx, p.store, c.Number, false, func(f chain.File) bool { return f.Chain != c.Number })
	if err != nil {
		return err
	}
	if len(s.expired) > 0 {
		return api.Errorf(api.Code_ALREADY_EXISTS, "another job has just expired chain %d", c.Number)
	}
	return p.undamaged(ctx, *s.catalog.Expect(c.Tip()).Find(c.Number))
}

// readsBack is the part of replaces that can be done before the links are published.
func (p prover) readsBack(ctx context.Context, c chain.Chain, links ...chain.Link) error {
	if err := p.undamaged(ctx, c); err != nil {
		return err
	}
	identity := func(l chain.Link) string { return string(chain.Hash(chain.Encode(l.Manifest))) }
	links = slices.DeleteFunc(slices.Clone(links), func(l chain.Link) bool { return p.passed[identity(l)] })
	if len(links) == 0 {
		return nil
	}
	if err := p.readBack(c, links...); err != nil {
		return err
	}
	for _, l := range links {
		p.passed[identity(l)] = true
	}
	return nil
}

// undamaged looks again at the flaws that have been noted, since an object may have been put back.
func (p prover) undamaged(ctx context.Context, c chain.Chain) error {
	if c.Damage != nil {
		return c.Damage
	}
	return Recheck(ctx, p.store, c)
}

// InUse returns, sorted, the writers of all objects that any manifest refers to. It fails if a chain is cut short, since the
// manifests that are out of sight may refer to any. The catalog must be from [LoadAll].
func InUse(catalog chain.Catalog) ([]string, error) {
	return catalog.Writers(), errors.Join(catalog.Damage()...)
}
