package wire

// KeptRows returns what to store with the commit's outcome, given the rows of its own part.
func (c *Commit) KeptRows(own []*Row) []*Row {
	if c.Id.Born == 0 || len(c.Digest) == 0 {
		return c.Results
	}
	if c.Attempt == nil {
		return own
	}
	if len(c.Places) != len(own) {
		return nil
	}
	all, others := make([]*Row, 0, len(c.Results)+len(own)), c.Results
	for i, place := range c.Places {
		before := min(max(int(place)-len(all), 0), len(others))
		all, others = append(append(all, others[:before]...), own[i]), others[before:]
	}
	return append(all, others...)
}
