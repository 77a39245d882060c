# Bug 1307: after a node's restart, an import committed a file that had changed

**Seen as** a `--replace-span` of 300,000 rows that committed the 1,000 which the next export had written so far, and deleted the rest. Found by the tester of imports.

**Cause.** A file was compared with itself only within one reading, and each rerun was a new job with new checksums.

**Fix.** Every reading holds a file's identity, size and time against those at the import's start. Since [bug 1301](1301-abort-ran-again.md) the second reading goes to the same job, which has a checksum of each
streamed input, as it had of each URL. That covers Go iterators, and files that keep their size and time. The checksum is a sum over rows, so their order counts only where it decides between duplicates.
An input that ends with fewer rows than were sent before fails too.

**Cost.** One xxHash of each streamed row, which was not measured. A `Repeatable` iterator must give the same rows each time.

**Tests.** `TestFileThatIsReadAgainMustBeTheSame`, `TestInputThatIsSentAgainMustBeTheSame`.
