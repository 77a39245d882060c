package pack

import (
	"context"
	"fmt"

	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/spool"
	"github.com/tallowmere/waybill/internal/base/panics"
)

const (
	// heldBytes is how much of an object stays in memory. Without room in a spool, an object ends there.
	heldBytes = 4 << 20
	// uploadsAtOnce keeps a writer busy though it packs faster than one connection carries.
	uploadsAtOnce = 3
)

// objects lays a writer's blocks into objects, and stores those.
type objects struct {
	store  blob.Store
	prefix string
	limits Limits

	open   object
	count  int
	stored uint64

	// uploads has those of spooled objects, and is nil before the first. uploading ends once one has failed.
	uploads   *panics.Group
	uploading context.Context
	cancel    context.CancelFunc
}

// object is one that is being made. Its first bytes are spooled, and the rest held.
type object struct {
	name         string
	spooled      *spool.Buffer
	spooledBytes int
	held         []byte
	checksum     uint32 // of the spooled bytes
}

func (o *object) size() int { return o.spooledBytes + len(o.held) }

func (o *object) ReadAt(p []byte, offset int64) (n int, err error) {
	if ahead := o.spooledBytes - int(offset); ahead > 0 {
		n, err = o.spooled.ReadAt(p[:min(len(p), ahead)], offset)
		if err != nil || n == len(p) {
			return n, err
		}
	}
	return n + copy(p[n:], o.held[int(offset)+n-o.spooledBytes:]), nil
}

// spill moves what is held to the spool, and reports whether it could.
func (o *object) spill() bool {
	if !o.spooled.Grow(o.size()) {
		return false
	}
	if _, err := o.spooled.WriteAt(o.held, int64(o.spooledBytes)); err != nil {
		return false
	}
	o.checksum, o.spooledBytes, o.held = blob.Checksum(o.checksum, o.held), o.size(), o.held[:0]
	return true
}

func (s *objects) begin(memory []byte) {
	s.open = object{name: objectName(s.prefix, s.count), spooled: s.limits.Spool.NewBuffer(), held: memory[:0]}
	s.count++
}

// add returns the place that a block gets.
func (s *objects) add(ctx context.Context, block []byte) (name string, offset int, err error) {
	o, most := &s.open, s.limits.heldBytes()
	fits := o.size()+len(block) <= s.limits.ObjectBytes
	if fits && len(o.held)+len(block) > most {
		fits = o.spill()
	}
	if !fits {
		if err := s.end(ctx); err != nil {
			return "", 0, err
		}
	}
	// One step to the full size leaves less garbage than growing by halves.
	if need := len(o.held) + len(block); need > cap(o.held) && need > most/16 {
		o.held = append(make([]byte, 0, max(need, most)), o.held...)
	}
	offset, o.held = o.size(), append(o.held, block...)
	return o.name, offset, nil
}

// end stores the open object: in the background if it takes no memory.
func (s *objects) end(ctx context.Context) error {
	o := s.open
	if o.size() == 0 {
		return nil
	}
	s.stored += uint64(o.size())
	s.begin(o.held)
	spilled := false
	if o.spooledBytes != 0 {
		spilled = o.spill()
	}
	if !spilled {
		return s.upload(ctx, &o)
	}
	o.held = nil
	if s.uploads == nil {
		ctx, s.cancel = context.WithCancel(ctx)
		s.uploads, s.uploading = panics.WithContext(ctx)
		s.uploads.SetLimit(uploadsAtOnce)
	}
	s.uploads.Go(func() error { return s.upload(s.uploading, &o) })
	return context.Cause(s.uploading)
}

func (s *objects) upload(ctx context.Context, o *object) (err error) {
	defer o.spooled.Free()
	if o.spooledBytes == 0 {
		err = s.store.Put(ctx, o.name, o.held)
	} else {
		err = s.store.PutContent(ctx, o.name, blob.Content{ReaderAt: o, Size: int64(o.size()), Checksum: blob.Checksum(o.checksum, o.held)})
	}
	if err != nil {
		return fmt.Errorf("storing %s: %w", o.name, err)
	}
	return nil
}

func (s *objects) close(ctx context.Context) error {
	defer s.discard()
	if err := s.end(ctx); err != nil || s.uploads == nil {
		return err
	}
	return s.uploads.Wait()
}

func (s *objects) discard() {
	s.open.spooled.Free()
	if s.uploads != nil {
		s.cancel()
		_ = s.uploads.Wait() // Nothing will refer to them.
	}
}
