package wire

// leastReadBytes is what a read counts at least. A key may be read any number of times, and each adds to the
// log entry and the response, which must fit in one message.
const leastReadBytes = 8

// Bytes returns what the transaction counts towards the limit on its size: values, and keys as users see them.
func (t *Txn) Bytes() (n int) {
	bare := func(key []byte) int { return max(len(key)-1, 0) }
	for _, w := range t.Writes {
		n += bare(w.Key) + len(w.Value)
	}
	for _, c := range t.Conditions {
		n += max(bare(c.Key)+len(c.Value), leastReadBytes)
	}
	for _, key := range t.Gets {
		n += max(bare(key), leastReadBytes)
	}
	for _, s := range t.Reads {
		n += max(bare(s.Start)+bare(s.End), leastReadBytes)
	}
	return n
}
