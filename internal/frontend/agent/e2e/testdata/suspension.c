/* Checks that I/O waits for as long as the agent reports STATE_HELD, and no longer, with each kind of deadline. */
#include <assert.h>

#include "volease_lease.h"

static volease_time subtract_seconds(volease_time time, int64_t seconds)
{
	volease_time earlier = {time.boottime_ns - seconds * 1000000000, time.monotonic_raw_ns - seconds * 1000000000};
	return earlier;
}

static bool is_waiting(const volease_lease *lease)
{
	return !volease_lease_is_valid(lease) && volease_lease_may_resume(lease);
}

int main(void)
{
	static volease_session session;
	static volease_lease relative, absolute, in_session;
	const volease_time none = {0, 0}, outdated = subtract_seconds(volease_get_time(), 11);
	assert(!volease_lease_may_resume(&absolute));

	/* The agent has been silent for longer than any keep-alive timeout. */
	volease_lease_extend_by(&relative, outdated, 400);
	volease_lease_extend_in_session(&in_session, &session, outdated, 1, 1000);
	assert(!volease_lease_may_resume(&relative) && !volease_lease_may_resume(&in_session));

	/* The deadlines have passed, and the agent reports a suspension. */
	volease_lease_extend_by(&relative, volease_get_time(), 0);
	volease_lease_extend_until(&absolute, none);
	volease_lease_extend_in_session(&in_session, &session, volease_get_time(), 0, 0);
	assert(is_waiting(&relative) && is_waiting(&absolute) && is_waiting(&in_session));

	volease_lease_stop(&relative);
	assert(!volease_lease_may_resume(&relative));
	return 0;
}
