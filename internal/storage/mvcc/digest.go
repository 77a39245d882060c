package mvcc

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Digest sums up what reads of a page would return. Garbage and hidden rows do not count, nor whether an import's rows have
// been settled. So replicas agree however far each has collected, if that is not beyond the page's oldest time.
//
// Unless maxBytes is zero, it ends the page once it has read about so much.
func (v *View) Digest(page *wire.DigestPage, outcomes Outcomes, maxBytes int) (*wire.DigestResponse, error) {
	out, keys := &wire.DigestResponse{Page: page.CloneVT()}, span.Span{Start: page.Start, End: page.End}
	if page.EndBelow != 0 {
		keys.End = span.Next(page.End)
	}
	c := &cursor{bounds: versionBounds(keys)}
	c.it = v.view.Scan(c.bounds, 0)
	c.first()
	if page.StartBelow != 0 {
		// The oldest time may have risen since the page before, and only the version that decides there shows where garbage begins.
		c.seek(page.Start, max(page.StartBelow-1, page.Oldest))
	}
	var breaks pace.Breaks
	var head []byte
	hash, read := xxhash.New(), 0
	for c.valid {
		begins := !c.onHeld()
		if begins {
			c.hold()
		}
		if c.Timestamp > page.Newest {
			c.descend(page.Newest)
			continue
		}
		if c.Timestamp < page.EndBelow && bytes.Equal(c.Key, page.End) {
			break
		}
		if maxBytes > 0 && read >= maxBytes && (begins || c.Timestamp > page.Oldest) {
			out.Page.End, out.Page.EndBelow = bytes.Clone(c.Key), 0
			if !begins {
				out.Page.EndBelow = c.Timestamp + 1
			}
			break
		}
		read += c.stored.Len()
		at := outcomes.visible(&c.Entry, page.Newest)
		decides := at != 0 && at <= page.Oldest
		if at != 0 && (!decides || !c.Deleted) {
			head = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(head[:0], at), uint16(len(c.Key)))
			head = append(head, c.Key...)
			if c.Deleted {
				head = append(head, 0)
			} else {
				head = append(binary.AppendUvarint(head, uint64(len(c.Value))+1), c.Value...)
			}
			_, _ = hash.Write(append(head, c.Author...))
			out.Versions++
		}
		breaks.Did(1)
		if decides {
			c.leaveHeld()
		} else {
			c.next()
		}
	}
	out.Sum = hash.Sum64()
	return out, c.close()
}
