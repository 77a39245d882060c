package archive

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/retry"
)

// A server that looks for the name and then writes lets several racers win in most rounds.
const races, racers = 3, 8

// Claim makes a URL the cluster's own, unless it is another's. It refuses a server without an atomic
// put-if-absent, on which racing backups could replace each other's manifests.
func Claim(ctx context.Context, store blob.Store, cluster string) error {
	file, err := get(ctx, store, chain.OwnerName)
	if err == nil && file == nil {
		if err := raceWrites(ctx, store); err != nil {
			return err
		}
		file, err = create(ctx, store, chain.OwnerName, chain.Encode(&chainpb.Owner{Cluster: cluster}))
	}
	if err != nil {
		return err
	}
	if err := checkOwner(file, cluster); err != nil {
		return err
	}
	won, err := tryCreate(ctx, store, chain.OwnerName, file)
	if won {
		return errNotAtomic()
	}
	return err
}

// CanClaim is the quick part of Claim. It refuses a URL that is another cluster's.
func CanClaim(ctx context.Context, store blob.Store, cluster string) error {
	file, err := get(ctx, store, chain.OwnerName)
	if file == nil {
		return err
	}
	return checkOwner(file, cluster)
}

// Owner returns the cluster that a URL belongs to. Its newest link says so if the owner's file is lost.
func Owner(ctx context.Context, store blob.Store) (cluster string, err error) {
	file, err := get(ctx, store, chain.OwnerName)
	if err != nil {
		return "", err
	}
	if file != nil {
		return ownerIn(file)
	}
	catalog, err := Load(ctx, store)
	if links := catalog.Links(); len(links) > 0 {
		return links[len(links)-1].Cluster, nil
	}
	return "", cmp.Or(err, chain.NoBackup())
}

func ownerIn(file []byte) (cluster string, err error) {
	var owner chainpb.Owner
	if err := chain.Decode(file, &owner); err != nil {
		return "", fmt.Errorf("the backup's file %q %w", chain.OwnerName, err)
	}
	return owner.Cluster, nil
}

func checkOwner(file []byte, cluster string) error {
	owner, err := ownerIn(file)
	return cmp.Or(err, chain.CheckOwner(owner, cluster))
}

// SameFiles reports whether a file that is written to one store shows in another.
func SameFiles(ctx context.Context, a, b blob.Store) bool {
	name := probeName()
	if a.Put(ctx, name, []byte{0}) != nil {
		return false
	}
	_, err := b.Get(ctx, name)
	_ = a.Delete(ctx, name) // Readers ignore it.
	return err == nil
}

// Try fails unless this process can read under a URL, and a file there if one is named, and, if asked, write there.
func Try(ctx context.Context, store blob.Store, file string, write bool) error {
	// An object that does not exist is looked for on each of the URL's servers.
	for _, name := range []string{cmp.Or(file, chain.OwnerName), chain.DataPrefix(0) + "absent.pack"} {
		if _, err := get(ctx, store, name); err != nil {
			return err
		}
	}
	if !write {
		return nil
	}
	name := probeName()
	err := store.Put(ctx, name, []byte{0})
	_ = store.Delete(ctx, name) // Readers ignore it.
	return err
}

func probeName() string { return fmt.Sprintf("%s%016x", chain.ProbesPrefix, rand.Uint64()) }

func raceWrites(ctx context.Context, store blob.Store) error {
	for range races {
		name := probeName()
		var winners atomic.Int32
		var group panics.Group
		for i := range racers {
			group.Go(func() error {
				won, err := tryCreate(ctx, store, name, []byte{byte(i)})
				if won {
					winners.Add(1)
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		_ = store.Delete(retry.Optional(ctx), name) // Credentials that cannot delete are enough for backups.
		if winners.Load() > 1 {
			return errNotAtomic()
		}
	}
	return nil
}

func tryCreate(ctx context.Context, store blob.Store, name string, file []byte) (won bool, err error) {
	if err = store.PutIfAbsent(ctx, name, file); err == nil || api.HasCode(err, api.Code_ALREADY_EXISTS) {
		return err == nil, nil
	}
	return false, fmt.Errorf("trying a conditional write: %w", err)
}

func errNotAtomic() error {
	return api.Errorf(api.Code_REFUSED, "this server ignores conditional writes (If-None-Match), or lets several of them win, so it cannot keep a chain safe: use another")
}
