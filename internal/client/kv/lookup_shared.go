package kv

import (
	"bytes"
	"context"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/indexing"
)

// A caller that may read only some of an index's rows gets a page that follows from those alone (W3). It ends when it is full, or has
// the last of them, and never after some number of entries. Any number of others' may lie between, so the node also scans the caller's
// own rows, by turns with the entries. Both ways give the same page, and the one that is done first counts.

var lookupSifted = probe.New("lookup_scanned_own_rows")

func (p *pager) mayRead(key []byte) bool {
	return !p.shared || slices.ContainsFunc(p.rows, func(own span.Span) bool { return own.Contains(key) })
}

// sieve makes a page from a scan of rows.
type sieve struct {
	*pager
	ahead span.Set
	turns int
	// found is the page, as far as the rows before ahead go.
	found []foundRow
	full  bool
}

// takeTurn scans some more rows, and returns the page once none are left.
func (s *sieve) takeTurn(ctx context.Context) (*wire.IndexPage, error) {
	if !s.certain {
		return nil, errUncertain
	}
	s.turns++
	rest := cursor{rest: s.ahead[0], long: true}
	resp, err := s.router.Do(ctx, &wire.Request{Key: rest.rest.Start, End: rest.rest.End, Scan: &wire.Scan{Timestamp: s.at, Long: true}, Begun: true})
	if err != nil {
		return nil, err
	}
	s.sift(resp.Rows)
	rest.pass(resp)
	s.ahead[0] = rest.rest
	if rest.rest.Empty() {
		s.ahead = s.ahead[1:]
	}
	if len(s.ahead) > 0 {
		return nil, nil
	}
	lookupSifted.Hit()
	page := &wire.IndexPage{Index: s.index, Timestamp: s.at, Rows: rowsOf(s.found)}
	if s.full {
		page.Resume = s.found[len(s.found)-1].entry
	}
	return page, nil
}

// sift adds those of some rows that the lookup finds, and cuts the result down to a page.
func (s *sieve) sift(rows []*wire.Row) {
	for _, row := range rows {
		// A row that cannot be indexed has no entry.
		entry, _ := indexing.Append(nil, s.index, row.Key, row.Value)
		if s.entries.Contains(entry) && indexing.Equals(s.index, s.equals, row.Value, entry) {
			// The copy lets go of the rest of the scan's page.
			s.found = append(s.found, foundRow{entry, row.CloneVT()})
		}
	}
	sortFound(s.found, s.reverse)
	size := 0
	for i, f := range s.found {
		size += len(f.row.Key) + len(f.row.Value)
		s.full = s.isFull(i+1, size)
		if s.full {
			s.found = slices.Delete(s.found, i+1, len(s.found))
			return
		}
	}
}

func sortFound(found []foundRow, reverse bool) {
	slices.SortFunc(found, func(a, b foundRow) int { return bytes.Compare(a.entry, b.entry) })
	if reverse {
		slices.Reverse(found)
	}
}
