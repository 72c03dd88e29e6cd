/* Checks that a lease of a session is valid only within its epoch and both deadlines. */
#include <assert.h>

#include "volease_lease.h"

enum { HOUR_MS = 3600 * 1000 };

int main(void)
{
	static volease_session session;
	static volease_lease lease;
	volease_time now = volease_get_time();
	volease_lease_extend_in_session(&lease, &session, now, 1, HOUR_MS);
	assert(!volease_lease_is_valid(&lease) && volease_lease_may_resume(&lease));
	volease_session_extend(&session, now, 1, HOUR_MS);
	assert(volease_lease_is_valid(&lease));
	volease_lease_extend_in_session(&lease, &session, now, 0, 0); /* A response without a deadline. */
	assert(volease_lease_is_valid(&lease));

	/* A new deadline of the session does not validate a lease that has not resumed. */
	volease_session_extend(&session, now, 2, HOUR_MS);
	assert(!volease_lease_is_valid(&lease) && volease_lease_may_resume(&lease));

	/* Neither deadline carries over into another epoch. */
	volease_lease_extend_in_session(&lease, &session, now, 2, 0);
	assert(!volease_lease_is_valid(&lease));
	volease_lease_extend_in_session(&lease, &session, now, 3, HOUR_MS);
	volease_session_extend(&session, now, 3, 0);
	assert(!volease_lease_is_valid(&lease));

	volease_session_extend(&session, now, 3, HOUR_MS);
	assert(volease_lease_is_valid(&lease));
	volease_lease_stop(&lease);
	assert(!volease_lease_is_valid(&lease) && !volease_lease_may_resume(&lease));
	return 0;
}
