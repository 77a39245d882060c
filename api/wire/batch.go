package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Batches are put together and taken apart by hand, so that no goroutine has to encode or decode a whole
// one, and so that a plain get allocates nothing. These are the first bytes of their fields.
const (
	requestsTag      = 1<<3 | byte(protowire.BytesType)
	forwardedTag     = 2<<3 | byte(protowire.BytesType)
	pingTag          = 3<<3 | byte(protowire.VarintType)
	getsTag          = 4<<3 | byte(protowire.BytesType)
	steadyTag        = 5<<3 | byte(protowire.VarintType)
	inFlightTag      = 6<<3 | byte(protowire.VarintType)
	readsInFlightTag = 8<<3 | byte(protowire.VarintType)
	relayTag         = 7<<3 | byte(protowire.VarintType)

	responsesTag = 1<<3 | byte(protowire.BytesType)
	foundTag     = 6<<3 | byte(protowire.BytesType)

	idTag      = 1<<3 | byte(protowire.VarintType)
	rowsTag    = 6<<3 | byte(protowire.BytesType)
	timeoutTag = 14<<3 | byte(protowire.VarintType)
)

const (
	idBytes     = 8
	getHeader   = idBytes + 8 + 4
	foundHeader = idBytes + 8 + 8 + 1
)

// ErrGarbled is the error for a batch that cannot be taken apart.
var ErrGarbled = errors.New("a batch is malformed")

// Draft is a request that is encoded but for its ID. The zero Draft is ready, and it can be set again.
type Draft struct {
	tag   byte
	bytes []byte
}

// Set encodes a request, with timeoutMs in place of its own.
func (d *Draft) Set(req *Request, timeoutMs uint32, forward bool) {
	if req.PlainGet() && !forward {
		d.SetGet(req.Key, req.Get.Timestamp, timeoutMs)
		return
	}
	if d.tag = requestsTag; forward {
		d.tag = forwardedTag
	}
	size := req.SizeVT()
	if room := size + 1 + binary.MaxVarintLen32; cap(d.bytes) < room {
		d.bytes = make([]byte, room)
	}
	d.bytes = d.bytes[:size]
	_, _ = req.MarshalToSizedBufferVT(d.bytes) // fails only for messages without generated code
	if timeoutMs != 0 {
		d.bytes = protowire.AppendVarint(append(d.bytes, timeoutTag), uint64(timeoutMs))
	}
}

// SetGet encodes a plain get.
func (d *Draft) SetGet(key []byte, timestamp uint64, timeoutMs uint32) {
	b := slices.Grow(d.bytes[:0], getHeader+len(key))
	b = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(b, timestamp), timeoutMs)
	b = append(b, key...)
	d.tag, d.bytes = getsTag, b
}

// Bytes returns what has been encoded.
func (d *Draft) Bytes() []byte { return d.bytes }

// Size returns about how many bytes the request takes.
func (d *Draft) Size() int { return len(d.bytes) }

// AppendTo adds the request to an encoded RequestBatch.
func (d *Draft) AppendTo(batch []byte, id uint64) []byte {
	batch = append(batch, d.tag)
	if d.tag == getsTag {
		batch = protowire.AppendVarint(batch, uint64(idBytes+len(d.bytes)))
		return append(binary.LittleEndian.AppendUint64(batch, id), d.bytes...)
	}
	// The ID goes after the request's own fields, where it overrides any that they have.
	batch = protowire.AppendVarint(batch, uint64(len(d.bytes)+1+protowire.SizeVarint(id)))
	return protowire.AppendVarint(append(append(batch, d.bytes...), idTag), id)
}

// AppendPing asks an encoded RequestBatch for one in return.
func AppendPing(batch []byte) []byte { return append(batch, pingTag, 1) }

// AppendSteady marks an encoded RequestBatch as steady.
func AppendSteady(batch []byte) []byte { return append(batch, steadyTag, 1) }

// AppendRelay lets the gets of an encoded RequestBatch be passed on.
func AppendRelay(batch []byte) []byte { return append(batch, relayTag, 1) }

// AppendInFlight tells in an encoded RequestBatch how much of its credit the router is using.
func AppendInFlight(batch []byte, writes, reads int32) []byte {
	batch = protowire.AppendVarint(append(batch, inFlightTag), uint64(writes+reads))
	return protowire.AppendVarint(append(batch, readsInFlightTag), uint64(reads))
}

// Split is UnmarshalVT, except that the gets point into the frame and have been checked for ParseGet.
// It leaves out, undecoded, the requests that take says it has taken. That may be nil.
func (b *RequestBatch) Split(frame []byte, take func(request []byte, forwarded bool) bool) error {
	const requests, forwarded = 1, 2
	// A request has an ID, a key and an operation. An empty one would take a hundred times its bytes.
	const leastRequestBytes, spare = 8, 64
	for most := len(frame)/leastRequestBytes + spare; len(frame) > 0; {
		if len(b.Requests)+len(b.Forwarded) > most {
			return ErrGarbled
		}
		if frame[0] == getsTag {
			get, n := protowire.ConsumeBytes(frame[1:])
			if len(get) < getHeader {
				return ErrGarbled
			}
			b.Gets, frame = append(b.Gets, get), frame[1+n:]
			continue
		}
		field, request, n := nextField(frame)
		if n < 0 || field == protowire.Number(getsTag>>3) {
			return ErrGarbled
		}
		var err error
		switch {
		case take != nil && (field == requests || field == forwarded) && take(request, field == forwarded):
		case field == requests:
			err = b.addRequest(request)
		default:
			err = b.UnmarshalVT(frame[:n])
		}
		if err != nil {
			return err
		}
		frame = frame[n:]
	}
	return nil
}

