package chain

import (
	"maps"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Seen is the links that a reader has met under one URL, so that it never gives two answers for one time, and its present never goes back.
// The links of one catalog agree with each other (B10). Those of two need not, since copies of a cluster's disks share its ID.
type Seen struct {
	// times is by the links' hashes.
	times map[string]linkTimes
	// tips says how far each chain has been seen to come.
	tips map[uint32]*chainpb.Tip
}

type linkTimes struct{ start, end hlc.Timestamp }

// overlaps is false for links that only meet, as each does with the next.
func (t linkTimes) overlaps(l Link) bool { return l.End == t.end || l.Start < t.end && t.start < l.End }

// Add takes in a later look at the URL. It refuses one in which a new link has the times of one that is gone.
// In the catalog that it returns, a chain that has lost its last links is damaged, as it is to the cluster that wrote it.
func (s *Seen) Add(c Catalog) (Catalog, error) {
	if s.times == nil {
		s.times, s.tips = map[string]linkTimes{}, map[uint32]*chainpb.Tip{}
	}
	added := map[string]linkTimes{}
	for _, l := range c.Links() {
		name := string(l.Hash)
		if _, known := s.times[name]; known {
			continue
		}
		for earlier, times := range s.times {
			if times.overlaps(l) && !c.Holds([]byte(earlier)) {
				return nil, api.Errorf(api.Code_REFUSED, "the link that ended at %s has been replaced by one that may have other rows", hlc.Format(times.end))
			}
		}
		added[name] = linkTimes{l.Start, l.End}
	}
	maps.Copy(s.times, added)
	for _, l := range c.Links() {
		if tip, known := s.tips[l.Chain]; !known || l.Link > tip.Link {
			s.tips[l.Chain] = l.Tip()
		}
	}
	return c.Expect(Furthest(slices.Collect(maps.Values(s.tips))...)...), nil
}
