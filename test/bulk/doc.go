// Package bulk tests imports and restores under strain, on real processes: many at once, over a slow link, and with
// nodes that pause or stop. The tests run small. With -large they run at the sizes that docs/overload.md reports.
package bulk
