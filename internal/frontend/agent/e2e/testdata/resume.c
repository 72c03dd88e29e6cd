/* Checks that only volease_lease_resume() undoes volease_lease_stop(), and that it adds no time. */
#include <assert.h>

#include "volease_lease.h"

int main(void)
{
	static volease_lease lease;
	volease_lease_resume(&lease);
	assert(!volease_lease_is_valid(&lease));

	volease_lease_stop(&lease);
	volease_lease_extend_by(&lease, volease_get_time(), 3600 * 1000);
	assert(!volease_lease_is_valid(&lease));

	volease_lease_resume(&lease);
	assert(volease_lease_is_valid(&lease));
	return 0;
}
