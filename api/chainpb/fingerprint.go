package chainpb

import "github.com/tallowmere/waybill/internal/base/fingerprint"

// NewFingerprint is the inverse of [Fingerprint.Sum].
func NewFingerprint(s fingerprint.Sum) *Fingerprint {
	return &Fingerprint{Rows: s.Rows, High: s.High, Low: s.Low}
}

// Sum returns that of no rows if f is nil.
func (f *Fingerprint) Sum() fingerprint.Sum {
	return fingerprint.Sum{Rows: f.GetRows(), High: f.GetHigh(), Low: f.GetLow()}
}

// Plus returns the fingerprint of the rows of both.
func (f *Fingerprint) Plus(other *Fingerprint) *Fingerprint {
	sum := f.Sum()
	sum.Merge(other.Sum())
	return NewFingerprint(sum)
}
