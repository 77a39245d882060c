package protocol

// SeparateRuns keeps an undecided import's tables apart from the live rows around them. The last release cannot open such a store.
const SeparateRuns Feature = V7
