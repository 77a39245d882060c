// Package cursor is the text that says where a change feed goes on. It does no I/O.
//
// A time alone cannot say that. A cluster whose disks were put back passes through the same times again, with other
// writes. So a cursor also has a [Proof], which says how far the stores' logs had come when its versions were read.
// Only the history that gave the cursor has logs that went that way (F3, F5).
//
// A cursor is not signed. Whoever forges one misleads only their own feed.
package cursor

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// The text is this prefix, and then a wire.Cursor and its checksum in base 64. It needs no quotes in a shell, a URL or JSON.
const prefix = "c1"

var encoding = base64.RawURLEncoding.Strict()

// Position is how far a feed has come.
type Position struct {
	// Every version up to Since has been given.
	Since hlc.Timestamp
	// Until is zero at the end of a period. Within one it is that end, and of the versions in (Since, Until] those
	// of the keys before Key have been given, and Key's own up to At.
	Until hlc.Timestamp
	Key   []byte
	At    hlc.Timestamp
	// PastLoss is the end of a loss that the backup link which gave this position already knew of (F6).
	PastLoss hlc.Timestamp
}

// Gave reports whether a version of the position's period lies at or before it.
func (p Position) Gave(v rows.Entry) bool {
	order := slices.Compare(v.Key, p.Key)
	return order < 0 || order == 0 && v.Timestamp <= p.At
}

// Scope is the feed that a cursor belongs to.
type Scope struct {
	cluster, hash uint64
	keys          span.Set
	part          rows.Part
}

// NewScope returns the scope of a feed.
func NewScope(cluster string, keys span.Set, part rows.Part) Scope {
	var bounds []byte
	for _, s := range keys {
		for _, bound := range [...][]byte{s.Start, s.End} {
			bounds = append(binary.AppendUvarint(bounds, uint64(len(bound))), bound...)
		}
	}
	part = rows.Part{Index: max(part.Index, 1), Of: max(part.Of, 1)}
	return Scope{cluster: xxhash.Sum64String(cluster), hash: xxhash.Sum64(bounds), keys: keys, part: part}
}

// AnyPart returns the scope of a scan's cursor, from which each of the span's consumers may start.
func (s Scope) AnyPart() Scope {
	s.part = rows.Part{}
	return s
}

// Encode returns a cursor.
func (s Scope) Encode(at Position, proof Proof) string {
	c := wire.Cursor{
		Cluster: s.cluster, Span: s.hash, Part: s.part.Index, Parts: s.part.Of,
		Since: at.Since, Until: at.Until, Key: at.Key, At: at.At, PastLoss: at.PastLoss,
	}
	// Any run may be the one that shows a loss, so only a reader that does not know the mark goes by a part.
	if c.ProofCut = !proof.fits(); c.ProofCut {
		proof = proof[:fittingRuns]
	}
	c.Proof = proof.Encode()
	for _, r := range proof {
		c.HeardAt = max(c.HeardAt, r.HeardAt)
	}
	data, _ := c.MarshalVT() // The generated encoder has no way to fail.
	return prefix + encoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// Decode reads a cursor, and refuses one that is damaged or of another scope.
func (s Scope) Decode(text string) (Position, Proof, error) {
	c, proof, whole := unpack(text)
	var err error
	switch part := (rows.Part{Index: c.GetPart(), Of: c.GetParts()}); {
	case !whole:
		err = api.Errorf(api.Code_INVALID, "that is no cursor, or it was cut short or changed: give it exactly as it came, and give a time as since")
	case c.Span != s.hash || c.Until != 0 && len(s.keys.Gaps(span.Key(c.Key))) > 0:
		err = api.Errorf(api.Code_INVALID, "the cursor is of another span: name the same keys as when it was given")
	case part.Of != 0 && part != s.part:
		err = api.Errorf(api.Code_INVALID, "the cursor is of part %v, and this feed is of part %v", part, s.part)
	case c.Cluster != s.cluster:
		err = api.Errorf(api.Code_NOT_COVERED, "the cursor is from another cluster: build the consumer again from a scan")
	case c.ProofCut:
		err = api.Errorf(api.Code_NOT_COVERED, "so many disks had been replaced that this cursor could not name them all, and so cannot show a loss: "+
			"go on from an earlier one, or build the consumer again from a scan")
	default:
		return Position{Since: c.Since, Until: c.Until, Key: c.Key, At: c.At, PastLoss: c.PastLoss}, proof.HeardAt(c.HeardAt), nil
	}
	return Position{}, nil, err
}

// unpack allows for what an editor or a shell leaves around a cursor in a file.
func unpack(text string) (_ *wire.Cursor, _ Proof, whole bool) {
	text, prefixed := strings.CutPrefix(strings.Trim(text, " \t\r\n\ufeff"), prefix)
	data, err := encoding.DecodeString(text)
	if !prefixed || err != nil || len(data) < crc32.Size {
		return nil, nil, false
	}
	data, sum := data[:len(data)-crc32.Size], data[len(data)-crc32.Size:]
	if crc32.ChecksumIEEE(data) != binary.BigEndian.Uint32(sum) {
		return nil, nil, false
	}
	c := &wire.Cursor{}
	if err := c.UnmarshalVT(data); err != nil {
		return nil, nil, false
	}
	atEnd := c.Until == 0 && len(c.Key) == 0
	within := c.Since < c.At && c.At <= c.Until
	proof, whole := DecodeProof(c.Proof)
	return c, proof, whole && c.Since != 0 && (atEnd || within)
}

// A Spacer says when a period is due for another cursor.
type Spacer struct{ versions, bytes int }

// A feed gives cursors only between its pages, which have under 20,000 versions. So these keep well within the promised 100,000.
const everyVersions, everyBytes = 20_000, 32 << 20

// Add counts a version that was given.
func (s *Spacer) Add(v rows.Entry) {
	s.versions, s.bytes = s.versions+1, s.bytes+len(v.Key)+len(v.Value)
}

// Due reports whether enough has been added.
func (s *Spacer) Due() bool { return s.versions >= everyVersions || s.bytes >= everyBytes }
