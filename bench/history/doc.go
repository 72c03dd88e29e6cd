// Package history records what the public API told its callers during a scenario, and
// reads the records back for the checker.
//
// A Recorder writes either to shared file mappings, so that every completed call survives
// kill -9, or to the heap. Both forms have the same encoding. Deadline extensions, write
// checks, liveness deadlines and repeated watch observations overwrite a fixed slot, so they cost a few stores
// and no space. Every method takes the host as an argument: a run may use one Recorder, or
// one per process.
//
// The caller's duties:
//   - Use one reference clock for all recorders of a run. Its origin is arbitrary;
//     MarkStart sets time 0. Only deadlines are on the holder's local clock.
//   - Call SetManifest, MarkStart and MarkEnd once per run, on any recorder.
//   - Record a grant, a deadline or a validity before the application can observe it, and the end of
//     a term before any other node can.
//   - Read a call time before the call, and a return time after the return.
//   - Record the start of a fault or the stop of a process before it takes effect, and
//     the end of a fault after it has been undone.
package history
