package table

// A table's Bloom filter is divided into pages by hash, and all of a key's bits are in one cache line. So a probe
// needs no index, and waits for memory once.
const (
	filterPageBytes = 4096
	lineBytes       = 64
	bitsPerKey      = 10
	fewBitsPerKey   = 8
	probes          = 6
)

type filterPage [filterPageBytes]byte

// filterPages gives fewer bits to the keys of a table with large blocks, whose store is short of memory. That lets one absent key in 40 through, not one in 100.
func filterPages(keys, blockBytes int) int64 {
	bits := bitsPerKey
	if blockBytes > 8<<10 {
		bits = fewBitsPerKey
	}
	return int64(keys*bits/(8*filterPageBytes) + 1)
}

// MostKeys bounds the keys and folders of a table, by the size of its filter.
func (i *Info) MostKeys() int64 { return i.FilterPages * 8 * filterPageBytes / fewBitsPerKey }

func pageOf(hash uint64, pages int64) int64 { return int64(hash >> 32 * uint64(pages) >> 32) }

// line returns a key's cache line, and the numbers of its bits there, 9 bits each.
func (p *filterPage) line(hash uint64) (line *[lineBytes]byte, bits uint64) {
	const golden = 0x9e3779b97f4a7c15
	return (*[lineBytes]byte)(p[hash%(filterPageBytes/lineBytes)*lineBytes:]), hash * golden >> (64 - 9*probes)
}

func (p *filterPage) add(hash uint64) {
	line, bits := p.line(hash)
	for range probes {
		line[bits>>3%lineBytes] |= 1 << (bits % 8)
		bits >>= 9
	}
}

func (p *filterPage) mayHold(hash uint64) bool {
	line, bits := p.line(hash)
	all := byte(1)
	for range probes {
		all &= line[bits>>3%lineBytes] >> (bits % 8)
		bits >>= 9
	}
	return all != 0
}
