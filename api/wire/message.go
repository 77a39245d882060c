package wire

// Weight estimates the memory that a message takes, more cheaply than its encoded size.
func (m *RangeMessage) Weight() int {
	const perMessage, perEntry = 192, 96
	n := perMessage + len(m.Context)
	for _, e := range m.Entries {
		n += perEntry + len(e.Data)
	}
	return n
}
