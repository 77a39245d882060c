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

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/retry"
)

var (
	probeLostReply = probe.New("manifest_reply_lost")
	probeLostRace  = probe.New("manifest_race_lost")
)

const (
	// parallelReads bounds the requests that one call has in flight.
	parallelReads = 16
	// parallelSmallReads is the same for manifests, markers and indexes, of which a chain has hundreds.
	parallelSmallReads = 256
	// attempts bounds how often a write whose fate is unknown, or a read that an expiry overtook, is made.
	attempts = 3
)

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

// create stores a file unless its name is taken, and returns what the name then holds. A failed write
// may still have taken effect, so it is settled by reading back. After a refusal, no try has or will.
func create(ctx context.Context, store blob.Store, name string, file []byte) (stored []byte, err error) {
	for try := range attempts {
		if err = store.PutIfAbsent(ctx, name, file); err == nil {
			return file, nil
		}
		if !api.HasCode(err, api.Code_ALREADY_EXISTS) && !api.HasCode(err, api.Code_UNAVAILABLE) {
			if try > 0 && ctx.Err() == nil {
				break
			}
			return nil, fmt.Errorf("storing %s: %w", name, err)
		}
		if api.HasCode(err, api.Code_UNAVAILABLE) {
			ctx = retry.WithPatience(ctx, 0) // The write has spent it.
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
	file := chain.Encode(m)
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
	return link, WriteHead(ctx, store, link)
}

// WriteHead stores a published link's head marker, without which the loss of its manifest could go unseen.
func WriteHead(ctx context.Context, store blob.Store, link chain.Link) error {
	_, err := create(ctx, store, link.ID().HeadName(), chain.Encode(&chainpb.Head{Manifest: link.Hash}))
	return err
}

// PublishCopy publishes a merged link or a base, all of whose objects must be stored, from a copy of its
// manifest. It returns the file that then has the name, which is a rival's if that came first, or nil if
// the copy is gone.
func PublishCopy(ctx context.Context, store blob.Store, name, from string) ([]byte, error) {
	file, err := get(ctx, store, from)
	if file == nil {
		return nil, err
	}
	if _, _, err := chain.Unwrap(file); err != nil {
		return nil, fmt.Errorf("the file %s %w", from, err)
	}
	return create(ctx, store, name, file)
}
