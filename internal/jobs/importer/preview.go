package importer

import (
	"bytes"
	"context"
	"iter"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/importer/extsort"
)

// preview finds what ingesting would do now, by walking the partition beside its span's live rows and later versions.
func (p *partition) preview(ctx context.Context, result *api.ImportResult) error {
	s, since, replaces := p.Span.Span(), p.Rules.UnchangedSince, p.Rules.ReplaceSpan != nil
	var live, written keyStream
	if replaces || p.Rules.OnExisting != api.ImportSpec_EXISTING_REPLACE {
		live = keysOf(p.cfg.DB.Scan(ctx, s, kv.ScanOptions{KeysOnly: true}), (*wire.Row).GetKey)
		defer live.stop()
	}
	if since != 0 {
		now, err := p.cfg.DB.Router().Now(ctx)
		if err != nil {
			return err
		}
		written = keysOf(p.cfg.Protocol.Versions(ctx, s, sinceOf(p.Rules), max(now, since)), func(e rows.Entry) []byte { return e.Key })
		defer written.stop()
	}
	// reach moves both streams on to a key. A replacement answers for the keys on the way too.
	reach := func(key []byte) error {
		passed, _, err := live.seek(key)
		if err != nil {
			return err
		}
		_, changed, err := written.seek(key)
		if !replaces {
			passed, changed = 0, nil
		}
		if written.isAt(key) {
			changed = key
		}
		if changed != nil {
			return api.Errorf(api.Code_CONFLICT, "key %q, and perhaps others, was written after %s", keys.Bare(changed), hlc.Format(since))
		}
		result.Deleted += passed
		return err
	}
	err := p.distinct(result, func(row *extsort.Row) error {
		switch err := reach(row.Key); {
		case err != nil:
			return err
		case deletes(row.Order):
			result.Deleted++
		case replaces || !live.isAt(row.Key):
			result.Rows++
		case p.Rules.OnExisting == api.ImportSpec_EXISTING_SKIP:
			result.Skipped++
		default:
			return clashError{&wire.IngestPartitionResponse_Clash{Key: live.key, Origin: p.origin(row)}}
		}
		return nil
	})
	if err != nil || !replaces {
		return err
	}
	return reach(s.End)
}

// keyStream is a place among some keys that come in order. Its zero value has none.
type keyStream struct {
	key []byte
	// met says that key was the last target, or lies before the first key.
	met  bool
	next func() (key []byte, err error) // gives nil at the end
	stop func()
}

func keysOf[T any](items iter.Seq2[T, error], keyOf func(T) []byte) keyStream {
	next, stop := iter.Pull2(items)
	return keyStream{key: []byte{}, met: true, stop: stop, next: func() ([]byte, error) {
		item, err, _ := next()
		return keyOf(item), err
	}}
}

// seek moves to the first key at or after target. It returns how many it has passed that were no target, and the last of those.
func (s *keyStream) seek(target []byte) (passed uint64, last []byte, err error) {
	for err == nil && s.key != nil && bytes.Compare(s.key, target) < 0 {
		if !s.met {
			passed, last = passed+1, append(last[:0], s.key...)
		}
		s.key, err = s.next()
		s.met = false
	}
	s.met = s.isAt(target)
	return passed, last, err
}

func (s *keyStream) isAt(key []byte) bool { return bytes.Equal(s.key, key) }
