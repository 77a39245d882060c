# 53. Web pages reached `/metrics` and `/debug/pprof/`

**How it showed.** A request with a browser's headers from another site got metrics, goroutine dumps and profiles. Found by review.

**Cause.** These routes had no check of the origin.

**Fix.** They check it for whatever looks like a browser. A scraper may still use any name.

**Test.** `TestWebPagesGetNoMetricsAndNoProfiles`. No browser was run.

**Cost.** None.
