package source

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"github.com/tidwall/gjson"
)

// arrowNote has the schema that pyarrow, pandas and Polars read a file by. It is a message of Arrow's IPC format, in base64.
const arrowNote = "ARROW:schema"

// The slots of the tables, and the kinds of type, in Arrow's Message.fbs and Schema.fbs.
const (
	messageHeader, schemaFields                                  = 2, 1
	fieldName, fieldKind, fieldType, fieldChildren, fieldNotes   = 0, 2, 3, 5, 6
	arrowInt, arrowDate, arrowTime, arrowTimestamp, arrowElapsed = 2, 8, 9, 10, 18
)

// maxArrowTables is far more than the widest schema that a footer may have would need.
const maxArrowTables = 1 << 19

var arrowUnits = []time.Duration{time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}

// heedArrow panics on a damaged note.
func heedArrow(top topColumns, note string) {
	message, err := base64.StdEncoding.DecodeString(note)
	if err != nil || len(message) < 8 {
		return
	}
	// A mark and a length come first. Old writers have only the length, or neither.
	switch first := binary.LittleEndian.Uint32(message); {
	case first == 1<<32-1:
		message = message[8:]
	case int(first) == len(message)-4:
		message = message[4:]
	}
	buffer := &flatBuffer{data: message, steps: min(len(message), maxArrowTables)}
	for field := range buffer.table(0).table(messageHeader).tables(schemaFields) {
		top.explain(string(field.text(fieldName)), func(most int) []meaning { return arrowLeaves(nil, field, 0, most) })
	}
}

func arrowLeaves(to []meaning, field flatTable, depth, most int) []meaning {
	if depth > maxDepth {
		panic(errArrowNote)
	}
	before := len(to)
	for child := range field.tables(fieldChildren) {
		to = arrowLeaves(to, child, depth+1, most)
		if len(to) > most {
			break
		}
	}
	if len(to) > before {
		return to
	}
	return append(to, arrowMeaning(field))
}

func arrowMeaning(field flatTable) meaning {
	var extension, details []byte
	for note := range field.tables(fieldNotes) {
		switch string(note.text(0)) {
		case "ARROW:extension:name":
			extension = note.text(1)
		case "ARROW:extension:metadata":
			details = note.text(1)
		}
	}
	switch string(extension) {
	case "pandas.period":
		return periodsOf(gjson.GetBytes(details, "freq").Str)
	case "arrow.bool8":
		return ifBare(format.Int32, literal(func(to []byte, v parquet.Value) []byte { return strconv.AppendBool(to, v.Int32() != 0) }))
	}
	// The first slot of each of these types has its width or its unit. Arrow's writer in Rust leaves some times without annotation.
	switch kind := field.table(fieldType); field.number(fieldKind, 1, 0) {
	case arrowInt:
		if kind.number(0, 4, 0) == 128 {
			return wideIntegers(kind.number(1, 1, 0) != 0)
		}
	case arrowElapsed:
		return ifBare(format.Int64, durations(arrowUnits[kind.number(0, 2, 1)]))
	case arrowTimestamp:
		return arrowTimestamps(arrowUnits[kind.number(0, 2, 0)], len(kind.text(1)) > 0)
	case arrowTime:
		return ifBare(format.Int32, clocks(arrowUnits[kind.number(0, 2, 1)], false))
	case arrowDate:
		return ifBare(format.Int64, dates(func(v parquet.Value) int64 {
			days, _ := floorDivide(v.Int64(), 1000*secondsPerDay)
			return days
		}))
	}
	return nil
}

func arrowTimestamps(unit time.Duration, zoned bool) meaning {
	return func(leaf *column) {
		switch {
		case leaf.isBare(format.Int64):
			leaf.scalar = timestamps(unit, zoned)
		case leaf.isBare(format.Int96):
			leaf.scalar, leaf.zoned = int96Timestamps(momentOfInt96, zoned), zoned
		}
	}
}

func periodsOf(frequency string) meaning {
	if known := periods(frequency); known != nil {
		return ifBare(format.Int64, known)
	}
	unknown := fmt.Sprintf("of pandas' periods with the frequency %.20q", frequency)
	return func(leaf *column) { leaf.unknown = unknown }
}

// wideIntegers is for Polars' of 128 bits, which are stored as bytes with the lowest first.
func wideIntegers(withSign bool) meaning {
	return func(leaf *column) {
		if !leaf.isBare(format.FixedLenByteArray) || leaf.element.TypeLength.V != 16 {
			return
		}
		leaf.scalar = literal(func(to []byte, v parquet.Value) []byte {
			bytes := slices.Clone(v.ByteArray())
			if !withSign {
				bytes = append(bytes, 0)
			}
			slices.Reverse(bytes)
			return appendDecimal(to, parquet.ByteArrayValue(bytes), 0)
		})
	}
}

var errArrowNote = errors.New("its Arrow schema has no end")

// flatBuffer reads the format FlatBuffers.
type flatBuffer struct {
	data []byte
	// steps is how many more tables may be visited. Damaged ones could refer to each other.
	steps int
}

func (b *flatBuffer) unsigned(at, size int) int {
	var word [4]byte
	copy(word[:], b.data[at:at+size])
	return int(binary.LittleEndian.Uint32(word[:]))
}

func (b *flatBuffer) follow(at int) int { return at + b.unsigned(at, 4) }

// table returns the one that is referred to at an offset.
func (b *flatBuffer) table(at int) flatTable {
	b.steps--
	if b.steps < 0 {
		panic(errArrowNote)
	}
	return flatTable{b, b.follow(at)}
}

// flatTable is absent if at is zero. All its slots are then absent too.
type flatTable struct {
	buffer *flatBuffer
	at     int
}

// find returns the offset of a slot's value, or zero.
func (t flatTable) find(slot int) int {
	if t.at == 0 {
		return 0
	}
	slots := t.at - int(int32(t.buffer.unsigned(t.at, 4)))
	entry := 4 + 2*slot
	if entry >= t.buffer.unsigned(slots, 2) || t.buffer.unsigned(slots+entry, 2) == 0 {
		return 0
	}
	return t.at + t.buffer.unsigned(slots+entry, 2)
}

func (t flatTable) number(slot, size, absent int) int {
	if at := t.find(slot); at != 0 {
		return t.buffer.unsigned(at, size)
	}
	return absent
}

func (t flatTable) table(slot int) flatTable {
	if at := t.find(slot); at != 0 {
		return t.buffer.table(at)
	}
	return flatTable{}
}

// vector returns the offset and the number of a slot's elements.
func (t flatTable) vector(slot int) (at, length int) {
	if t.find(slot) == 0 {
		return 0, 0
	}
	start := t.buffer.follow(t.find(slot))
	return start + 4, t.buffer.unsigned(start, 4)
}

// text returns no more than a column's name needs. It makes no copy, since any number of a damaged note's texts may overlap.
func (t flatTable) text(slot int) []byte {
	const longest = 4096
	at, length := t.vector(slot)
	if length == 0 {
		return nil
	}
	return t.buffer.data[at : at+min(length, longest)]
}

func (t flatTable) tables(slot int) iter.Seq[flatTable] {
	return func(yield func(flatTable) bool) {
		at, length := t.vector(slot)
		for i := range length {
			if !yield(t.buffer.table(at + 4*i)) {
				return
			}
		}
	}
}
