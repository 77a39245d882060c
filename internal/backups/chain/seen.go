package chain

import (
	"maps"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Seen is the links that a reader has met under one URL, so that it never gives two answers for one time.
// The links of one catalog agree with each other (B10). Those of two need not, since copies of a cluster's disks share its ID.
type Seen map[string]linkTimes

type linkTimes struct{ start, end hlc.Timestamp }

// overlaps is false for links that only meet, as each does with the next.
func (t linkTimes) overlaps(l Link) bool { return l.End == t.end || l.Start < t.end && t.start < l.End }

// Add takes in a later look at the URL. It refuses one in which a new link has the times of one that is gone.
func (s Seen) Add(c Catalog) error {
	added := Seen{}
	for _, l := range c.Links() {
		name := string(l.Hash)
		if _, known := s[name]; known {
			continue
		}
		for earlier, times := range s {
			if times.overlaps(l) && !c.Holds([]byte(earlier)) {
				return api.Errorf(api.Code_REFUSED, "the link that ended at %s has been replaced by one that may have other rows", hlc.Format(times.end))
			}
		}
		added[name] = linkTimes{l.Start, l.End}
	}
	maps.Copy(s, added)
	return nil
}
