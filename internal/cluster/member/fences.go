package member

import "github.com/tallowmere/waybill/api/wire"

// Fences returns what any node of this run is known to have found out about fences, or nil. It is cheap enough for every write.
func (t *Table) Fences() *wire.FenceNews { return t.run.fences.Load() }

// TellOfFences spreads those parts of some news that are later than what is known.
func (t *Table) TellOfFences(news *wire.FenceNews) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.hearFences(news)
}

func (t *Table) hearFences(news *wire.FenceNews) {
	known := t.Fences()
	laterURLs, laterSeen := news.GetUrlsRead() > known.GetUrlsRead(), news.GetSeen().GetSince() > known.GetSeen().GetSince()
	if !laterURLs && !laterSeen {
		return
	}
	merged := &wire.FenceNews{Urls: known.GetUrls(), UrlsRead: known.GetUrlsRead(), Seen: known.GetSeen()}
	if laterURLs {
		merged.Urls, merged.UrlsRead = news.Urls, news.UrlsRead
	}
	if laterSeen {
		merged.Seen = news.Seen
	}
	t.run.fences.Store(merged)
	t.announce()
}
