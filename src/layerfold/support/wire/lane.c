/* A lane is a few threads that do the jobs of many links, the oldest first, and never take the GIL.
 *
 * The first thread does all the work, on a warm cache, and calls on the others only while it is behind. A lane that
 * listens also accepts connections, and sees each through its handshake to its first bytes. It refuses what Python
 * has no room for, so a flood costs the loop nothing. wire.h has the places that a link goes through. */
#include "wire.h"

#ifdef __linux__
#include <errno.h>
#include <math.h>
#include <pthread.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>

enum { MAX_THREADS = 256, MAX_KINDS = 8, MAX_OPENINGS = 16, EVENTS = 64, CROWD = 256 };
enum { KICK = 1, LISTENER = 2, PLAIN_LISTENER = 3 }; /* above the descriptor, in an event's data */
enum { STACK_BYTES = 1 << 20 };
/* A link may have this part of what is left, so many come to equal shares. Downloads are fewer and want more. */
enum { GATHERING_SHARES = 64, SENDING_SHARES = 16 };
static const double SWEEP_S = 0.05, HEARING_S = 0.001, LOOKING_S = 0.002;
static const double BEHIND_S = 0.02; /* the first thread is behind when it has had no rest for this long */
static const double CALLING_S = 0.001; /* between calls for one more thread, or all would come for a moment each */
/* Senders that are slow enough are served together after a nap, which saves a twentieth (journal/waking-cold.md). */
static const double NAP_S = 0.02;
enum { NAP_LINKS = 4 };
static const double SAVED_S = 0.1; /* a lane under a limit may make up for this much idleness */
enum { BEGUN_AHEAD = 8 }; /* enough to keep the threads busy, and so few that a line's turn comes soon */
/* A counted phone makes two requests or more, so at this rate a backlog shrinks. At none, one flood would shut all out. */
enum { REQUESTS_A_HANDSHAKE = 4 };

typedef struct {
    Link *first, *last;
    _Atomic Py_ssize_t length;
} Queue;

typedef struct {
    PyObject_HEAD
    char name[16];
    int niceness, poller, kick, news, thread_count;
    pthread_t threads[MAX_THREADS];
    pthread_mutex_t lock;
    pthread_cond_t needed;
    bool is_stopping, has_first, is_resting, is_for_sending;
    /* Handshakes that are served together after a nap cost a third less (journal/cost-of-a-handshake.md). */
    _Atomic bool naps_after_work;
    bool has_heard;          /* the first thread, in its last look */
    _Atomic double napped_s; /* what came since then may have waited for a nap; 0 once all that has been served */

    Link **waiting; /* by descriptor */
    Link **ready;   /* a heap, by rank */
    int capacity, ready_count, waiting_count; /* both arrays have room for every descriptor seen */
    double heard_s, rested_s, called_s, hurried_s, answered_s, sweep_s;
    Py_ssize_t moved;
    double byte_s, held_until_s; /* under a limit on the rate, each byte that moves puts off the next step */
    Py_ssize_t gathering_bytes, most_gathering_bytes; /* that sockets may hold, so as to wake a thread less often */
    Queue finished;

    void *context;
    int opening_count;
    double greeting_s;
    struct { char text[16]; int kind; } openings[MAX_OPENINGS];
    Queue greeted[MAX_KINDS];
    double longest_wait_s[MAX_KINDS]; /* 0 for no limit */
    Py_ssize_t queue_limit, refused, overdue[MAX_KINDS];
    PyObject *refusals; /* bytes, by kind, for a long wait. A full queue gives the first. */

    Lobby lobby;
    double behind_s;    /* the loop is behind once a request has waited this long */
    Py_ssize_t earned;  /* requests that the loop has taken since the last handshake began */
} Lane;

/* The functions from here to `work` are called with the lock held, unless they say otherwise. */

static void enqueue(Lane *lane, Queue *queue, Link *link) {
    link_go(link, queue == &lane->finished ? DONE : GREETED);
    link->next = NULL;
    if (queue->length++) queue->last->next = link;
    else queue->first = link, eventfd_write(lane->news, 1);
    queue->last = link;
}

