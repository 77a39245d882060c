package backup

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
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

// beginSigned gives a full link the cluster's key, once every node would sign what it adds to the chain.
func (r *run) beginSigned(ctx context.Context, draft *chainpb.Manifest, catalog chain.Catalog) error {
	if all, err := r.AllSign(ctx); !all {
		return err
	}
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
	if err == nil {
		signer.Begin(draft, catalog)
	}
	return err
}

// signerFor returns the signer of what is made from a chain's links. Nothing is made from any that it has not signed.
func (m *merger) signerFor(ctx context.Context, c chain.Chain) (chain.Signer, error) {
	signer, err := m.signer(ctx)
	if err != nil {
		return nil, err
	}
	return signer.For(c)
}
