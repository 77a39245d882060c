package protocol

// Feature is something that nodes may send, replicate or store only once every member understands it (U3).
// Its value is the version that adds it.
type Feature uint32

// In reports whether a cluster of the given version has the feature.
func (f Feature) In(version uint32) bool { return version >= uint32(f) }