static Link *dequeue(Queue *queue) {
    Link *link = queue->first;
    if (!link) return NULL;
    link_go(link, IDLE);
    queue->first = link->next, queue->length--;
    return link;
}

static bool make_room(Lane *lane, int fd) {
    if (fd < lane->capacity) return true;
    int capacity = 2 * fd + 64;
    Link **waiting = realloc(lane->waiting, capacity * sizeof(Link *));
    if (waiting) lane->waiting = waiting;
    Link **ready = realloc(lane->ready, capacity * sizeof(Link *));
    if (ready) lane->ready = ready;
    if (!waiting || !ready) return false;
    memset(waiting + lane->capacity, 0, (capacity - lane->capacity) * sizeof(Link *));
    lane->capacity = capacity;
    return true;
}

static void make_ready(Lane *lane, Link *link, double at_s) {
    REQUIRE(link->fd < lane->capacity && lane->ready_count < lane->capacity);
    REQUIRE(lane->waiting[link->fd] == (link->place == WAITING ? link : NULL));
    if (link->place == WAITING) {
        lane->waiting_count--;
        /* A socket wants more when a third or more of it has gone. If that was so quick, a nap could leave it empty.
         * Every download's last few steps are quick, since its queue shrinks, and those can wait. */
        if (at_s < link->waiting_s + 1.5 * NAP_S && link->queue_bytes == link->share_bytes) lane->hurried_s = at_s;
    }
    link_go(link, READY);
    int place = lane->ready_count++;
    for (; place && lane->ready[(place - 1) / 2]->rank_s > link->rank_s; place = (place - 1) / 2)
        lane->ready[place] = lane->ready[(place - 1) / 2];
    lane->ready[place] = link, lane->waiting[link->fd] = NULL, link->ready_s = at_s;
}

static Link *take_oldest(Lane *lane) {
    REQUIRE(lane->ready_count > 0);
    Link **heap = lane->ready, *oldest = heap[0], *last = heap[--lane->ready_count];
    int place = 0;
    for (int child; (child = 2 * place + 1) < lane->ready_count; place = child) {
        child += child + 1 < lane->ready_count && heap[child + 1]->rank_s < heap[child]->rank_s;
        if (heap[child]->rank_s >= last->rank_s) break;
        heap[place] = heap[child];
    }
    heap[place] = last;
    link_go(oldest, RUNNING);
    return oldest;
}

static bool watch(int poller, int fd, uint32_t events, uint64_t mark) {
    struct epoll_event event = {events, {.u64 = mark << 32 | fd}};
    return !epoll_ctl(poller, EPOLL_CTL_MOD, fd, &event) || !epoll_ctl(poller, EPOLL_CTL_ADD, fd, &event);
}

static void make_wait(Lane *lane, Link *link, Progress why) {
    if (watch(lane->poller, link->fd, (why == WANTS_READ ? EPOLLIN : EPOLLOUT) | EPOLLONESHOT, 0)) {
        link_go(link, WAITING);
        lane->waiting[link->fd] = link, lane->waiting_count++, link->waiting_s = now_s();
        lane->sweep_s = Py_MIN(lane->sweep_s, link->deadline_s);
    } else {
        link->has_ended = true, link->error = errno;
        make_ready(lane, link, now_s());
    }
}

/* A job whose time is up gets a last step, which takes whatever the kernel was still gathering. */
static void sweep(Lane *lane, double at_s) {
    double next_s = INFINITY;
    for (int fd = 0; fd < lane->capacity; fd++) {
        Link *link = lane->waiting[fd];
        if (link && link->deadline_s <= at_s) make_ready(lane, link, at_s);
        else if (link) next_s = Py_MIN(next_s, link->deadline_s);
    }
    lane->sweep_s = Py_MAX(next_s, at_s + SWEEP_S);
}

static bool loop_is_behind(Lane *lane) {
    double since_s = now_s() - lane->behind_s;
    for (int kind = 0; kind < MAX_KINDS; kind++)
        if (lane->greeted[kind].first && lane->greeted[kind].first->ready_s < since_s) return true;
    return false;
}

