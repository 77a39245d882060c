package wire

import "slices"

// These keep an outcome small. Values that many commits get would fill the disks.
const maxOutlinedValue, maxOutline = 256, 4096

// Outline returns what to store with the outcome under a generated ID, given the rows of the commit's own part.
func (c *Commit) Outline(own []*Row) []byte {
	outline := Outline{Rows: slices.Clone(c.allRows(own))}
	for i, row := range outline.Rows {
		if len(row.Value) > maxOutlinedValue {
			outline.Rows[i], outline.Withheld = &Row{Timestamp: row.Timestamp}, append(outline.Withheld, uint32(i))
		}
	}
	if outline.SizeVT() > maxOutline {
		return nil
	}
	encoded, _ := outline.MarshalVT() // It has no field that can fail.
	return encoded
}

func (c *Commit) allRows(own []*Row) []*Row {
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
