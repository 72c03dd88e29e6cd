# Measurements at the end of the bug round

## The full fleet on machines

**Question.** Load shedding, the watches and the choice of ports have changed since [the last table](where-the-time-goes-after-rack-slots.md).
Does a rack of the full fleet still fail over as fast, without losing a healthy lease? On 32 cores the takeover waits for CPU time, which hides such a change.