/* What has begun goes first. And while the loop is behind, each handshake must be earned by requests that it took. */
static bool may_begin(Lane *lane) {
    if (lane->ready_count >= (lane->context ? BEGUN_AHEAD : CROWD)) return false;
    return lane->earned >= REQUESTS_A_HANDSHAKE || !loop_is_behind(lane);
}

/* It takes the descriptor. */
static void begin(Lane *lane, Arrival arrival) {
    Link *link = make_room(lane, arrival.fd) ? link_new(arrival.fd) : NULL;
    if (!link) return lane->refused++, (void)close(arrival.fd);
    link->job = GREET, link->wanted = 1, link->rank_s = now_s(), link->deadline_s = link->rank_s + lane->greeting_s;
    link->is_from_plain_port = arrival.is_from_plain_port, lane->earned = 0;
    make_ready(lane, link, link->rank_s);
}

/* Lets go of the lock meanwhile. */
static void call_from_lobby(Lane *lane) {
    Arrival arrival;
    if (!lane->lobby.length || !may_begin(lane)) return;
    pthread_mutex_unlock(&lane->lock);
    bool is_found = lobby_call(&lane->lobby, &arrival);
    pthread_mutex_lock(&lane->lock);
    if (is_found) begin(lane, arrival);
}

/* Without the lock. The kernel gives out the lowest free descriptor, so all below a new one are in use. */
static void accept_some(Lane *lane, int listener, int mark) {
    for (int i = 0, fd; i < EVENTS; i++) {
        struct sockaddr_storage from;
        if ((fd = accept4(listener, (struct sockaddr *)&from, &(socklen_t){sizeof from}, SOCK_NONBLOCK | SOCK_CLOEXEC)) < 0) {
            if (errno != EAGAIN && errno != ECONNABORTED) usleep(10000); /* out of descriptors or memory */
            break;
        }
        pthread_mutex_lock(&lane->lock);
        Arrival arrival = {fd, mark == PLAIN_LISTENER, mark == PLAIN_LISTENER || !lane->context, now_s()};
        bool has_room = fd < lane->lobby.ceiling, must_wait = lane->lobby.length || !may_begin(lane);
        if (!has_room) lane->refused++;
        else if (!must_wait) begin(lane, arrival);
        pthread_mutex_unlock(&lane->lock);
        if (!has_room) close(fd);
        else if (must_wait) lobby_join(&lane->lobby, arrival, &from);
    }
    watch(lane->poller, listener, EPOLLIN | EPOLLONESHOT, mark);
}

/* Without the lock, in the first thread, when nothing is ready. A lane that has been quiet hears at once. */
static int rest(Lane *lane, struct epoll_event *events, double wait_s) {
    double began_s = now_s();
    bool will_nap = (lane->naps_after_work && lane->has_heard) || lane->lobby.length; /* nothing says when those may begin */
    int count = will_nap || lane->napped_s ? epoll_wait(lane->poller, events, EVENTS, 0) : 0;
    if (!count) {
        lane->napped_s = will_nap ? began_s : 0;
        if (will_nap) usleep(1e6 * NAP_S), wait_s = 0;
        count = epoll_wait(lane->poller, events, EVENTS, isinf(wait_s) ? -1 : (int)ceil(1000 * Py_MIN(wait_s, 3600)));
    }
    lane->has_heard = count > 0;
    return count;
}

