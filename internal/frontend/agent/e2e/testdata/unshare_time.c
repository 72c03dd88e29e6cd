/* Preloaded into a client. It creates a time namespace with zero offsets for the client's children,
 * which /proc/PID/timens_offsets then shows instead of the client's own offsets. */
#define _GNU_SOURCE
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>

__attribute__((constructor)) static void unshare_time_namespace(void)
{
	if (unshare(CLONE_NEWTIME) != 0)
		abort();
	FILE *offsets = fopen("/proc/self/timens_offsets", "w");
	if (offsets == NULL || fputs("monotonic 0 0\nboottime 0 0\n", offsets) < 0 || fclose(offsets) != 0)
		abort();
}
