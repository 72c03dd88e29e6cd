/*
 * A client that samples volease_lease_is_valid() for each of its leases, and writes the results to a
 * file that outlives it. recorder_test.go describes the files.
 *
 *     recorder SOCKET VOLUME_FILE RECORD_FILE LEASE_COUNT
 */
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <inttypes.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include "volease_lease.h"

enum { MESSAGE_SIZE = 2 << 20 };

static struct record {
	_Atomic int64_t first_valid_at, valid_until, resumed_at, token, has_ended;
} *records;
static struct sockaddr_un address = {.sun_family = AF_UNIX};
static volease_session session;
static volease_lease *leases;
static int lease_count;

static bool call_agent(const char *method, const char *body, char *response)
{
	int descriptor = socket(AF_UNIX, SOCK_STREAM, 0);
	ssize_t count = -1, length = 0;
	if (connect(descriptor, (struct sockaddr *)&address, sizeof address) == 0 &&
	    dprintf(descriptor, "POST /volease.v1.AgentService/%s HTTP/1.0\r\nContent-Type: application/json\r\nContent-Length: %zu\r\n\r\n%s",
		    method, strlen(body), body) > 0)
		while ((count = read(descriptor, response + length, MESSAGE_SIZE - 1 - length)) > 0)
			length += count;
	close(descriptor);
	response[length] = '\0';
	if (count == 0 && strncmp(response, "HTTP/1.0 200", 12) == 0)
		return true;
	usleep(20 * 1000);
	return false;
}

static uint64_t read_integer(const char *object, const char *key)
{
	const char *found = strstr(object, key);
	return found == NULL ? 0 : strtoull(found + strcspn(found, "0123456789"), NULL, 10);
}

static void *send_heartbeats(void *unused)
{
	static char body[64], response[MESSAGE_SIZE];
	sprintf(body, "{\"sessionId\": %d}", getpid());
	for (;;) {
		volease_time sent_at = volease_get_time();
		if (call_agent("Heartbeat", body, response))
			volease_session_extend(&session, sent_at, read_integer(response, "epoch"), read_integer(response, "validForMs"));
	}
	return unused;
}

static void *sample_leases(void *unused)
{
	for (bool *was_valid = calloc(lease_count, sizeof(bool));; usleep(1000)) {
		for (int i = 0; i < lease_count; i++) {
			int64_t before = volease_read_clock(CLOCK_MONOTONIC_RAW);
			bool is_valid = volease_lease_is_valid(&leases[i]);
			if (is_valid)
				records[i].valid_until = before;
			if (is_valid && !was_valid[i])
				*(records[i].first_valid_at == 0 ? &records[i].first_valid_at : &records[i].resumed_at) = volease_read_clock(CLOCK_MONOTONIC_RAW);
			was_valid[i] = is_valid;
		}
	}
	return unused;
}

int main(int argc, char **argv)
{
	static char volumes[MESSAGE_SIZE / 2], body[MESSAGE_SIZE], response[MESSAGE_SIZE];
	assert(argc == 5 && read(open(argv[2], O_RDONLY), volumes, sizeof volumes - 1) > 0);
	signal(SIGPIPE, SIG_IGN);
	snprintf(address.sun_path, sizeof address.sun_path, "%s", argv[1]);
	lease_count = atoi(argv[4]);
	leases = calloc(lease_count, sizeof *leases);
	records = mmap(NULL, lease_count * sizeof *records, PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[3], O_RDWR), 0);
	pthread_t thread;
	assert(pthread_create(&thread, NULL, send_heartbeats, NULL) == 0 && pthread_create(&thread, NULL, sample_leases, NULL) == 0);

	sprintf(body, "{\"volumeIds\": %s, \"standby\": true, \"sessionId\": %d}", volumes, getpid());
	assert(call_agent("Acquire", body, response));
	char *end = stpcpy(body, "{\"wait\": true, \"leaseIds\": ["), *cursor = response;
	for (int i = 0; i < lease_count; i++)
		end += sprintf(end, "\"%" PRIu64 "\",", read_integer(strsep(&cursor, "}"), "leaseId"));
	strcpy(end - 1, "]}");
	for (;;) {
		volease_time sent_at = volease_get_time();
		if (!call_agent("KeepAlive", body, cursor = response))
			continue;
		int ended_count = 0;
		for (int i = 0; i < lease_count; i++) {
			const char *entry = strsep(&cursor, "}");
			if (strstr(entry, "STATE_HELD") != NULL)
				records[i].token = read_integer(entry, "token");
			ended_count += records[i].has_ended = strstr(entry, "STATE_ENDED") != NULL;
			volease_lease_extend_in_session(&leases[i], &session, sent_at, read_integer(entry, "epoch"), read_integer(entry, "validInEpochMs"));
		}
		if (ended_count == lease_count)
			pause();
	}
}
