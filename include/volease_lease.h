/*
 * The deadline check for clients of "volease agent". Header only, for C11 and C++11 on
 * Linux with GCC or Clang. See docs/guides/agent.md.
 *
 * Use one volease_session per process, and one volease_lease per lease ID, initialized to zero.
 * One thread calls volease_session_extend(). For each lease, one thread calls
 * volease_lease_extend_*(), volease_lease_stop() and volease_lease_resume(). Any number of
 * threads may call volease_lease_is_valid() and volease_lease_may_resume().
 *
 * Pass every entry in STATE_HELD to one of volease_lease_extend_*(). An entry of a suspended lease
 * has zeros, which leave the deadline as it is. These functions do not undo volease_lease_stop().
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

/* The agent releases a lease that no request has named for this long, at the latest. */
#define VOLEASE_MAX_KEEP_ALIVE_TIMEOUT_MS 10000

/* The deadline that Heartbeat gives to all leases of a session. */
typedef struct volease_session {
	volease_time deadline;
	uint64_t epoch;
	uint64_t sequence;
} volease_session;

typedef struct volease_lease {
	volease_time deadline;
	bool is_stopped;
	/* These three are zero for a lease without a session. */
	const volease_session *session;
	uint64_t epoch;
	uint64_t sequence;
	/* Until when the agent can still hold the lease. It permits no I/O. */
	volease_time resume_deadline;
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

/* A deadline holds only in its own epoch, so a new epoch replaces it. The sequence is odd meanwhile.
 * The epoch cannot take its role, because responses that arrive out of order restore an earlier one. */
static inline void volease_store_deadline(volease_time *deadline, uint64_t *epoch, uint64_t *sequence, volease_time value,
					  uint64_t new_epoch)
{
	if (new_epoch == *epoch) {
		volease_raise_deadline(deadline, value);
		return;
	}
	__atomic_store_n(sequence, *sequence + 1, __ATOMIC_SEQ_CST);
	__atomic_store_n(&deadline->boottime_ns, value.boottime_ns, __ATOMIC_SEQ_CST);
	__atomic_store_n(&deadline->monotonic_raw_ns, value.monotonic_raw_ns, __ATOMIC_SEQ_CST);
	__atomic_store_n(epoch, new_epoch, __ATOMIC_SEQ_CST);
	__atomic_store_n(sequence, *sequence + 1, __ATOMIC_SEQ_CST);
}

/* Loads a deadline into value, and returns its epoch, or 0 if the epoch has changed meanwhile. */
static inline uint64_t volease_load_epoch_deadline(const volease_time *deadline, const uint64_t *epoch, const uint64_t *sequence,
						   volease_time *value)
{
	uint64_t first_sequence = __atomic_load_n(sequence, __ATOMIC_SEQ_CST);
	uint64_t loaded_epoch = __atomic_load_n(epoch, __ATOMIC_SEQ_CST);
	*value = volease_load_deadline(deadline);
	return first_sequence % 2 == 0 && __atomic_load_n(sequence, __ATOMIC_SEQ_CST) == first_sequence ? loaded_epoch : 0;
}

/* Records that the agent has reported STATE_HELD, with or without a deadline. */
static inline void volease_lease_record_held(volease_lease *lease, volease_time sent_at)
{
	volease_raise_deadline(&lease->resume_deadline, volease_add_ms(sent_at, VOLEASE_MAX_KEEP_ALIVE_TIMEOUT_MS));
}

/* Applies a Heartbeat response. sent_at is the result of volease_get_time() from before the
 * request was sent. */
static inline void volease_session_extend(volease_session *session, volease_time sent_at, uint64_t epoch, uint32_t valid_for_ms)
{
	volease_store_deadline(&session->deadline, &session->epoch, &session->sequence, volease_add_ms(sent_at, valid_for_ms), epoch);
}

/* Applies epoch and valid_in_epoch_ms of a lease in STATE_HELD that was acquired with the ID of session. */
static inline void volease_lease_extend_in_session(volease_lease *lease, const volease_session *session, volease_time sent_at,
						   uint64_t epoch, uint32_t valid_in_epoch_ms)
{
	volease_lease_record_held(lease, sent_at);
	if (epoch == 0)
		return;
	__atomic_store_n(&lease->session, session, __ATOMIC_SEQ_CST);
	volease_store_deadline(&lease->deadline, &lease->epoch, &lease->sequence, volease_add_ms(sent_at, valid_in_epoch_ms), epoch);
}

/* Applies deadline_boottime_ns and deadline_monotonic_raw_ns of a lease in STATE_HELD. */
static inline void volease_lease_extend_until(volease_lease *lease, volease_time deadline)
{
	volease_lease_record_held(lease, volease_get_time());
	volease_raise_deadline(&lease->deadline, deadline);
}

/* Applies valid_for_ms of a lease in STATE_HELD. sent_at is the result of volease_get_time()
 * from before the request was sent. */
static inline void volease_lease_extend_by(volease_lease *lease, volease_time sent_at, uint32_t valid_for_ms)
{
	volease_lease_record_held(lease, sent_at);
	volease_raise_deadline(&lease->deadline, volease_add_ms(sent_at, valid_for_ms));
}

/* Makes every later check fail, whatever responses still arrive. Call it after STATE_ENDED. Before
 * sending Release or Transfer, call it and wait for the threads that passed an earlier check. */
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
	volease_time deadline;
	uint64_t epoch = volease_load_epoch_deadline(&lease->deadline, &lease->epoch, &lease->sequence, &deadline);
	volease_time session_deadline = deadline;
	const volease_session *session = __atomic_load_n(&lease->session, __ATOMIC_SEQ_CST);
	if (session != NULL &&
	    (epoch == 0 || volease_load_epoch_deadline(&session->deadline, &session->epoch, &session->sequence, &session_deadline) != epoch))
		return false;
	if (__atomic_load_n(&lease->is_stopped, __ATOMIC_SEQ_CST))
		return false;
	volease_time now = volease_get_time();
	return volease_is_before(now, deadline) && volease_is_before(now, session_deadline);
}

/* Reports whether I/O should wait and check again after volease_lease_is_valid() has failed: the
 * lease is not stopped, and the agent has reported it as held within the last 10 s. It never permits I/O. */
static inline bool volease_lease_may_resume(const volease_lease *lease)
{
	volease_time deadline = volease_load_deadline(&lease->resume_deadline);
	return !__atomic_load_n(&lease->is_stopped, __ATOMIC_SEQ_CST) && volease_is_before(volease_get_time(), deadline);
}

#endif
