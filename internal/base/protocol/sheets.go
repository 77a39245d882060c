package protocol

// Sheets is backup format 5, and restores that bring their rows as sheets. The tables that those leave have blocks which the last release cannot read.
const Sheets Feature = V7

// CopiesInBlocks lets the copy of a range carry blocks of tables as they are stored.
const CopiesInBlocks Feature = V7

// LockedBackups is a schedule's lock, which a node of the last release would pass over.
const LockedBackups Feature = V7
