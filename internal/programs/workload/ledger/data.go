package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

const (
	// MaxShipments is the most that the keys have digits for.
	MaxShipments = 1_999_999_999

	depots         = 200
	timelineEvents = 5
	maxValueBytes  = 256
	stampBytes     = 16
)

// kind tells the rows of a shipment apart.
type kind uint8

const (
	kindHeader kind = iota
	kindEvent
	kindIndex
	kindImported
	kindAborted // an import's row that is aborted or skipped, which nobody may ever read
	kinds
)

var (
	valueBytes = [kinds]int{256, 128, 32, 128, 128}
	kindNames  = [kinds]string{"header", "event", "index row", "imported row", "aborted or skipped row"}
)

// writer identifies the attempt that wrote a version. The loaded version has attempt 0.
type writer struct {
	attempt uint32
	depot   uint16 // where that version leaves the shipment
}

// stamp is what a value says about itself.
type stamp struct {
	kind     kind
	shipment uint32
	number   uint32 // a header's version, or the position of an event or an imported row
	writer
}

func (s stamp) String() string {
	return fmt.Sprintf("%s %d of shipment %d by attempt %d", kindNames[s.kind], s.number, s.shipment, s.attempt)
}

// data derives a run's keys and values. Under the run's prefix the keys are, in order:
//
//	d/DEPOT/SHIPMENT       index row
//	s/SHIPMENT/e/NUMBER    event
//	s/SHIPMENT/h           header
//	s/SHIPMENT/i/NUMBER    imported row
type data struct {
	prefix string
	seed   uint64
}

// newKey returns room for any key.
func (d data) newKey() []byte { return make([]byte, 0, len(d.prefix)+24) }

func (d data) depotKey(dst []byte, depot uint16) []byte {
	return append(appendDigits(append(append(dst, d.prefix...), "d/"...), uint32(depot), 3), '/')
}

func (d data) shipmentKey(dst []byte, shipment uint32) []byte {
	return append(appendDigits(append(append(dst, d.prefix...), "s/"...), shipment, 9), '/')
}

func (d data) eventsKey(dst []byte, shipment uint32) []byte {
	return append(d.shipmentKey(dst, shipment), "e/"...)
}

// end returns the first key after the run's. The prefix ends with a slash.
func (d data) end() []byte { return append([]byte(d.prefix[:len(d.prefix)-1]), '/'+1) }

func (d data) key(dst []byte, s stamp) []byte {
	switch s.kind {
	case kindHeader:
		return append(d.shipmentKey(dst, s.shipment), 'h')
	case kindEvent:
		return appendDigits(d.eventsKey(dst, s.shipment), s.number, 8)
	case kindIndex:
		return appendDigits(d.depotKey(dst, s.depot), s.shipment, 9)
	default:
		return appendDigits(append(d.shipmentKey(dst, s.shipment), "i/"...), s.number, 1)
	}
}

// appendDigits writes n in decimal. The first digit goes on from 9 with letters, which keeps the order.
func appendDigits(dst []byte, n uint32, width int) []byte {
	first := len(dst)
	dst = append(dst, "000000000"[:width]...)
	for i := len(dst) - 1; n > 0 && i > first; i, n = i-1, n/10 {
		dst[i] = byte('0' + n%10)
	}
	dst[first] = "0123456789abcdefghijklmnopqrstuvwxyz"[n]
	return dst
}

// value appends the stamp and noise up to half the size, then that half again: it compresses 2:1.
func (d data) value(dst []byte, s stamp) []byte {
	who := uint64(s.shipment)<<32 | uint64(s.number)
	how := uint64(s.attempt)<<32 | uint64(s.depot)<<8 | uint64(s.kind)
	start := len(dst)
	dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, who), how)
	for state := mix(mix(d.seed^who) ^ how); len(dst)-start < valueBytes[s.kind]/2; state += golden {
		dst = binary.LittleEndian.AppendUint64(dst, mix(state))
	}
	return append(dst, dst[start:]...)
}

// row returns a row in memory of its own.
func (d data) row(s stamp) Row {
	key := d.key(make([]byte, 0, len(d.prefix)+24+valueBytes[s.kind]), s)
	return Row{Key: key[:len(key):len(key)], Value: d.value(key[len(key):], s)}
}

// parse returns a value's stamp, and whether every byte of the value is right for it.
func (d data) parse(value []byte) (stamp, bool) {
	if len(value) < stampBytes || kind(value[stampBytes-1]) >= kinds {
		return stamp{}, false
	}
	who, how := binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])
	s := stamp{kind(how), uint32(who >> 32), uint32(who), writer{uint32(how >> 32), uint16(how >> 8)}}
	var buffer [maxValueBytes]byte
	return s, bytes.Equal(value, d.value(buffer[:0], s))
}

func (d data) describe(value []byte) string {
	if value == nil {
		return "nothing"
	}
	if s, ok := d.parse(value); ok {
		return s.String()
	}
	return fmt.Sprintf("%d bytes that nobody wrote", len(value))
}

// loader is the writer of a shipment's first rows.
func (d data) loader(shipment uint32) writer {
	return writer{depot: uint16(mix(d.seed+uint64(shipment)) % depots)}
}

// survives picks the one old event in ten that a purge leaves behind.
func (d data) survives(shipment, event uint32) bool {
	return mix(d.seed^uint64(shipment)<<32^uint64(event))%10 == 0
}

const golden = 0x9e3779b97f4a7c15

// mix is the SplitMix64 finalizer.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