/* Lets go of the lock meanwhile. An event may be about a link that has left, and then costs at most a step. */
static void hear(Lane *lane, bool is_first, bool may_rest) {
    struct epoll_event events[EVENTS];
    double wait_s = may_rest ? Py_MAX(0, lane->sweep_s - now_s()) : 0;
    bool may_nap = lane->is_for_sending && wait_s > NAP_S && lane->waiting_count >= NAP_LINKS && now_s() > lane->hurried_s + NAP_S;
    /* Waking this thread costs the loop more than an answer does, so for a moment after one it looks by itself. */
    if (now_s() < lane->answered_s + LOOKING_S) wait_s = Py_MIN(wait_s, LOOKING_S);
    else lane->is_resting |= may_rest;
    pthread_mutex_unlock(&lane->lock);
    if (may_nap) usleep(1e6 * NAP_S), wait_s -= NAP_S;
    int count = may_rest ? rest(lane, events, wait_s) : epoll_wait(lane->poller, events, EVENTS, 0);
    for (int i = 0; i < count; i++)
        if (events[i].data.u64 >> 32 >= LISTENER) accept_some(lane, (int)events[i].data.u64, events[i].data.u64 >> 32);
        /* A kick is for the first thread. It comes only once, so that thread would sleep through all later jobs. */
        else if (events[i].data.u64 >> 32 == KICK && !is_first) eventfd_write(lane->kick, 1);
    double at_s = now_s();
    pthread_mutex_lock(&lane->lock);
    for (int i = 0; i < count; i++) {
        uint64_t fd = events[i].data.u64;
        if (fd < (uint64_t)lane->capacity && lane->waiting[fd]) make_ready(lane, lane->waiting[fd], at_s);
    }
    lane->heard_s = at_s;
    if (may_rest) lane->is_resting = false, lane->rested_s = at_s;
    if (at_s >= lane->sweep_s) sweep(lane, at_s);
}

static Queue *queue_for(Lane *lane, Link *link) {
    for (int i = 0; i < lane->opening_count; i++)
        if (!strncmp(link->opening, lane->openings[i].text, strlen(lane->openings[i].text)))
            return &lane->greeted[lane->openings[i].kind];
    return &lane->greeted[0];
}

/* Lets go of the lock meanwhile. A link that has said nothing gets no answer. */
static void refuse(Lane *lane, Link *link, int kind) {
    pthread_mutex_unlock(&lane->lock);
    PyObject *words = PyTuple_GET_ITEM(lane->refusals, kind);
    if (link->moved) link_say(link, PyBytes_AS_STRING(words), PyBytes_GET_SIZE(words));
    link_close(link);
    pthread_mutex_lock(&lane->lock);
}

/* Lets go of the lock meanwhile. Each request that joins a queue drives out those that have waited too long. */
static void join_queue(Lane *lane, Queue *queue, Link *link) {
    int kind = queue - lane->greeted;
    double oldest_s = lane->longest_wait_s[kind] ? now_s() - lane->longest_wait_s[kind] : -INFINITY;
    enqueue(lane, queue, link);
    while (queue->length > 1 && queue->first->ready_s < oldest_s) lane->overdue[kind]++, refuse(lane, dequeue(queue), kind);
}

/* Lets go of the lock meanwhile. */
static void serve(Lane *lane, Link *link) {
    double began_s = now_s();
    bool is_greeting = link->job == GREET, is_new = is_greeting && !link->has_begun;
    void *context = link->is_from_plain_port ? NULL : lane->context;
    lane->gathering_bytes -= link_held_bytes(link);
    int shares = link->job == SEND ? SENDING_SHARES : GATHERING_SHARES;
    link->share_bytes = Py_MIN(QUEUE_BYTES, (lane->most_gathering_bytes - lane->gathering_bytes) / shares);
    int reserved_bytes = Py_MAX(link->share_bytes, link_held_bytes(link));
    lane->gathering_bytes += reserved_bytes;
    pthread_mutex_unlock(&lane->lock);

    Py_ssize_t before = link->moved;
    link->has_begun = true;
    bool has_failed = is_new && !link_secure(link, context, true);
    Progress why = has_failed ? FINISHED : link_step(link);
    double ended_s = now_s();
    if (ended_s >= link->deadline_s) why = FINISHED;
    if (why == FINISHED) link_rest(link);

    pthread_mutex_lock(&lane->lock);
    lane->moved += link->moved - before;
    if (link->job == SEND) link->sent_bytes += link->moved - before;
    lane->held_until_s = Py_MAX(lane->held_until_s, began_s - SAVED_S) + lane->byte_s * (link->moved - before);
    lane->gathering_bytes += link_held_bytes(link) - reserved_bytes;
    REQUIRE(0 <= lane->gathering_bytes && lane->gathering_bytes <= lane->most_gathering_bytes);
    if (why == YIELDED) make_ready(lane, link, ended_s);
    else if (why != FINISHED) make_wait(lane, link, why);
    else if (!is_greeting) enqueue(lane, &lane->finished, link);
    else if (link->moved && queue_for(lane, link)->length < lane->queue_limit) join_queue(lane, queue_for(lane, link), link);
    else lane->refused += link->moved > 0, refuse(lane, link, 0);
}