func (b *RequestBatch) addRequest(encoded []byte) error {
	const few = 8
	req, err := DecodeRequest(encoded)
	if b.Requests == nil {
		b.Requests = make([]*Request, 0, few)
	}
	b.Requests = append(b.Requests, req)
	return err
}

// PlainGet is one of a batch's gets.
type PlainGet struct {
	ID, Timestamp uint64
	TimeoutMs     uint32
	Key           []byte
}

// ParseGet decodes one of a split batch's gets. Its key points into it.
func ParseGet(b []byte) PlainGet {
	return PlainGet{
		ID: binary.LittleEndian.Uint64(b), Timestamp: binary.LittleEndian.Uint64(b[8:]),
		TimeoutMs: binary.LittleEndian.Uint32(b[16:]), Key: b[getHeader:],
	}
}

// Request returns the get as an ordinary request, in memory of its own.
func (g PlainGet) Request() *Request {
	both := &struct { // one allocation
		req Request
		get Get
	}{}
	both.req.Id, both.req.Key, both.req.TimeoutMs = g.ID, bytes.Clone(g.Key), g.TimeoutMs
	both.req.Get, both.get.Timestamp = &both.get, g.Timestamp
	return &both.req
}

// Found is the answer to a plain get.
type Found struct {
	// ReadAt is the read's timestamp. Timestamp is the version's, or zero if there is none.
	ReadAt, Timestamp uint64
	Deleted           bool
	Value             []byte
}

// AppendTo adds the answer to an encoded ResponseBatch.
func (f *Found) AppendTo(batch []byte, id uint64) []byte {
	batch = protowire.AppendVarint(append(batch, foundTag), uint64(foundHeader+len(f.Value)))
	for _, n := range [...]uint64{id, f.ReadAt, f.Timestamp} {
		batch = binary.LittleEndian.AppendUint64(batch, n)
	}
	return append(append(batch, byte(protowire.EncodeBool(f.Deleted))), f.Value...)
}

// AppendResponseHeader starts a response of the given size in an encoded ResponseBatch.
func AppendResponseHeader(batch []byte, size int) []byte {
	return protowire.AppendVarint(append(batch, responsesTag), uint64(size))
}

// Answer is one response or found row in a frame, not yet decoded.
type Answer struct {
	ID    uint64
	Bytes []byte
	// IsFound says that Found decodes it. Otherwise it is a Response.
	IsFound bool
}

// Found decodes a found row. Its value points into the answer.
func (a *Answer) Found() Found {
	b := a.Bytes
	var value []byte
	if len(b) > foundHeader {
		value = slices.Clip(b[foundHeader:])
	}
	return Found{
		ReadAt: binary.LittleEndian.Uint64(b[8:]), Timestamp: binary.LittleEndian.Uint64(b[16:]),
		Deleted: b[foundHeader-1] != 0, Value: value,
	}
}

// Decode fills an empty response, which then points into encoded. Its rows take one allocation, or none if
// they fit the room that is given.
func (r *Response) Decode(encoded []byte, room []Row) error {
	count := 0
	for rest := encoded; len(rest) > 0; {
		_, _, n := protowire.ConsumeField(rest)
		if n < 0 {
			return ErrGarbled
		}
		if rest[0] == rowsTag {
			count++
		}
		rest = rest[n:]
	}
	if count > len(room) {
		room, r.Rows = make([]Row, count), make([]*Row, 0, count)
	}
	for len(encoded) > 0 {
		var err error
		_, _, n := protowire.ConsumeField(encoded)
		if encoded[0] == rowsTag {
			row, _ := protowire.ConsumeBytes(encoded[1:])
			room[0] = Row{}
			err, r.Rows, room = room[0].UnmarshalVTUnsafe(row), append(r.Rows, &room[0]), room[1:]
		} else {
			err = r.UnmarshalVTUnsafe(encoded[:n])
		}
		if err != nil {
			return err
		}
		encoded = encoded[n:]
	}
	return nil
}

// SplitAnswers appends a frame's answers, which point into it, and decodes the rest of it into news.
func SplitAnswers(answers []Answer, frame []byte, news *ResponseBatch) ([]Answer, error) {
	for len(frame) > 0 && (frame[0] == responsesTag || frame[0] == foundTag) {
		b, n := protowire.ConsumeBytes(frame[1:])
		switch {
		case frame[0] == foundTag && len(b) >= foundHeader:
			answers = append(answers, Answer{ID: binary.LittleEndian.Uint64(b), Bytes: b, IsFound: true})
		case frame[0] == responsesTag && len(b) > 0 && b[0] == idTag:
			id, _ := protowire.ConsumeVarint(b[1:]) // a malformed one is zero, which no request has
			answers = append(answers, Answer{ID: id, Bytes: b})
		default:
			return nil, ErrGarbled
		}
		frame = frame[1+n:]
	}
	return answers, news.UnmarshalVT(frame)
}
