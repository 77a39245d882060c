// Package archive reads and writes what lies under one backup URL. It needs no cluster.
//
// Package chain makes the decisions and package pack knows the objects; this package does their I/O
// and holds the one merge behind restores and queries. Only a server's own word that a file is absent
// counts as absence: any other failure fails the call.
package archive

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/blob"
	"github.com/tallowmere/waybill/internal/chain"
	"github.com/tallowmere/waybill/internal/probe"
)

var (
	probeLostReply = probe.New("manifest_reply_lost")
	probeLostRace  = probe.New("manifest_race_lost")
)

// parallelReads bounds the requests that one call has in flight.
const parallelReads = 16

// Load reads the manifests under a URL. Damage is recorded in the catalog, and is no error here.
func Load(ctx context.Context, store blob.Store) (chain.Catalog, error) {
	found, err := readFiles(ctx, store)
	if err != nil {
		return nil, err
	}
	return chain.Assemble(found), nil
}

func readFiles(ctx context.Context, store blob.Store) (map[chain.ID]chain.Files, error) {
	ids := map[chain.ID]bool{}
	for _, prefix := range []string{chain.HeadsPrefix, chain.LinksPrefix} {
		for object, err := range store.List(ctx, prefix) {
			if err != nil {
				return nil, fmt.Errorf("listing the backup: %w", err)
			}
			if id, ok := chain.ParseName(object.Name); ok {
				ids[id] = true
			}
		}
	}
	var mu sync.Mutex
	found := make(map[chain.ID]chain.Files, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelReads)
	for id := range ids {
		group.Go(func() (err error) {
			var files chain.Files
			if files.Head, err = get(ctx, store, id.HeadName()); err != nil {
				return err
			}
			files.Manifest, err = get(ctx, store, id.ManifestName())
			mu.Lock()
			defer mu.Unlock()
			found[id] = files
			return err
		})
	}
	return found, group.Wait()
}

// get returns a file, or nil if it is surely absent.
func get(ctx context.Context, store blob.Store, name string) ([]byte, error) {
	file, err := store.Get(ctx, name)
	switch {
	case api.HasCode(err, api.Code_NOT_FOUND):
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("reading %s: %w", name, err)
	case file == nil:
		return []byte{}, nil
	}
	return file, nil
}

// Claim makes a URL the cluster's own, unless it is another's. It refuses a server that does not
// honour put-if-absent, on which racing backups could replace each other's manifests.
func Claim(ctx context.Context, store blob.Store, cluster string) error {
	file, err := get(ctx, store, chain.OwnerName)
	if err == nil && file == nil {
		file, err = create(ctx, store, chain.OwnerName, chain.Seal(&chainpb.Owner{Cluster: cluster}))
	}
	if err != nil {
		return err
	}
	var owner chainpb.Owner
	if err := chain.Unseal(file, &owner); err != nil {
		return fmt.Errorf("the backup's file %q %w", chain.OwnerName, err)
	}
	if err := chain.CheckOwner(owner.Cluster, cluster); err != nil {
		return err
	}
	switch err := store.PutIfAbsent(ctx, chain.OwnerName, file); {
	case err == nil:
		return api.Errorf(api.Code_REFUSED, "this server ignores conditional writes (If-None-Match), so it cannot keep a chain safe: use another")
	case api.HasCode(err, api.Code_ALREADY_EXISTS):
		return nil
	default:
		return fmt.Errorf("trying a conditional write: %w", err)
	}
}

// createAttempts bounds how often a write whose fate is unknown is made again.
const createAttempts = 3

// create stores a file unless its name is taken, and returns what the name then holds. A failed write
// may still have taken effect, so it is settled by reading back.
func create(ctx context.Context, store blob.Store, name string, file []byte) (stored []byte, err error) {
	for range createAttempts {
		if err = store.PutIfAbsent(ctx, name, file); err == nil {
			return file, nil
		}
		if !api.HasCode(err, api.Code_ALREADY_EXISTS) && !api.HasCode(err, api.Code_UNAVAILABLE) {
			return nil, fmt.Errorf("storing %s: %w", name, err)
		}
		if stored, _ = get(ctx, store, name); stored != nil {
			if bytes.Equal(stored, file) {
				probeLostReply.Hit()
			}
			return stored, nil
		}
	}
	return nil, api.Errorf(api.Code_UNAVAILABLE, "%s may or may not be stored: %v", name, err)
}

// Publish makes a link part of its chain (B3). All its objects must be stored. If another manifest
// has taken the place, it fails with ALREADY_EXISTS and changes nothing.
func Publish(ctx context.Context, store blob.Store, m *chainpb.Manifest) (chain.Link, error) {
	file := chain.Seal(m)
	link := chain.Link{Manifest: m, Hash: chain.Hash(file)}
	if err := chain.Check(m); err != nil {
		return link, api.Errorf(api.Code_INTERNAL, "the new manifest %v", err)
	}
	stored, err := create(ctx, store, link.ID().ManifestName(), file)
	if err != nil {
		return link, err
	}
	if !bytes.Equal(stored, file) {
		probeLostRace.Hit()
		return link, api.Errorf(api.Code_ALREADY_EXISTS, "another backup published %v first", link.ID())
	}
	return link, Mark(ctx, store, link)
}

// Mark stores a published link's head marker, without which the loss of its manifest could go unseen.
func Mark(ctx context.Context, store blob.Store, link chain.Link) error {
	_, err := create(ctx, store, link.ID().HeadName(), chain.Seal(&chainpb.Head{Manifest: link.Hash}))
	return err
}
