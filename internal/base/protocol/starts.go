package protocol

// KnownStarts has stores keep, and pass on, the news of each other's starts (R6).
const KnownStarts Feature = V6