static void rouse(Lane *lane) {
    if (lane->is_resting) eventfd_write(lane->kick, 1);
}

static void *work(void *argument) {
    Lane *lane = argument;
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, NULL);
    pthread_setname_np(pthread_self(), lane->name);
    id_t me = syscall(SYS_gettid);
    setpriority(PRIO_PROCESS, me, getpriority(PRIO_PROCESS, me) + lane->niceness);
    pthread_mutex_lock(&lane->lock);
    bool is_first = !lane->has_first;
    lane->has_first = true;
    while (!lane->is_stopping) {
        call_from_lobby(lane);
        /* Under a flood of connections, accepting after every step would leave no time for handshakes. */
        if (lane->ready_count ? now_s() >= lane->heard_s + HEARING_S : is_first) hear(lane, is_first, !lane->ready_count);
        if (lane->ready_count > 1 && now_s() > Py_MAX(lane->rested_s + BEHIND_S, lane->called_s + CALLING_S))
            lane->called_s = now_s(), pthread_cond_signal(&lane->needed);
        if (lane->ready_count && !(lane->byte_s && now_s() < lane->held_until_s)) {
            serve(lane, take_oldest(lane));
        } else if (lane->ready_count && is_first) {
            pthread_mutex_unlock(&lane->lock);
            usleep(1e6 * NAP_S);
            pthread_mutex_lock(&lane->lock);
            lane->rested_s = now_s();
        } else if (!is_first && !lane->is_stopping) {
            rouse(lane); /* this thread's links may have deadlines that the first knows nothing of */
            pthread_cond_wait(&lane->needed, &lane->lock);
        }
    }
    pthread_mutex_unlock(&lane->lock);
    return NULL;
}

/* The rest is called by Python, with the GIL. */

/* Returns the token and the bytes moved. */
static PyObject *hand_back(Link *link) {
    PyObject *owner = link->owner, *token = link->token;
    link->owner = link->token = NULL, link->share_bytes = WAKE_BYTES;
    PyObject *result = Py_BuildValue("Nn", token, job_end((LinkObject *)owner));
    Py_DECREF(owner);
    return result;
}

static void abandon(Lane *lane, Link *link) {
    if (link->job == GREET) link_close(link);
    else link_rest(link), enqueue(lane, &lane->finished, link);
}

static PyObject *Lane_stop(Lane *lane, PyObject *unused) {
    pthread_mutex_lock(&lane->lock);
    lane->is_stopping = true;
    rouse(lane);
    pthread_cond_broadcast(&lane->needed);
    pthread_mutex_unlock(&lane->lock);
    while (lane->thread_count) pthread_join(lane->threads[--lane->thread_count], NULL);
    lobby_clear(&lane->lobby);
    sweep(lane, INFINITY);
    while (lane->ready_count) abandon(lane, take_oldest(lane));
    for (int kind = 0; kind < MAX_KINDS; kind++)
        while (lane->greeted[kind].length) link_close(dequeue(&lane->greeted[kind]));
    Py_RETURN_NONE;
}

static void Lane_dealloc(Lane *lane) {
    Py_DECREF(Lane_stop(lane, NULL));
    while (lane->finished.length) Py_XDECREF(hand_back(dequeue(&lane->finished)));
    close(lane->poller), close(lane->kick), close(lane->news);
    free(lane->waiting), free(lane->ready);
    Py_XDECREF(lane->refusals);
    Py_TYPE(lane)->tp_free(lane);
}

