/* What link.c, lane.c and lobby.c share. OpenSSL and records.c do TLS, and Python does HTTP.
 *
 * A link is one connection. It is always in exactly one place, and only that place's holder may touch it or its
 * job's buffers. That is the whole theory of this package, and link_go() asserts every move against this table.
 * The last column says what the link's Connection (connection.py), if it has one, is doing meanwhile.
 *
 *   Place     Holder             Goes to   When                              The Connection
 *   --------  -----------------  --------  --------------------------------  ------------------------------------
 *   IDLE      Python             CALLED    Link.receive or .send             The loop reads for a protocol, or if
 *                                READY     Lane.start or .answer, or accept  `_is_taken` a handler starts jobs. Once
 *                                DONE      Lane.start on a stopped lane      `_is_closing`, it ends `_flushing`, then
 *                                (freed)   its last reference goes           lingers if asked, then frees the socket.
 *   CALLED    the calling thread IDLE      the call returns                  It is in `read` or `write`.
 *   READY     a lane's heap      RUNNING   a thread takes it, oldest first   From here on `_is_in_lane` is set. The
 *   RUNNING   a lane's thread    READY     it has moved a slice              loop neither reads nor closes, and
 *                                WAITING   the socket is empty or full       ends a job early only by shutting the
 *                                DONE      the job, its time or lane ends    socket down.
 *                                GREETED   a request's first bytes came
 *                                (freed)   none came, or it is refused
 *   WAITING   a lane's poller    READY     the socket is ready, time is up
 *   DONE      a lane's queue     IDLE      Lane.take_finished
 *   GREETED   a lane's queue     IDLE      Lane.take_greeted                 There is none.
 *                                (freed)   it has waited too long
 *
 * Wherever it is, a link goes through its life one way: shaking hands, `is_open`, `has_ended` (the peer sends no
 * more, though it may listen), `error` (nothing moves). The one way back is that a send's error is forgotten for a
 * receive, since the peer may have said why it hung up. `unsent` is records that must leave before any other. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <pthread.h>

#include "records.h"

typedef enum { IDLE, CALLED, READY, RUNNING, WAITING, DONE, GREETED } Place;
typedef enum { GREET, RECEIVE, SEND, DISCARD } Job;
typedef enum { FINISHED, YIELDED, WANTS_READ, WANTS_WRITE } Progress;

/* A slow link delivers a few packets at a time. The kernel gathers up to this much before it wakes a thread. */
enum { WAKE_BYTES = 1 << 20 };
/* And for a lane's send it holds up to this much, which is all that `tcp_wmem` allows by default. */
enum { QUEUE_BYTES = 4 << 20 };

/* A part that lies in a mapped file is sent from that file, with no copy. `start` is NULL for any other. */
typedef struct {
    int fd;
    char *start;
} Origin;

typedef struct Link {
    Place place;
    int fd;
    /* A plain link has neither of these, and an open one at most one. Until then `records` collects secrets. */
    void *tls;
    Records *records;
    bool is_open, has_ended, has_peer_certificate;
    int error;
    unsigned long tls_error;
    int alert; /* that ended `records`: the peer's, or less than 0 if ours */
    int wake_bytes, queue_bytes; /* what the kernel may now hold, coming in and going out */
    int share_bytes;             /* what the next step may raise either to */
    Py_ssize_t sent_bytes;       /* by a lane, in all the link's jobs */
    Py_ssize_t credit_bytes; /* what the peer may still waste: see `charge` */

    /* Records that the socket had no room for. Their plain bytes count as moved once all have gone. */
    char *unsent;
    Py_ssize_t unsent_bytes, unsent_plain_bytes;

    /* A head or a short answer. It goes first in the next step of any job, and counts for none. */
    char *words;
    Py_ssize_t words_bytes, said_bytes;
    bool is_last; /* nothing follows them but link_close */

    Job job;
    Py_buffer *parts;
    Py_ssize_t part_count, part, offset;
    Origin *origins;          /* by part, or NULL */
    Py_ssize_t moved, wanted; /* bytes: the job is finished when the first reaches the second */
    Py_ssize_t coming;        /* bytes that the peer has promised, counted as `moved` is */
    /* A receive into one part may have its bytes hashed as they come, while they are in the cache. */
    int (*update_hash)(void *hash, const void *bytes, size_t size);
    void *hash;
    Py_ssize_t hashed;
    char *opening;            /* after GREET, the `moved` bytes that came first, and a zero */

    /* For a lane. */
    double rank_s, ready_s, waiting_s, deadline_s;
    bool has_begun, is_from_plain_port;
    PyObject *owner, *token;
    struct Link *next;
} Link;

typedef struct {
    PyObject_HEAD
    Link *link;
    bool is_busy; /* Python's own note that the link is not IDLE, which it can read without a lane's lock */
} LinkObject;

/* An accepted connection that is no link yet. */
typedef struct {
    int fd;
    bool is_from_plain_port, is_plain;
    double since_s;
} Arrival;

enum { LIBRARIES = 61, HOSTS_A_LIBRARY = 8, MAX_LINES = LIBRARIES * (HOSTS_A_LIBRARY + 1) };
typedef struct Caller Caller;
typedef struct {
    uint32_t library, host;
    Caller *oldest, *newest;
    int length;
} Line;

typedef struct {
    pthread_mutex_t lock; /* its own, which the loop never waits for */
    Line lines[MAX_LINES]; /* in the order of their turns */
    int line_count, capacity;
    int floor, ceiling; /* of its descriptors: those below are for phones that train, and those above for storage */
    _Atomic int length;
    _Atomic bool is_crowded;
    _Atomic Py_ssize_t dropped;
} Lobby;

struct sockaddr_storage;
void lobby_join(Lobby *lobby, Arrival arrival, const struct sockaddr_storage *from);
bool lobby_call(Lobby *lobby, Arrival *next);
void lobby_clear(Lobby *lobby);

extern PyTypeObject LinkType, LaneType;

double now_s(void);
Link *link_new(int fd);
bool link_secure(Link *link, void *context, bool is_server);
void link_go(Link *link, Place to);
void link_free(Link *link);
PyObject *link_wrap(Link *link);
Progress link_step(Link *link);
void link_rest(Link *link);
int link_held_bytes(Link *link);
void link_say(Link *link, const char *text, Py_ssize_t size);
void link_close(Link *link);

/* These two need the GIL. `what` is a sequence of buffers, or for DISCARD a number of bytes. */
bool job_begin(LinkObject *self, Job job, PyObject *what);
Py_ssize_t job_end(LinkObject *self);
