/*
 * A daemon that serves one volume through "volease agent", with only the C library.
 *
 *     cc -I include -pthread -o c-daemon examples/c-daemon/daemon.c
 *     ./c-daemon SOCKET VOLUME_ID
 *
 * It prints the current holder, waits as a standby, and then acknowledges one simulated write
 * every 50 ms while its lease is valid. Writes wait during a suspension. It exits with 0 after
 * SIGTERM, SIGINT or a drain, and with 4 if it loses the lease. If the agent runs with
 * --failover-timeout, the volume moves within that time when the daemon or its host fails.
 */
#include <inttypes.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include "volease_lease.h"

enum { EXIT_USAGE = 2, EXIT_LEASE_LOST = 4, MESSAGE_SIZE = 4096 };

static const char *socket_path;
static uint64_t session_id;
static volease_session session;
static volease_lease lease;
static uint64_t token;
static atomic_bool is_stop_requested;

/* Sends one HTTP/1.0 request and reads the whole response. Returns true for status 200. */
static bool call_agent(const char *method, const char *body, char response[MESSAGE_SIZE])
{
	struct sockaddr_un address = {.sun_family = AF_UNIX};
	snprintf(address.sun_path, sizeof address.sun_path, "%s", socket_path);
	int descriptor = socket(AF_UNIX, SOCK_STREAM, 0);
	ssize_t count = -1;
	size_t length = 0;
	if (connect(descriptor, (struct sockaddr *)&address, sizeof address) == 0 &&
	    dprintf(descriptor,
		    "POST /volease.v1.AgentService/%s HTTP/1.0\r\n"
		    "Content-Type: application/json\r\nContent-Length: %zu\r\n\r\n%s",
		    method, strlen(body), body) > 0) {
		while ((count = read(descriptor, response + length, MESSAGE_SIZE - 1 - length)) > 0)
			length += (size_t)count;
	}
	response[length] = '\0';
	bool is_success = count == 0 && strncmp(response, "HTTP/1.0 200", 12) == 0;
	if (!is_success && !is_stop_requested)
		fprintf(stderr, "%s on %s failed: %s\n", method, socket_path, length > 0 ? response : "no response");
	close(descriptor);
	return is_success;
}

/* Returns the start of a key's value, or "" if the key is absent. That suffices for responses
 * about one volume; a daemon with many volumes uses a JSON or gRPC library. */
static const char *find_value(const char *response, const char *quoted_key)
{
	const char *key = strstr(response, quoted_key);
	if (key == NULL)
		return "";
	const char *value = key + strlen(quoted_key);
	return value + strspn(value, ": \"");
}

static uint64_t read_integer(const char *response, const char *quoted_key)
{
	return strtoull(find_value(response, quoted_key), NULL, 10);
}

/* The data path. It never waits for the agent. */
static void *serve_writes(void *unused)
{
	(void)unused;
	while (!is_stop_requested) {
		/* A real daemon writes to its replicas here, with the token, and then checks. */
		if (volease_lease_is_valid(&lease)) {
			printf("acknowledged token=%" PRIu64 "\n", token);
			usleep(50 * 1000);
		} else if (volease_lease_may_resume(&lease)) {
			usleep(2 * 1000);
		} else {
			printf("lost token=%" PRIu64 "\n", token);
			exit(EXIT_LEASE_LOST);
		}
	}
	return NULL;
}

/* Extends the session for as long as the process runs. The agent paces the calls. A real daemon
 * stops them when its data path hangs. */
static void *send_heartbeats(void *unused)
{
	char body[MESSAGE_SIZE], response[MESSAGE_SIZE];
	snprintf(body, sizeof body, "{\"sessionId\": \"%" PRIu64 "\"}", session_id);
	for (;;) {
		volease_time sent_at = volease_get_time();
		if (call_agent("Heartbeat", body, response))
			volease_session_extend(&session, sent_at, read_integer(response, "\"epoch\""),
					       (uint32_t)read_integer(response, "\"validForMs\""));
		else
			usleep(50 * 1000);
	}
	return unused;
}

