package wire

import "io"

// SnapshotSource produces one snapshot: it gives the header to begin, and then writes the body.
type SnapshotSource func(begin func(*SnapshotHeader) error, body io.Writer) error
