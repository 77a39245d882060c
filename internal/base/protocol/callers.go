package protocol

// CallerRules is the priorities and rates of callers' names, which a node of the last release would not follow.
const CallerRules Feature = V7