/* Starts a thread that leaves signals to the main thread. */
static bool start_thread(pthread_t *thread, void *(*run)(void *))
{
	sigset_t all_signals, previous_mask;
	sigfillset(&all_signals);
	pthread_sigmask(SIG_BLOCK, &all_signals, &previous_mask);
	bool is_started = pthread_create(thread, NULL, run, NULL) == 0;
	pthread_sigmask(SIG_SETMASK, &previous_mask, NULL);
	return is_started;
}

/* Sends keep-alives until the daemon has to stop, and returns its exit code. */
static int hold_lease(uint64_t lease_id)
{
	char body[MESSAGE_SIZE], response[MESSAGE_SIZE];
	snprintf(body, sizeof body, "{\"leaseIds\": [\"%" PRIu64 "\"], \"wait\": true}", lease_id);
	pthread_t writer;
	bool has_writer = false;
	int exit_code = EXIT_SUCCESS;
	while (!is_stop_requested) {
		volease_time sent_at = volease_get_time();
		if (!call_agent("KeepAlive", body, response)) {
			usleep(200 * 1000); /* The last deadline still applies. */
		} else if (strstr(response, "STATE_HELD") != NULL) {
			uint64_t epoch = read_integer(response, "\"epoch\""); /* 0 during a suspension */
			volease_lease_extend_in_session(&lease, &session, sent_at, epoch,
							(uint32_t)read_integer(response, "\"validInEpochMs\""));
			if (!has_writer && epoch != 0) {
				token = read_integer(response, "\"token\"");
				has_writer = start_thread(&writer, serve_writes);
				if (!has_writer)
					return EXIT_FAILURE;
			}
		} else if (strstr(response, "STATE_STANDBY") == NULL) {
			if (strstr(response, "REASON_DRAINING") == NULL) {
				printf("lost token=%" PRIu64 "\n", token);
				exit_code = EXIT_LEASE_LOST;
			}
			is_stop_requested = true;
		}
	}
	if (has_writer)
		pthread_join(writer, NULL);
	volease_lease_stop(&lease);
	return exit_code;
}

static void request_stop(int signal_number)
{
	(void)signal_number;
	is_stop_requested = true;
}

int main(int argc, char **argv)
{
	if (argc != 3) {
		fprintf(stderr, "usage: %s SOCKET VOLUME_ID\n", argv[0]);
		return EXIT_USAGE;
	}
	socket_path = argv[1];
	setvbuf(stdout, NULL, _IOLBF, 0);
	/* Without SA_RESTART, a signal interrupts the waiting KeepAlive call. */
	struct sigaction action = {.sa_handler = request_stop};
	sigaction(SIGTERM, &action, NULL);
	sigaction(SIGINT, &action, NULL);
	signal(SIGPIPE, SIG_IGN);

	/* A valid volume ID needs no escaping in JSON. */
	char body[MESSAGE_SIZE], response[MESSAGE_SIZE];
	snprintf(body, sizeof body, "{\"volumeIds\": [\"%s\"]}", argv[2]);
	if (!call_agent("Lookup", body, response))
		return EXIT_FAILURE;
	const char *server = find_value(response, "\"server\"");
	printf("holder=%.*s\n", (int)strcspn(server, "\""), server);

	pthread_t heartbeats;
	if (getrandom(&session_id, sizeof session_id, 0) != sizeof session_id || !start_thread(&heartbeats, send_heartbeats))
		return EXIT_FAILURE;
	snprintf(body, sizeof body, "{\"volumeIds\": [\"%s\"], \"standby\": true, \"sessionId\": \"%" PRIu64 "\"}", argv[2], session_id);
	if (!call_agent("Acquire", body, response))
		return EXIT_FAILURE;
	uint64_t lease_id = read_integer(response, "\"leaseId\"");
	if (lease_id == 0) {
		fprintf(stderr, "Acquire was refused: %s\n", response);
		return EXIT_FAILURE;
	}
	int exit_code = hold_lease(lease_id);

	/* The writer has stopped, so the lease can move at once. */
	snprintf(body, sizeof body, "{\"leaseIds\": [\"%" PRIu64 "\"]}", lease_id);
	if (call_agent("Release", body, response))
		printf("released\n");
	return exit_code;
}
