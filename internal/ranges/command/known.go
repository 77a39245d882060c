package command

import "slices"

// Routine reports whether a decoded command has only writes and records, and no field that this program does not know (U2).
func (c *Command) Routine() bool {
	return len(c.unknownFields) == 0 && c.State == nil && c.Right == nil && c.Ingest == nil && c.Clear == nil && c.Acquire == nil && c.Collect == nil &&
		c.Locks == nil &&
		!slices.ContainsFunc(c.Writes, func(w *Version) bool { return len(w.unknownFields) > 0 }) &&
		!slices.ContainsFunc(c.Records, func(r *Record) bool { return len(r.unknownFields) > 0 })
}
