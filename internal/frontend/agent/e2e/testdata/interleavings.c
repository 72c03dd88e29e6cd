/* Applies two responses out of order between any loads of volease_lease_is_valid(). In no epoch have both the lease
 * and the session a deadline in the future, so the check must always fail. */
#include <assert.h>

static void apply_due_responses(void);
#define __atomic_load_n(pointer, order) (apply_due_responses(), *(pointer))

#include "volease_lease.h"

enum { HOUR_MS = 3600 * 1000, MAX_LOAD_COUNT = 16 };

static volease_session session;
static volease_lease lease;
static volease_time start;
static bool is_session_reordered;
static int load_count, first_index, second_index;

/* Epoch 1 has expired for the reordered side, and epoch 2 has not. The other side stays in epoch 1. */
static void apply_response(bool is_session, uint64_t epoch, uint32_t duration_ms)
{
	if (is_session)
		volease_session_extend(&session, start, epoch, duration_ms);
	else
		volease_lease_extend_in_session(&lease, &session, start, epoch, duration_ms);
}

static void apply_due_responses(void)
{
	if (load_count == first_index)
		apply_response(is_session_reordered, 2, HOUR_MS);
	if (load_count == second_index)
		apply_response(is_session_reordered, 1, 0);
	load_count++;
}

int main(void)
{
	start = volease_get_time();
	for (int side = 0; side < 2; side++) {
		is_session_reordered = side;
		for (first_index = 0; first_index < MAX_LOAD_COUNT; first_index++) {
			for (second_index = first_index; second_index <= MAX_LOAD_COUNT; second_index++) {
				session = (volease_session){0};
				lease = (volease_lease){0};
				apply_response(is_session_reordered, 1, 0);
				apply_response(!is_session_reordered, 1, HOUR_MS);
				load_count = 0;
				assert(!volease_lease_is_valid(&lease));
				assert(load_count > 0 && load_count < MAX_LOAD_COUNT);
			}
		}
	}
	return 0;
}
