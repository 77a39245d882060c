package wire

// leastReadBytes is what a read counts at least. A key may be read any number of times, and each adds to the
// log entry and the response, which must fit in one message.
const leastReadBytes = 8

// MaxEarlyBytes is the largest value that is read early, and so sent back with the commit.
const MaxEarlyBytes = 64 << 10

// Bytes returns what the transaction counts towards the limit on its size: values, and keys as users see them.
func (t *Txn) Bytes() (n int) {
	bare := func(key []byte) int { return max(len(key)-1, 0) }
	for _, w := range t.Writes {
		n += bare(w.Key) + len(w.Value)
	}
	for _, c := range t.Conditions {
		if c == t.Early() && len(c.Value) <= MaxEarlyBytes {
			n -= len(c.Value) // The caller cannot know which of its reads is early.
		}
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

// Early returns the condition that stands for the transaction's early read, or nil.
func (t *Txn) Early() *Condition {
	if conditions := t.GetConditions(); len(conditions) > 0 && conditions[0].Early {
		return conditions[0]
	}
	return nil
}

// MayConflict reports whether the transaction has read anything before its commit.
func (t *Txn) MayConflict() bool { return len(t.Reads) > 0 || t.Early() != nil }

// Ticket names the call of a commit, for an Unlock that says that its caller has gone.
func (c *Commit) Ticket() uint64 { return c.Id.Nonce ^ c.Began }

// Source returns how an early read of the transaction's anchor names it.
func (id *TxnID) Source() *Source { return &Source{Born: id.Born, Nonce: id.Nonce} }

// SourceID returns the transaction whose write an early read saw, or nil unless that is named by its ID. The condition may be nil.
func (c *Condition) SourceID() *TxnID {
	if s := c.GetSource(); s.GetBorn() != 0 {
		return &TxnID{Anchor: c.Key, Born: s.Born, Nonce: s.Nonce}
	}
	return nil
}
