/*
 * The deadline check for clients of "volease agent". Header only, for C11 and C++11 on
 * Linux with GCC or Clang. See docs/guides/agent.md.
 *
 * Use one volease_session per process, and one volease_lease per lease ID, initialized to zero.
 * One thread calls volease_session_extend(). For each lease, one thread calls
 * volease_lease_extend_*(), volease_lease_stop() and volease_lease_resume(). Any number of
 * threads may call volease_lease_is_valid() and volease_lease_may_resume().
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

/* The deadline that Heartbeat gives to all leases of a session. */
typedef struct volease_session {
	volease_time deadline;
	uint64_t epoch;
} volease_session;

typedef struct volease_lease {
	volease_time deadline;
	bool is_stopped;
	/* Both are zero for a lease without a session. */
	const volease_session *session;
	uint64_t epoch;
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

static inline volease_time volease_add_ms(volease_time start, uint32_t duration_ms)
{
	int64_t duration_ns = (int64_t)duration_ms * 1000000;
	volease_time end = {start.boottime_ns + duration_ns, start.monotonic_raw_ns + duration_ns};
	return end;
}

static inline bool volease_is_before(volease_time now, volease_time deadline)
{
	return now.boottime_ns < deadline.boottime_ns && now.monotonic_raw_ns < deadline.monotonic_raw_ns;
}

static inline volease_time volease_load_deadline(const volease_time *deadline)
{
	volease_time value = {__atomic_load_n(&deadline->boottime_ns, __ATOMIC_SEQ_CST),
			      __atomic_load_n(&deadline->monotonic_raw_ns, __ATOMIC_SEQ_CST)};
	return value;
}

/* Between the two stores, a reader sees a deadline between the old and the new one. */
static inline void volease_raise_deadline(volease_time *deadline, volease_time value)
{
	if (value.boottime_ns > deadline->boottime_ns)
		__atomic_store_n(&deadline->boottime_ns, value.boottime_ns, __ATOMIC_SEQ_CST);
	if (value.monotonic_raw_ns > deadline->monotonic_raw_ns)
		__atomic_store_n(&deadline->monotonic_raw_ns, value.monotonic_raw_ns, __ATOMIC_SEQ_CST);
}

/* A deadline holds only in its own epoch, so a new epoch replaces it. The epoch is 0 meanwhile,
 * and readers load it before and after the deadline. */
static inline void volease_store_deadline(volease_time *deadline, uint64_t *epoch, volease_time value, uint64_t new_epoch)
{
	if (new_epoch == *epoch) {
		volease_raise_deadline(deadline, value);
		return;
	}
	__atomic_store_n(epoch, 0, __ATOMIC_SEQ_CST);
	__atomic_store_n(&deadline->boottime_ns, value.boottime_ns, __ATOMIC_SEQ_CST);
	__atomic_store_n(&deadline->monotonic_raw_ns, value.monotonic_raw_ns, __ATOMIC_SEQ_CST);
	__atomic_store_n(epoch, new_epoch, __ATOMIC_SEQ_CST);
}

/* Applies a Heartbeat response. sent_at is the result of volease_get_time() from before the
 * request was sent. */
static inline void volease_session_extend(volease_session *session, volease_time sent_at, uint64_t epoch, uint32_t valid_for_ms)
{
	volease_store_deadline(&session->deadline, &session->epoch, volease_add_ms(sent_at, valid_for_ms), epoch);
}

/* Applies epoch and valid_in_epoch_ms of a lease that was acquired with the ID of session. It has
 * no effect if they are 0, and does not undo volease_lease_stop(). */
static inline void volease_lease_extend_in_session(volease_lease *lease, const volease_session *session, volease_time sent_at,
						   uint64_t epoch, uint32_t valid_in_epoch_ms)
{
	if (epoch == 0)
		return;
	__atomic_store_n(&lease->session, session, __ATOMIC_SEQ_CST);
	volease_store_deadline(&lease->deadline, &lease->epoch, volease_add_ms(sent_at, valid_in_epoch_ms), epoch);
}

/* Applies deadline_boottime_ns and deadline_monotonic_raw_ns of a lease in STATE_HELD. It has
 * no effect if they are 0, and does not undo volease_lease_stop(). */
static inline void volease_lease_extend_until(volease_lease *lease, volease_time deadline)
{
	volease_raise_deadline(&lease->deadline, deadline);
}

/* Applies valid_for_ms of a lease in STATE_HELD. sent_at is the result of volease_get_time()
 * from before the request was sent. */
static inline void volease_lease_extend_by(volease_lease *lease, volease_time sent_at, uint32_t valid_for_ms)
{
	volease_lease_extend_until(lease, volease_add_ms(sent_at, valid_for_ms));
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
	uint64_t epoch = __atomic_load_n(&lease->epoch, __ATOMIC_SEQ_CST);
	volease_time deadline = volease_load_deadline(&lease->deadline), session_deadline = deadline;
	const volease_session *session = __atomic_load_n(&lease->session, __ATOMIC_SEQ_CST);
	if (session != NULL) {
		if (epoch == 0 || __atomic_load_n(&session->epoch, __ATOMIC_SEQ_CST) != epoch)
			return false;
		session_deadline = volease_load_deadline(&session->deadline);
		if (__atomic_load_n(&session->epoch, __ATOMIC_SEQ_CST) != epoch || __atomic_load_n(&lease->epoch, __ATOMIC_SEQ_CST) != epoch)
			return false;
	}
	if (__atomic_load_n(&lease->is_stopped, __ATOMIC_SEQ_CST))
		return false;
	volease_time now = volease_get_time();
	return volease_is_before(now, deadline) && volease_is_before(now, session_deadline);
}

/* Reports whether I/O should wait and check again after volease_lease_is_valid() has failed: the
 * lease is not stopped, and its own deadline has not passed. It never permits I/O. */
static inline bool volease_lease_may_resume(const volease_lease *lease)
{
	volease_time deadline = volease_load_deadline(&lease->deadline);
	return !__atomic_load_n(&lease->is_stopped, __ATOMIC_SEQ_CST) && volease_is_before(volease_get_time(), deadline);
}

#endif
