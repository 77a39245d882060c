// Package bulk tests imports and restores under strain, on real processes: many at once, over a slow link, onto full
// disks, and with nodes or storage that go away for a while. The tests run small. With -large they run at the sizes that internal/base/admission/README.md reports.
package bulk
