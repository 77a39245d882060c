package holder

// Placement counts a request's cost in reads of one small row. These cost as much as one such read;
// journal/decisions/placement.md has the measurements.
const (
	entriesPerRead = 16
	bytesPerRead   = 4 << 10
	// A log entry is counted apart, and stands for a transaction of up to so many writes. Each further one costs a read.
	writesPerEntry = 16
)

// Surcharge returns how many reads a call that has been served cost beyond the one that any request does.
func (c *Call) Surcharge() uint64 {
	writes := c.Request.Commit.GetTxn().GetWrites()
	if c.Request.Prepare != nil {
		writes = c.Request.Prepare.Txn.GetWrites()
	}
	return uint64(c.scanned/entriesPerRead + (c.valueBytes+valueBytes(writes))/bytesPerRead + max(len(writes)-writesPerEntry, 0))
}

func valueBytes[Row interface{ GetValue() []byte }](rows []Row) (bytes int) {
	for _, row := range rows {
		bytes += len(row.GetValue())
	}
	return bytes
}
