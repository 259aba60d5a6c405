/* Where new connections wait while a lane has no time for their handshakes. See journal/handshakes-last.md.
 *
 * Waiting costs a descriptor and nothing else. A reset would bring the caller back in a tenth of a second.
 *
 * Before a handshake nobody can tell a probe from a phone. But callers are of few sorts, by their TLS library and,
 * inside a private network, by their address. Each sort has a line, and the lines take turns. So a crowd of one sort
 * keeps no other out. A caller that lies about its sort gains only that line's turns. */
#include "wire.h"

#ifdef __linux__
#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

enum { HELLO_BYTES = 256, SESSION_AT = 43 };
enum { LEAST_CROWD = 32 };
static const double FRESH_S = 0.5; /* a line that is longer than this goes newest first, whose callers are still there */
static const double HELD_S = 10.0; /* by then a phone has left */

struct Caller {
    Caller *older, *newer;
    Arrival arrival;
};

/* A hello lists the ciphers that its library knows. Some add one at random, of the form 0x?a?a. */
static unsigned library_of(int fd) {
    uint8_t hello[HELLO_BYTES];
    int size = recv(fd, hello, sizeof hello, MSG_PEEK), sum = 0;
    if (size <= SESSION_AT || hello[0] != 22) return 0;
    int at = SESSION_AT + 1 + hello[SESSION_AT] + 2;
    if (at > size) return 0;
    for (int end = Py_MIN(size, at + (hello[at - 2] << 8 | hello[at - 1])); at + 1 < end; at += 2)
        if (hello[at] != hello[at + 1] || (hello[at] & 15) != 10) sum += hello[at] << 8 | hello[at + 1];
    return sum % LIBRARIES;
}

/* 0 for a public address: each phone has its own, and they would take every line. */
static uint32_t host_of(const struct sockaddr_storage *from) {
    uint32_t host = ntohl(((const struct sockaddr_in *)from)->sin_addr.s_addr);
    if (from->ss_family == AF_INET6) {
        const struct in6_addr *long_one = &((const struct sockaddr_in6 *)from)->sin6_addr;
        host = ntohl(long_one->s6_addr32[3]);
        if (!IN6_IS_ADDR_V4MAPPED(long_one)) return long_one->s6_addr[0] >= 0xfc || IN6_IS_ADDR_LOOPBACK(long_one) ? host : 0;
    }
    /* 10/8, 127/8, 100.64/10, 172.16/12, 192.168/16 and 169.254/16 */
    bool is_private = host >> 24 == 10 || host >> 24 == 127 || host >> 22 == 0x191 || host >> 20 == 0xac1 ||
                      host >> 16 == 0xc0a8 || host >> 16 == 0xa9fe;
    return is_private ? host : 0;
}

/* To the lowest free descriptor from `least` up, if there is one below `ceiling`. */
static int renumbered(int fd, int least, int ceiling) {
    int other = fcntl(fd, F_DUPFD_CLOEXEC, least);
    if (other < 0) return fd;
    close(other < ceiling ? fd : other);
    return other < ceiling ? other : fd;
}

/* The functions from here to `lobby_join` are called with the lock held. */

/* A library's callers from more hosts than a few are phones after all, and share its public line. */
static Line *line_for(Lobby *lobby, uint32_t library, uint32_t host) {
    int hosts = 0;
    for (Line *line = lobby->lines; line < lobby->lines + lobby->line_count; line++) {
        if (line->library == library && line->host == host) return line;
        hosts += line->library == library && line->host;
    }
    if (host && hosts == HOSTS_A_LIBRARY) return line_for(lobby, library, 0);
    REQUIRE(lobby->line_count < MAX_LINES);
    lobby->lines[lobby->line_count] = (Line){library, host};
    return &lobby->lines[lobby->line_count++];
}

/* A line goes with its last caller. The others keep their order. */
static Arrival leave(Lobby *lobby, Line *line, Caller *caller) {
    Arrival arrival = caller->arrival;
    *(caller->older ? &caller->older->newer : &line->oldest) = caller->newer;
    *(caller->newer ? &caller->newer->older : &line->newest) = caller->older;
    free(caller), lobby->length--;
    if (lobby->length < LEAST_CROWD) lobby->is_crowded = false;
    if (!--line->length) memmove(line, line + 1, (lobby->lines + --lobby->line_count - line) * sizeof(Line));
    return arrival;
}

static void send_to_the_back(Lobby *lobby) {
    Line first = lobby->lines[0];
    memmove(lobby->lines, lobby->lines + 1, (lobby->line_count - 1) * sizeof(Line));
    lobby->lines[lobby->line_count - 1] = first;
}

static void drop_oldest(Lobby *lobby, Line *line) {
    close(leave(lobby, line, line->oldest).fd), lobby->dropped++;
}

/* It takes the descriptor. A full lobby makes room in its longest line. */
void lobby_join(Lobby *lobby, Arrival arrival, const struct sockaddr_storage *from) {
    uint32_t library = library_of(arrival.fd), host = host_of(from);
    Caller *caller = calloc(1, sizeof(Caller));
    if (!caller) return (void)close(arrival.fd);
    if (arrival.fd < lobby->floor) arrival.fd = renumbered(arrival.fd, lobby->floor, lobby->ceiling);
    pthread_mutex_lock(&lobby->lock);
    Line *line = line_for(lobby, library, host), *longest = line;
    caller->arrival = arrival, caller->older = line->newest;
    *(line->newest ? &line->newest->newer : &line->oldest) = caller;
    line->newest = caller, line->length++;
    if (line->length >= LEAST_CROWD && arrival.since_s - line->oldest->arrival.since_s >= FRESH_S) lobby->is_crowded = true;
    if (++lobby->length > lobby->capacity) {
        for (int i = 0; i < lobby->line_count; i++)
            if (lobby->lines[i].length > longest->length) longest = &lobby->lines[i];
        drop_oldest(lobby, longest);
    }
    pthread_mutex_unlock(&lobby->lock);
}

/* False if nobody is left. A caller that has hung up before its handshake is passed over, and loses no line's turn. */
bool lobby_call(Lobby *lobby, Arrival *next) {
    bool is_found = false;
    pthread_mutex_lock(&lobby->lock);
    for (double at_s = now_s(); lobby->line_count && !is_found;) {
        Line *line = lobby->lines;
        double waited_s = at_s - line->oldest->arrival.since_s;
        if (waited_s > HELD_S) {
            drop_oldest(lobby, line);
            continue;
        }
        bool is_last = line->length == 1;
        *next = leave(lobby, line, waited_s < FRESH_S ? line->oldest : line->newest);
        is_found = next->is_plain || poll(&(struct pollfd){next->fd, POLLRDHUP}, 1, 0) <= 0;
        if (!is_found) close(next->fd), lobby->dropped++;
        else if (!is_last) send_to_the_back(lobby);
    }
    pthread_mutex_unlock(&lobby->lock);
    if (is_found) next->fd = renumbered(next->fd, 0, next->fd);
    return is_found;
}

/* When no thread uses it any more. */
void lobby_clear(Lobby *lobby) {
    while (lobby->line_count) drop_oldest(lobby, lobby->lines);
}
#endif
