package table

import "encoding/binary"

// decodePrefix fills dst with the first bytes of what S2 has compressed, which its library can only decode whole.
// It reports false if src is malformed or too short, or needs what only the library does.
func decodePrefix(dst, src []byte) bool {
	const literal, shortCopy, nearCopy = 0, 1, 2
	// A short piece is moved as one of these, with no call. What follows overwrites the excess.
	const move = 32
	_, at := uvarint(src, 0)
	for done, distance := 0, 0; done < len(dst); {
		if len(src)-at < 4 {
			return false
		}
		word := binary.LittleEndian.Uint32(src[at:])
		kind, n, one, two := word&3, int(word>>2&63), int(word>>8&0xff), int(word>>8&0xffff)
		switch {
		case kind == literal && n < 60:
			n, at = n+1, at+1
		case kind == literal && n == 60:
			n, at = one+1, at+2
		case kind == literal && n == 61:
			n, at = two+1, at+3
		case kind == nearCopy:
			n, distance, at = n+1, two, at+3
		case kind != shortCopy:
			return false // Only large blocks have the other forms.
		case n>>3|one != 0:
			n, distance, at = n&7+4, n>>3<<8|one, at+2
		// The rest repeat the last distance.
		case n < 5:
			n, at = n+4, at+2
		case n == 5:
			n, at = int(word>>16&0xff)+8, at+3
		case n == 6:
			n, at = int(word>>16)+260, at+4
		default:
			return false
		}
		if kind == literal {
			if n > len(src)-at {
				return false
			}
			if n <= move && len(src)-at >= move && len(dst)-done >= move {
				piece := [move]byte(src[at:])
				*(*[move]byte)(dst[done:]) = piece
			} else {
				copy(dst[done:], src[at:at+n])
			}
			done, at = done+n, at+n
			continue
		}
		if distance == 0 || distance > done {
			return false
		}
		if n <= min(move, distance) && len(dst)-done >= move {
			piece := [move]byte(dst[done-distance:])
			*(*[move]byte)(dst[done:]) = piece
			done += n
			continue
		}
		for from, end := done-distance, min(done+n, len(dst)); done < end; {
			done += copy(dst[done:end], dst[from:done])
		}
	}
	return true
}
