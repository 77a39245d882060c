// Package pack writes and reads the objects that hold a link's versions.
//
// An object is blocks laid end to end, and nothing else. A block holds versions, in key order and
// newest first within a key, or an index of other blocks. The blocks of a link form a tree whose top
// is in the manifest. Each reference gives its block's key bounds, place and hash, so a reader fetches
// only the blocks that it needs, never holds more than one path of the tree, and uses no byte before
// the manifest has proved it.
//
// A key's versions may run on across blocks and objects.
package pack

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/klauspost/compress/s2"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// What a reader accepts, whatever a file claims.
const (
	maxBlockBytes = 64 << 20
	maxLevel      = 64
)

// Compare orders versions as a link stores them.
func Compare(a, b rows.Entry) int {
	if c := bytes.Compare(a.Key, b.Key); c != 0 {
		return c
	}
	return cmp.Compare(b.Timestamp, a.Timestamp)
}

// follows reports whether a link may have e after the version of a key at some time.
func follows(e *rows.Entry, key []byte, at hlc.Timestamp) bool {
	order := bytes.Compare(key, e.Key)
	return order < 0 || order == 0 && at > e.Timestamp
}

// check reports whether stored is the block that ref names.
func check(ref *chainpb.Ref, stored []byte) error {
	hash := sha256.New()
	for piece := range prefetch.Pieces(stored) {
		hash.Write(piece)
	}
	if !bytes.Equal(hash.Sum(make([]byte, 0, sha256.Size)), ref.Sha256) {
		return damaged(ref, "fails its checksum")
	}
	return nil
}

// expand returns the content of a block that has been checked. It may overwrite stored and spare.
func expand(ref *chainpb.Ref, stored, spare []byte) ([]byte, error) {
	if len(ref.Key) > 0 {
		var err error
		if stored, err = decrypt(ref.Key, stored); err != nil {
			return nil, damaged(ref, "cannot be decrypted")
		}
	}
	switch ref.Codec {
	case chainpb.Ref_NONE, chainpb.Ref_SHEETS:
		return stored, nil
	case chainpb.Ref_SNAPPY:
		if n, err := s2.DecodedLen(stored); err != nil || n > maxBlockBytes {
			return nil, damaged(ref, "has an impossible size")
		}
		content, err := s2.Decode(spare[:cap(spare)], stored)
		if err != nil {
			return nil, damaged(ref, "cannot be decompressed")
		}
		return content, nil
	default:
		return nil, api.Errorf(api.Code_REFUSED, "%s uses codec %d, which this program does not know: use a newer one", ref.Object, ref.Codec)
	}
}

// decodeIndex returns the references in an index block, which must lie below it and within its bounds.
func decodeIndex(ref *chainpb.Ref, stored []byte) ([]*chainpb.Ref, error) {
	content, err := expand(ref, stored, nil)
	if err != nil {
		return nil, err
	}
	var index chainpb.Index
	if err := index.UnmarshalVT(content); err != nil || ref.Level > maxLevel {
		return nil, damaged(ref, "is a malformed index")
	}
	for _, child := range index.Refs {
		if child.Level >= ref.Level || !ref.Span().Covers(child.Span()) {
			return nil, damaged(ref, "indexes a block outside its bounds")
		}
	}
	return index.Refs, nil
}

// Damage is an error with the code DAMAGED that a read of some keys would meet again.
type Damage struct {
	Within span.Span
	cause  error
}

// DamageWithin says where a read met damage. It returns any other error, or none, as it is.
func DamageWithin(s span.Span, err error) error {
	if api.HasCode(err, api.Code_DAMAGED) {
		return &Damage{s, err}
	}
	return err
}

func (d *Damage) Error() string { return d.cause.Error() }

func (d *Damage) Unwrap() error { return d.cause }

func damaged(ref *chainpb.Ref, problem string) error {
	return &Damage{ref.Span(), api.Errorf(api.Code_DAMAGED, "the block at byte %d of %s %s", ref.Offset, ref.Object, problem)}
}

const objectSuffix = ".pack"

func objectName(prefix string, n int) string { return fmt.Sprintf("%s%d%s", prefix, n, objectSuffix) }

// WriterOf returns the prefix of the Writer that made an object, or false if name is not such an object's.
// The prefix must not end in a digit.
func WriterOf(name string) (prefix string, ok bool) {
	numbered, ok := strings.CutSuffix(name, objectSuffix)
	return strings.TrimRight(numbered, "0123456789"), ok
}
