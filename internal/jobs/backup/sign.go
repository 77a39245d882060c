package backup

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

const (
	signingTable   = "signing"
	signingVersion = 1
)

// signer returns the cluster's key, or nil if it has none yet (B13).
func (c Config) signer(ctx context.Context) (chain.Signer, error) {
	return decodeSigner(c.DB.Get(ctx, keys.System(signingTable, nil), 0))
}

func decodeSigner(row *wire.Row, err error) (chain.Signer, error) {
	stored, err := systable.Decode[wire.SigningKey](row, err, signingVersion)
	if stored == nil {
		return nil, err
	}
	if len(stored.Seed) != ed25519.SeedSize {
		return nil, api.Errorf(api.Code_INTERNAL, "the cluster's signing key has %d bytes", len(stored.Seed))
	}
	return chain.Signer(ed25519.NewKeyFromSeed(stored.Seed)), nil
}

// beginSigned gives a full link the cluster's key.
func (r *run) beginSigned(ctx context.Context, draft *chainpb.Manifest, catalog chain.Part) error {
	var signer chain.Signer
	_, err := r.DB.Update(ctx, func(tx *kv.Tx) (err error) {
		key := keys.System(signingTable, nil)
		if signer, err = decodeSigner(tx.Get(key)); signer != nil || err != nil {
			return err
		}
		seed := make([]byte, ed25519.SeedSize)
		rand.Read(seed)
		signer = chain.Signer(ed25519.NewKeyFromSeed(seed))
		return systable.Put(tx, key, &wire.SigningKey{Version: signingVersion, Seed: seed})
	})
	if err != nil {
		return err
	}
	signer.Begin(draft, catalog)
	if draft.MarkersSignedFrom != 0 {
		return nil
	}
	// Earlier chains that have yet to expire will get signed markers too.
	expired, err := archive.LastExpired(ctx, r.store)
	draft.MarkersSignedFrom = min(max(expired+1, draft.SignedFrom), draft.Chain)
	return err
}

// hasLostKey reports whether this cluster signed a chain with a key that it has lost, with the history of its own tables. Whatever
// it made from that chain would pass for a stranger's with those who have kept a head.
func (c Config) hasLostKey(signer chain.Signer, of chain.Chain) bool {
	return slices.ContainsFunc(of.Links, func(l chain.Link) bool { return l.Cluster == c.Cluster && signer.Lacks(l.Manifest) })
}

// keylessChains returns the chains whose key the cluster has lost. They stay as they are, until they expire whole.
func (c Config) keylessChains(ctx context.Context, catalog []chain.Chain) (numbers []uint32, _ error) {
	signer, err := c.signer(ctx)
	for _, each := range catalog {
		if c.hasLostKey(signer, each) {
			numbers = append(numbers, each.Number)
		}
	}
	return numbers, err
}

// tooLong returns the newest chain whose links should be joined, or zero.
func (c Config) tooLong(ctx context.Context, catalog chain.Part) (uint32, error) {
	if _, ok := catalog.TooLong(c.Limits.maxLinks()); !ok {
		return 0, nil
	}
	keyless, err := c.keylessChains(ctx, catalog)
	number, _ := catalog.TooLong(c.Limits.maxLinks(), keyless...)
	return number, err
}

func errLostKey(number uint32) error {
	return api.Errorf(api.Code_REFUSED, "the cluster has lost the key of chain %d, as when its disks are put back or recovered: the next backup starts a new chain", number)
}

// signerFor returns the signer of what is made from a chain's links. Nothing is made from any that it has not signed.
func (m *merger) signerFor(ctx context.Context, c chain.Chain) (chain.Signer, error) {
	signer, err := m.signer(ctx)
	if err != nil {
		return nil, err
	}
	if m.hasLostKey(signer, c) {
		return nil, errLostKey(c.Number)
	}
	return signer.For(c)
}
