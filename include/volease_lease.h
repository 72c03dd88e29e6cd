/*
 * The deadline check for clients of "volease agent". Header only, for C11 and C++11 on
 * Linux with GCC or Clang. See docs/agent.md.
 *
 * One thread talks to the agent and calls volease_lease_extend_*(), volease_lease_stop() and
 * volease_lease_resume(). Any number of threads may call volease_lease_is_valid(). Use one
 * volease_lease per lease ID, initialized to zero.
 *
 * With -std=c11 instead of -std=gnu11, define _POSIX_C_SOURCE as 200809L or higher.
 */
#ifndef VOLEASE_LEASE_H
#define VOLEASE_LEASE_H

#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <time.h>

/* A value of each clock, in nanoseconds. CLOCK_MONOTONIC_RAW stops during suspend, and NTP
 * can slow CLOCK_BOOTTIME by 10%, so neither clock is sufficient alone. */
typedef struct volease_time {
	int64_t boottime_ns;
	int64_t monotonic_raw_ns;
} volease_time;

typedef struct volease_lease {
	volease_time deadline;
	bool is_stopped;
} volease_lease;

static inline int64_t volease_read_clock(clockid_t clock_id)
{
	struct timespec reading;
	if (clock_gettime(clock_id, &reading) != 0)
		abort(); /* No deadline can be checked without the clock. */
	return (int64_t)reading.tv_sec * 1000000000 + reading.tv_nsec;
}

/* Reads both clocks. Call it before sending each request to the agent. */
static inline volease_time volease_get_time(void)
{
	volease_time now = {volease_read_clock(CLOCK_BOOTTIME), volease_read_clock(CLOCK_MONOTONIC_RAW)};
	return now;
}

/* Applies deadline_boottime_ns and deadline_monotonic_raw_ns of a lease in STATE_HELD. It has
 * no effect if they are 0, and does not undo volease_lease_stop(). */
static inline void volease_lease_extend_until(volease_lease *lease, volease_time deadline)
{
	/* Between the two stores, a reader sees a deadline between the old and the new one. */
	if (deadline.boottime_ns > lease->deadline.boottime_ns)
		__atomic_store_n(&lease->deadline.boottime_ns, deadline.boottime_ns, __ATOMIC_SEQ_CST);
	if (deadline.monotonic_raw_ns > lease->deadline.monotonic_raw_ns)
		__atomic_store_n(&lease->deadline.monotonic_raw_ns, deadline.monotonic_raw_ns, __ATOMIC_SEQ_CST);
}

/* Applies valid_for_ms of a lease in STATE_HELD. sent_at is the result of volease_get_time()
 * from before the request was sent. */
static inline void volease_lease_extend_by(volease_lease *lease, volease_time sent_at, uint32_t valid_for_ms)
{
	int64_t duration_ns = (int64_t)valid_for_ms * 1000000;
	volease_time deadline = {sent_at.boottime_ns + duration_ns, sent_at.monotonic_raw_ns + duration_ns};
	volease_lease_extend_until(lease, deadline);
}

/* Makes every later check fail, whatever responses still arrive. Call it, and wait for the
 * threads that passed an earlier check, before sending Release or Transfer. */
static inline void volease_lease_stop(volease_lease *lease)
{
	__atomic_store_n(&lease->is_stopped, true, __ATOMIC_SEQ_CST);
}

/* Undoes volease_lease_stop(). Call it only if the latest Transfer that was sent for the lease
 * answered REASON_NO_STANDBY, and no Release was sent. */
static inline void volease_lease_resume(volease_lease *lease)
{
	__atomic_store_n(&lease->is_stopped, false, __ATOMIC_SEQ_CST);
}

/* Reports whether this process may act as primary now. It takes no lock and needs no agent. */
static inline bool volease_lease_is_valid(const volease_lease *lease)
{
	int64_t boottime_ns = __atomic_load_n(&lease->deadline.boottime_ns, __ATOMIC_SEQ_CST);
	int64_t monotonic_raw_ns = __atomic_load_n(&lease->deadline.monotonic_raw_ns, __ATOMIC_SEQ_CST);
	if (__atomic_load_n(&lease->is_stopped, __ATOMIC_SEQ_CST))
		return false;
	volease_time now = volease_get_time();
	return now.boottime_ns < boottime_ns && now.monotonic_raw_ns < monotonic_raw_ns;
}

#endif