static PyObject *Lane_create(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    const char *name;
    int threads, niceness;
    Py_ssize_t gathering_bytes;
    Lane *lane;
    if (!PyArg_ParseTuple(args, "siin", &name, &threads, &niceness, &gathering_bytes)) return NULL;
    if (!(lane = (Lane *)type->tp_alloc(type, 0))) return NULL;
    snprintf(lane->name, sizeof lane->name, "%s", name);
    lane->niceness = niceness, lane->sweep_s = lane->behind_s = INFINITY, lane->most_gathering_bytes = Py_MAX(0, gathering_bytes);
    pthread_mutex_init(&lane->lock, NULL), pthread_mutex_init(&lane->lobby.lock, NULL), pthread_cond_init(&lane->needed, NULL);
    pthread_attr_t attributes;
    pthread_attr_init(&attributes), pthread_attr_setstacksize(&attributes, STACK_BYTES);
    lane->poller = epoll_create1(EPOLL_CLOEXEC);
    lane->kick = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), lane->news = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
    if (lane->news >= 0 && watch(lane->poller, lane->kick, EPOLLIN | EPOLLET, KICK))
        while (lane->thread_count < Py_MIN(threads, MAX_THREADS) && !(errno = pthread_create(&lane->threads[lane->thread_count], &attributes, work, lane)))
            lane->thread_count++;
    pthread_attr_destroy(&attributes);
    if (lane->thread_count) return (PyObject *)lane;
    PyErr_SetFromErrno(PyExc_OSError);
    Py_DECREF(lane);
    return NULL;
}

static bool submit(Lane *lane, Link *link) {
    pthread_mutex_lock(&lane->lock);
    bool is_taken = !lane->is_stopping && make_room(lane, link->fd), needs_kick = lane->is_resting;
    if (is_taken) lane->is_for_sending = link->job == SEND, make_ready(lane, link, now_s());
    if (is_taken && link->job == GREET) lane->answered_s = link->ready_s;
    lane->is_resting = false;
    pthread_mutex_unlock(&lane->lock);
    if (needs_kick) eventfd_write(lane->kick, 1);
    return is_taken;
}

static PyObject *Lane_start(Lane *lane, PyObject *args) {
    LinkObject *owner;
    PyObject *what, *token;
    Py_ssize_t following;
    int job;
    double rank_s, patience_s;
    if (!PyArg_ParseTuple(args, "O!iOnddO", &LinkType, &owner, &job, &what, &following, &rank_s, &patience_s, &token)) return NULL;
    if (job <= GREET || job > DISCARD) return PyErr_Format(PyExc_ValueError, "no such job");
    if (!job_begin(owner, job, what)) return NULL;
    Link *link = owner->link;
    link->coming += following, link->rank_s = rank_s, link->deadline_s = now_s() + patience_s;
    link->owner = Py_NewRef(owner), link->token = Py_NewRef(token);
    if (!submit(lane, link)) {
        pthread_mutex_lock(&lane->lock);
        link->has_ended = true, link->error = ECONNABORTED, enqueue(lane, &lane->finished, link);
        pthread_mutex_unlock(&lane->lock);
    }
    Py_RETURN_NONE;
}

/* Sending, waiting and closing cost Python more than the answer did. So the link goes back to being greeted. */
static PyObject *Lane_answer(Lane *lane, PyObject *args) {
    LinkObject *owner;
    const char *text;
    Py_ssize_t size;
    int is_last;
    double patience_s;
    if (!PyArg_ParseTuple(args, "O!y#dp", &LinkType, &owner, &text, &size, &patience_s, &is_last)) return NULL;
    if (owner->is_busy || !owner->link->has_begun || !lane->refusals)
        return PyErr_Format(PyExc_RuntimeError, "this needs a link that was greeted and is not in use");
    Link *link = owner->link, *husk = link_new(-1);
    if (!husk) return PyErr_NoMemory();
    husk->has_ended = true, husk->error = ECONNABORTED, owner->link = husk;
    link_say(link, text, size);
    link->job = GREET, link->wanted = 1, link->moved = link->coming = 0;
    link->is_last = is_last, link->deadline_s = now_s() + patience_s;
    if (!submit(lane, link)) link_close(link);
    Py_RETURN_NONE;
}

static Link *take(Lane *lane, Queue *queue) {
    if (!queue->length) return NULL; /* The lock's holder may have lost its core. A newcomer brings news. */
    pthread_mutex_lock(&lane->lock);
    Link *link = dequeue(queue);
    lane->earned += queue != &lane->finished;
    pthread_mutex_unlock(&lane->lock);
    return link;
}

