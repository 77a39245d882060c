package protocol

// Indexes lets ranges keep indexes. An earlier node would write rows without their entries, and delete all entries at its start.
const Indexes Feature = V7

// EntriesApart lets an import sort its index entries in partitions of their own. An earlier node would take those for rows.
const EntriesApart Feature = V8

// BusyLookups lets the ranges of an index's entries store which of its rows a restore is filling, and refuse lookups meanwhile.
const BusyLookups Feature = V8

// LookupChecksums lets nodes put a checksum in a lookup's next and read. An earlier node would refuse those when they come back.
const LookupChecksums Feature = V8

// LockedLookups lets a request for locks carry lookups. An earlier node would refuse the commit, whose time has then moved on from theirs.
const LockedLookups Feature = V8
