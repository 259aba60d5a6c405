/* Preloaded, this makes a lane's second thread take the one event that was meant to wake its first. */
#define _GNU_SOURCE
#include <sys/epoll.h>
#include <unistd.h>

enum { STARTING, FIRST_IS_KNOWN, SECOND_IS_POLLING, FIRST_IS_HELD, STOLEN };
_Atomic int stage = STARTING;
static _Thread_local int is_first;

int epoll_wait(int poller, struct epoll_event *events, int most, int timeout_ms) {
    int count;
    if (stage == STARTING) is_first = 1, stage = FIRST_IS_KNOWN; /* with no job yet, no other thread polls */
    if (stage == FIRST_IS_KNOWN && !is_first) {
        for (stage = SECOND_IS_POLLING; stage != FIRST_IS_HELD;) usleep(1000);
        count = epoll_pwait(poller, events, most, -1, NULL);
        stage = STOLEN;
        return count;
    }
    if (stage == FIRST_IS_KNOWN && !timeout_ms) usleep(30000); /* so it falls behind, and calls for help */
    while (timeout_ms && stage < FIRST_IS_HELD) {
        int may_be_held = stage == SECOND_IS_POLLING;
        if ((count = epoll_pwait(poller, events, most, 1, NULL))) return count;
        if (may_be_held)
            for (stage = FIRST_IS_HELD; stage != STOLEN;) usleep(1000);
    }
    return epoll_pwait(poller, events, most, timeout_ms, NULL);
}