static PyObject *Lane_take_finished(Lane *lane, PyObject *unused) {
    Link *link = take(lane, &lane->finished);
    return link ? hand_back(link) : Py_NewRef(Py_None);
}

static PyObject *Lane_take_greeted(Lane *lane, PyObject *kind) {
    long index = PyLong_AsLong(kind);
    if (index < 0 || index >= MAX_KINDS) return PyErr_Format(PyExc_ValueError, "no such kind");
    Link *link = take(lane, &lane->greeted[index]);
    if (!link) Py_RETURN_NONE;
    double since_s = link->ready_s;
    PyObject *opening = PyBytes_FromStringAndSize(link->opening, link->moved);
    free(link->opening), link->opening = NULL;
    return Py_BuildValue("NNd", link_wrap(link), opening, since_s);
}

static PyObject *Lane_limit_wait(Lane *lane, PyObject *args) {
    int kind;
    double longest_s;
    if (!PyArg_ParseTuple(args, "id", &kind, &longest_s)) return NULL;
    if (kind < 0 || kind >= MAX_KINDS || !(longest_s > 0)) return PyErr_Format(PyExc_ValueError, "no such kind or wait");
    pthread_mutex_lock(&lane->lock);
    lane->longest_wait_s[kind] = longest_s;
    pthread_mutex_unlock(&lane->lock);
    Py_RETURN_NONE;
}

static PyObject *Lane_take_overdue_count(Lane *lane, PyObject *kind) {
    long index = PyLong_AsLong(kind);
    if (index < 0 || index >= MAX_KINDS) return PyErr_Format(PyExc_ValueError, "no such kind");
    pthread_mutex_lock(&lane->lock);
    Py_ssize_t count = lane->overdue[index];
    lane->overdue[index] = 0;
    pthread_mutex_unlock(&lane->lock);
    return PyLong_FromSsize_t(count);
}

static PyObject *Lane_expect(Lane *lane, PyObject *args) {
    PyObject *openings, *refusals, *text, *kind;
    if (lane->refusals) return PyErr_Format(PyExc_RuntimeError, "this is set once");
    if (!PyArg_ParseTuple(args, "O!nO!diii", &PyDict_Type, &openings, &lane->queue_limit, &PyTuple_Type, &refusals, &lane->greeting_s,
                          &lane->lobby.ceiling, &lane->lobby.capacity, &lane->lobby.floor)) return NULL;
    Py_ssize_t kinds = 0;
    while (kinds < Py_MIN(PyTuple_GET_SIZE(refusals), MAX_KINDS) && PyBytes_Check(PyTuple_GET_ITEM(refusals, kinds))) kinds++;
    if (!kinds) return PyErr_Format(PyExc_ValueError, "each kind needs a refusal");
    for (Py_ssize_t place = 0; PyDict_Next(openings, &place, &text, &kind); lane->opening_count++) {
        long index = PyLong_AsLong(kind);
        if (lane->opening_count == MAX_OPENINGS || !PyBytes_Check(text) || index < 0 || index >= kinds)
            return PyErr_Format(PyExc_ValueError, "too many openings, or one that is wrong");
        snprintf(lane->openings[lane->opening_count].text, sizeof lane->openings[0].text, "%s", PyBytes_AS_STRING(text));
        lane->openings[lane->opening_count].kind = index;
    }
    lane->refusals = Py_NewRef(refusals);
    Py_RETURN_NONE;
}

static PyObject *Lane_use_context(Lane *lane, PyObject *address) {
    void *context = PyLong_AsVoidPtr(address);
    if (PyErr_Occurred()) return NULL;
    pthread_mutex_lock(&lane->lock);
    lane->context = context;
    pthread_mutex_unlock(&lane->lock);
    Py_RETURN_NONE;
}

static PyObject *Lane_limit(Lane *lane, PyObject *rate) {
    double bytes_per_s = PyFloat_AsDouble(rate);
    if (!(bytes_per_s > 0)) return PyErr_Occurred() ? NULL : PyErr_Format(PyExc_ValueError, "a rate must be above 0");
    pthread_mutex_lock(&lane->lock);
    double at_s = now_s(), owed_bytes = lane->byte_s ? Py_MAX(0, lane->held_until_s - at_s) / lane->byte_s : 0;
    lane->byte_s = 1 / bytes_per_s;
    if (owed_bytes) lane->held_until_s = at_s + owed_bytes * lane->byte_s;
    pthread_mutex_unlock(&lane->lock);
    Py_RETURN_NONE;
}

