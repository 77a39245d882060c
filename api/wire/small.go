package wire

// A transaction is small up to these bounds.
const (
	smallKeys  = 16
	smallBytes = 8 << 10
)

// Small reports whether the transaction takes so little work that it may be done beside other things.
func (t *Txn) Small() bool {
	return len(t.Reads)+len(t.Conditions)+len(t.Gets)+len(t.Writes) <= smallKeys && t.Bytes() <= smallBytes
}
