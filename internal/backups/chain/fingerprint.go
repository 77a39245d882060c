package chain

import (
	"bytes"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
)

// StateSum is the fingerprint of the users' rows that some versions leave live.
type StateSum struct {
	Sum     fingerprint.Sum
	decided []byte
}

// Add takes versions in key order, and a key's newest first. It returns what e has added to the sum.
func (s *StateSum) Add(e *rows.Entry) (hash fingerprint.Sum) {
	if bytes.Equal(e.Key, s.decided) {
		return hash
	}
	s.decided = append(s.decided[:0], e.Key...)
	if !e.Deleted && keys.IsUser(e.Key) {
		hash.Add(keys.Bare(e.Key), e.Value)
		s.Sum.Merge(hash)
	}
	return hash
}

// CheckFingerprint fails if a link has recorded another fingerprint than its rows come to (B15).
func CheckFingerprint(recorded *chainpb.Fingerprint, got fingerprint.Sum) error {
	if want := recorded.Sum(); recorded != nil && got != want {
		return damaged("the backup gives %d rows with the fingerprint %v, but the cluster had %d with %v", got.Rows, got, want.Rows, want)
	}
	return nil
}