static PyObject *Lane_give_way(Lane *lane, PyObject *wait) {
    double behind_s = PyFloat_AsDouble(wait);
    if (PyErr_Occurred()) return NULL;
    pthread_mutex_lock(&lane->lock);
    lane->behind_s = behind_s;
    pthread_mutex_unlock(&lane->lock);
    Py_RETURN_NONE;
}

static PyObject *Lane_nap_after_work(Lane *lane, PyObject *is_wanted) {
    lane->naps_after_work = is_wanted == Py_True;
    Py_RETURN_NONE;
}

static PyObject *Lane_is_crowded(Lane *lane, PyObject *unused) { return PyBool_FromLong(lane->lobby.is_crowded); }
static PyObject *Lane_napped_s(Lane *lane, PyObject *unused) { return PyFloat_FromDouble(lane->napped_s); }

static PyObject *Lane_listen(Lane *lane, PyObject *args) {
    PyObject *listener;
    int is_plain, fd;
    if (!PyArg_ParseTuple(args, "Op", &listener, &is_plain) || (fd = PyObject_AsFileDescriptor(listener)) < 0) return NULL;
    if (!lane->refusals) return PyErr_Format(PyExc_RuntimeError, "call expect() first");
    int mark = is_plain ? PLAIN_LISTENER : LISTENER;
    return watch(lane->poller, fd, EPOLLIN | EPOLLONESHOT, mark) ? Py_NewRef(Py_None) : PyErr_SetFromErrno(PyExc_OSError);
}

static PyObject *Lane_figures(Lane *lane, PyObject *unused) {
    pthread_mutex_lock(&lane->lock);
    double at_s = now_s(), lag_s = 0;
    for (int i = 0; i < lane->ready_count; i++) lag_s = Py_MAX(lag_s, at_s - lane->ready[i]->ready_s);
    Py_ssize_t moved = lane->moved, refused = lane->refused + lane->lobby.dropped, gathering_bytes = lane->gathering_bytes;
    pthread_mutex_unlock(&lane->lock);
    return Py_BuildValue("dnnn", lag_s, moved, refused, gathering_bytes);
}

static PyObject *Lane_fileno(Lane *lane, PyObject *unused) { return PyLong_FromLong(lane->news); }

PyTypeObject LaneType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "Lane",
    .tp_basicsize = sizeof(Lane),
    .tp_new = Lane_create,
    .tp_dealloc = (destructor)Lane_dealloc,
    .tp_methods = (PyMethodDef[]){
        {"start", (PyCFunction)Lane_start, METH_VARARGS},
        {"answer", (PyCFunction)Lane_answer, METH_VARARGS},
        {"take_finished", (PyCFunction)Lane_take_finished, METH_NOARGS},
        {"expect", (PyCFunction)Lane_expect, METH_VARARGS},
        {"use_context", (PyCFunction)Lane_use_context, METH_O},
        {"limit", (PyCFunction)Lane_limit, METH_O},
        {"give_way", (PyCFunction)Lane_give_way, METH_O},
        {"nap_after_work", (PyCFunction)Lane_nap_after_work, METH_O},
        {"is_crowded", (PyCFunction)Lane_is_crowded, METH_NOARGS},
        {"napped_s", (PyCFunction)Lane_napped_s, METH_NOARGS},
        {"listen", (PyCFunction)Lane_listen, METH_VARARGS},
        {"take_greeted", (PyCFunction)Lane_take_greeted, METH_O},
        {"limit_wait", (PyCFunction)Lane_limit_wait, METH_VARARGS},
        {"take_overdue_count", (PyCFunction)Lane_take_overdue_count, METH_O},
        {"figures", (PyCFunction)Lane_figures, METH_NOARGS},
        {"fileno", (PyCFunction)Lane_fileno, METH_NOARGS},
        {"stop", (PyCFunction)Lane_stop, METH_NOARGS},
        {NULL},
    },
};
#endif
