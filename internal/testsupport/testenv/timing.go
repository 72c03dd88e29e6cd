package testenv

// JudgesTiming is false with the race detector, whose programs need several times the CPU time that the promises about time
// assume. That build judges races and safety. The ordinary build runs the same tests, and judges their timing too.
const JudgesTiming = !isRaceEnabled
