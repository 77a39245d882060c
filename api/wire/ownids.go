package wire

import "time"

// OwnIDTime is how long the outcome under a caller's own ID is kept, beyond that under a generated one.
const OwnIDTime = 24 * time.Hour

// Inquiry returns the request that asks for the outcome of this call.
func (c *Commit) Inquiry() *Settle {
	if c.Id.Born != 0 {
		return &Settle{Id: c.Id}
	}
	return &Settle{Id: c.Id, Began: c.Began, Digest: c.Digest, SharedAnchor: c.SharedAnchor, IdsApart: c.IdsApart, Author: c.Txn.GetAuthor()}
}
