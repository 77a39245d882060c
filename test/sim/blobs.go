package sim

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// beforeBlob delays each request and reply of the blob server, and loses some while it is failing.
func (w *world) beforeBlob(ctx context.Context, _ blobtest.Call) error {
	delay, failing := w.network.currentLatency(), w.blobFaults.Load() > 0
	if failing && w.dice.oneIn(8) {
		delay = between(w.dice, time.Millisecond, 2*time.Second)
	}
	if !pace.Sleep(ctx, delay) || failing && w.dice.oneIn(4) {
		return blobtest.Unreachable()
	}
	return nil
}

func (p *process) openBlobs(ctx context.Context, url string) (blob.Store, error) {
	door := blobtest.NewFaulty(p.world.blobs.Open)
	door.SetFault(func(ctx context.Context, call blobtest.Call) error {
		if delay := time.Duration(p.blobDelay.Load()); delay > 0 && !call.Applied && !pace.Sleep(ctx, delay) {
			return blobtest.Unreachable()
		}
		if p.denied.Load() && !call.Applied {
			return api.Errorf(api.Code_PERMISSION_DENIED, "the blob server does not know the key of %s", p.address)
		}
		return nil
	})
	store, err := door.Open(ctx, url)
	return mortalStore{store, p}, err
}

// mortalStore takes no changes from a process that has crashed.
type mortalStore struct {
	blob.Store
	process *process
}

func (s mortalStore) ifAlive(change func() error) error {
	if !s.process.alive() {
		return blobtest.Unreachable()
	}
	return change()
}

func (s mortalStore) Put(ctx context.Context, name string, data []byte) error {
	return s.ifAlive(func() error { return s.Store.Put(ctx, name, data) })
}

func (s mortalStore) PutContent(ctx context.Context, name string, content blob.Content) error {
	return s.ifAlive(func() error { return s.Store.PutContent(ctx, name, content) })
}

func (s mortalStore) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	return s.ifAlive(func() error { return s.Store.PutIfAbsent(ctx, name, data) })
}

func (s mortalStore) Delete(ctx context.Context, names ...string) error {
	return s.ifAlive(func() error { return s.Store.Delete(ctx, names...) })
}
