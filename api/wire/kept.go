package wire

import "github.com/tallowmere/waybill/api"

// maxKeptBytes bounds the rows in the outcome of a generated ID, which share an entry with the transaction's writes.
const maxKeptBytes = 2 * api.MaxValueBytes

// MayKeep reports whether rows are small enough for the outcome of a generated ID.
func MayKeep(rows []*Row) bool { return (&Commit{Results: rows}).SizeVT() <= maxKeptBytes }

// KeptRows returns what to store with the commit's outcome, given the rows of its own part.
func (c *Commit) KeptRows(own []*Row) []*Row {
	if c.Id.Born == 0 || len(c.Digest) == 0 {
		return c.Results
	}
	all := own
	if c.Attempt != nil {
		if len(c.Places) != len(own) {
			return nil
		}
		all = make([]*Row, 0, len(c.Results)+len(own))
		others := c.Results
		for i, place := range c.Places {
			before := min(max(int(place)-len(all), 0), len(others))
			all, others = append(append(all, others[:before]...), own[i]), others[before:]
		}
		all = append(all, others...)
	}
	if !MayKeep(all) {
		return nil
	}
	return all
}
