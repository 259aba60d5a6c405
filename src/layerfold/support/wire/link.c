/* Moves bytes on one non-blocking socket, with TLS or not.
 *
 * Python's own TLS takes the GIL for every 16 KiB record, which limits a process to one core. The OpenSSL
 * here is the one inside `cryptography`: openssl.py hands over its functions, so nothing is linked.
 *
 * OpenSSL never sees the socket. It is lent a bounded piece of memory for each call, so no peer can keep it in
 * one, no write of its own is ever retried, and no error of the socket's spoils its state.
 *
 * It copies each byte three times, so after the handshake records.c takes its place wherever it can. */
#include "wire.h"

#ifdef __linux__
#include <errno.h>
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

enum {
    SLICE_BYTES = 2 << 20,   /* a step gives way after this much */
    RECORD_BYTES = 20 << 10, /* more than TLS can have taken and not yet handed over */
    BATCH_BYTES = 256 << 10, /* for one system call; it stays in the cache between the cipher and the socket */
    SENT_BYTES = 128 << 10,  /* the same for sending, where the kernel's new pages need room in the cache too */
    FREE_QUEUE_BYTES = 64 << 10, /* any send may leave this much in the kernel, besides its share */
    GATHER_MS = 500,
    IDLE_MS = 60000,
};
enum { KEEPING_DESCRIPTORS = 1024 }; /* links below this may keep two records' buffers, which is 34 MB in all */
enum { CREDIT_BYTES = 256 << 10, CREDIT_A_BYTE = 4, RECORD_TOLL_BYTES = 128, MESSAGE_TOLL_BYTES = 8 << 10 };
enum { SSL_ERROR_WANT_READ = 2, SSL_ERROR_ZERO_RETURN = 6 };
enum { SSL_MODE_AUTO_RETRY = 0x4, SSL_MODE_RELEASE_BUFFERS = 0x10 };

/* In the order of FUNCTIONS in openssl.py. */
static struct {
    void *(*new)(void *);
    void (*free)(void *);
    void (*set_accept_state)(void *);
    void (*set_connect_state)(void *);
    int (*shake_hands)(void *);
    int (*pending)(const void *);
    int (*read)(void *, void *, int);
    int (*write)(void *, const void *, int);
    int (*shutdown)(void *);
    int (*get_error)(const void *, int);
    long (*set_mode)(void *, long);
    long (*clear_mode)(void *, long);
    void (*set_bio)(void *, void *, void *);
    void *(*memory_bio)(void);
    void *(*new_bio)(void *);
    int (*read_bio)(void *, void *, int);
    void *(*bio_of_bytes)(const void *, int);
    long (*bytes_in_bio)(void *, char **);
    long (*set_bio_end)(void *, int);
    unsigned long (*take_error)(void);
    void (*clear_errors)(void);
    void *(*peer_certificate)(const void *);
    void (*free_certificate)(void *);
    const void *(*suite)(const void *);
    const char *(*name_of_suite)(const void *);
} ssl;

static _Atomic uint64_t records_a_key; /* or 0, and new links stay with OpenSSL */
static _Thread_local Link *shaking;    /* OpenSSL's callback is told only its own connection */

void broken(const char *condition, const char *file, int line) {
    fprintf(stderr, "%s:%d: a fault in Layerfold: %s does not hold\n", file, line, condition);
    abort();
}

double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

/* Each thread's own, and not on its stack: musl gives a thread only 128 KiB. */
static pthread_key_t batches;
static char *own_batch(void) {
    char *batch = pthread_getspecific(batches);
    if (batch || !(batch = aligned_alloc(4096, BATCH_BYTES + RECORD_BYTES))) return batch;
    return pthread_setspecific(batches, batch) ? free(batch), NULL : batch;
}

Link *link_new(int fd) {
    Link *link = calloc(1, sizeof(Link));
    if (link) link->fd = fd, link->wake_bytes = 1, link->share_bytes = WAKE_BYTES, link->credit_bytes = CREDIT_BYTES;
    return link;
}

bool link_secure(Link *link, void *context, bool is_server) {
    REQUIRE(!link->tls && !link->is_open);
    if (!context) return link->is_open = true;
    if (!(link->tls = ssl.new(context))) return false;
    uint64_t most = records_a_key;
    if (most && !(link->records = records_new(is_server, most))) return false;
    ssl.clear_mode(link->tls, SSL_MODE_AUTO_RETRY); /* so that each key update ends a call, and can be charged */
    /* Otherwise each record that is sent takes malloc's lock twice, and after the handshake nothing changes that. */
    if (link->fd < KEEPING_DESCRIPTORS) ssl.clear_mode(link->tls, SSL_MODE_RELEASE_BUFFERS);
    (is_server ? ssl.set_accept_state : ssl.set_connect_state)(link->tls);
    return true;
}

static bool is_secure(Link *link) { return link->tls || link->records; }

/* Plain bytes that the socket no longer shows. */
static bool has_data(Link *link) {
    return link->tls ? ssl.pending(link->tls) : link->records && records_have_data(link->records);
}

/* The table in wire.h. */
void link_go(Link *link, Place to) {
    static const unsigned may_go[] = {
        [IDLE] = 1 << CALLED | 1 << READY | 1 << DONE,
        [CALLED] = 1 << IDLE,
        [READY] = 1 << RUNNING,
        [RUNNING] = 1 << READY | 1 << WAITING | 1 << DONE | 1 << GREETED,
        [WAITING] = 1 << READY,
        [DONE] = 1 << IDLE,
        [GREETED] = 1 << IDLE,
    };
    REQUIRE(may_go[link->place] & 1 << to);
    REQUIRE(to != (link->job == GREET ? DONE : GREETED));
    REQUIRE(to != IDLE || link->wake_bytes == 1); /* or the loop would not hear of a short message */
    link->place = to;
}

/* The descriptor stays open. */
void link_free(Link *link) {
    REQUIRE(!link->parts && (link->place == IDLE || (link->place == RUNNING && !link->owner)));
    if (link->tls) ssl.free(link->tls);
    records_free(link->records);
    free(link->unsent), free(link->words), free(link->opening);
    free(link);
}

static Progress end(Link *link, int error) {
    link->has_ended = true;
    if (!link->error) link->error = error;
    return FINISHED;
}

static bool would_block(Py_ssize_t count) { return count < 0 && (errno == EAGAIN || errno == EINTR); }

/* Last words, the goodbye and the stream's end then leave in one packet. */
static int send_flags(Link *link) { return MSG_NOSIGNAL | (link->is_last ? MSG_MORE : 0); }

static void wake_at(Link *link, Py_ssize_t size) {
    int wake_bytes = Py_MAX(1, Py_MIN(size, Py_MIN(WAKE_BYTES, 1 + link->share_bytes)));
    if (wake_bytes != link->wake_bytes) setsockopt(link->fd, SOL_SOCKET, SO_RCVLOWAT, &wake_bytes, sizeof(int));
    link->wake_bytes = wake_bytes;
}

/* The kernel takes no more than this of unsent bytes, and wakes a sender at half of it. */
static void tell_limit(Link *link, int size) {
    setsockopt(link->fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &(int){FREE_QUEUE_BYTES + size}, sizeof(int));
}

/* The limit falls toward the job's end, so that a peer that never reads cannot have a whole file in the kernel with
 * no job to answer for it. It rises with what the peer has taken, since the kernel gives nothing back if it stalls. */
static void limit_queue(Link *link) {
    Py_ssize_t earned_bytes = FREE_QUEUE_BYTES + link->sent_bytes / 4;
    link->queue_bytes = Py_MIN(Py_MIN(link->share_bytes, earned_bytes), (link->wanted - link->moved) / 4 * 3);
    tell_limit(link, link->queue_bytes);
}

int link_held_bytes(Link *link) { return link->wake_bytes - 1 + link->queue_bytes; }

static char nowhere[SLICE_BYTES]; /* MSG_TRUNC never writes to it */

/* Where the job goes on, and how much lies there in one piece. */
static char *next_piece(Link *link, Py_ssize_t *size) {
    REQUIRE(link->moved < link->wanted);
    if (link->job == GREET) return *size = PLAIN_BYTES, link->opening;
    if (link->job == DISCARD) return *size = Py_MIN(link->wanted - link->moved, SLICE_BYTES), nowhere;
    for (;; link->offset -= link->parts[link->part++].len) {
        REQUIRE(link->part < link->part_count);
        if ((*size = Py_MIN(link->parts[link->part].len - link->offset, SLICE_BYTES)) > 0)
            return (char *)link->parts[link->part].buf + link->offset;
    }
}

static void hash_arrivals(Link *link) {
    if (!link->hash || link->job != RECEIVE || link->hashed == link->moved) return;
    link->update_hash(link->hash, (char *)link->parts[0].buf + link->hashed, link->moved - link->hashed);
    link->hashed = link->moved;
}

/* This and the two below like it move bytes until `link->moved` reaches `until`, or something stops them. */
static Progress move_plainly(Link *link, Py_ssize_t until) {
    int flags = link->job == DISCARD ? MSG_TRUNC : 0;
    for (Py_ssize_t size, count; link->moved < until; link->moved += count, link->offset += count) {
        char *at = next_piece(link, &size);
        Origin from = link->origins ? link->origins[link->part] : (Origin){0};
        if (from.start) count = sendfile(link->fd, from.fd, &(off_t){at - from.start}, size);
        else count = link->job == SEND ? send(link->fd, at, size, send_flags(link)) : recv(link->fd, at, size, flags);
        if (would_block(count)) return link->job == SEND ? WANTS_WRITE : WANTS_READ;
        if (count <= 0) return end(link, count ? errno : 0);
    }
    return YIELDED;
}

/* Returns YIELDED if the socket took all the records. Otherwise the link keeps the rest. */
static Progress send_records(Link *link, char *records, Py_ssize_t size, Py_ssize_t plain_bytes) {
    REQUIRE(!link->unsent || records == link->unsent);
    Py_ssize_t sent = send(link->fd, records, size, send_flags(link));
    /* A peer that has gone needs no answer, and all that it sent before can still be read. */
    if (sent < 0 && link->is_open && link->job != SEND && (errno == EPIPE || errno == ECONNRESET)) sent = size;
    if (sent < 0 && !would_block(sent)) return end(link, errno);
    if ((link->unsent_bytes = size - Py_MAX(0, sent))) {
        if (!link->unsent && !(link->unsent = malloc(link->unsent_bytes))) return end(link, ENOMEM);
        memmove(link->unsent, records + Py_MAX(0, sent), link->unsent_bytes);
        link->unsent_plain_bytes = plain_bytes;
        return WANTS_WRITE;
    }
    free(link->unsent), link->unsent = NULL, link->unsent_plain_bytes = 0;
    link->moved += plain_bytes, link->offset += plain_bytes;
    return YIELDED;
}

/* What TLS wrote of its own accord: a handshake, an alert, or its answer to a request for new keys. After the
 * handshake an answer may wait in line for the next send, and a peer that lets too many wait is cut off. */
static Progress send_answers(Link *link, char *space, int size) {
    if (size <= 0) return YIELDED;
    if (size == BATCH_BYTES) return end(link, ENOBUFS);
    if (link->unsent) {
        if (!link->is_open || link->unsent_bytes + size > SENT_BYTES + 2 * RECORD_BYTES) return end(link, ENOBUFS);
        char *longer = realloc(link->unsent, link->unsent_bytes + size);
        if (!longer) return end(link, ENOMEM);
        memcpy(longer + link->unsent_bytes, space, size);
        link->unsent = longer, link->unsent_bytes += size;
        return YIELDED;
    }
    Progress why = send_records(link, space, size, 0);
    return why == WANTS_WRITE && link->is_open && link->job != SEND ? YIELDED : why;
}

/* Key updates, empty records, padding and records of a few bytes all cost time and bring next to no data. So data
 * earns credit, everything that arrives spends it, and a peer with none left is cut off. It may send 31 key
 * updates in a row or one for each 3 KB, and records of 50 bytes for ever. journal/one-stranger.md has the costs. */
static bool charge(Link *link, Py_ssize_t taken_bytes, int plain_bytes, bool was_data, bool was_message) {
    Py_ssize_t toll_bytes = was_message ? MESSAGE_TOLL_BYTES : taken_bytes && was_data ? RECORD_TOLL_BYTES : 0;
    link->credit_bytes = Py_MIN(CREDIT_BYTES, link->credit_bytes + CREDIT_A_BYTE * plain_bytes - taken_bytes - toll_bytes);
    return link->credit_bytes > 0;
}

static bool needs_records(Link *link, Py_ssize_t until) {
    return !link->is_open || (link->job != SEND && link->moved < until);
}

static void note_secret(const void *tls, const char *line) {
    if (shaking && shaking->tls == tls && shaking->records) records_note_secret(shaking->records, line);
}

static int shake_hands(Link *link) {
    shaking = link;
    int result = ssl.shake_hands(link->tls);
    shaking = NULL;
    if (result <= 0) return result;
    void *certificate = ssl.peer_certificate(link->tls);
    link->has_peer_certificate = certificate;
    ssl.free_certificate(certificate);
    return result;
}

/* When the handshake has just ended, and all that it wrote to `written` has been taken out. It frees that too. */
static bool take_over(Link *link, void *written, char *space) {
    static const char zeros[PLAIN_BYTES];
    if (!records_can_begin(link->records, ssl.name_of_suite(ssl.suite(link->tls)))) {
        records_free(link->records), link->records = NULL;
        return true;
    }
    int size = ssl.write(link->tls, zeros, PLAIN_BYTES) > 0 ? ssl.read_bio(written, space, RECORD_BYTES) : 0;
    bool has_begun = records_begin(link->records, (uint8_t *)space, size);
    explicit_bzero(space, Py_MAX(0, size)); /* it is the key stream of the first real record */
    if (has_begun) ssl.free(link->tls), link->tls = NULL;
    return has_begun;
}

/* This and the next work through the `left` bytes at `from`, until they are used up or the job needs no more. */
static Progress open_records(Link *link, const char *from, Py_ssize_t *left) {
    while (needs_records(link, link->wanted)) {
        Py_ssize_t size;
        char *at = next_piece(link, &size);
        Opened got = records_open(link->records, (const uint8_t *)from, *left, (uint8_t *)at, size);
        from += got.taken_bytes, *left -= got.taken_bytes;
        link->moved += got.plain_bytes, link->offset += got.plain_bytes;
        if (got.outcome >= WAS_ALERTED) {
            link->alert = got.outcome == WAS_ALERTED ? got.alert : -got.alert;
            return end(link, got.alert == CLOSE_NOTIFY ? 0 : EPROTO);
        }
        if (!charge(link, got.taken_bytes, got.plain_bytes, got.outcome == GAVE_DATA, got.outcome == GAVE_OTHER))
            return end(link, EBADMSG);
        if (got.outcome == NEEDS_MORE) return WANTS_READ;
    }
    return YIELDED;
}

/* It also returns when the handshake ends, so that OpenSSL reads nothing under the keys that follow. */
static Progress open_by_openssl(Link *link, const char *from, Py_ssize_t *left, void *answers) {
    void *bio = ssl.bio_of_bytes(from, *left);
    if (!bio) return end(link, ENOMEM);
    ssl.set_bio_end(bio, -1);             /* "try again", and not the connection's end */
    ssl.set_bio(link->tls, bio, answers); /* which frees the last one */
    for (int fetched = 0; needs_records(link, link->wanted);) {
        Py_ssize_t size, before = *left;
        char *at = link->is_open ? next_piece(link, &size) : NULL, *unused;
        /* The cipher's time hides the wait for the memory that its output is then copied to. */
        for (; at && fetched < Py_MIN(Py_MIN(size, before), PLAIN_BYTES); fetched += 64) __builtin_prefetch(at + fetched, 1, 2);
        int count = at ? ssl.read(link->tls, at, size) : shake_hands(link);
        int kind = count > 0 ? 0 : ssl.get_error(link->tls, count), plain_bytes = at ? Py_MAX(0, count) : 0;
        *left = ssl.bytes_in_bio(bio, &unused);
        if (kind == SSL_ERROR_ZERO_RETURN) return end(link, link->job == SEND ? EPIPE : 0);
        if (kind && kind != SSL_ERROR_WANT_READ) return link->tls_error = ssl.take_error(), end(link, EPROTO);
        link->is_open |= !kind, link->moved += plain_bytes, link->offset += plain_bytes;
        fetched = Py_MAX(0, fetched - plain_bytes);
        if (!charge(link, before - *left, plain_bytes, plain_bytes, kind && *left)) return end(link, EBADMSG);
        if (kind && !*left) return WANTS_READ;
        if (!at && link->is_open) break;
    }
    return YIELDED;
}

/* Records that TLS has not used must stay in the socket, where a poller sees them. So bytes are taken outright
 * only if they are sure to fit in the job. Otherwise they are looked at first, and taken as far as they were used. */
static Progress receive_records(Link *link, Py_ssize_t until, char *batch, void *answers) {
    while (needs_records(link, until)) {
        Py_ssize_t size = link->wanted - link->moved - RECORD_BYTES;
        bool must_fit = link->is_open && size > RECORD_BYTES, has_plain = has_data(link);
        size = must_fit ? Py_MIN(size, BATCH_BYTES) : RECORD_BYTES;
        Py_ssize_t got = has_plain ? 0 : recv(link->fd, batch, size, must_fit ? 0 : MSG_PEEK);
        if (would_block(got) && link->is_open) return WANTS_READ;
        if (would_block(got)) got = 0; /* a caller speaks first */
        else if (got <= 0 && !has_plain) return end(link, got ? errno : link->job == SEND ? EPIPE : 0);

        Py_ssize_t left = got;
        Progress why = link->tls ? open_by_openssl(link, batch, &left, answers) : open_records(link, batch, &left);
        REQUIRE(!must_fit || !left || why == FINISHED);
        hash_arrivals(link);
        bool is_in_step = must_fit || got == left || recv(link->fd, batch, got - left, MSG_TRUNC) == got - left;

        int answer_bytes = link->tls        ? ssl.read_bio(answers, batch, BATCH_BYTES)
                           : link->alert < 0 ? records_alert(link->records, -link->alert, (uint8_t *)batch)
                                             : 0;
        bool is_due = link->tls && link->records && link->is_open;
        if (is_due && (answer_bytes == BATCH_BYTES || !take_over(link, answers, batch + BATCH_BYTES)))
            return end(link, EPROTO);
        if (!is_in_step) return end(link, ECONNRESET);
        Progress answered = send_answers(link, batch, answer_bytes);
        if (why == FINISHED || answered != YIELDED) return why == FINISHED ? why : answered;
        if (why == WANTS_READ && got < size && !has_plain) return why;
    }
    return YIELDED;
}

static Py_ssize_t room_in_socket(Link *link) {
    uint32_t memory[SK_MEMINFO_VARS];
    socklen_t size = sizeof memory;
    if (getsockopt(link->fd, SOL_SOCKET, SO_MEMINFO, memory, &size)) return BATCH_BYTES;
    Py_ssize_t room = (Py_ssize_t)memory[SK_MEMINFO_SNDBUF] - memory[SK_MEMINFO_WMEM_QUEUED];
    int queued_bytes;
    if (!link->owner || ioctl(link->fd, SIOCOUTQNSD, &queued_bytes)) return room;
    return Py_MIN(room, FREE_QUEUE_BYTES + link->queue_bytes - queued_bytes);
}

/* A connection that was reset or shut down still counts its unsent bytes, and is always ready. Only a send tells. */
static Progress wait_for_room(Link *link) {
    Py_ssize_t count = send(link->fd, "", 0, MSG_NOSIGNAL);
    return count < 0 && !would_block(count) ? end(link, errno) : WANTS_WRITE;
}

/* Seals up to `*size` bytes, and sets that to how many. Returns the bytes written, or 0 after a failure. */
static int seal_record(Link *link, const char *plain, int *size, char *into, void *sealed) {
    if (!link->tls) return records_seal(link->records, (const uint8_t *)plain, size, (uint8_t *)into);
    *size = ssl.write(link->tls, plain, *size);
    int record_bytes = *size > 0 ? ssl.read_bio(sealed, into, RECORD_BYTES) : 0;
    if (record_bytes <= 0) link->tls_error = ssl.take_error();
    return Py_MAX(0, record_bytes);
}

/* A batch is cut to the room in the socket, so that a waiting link holds little. */
static Progress send_in_batches(Link *link, Py_ssize_t until, char *batch, void *sealed) {
    if (!link->tls && records_have_alerted(link->records)) return end(link, EPIPE);
    Progress why = YIELDED;
    for (Py_ssize_t room = 0; why == YIELDED && link->moved < until;) {
        Py_ssize_t size, plain_bytes = 0, filled = 0;
        char *at = next_piece(link, &size);
        if (room < SENT_BYTES && size > PLAIN_BYTES && (room = room_in_socket(link)) <= 0) return wait_for_room(link);
        do {
            int count = Py_MIN(size - plain_bytes, PLAIN_BYTES);
            int record_bytes = seal_record(link, at + plain_bytes, &count, batch + filled, sealed);
            if (!record_bytes) return end(link, EPROTO);
            REQUIRE(record_bytes < RECORD_BYTES);
            plain_bytes += count, filled += record_bytes;
        } while (plain_bytes < size && filled < Py_MIN(SENT_BYTES, room));
        why = send_records(link, batch, filled, plain_bytes);
        room -= filled;
    }
    return why;
}

/* Gives OpenSSL somewhere to write, until `take_back`. NULL if there is no memory. */
static void *lend(Link *link) {
    void *bio = ssl.new_bio(ssl.memory_bio());
    ssl.clear_errors();
    ssl.set_bio(link->tls, NULL, bio);
    return bio;
}

static void take_back(Link *link) {
    if (link->tls) ssl.set_bio(link->tls, NULL, NULL);
}

static Progress move_securely(Link *link, Py_ssize_t until) {
    Progress why = YIELDED;
    if (link->unsent && (link->job == SEND || !link->is_open))
        why = send_records(link, link->unsent, link->unsent_bytes, link->unsent_plain_bytes);
    if (why != YIELDED) return why;
    void *written = NULL;
    if (!own_batch() || (link->tls && !(written = lend(link)))) return end(link, ENOMEM);
    /* Otherwise each record takes malloc's lock twice. Only setting a mode tells the layer that reads records. */
    if (link->tls && link->wanted - link->moved > PLAIN_BYTES)
        ssl.clear_mode(link->tls, SSL_MODE_RELEASE_BUFFERS), ssl.set_mode(link->tls, 0);
    why = receive_records(link, until, own_batch(), written);
    if (why == YIELDED && link->job == SEND) why = send_in_batches(link, until, own_batch(), written);
    take_back(link);
    return why;
}

static Progress move(Link *link, Py_ssize_t until) {
    return is_secure(link) && link->job != DISCARD ? move_securely(link, until) : move_plainly(link, until);
}

/* Takes a whole record, so that the loop need not decrypt a short request, nor miss a part left in it. */
static Progress greet(Link *link) {
    REQUIRE(!link->opening && !link->moved);
    char record[PLAIN_BYTES];
    link->opening = record;
    Progress why = move(link, 1);
    link->opening = link->moved ? calloc(1, link->moved + 1) : NULL;
    if (!link->opening) return link->moved ? link->moved = 0, end(link, ENOMEM) : why;
    memcpy(link->opening, record, link->moved);
    return FINISHED;
}

void link_say(Link *link, const char *text, Py_ssize_t size) {
    char *longer = size ? realloc(link->words, link->words_bytes + size) : NULL;
    if (longer) memcpy(longer + link->words_bytes, text, size), link->words = longer, link->words_bytes += size;
    else if (size) end(link, ENOMEM);
}

/* A peer that hung up on a send may have said why first, or sent its whole body. */
static void forget_failed_send(Link *link) {
    if (link->error == EPIPE || link->error == ECONNRESET) link->error = 0, link->has_ended = false;
}

/* Sends the words as a job of their own, and puts the real one back. False if the rest must wait for room. */
static bool say_words(Link *link) {
    if (!link->words || link->error) return true;
    Link real = *link;
    Py_buffer words = {.buf = link->words, .len = link->words_bytes};
    link->job = SEND, link->parts = &words, link->part_count = 1, link->origins = NULL, link->wanted = words.len;
    link->part = 0, link->offset = link->moved = link->said_bytes;
    bool is_over = move(link, words.len) != WANTS_WRITE;
    link->said_bytes = link->moved;
    if (is_over) free(link->words), link->words = NULL, link->words_bytes = link->said_bytes = 0;
    link->job = real.job, link->parts = real.parts, link->part_count = real.part_count, link->origins = real.origins;
    link->wanted = real.wanted, link->part = real.part, link->offset = real.offset, link->moved = real.moved;
    if (link->job == RECEIVE) forget_failed_send(link);
    return is_over;
}

/* Goes on with the job for as long as the socket allows, up to a slice. */
Progress link_step(Link *link) {
    REQUIRE(link->place == CALLED || link->place == RUNNING);
    bool is_answer = link->words && link->job == GREET;
    if (!say_words(link)) return WANTS_WRITE;
    if (link->error || link->is_last || (link->has_ended && link->job != SEND) || link->moved >= link->wanted) return FINISHED;
    if (is_answer && !has_data(link)) return WANTS_READ; /* it is too soon to look */
    Py_ssize_t until = link->moved + Py_MIN(SLICE_BYTES, link->wanted - link->moved);
    if (link->job == SEND && link->owner) limit_queue(link);
    Progress why = link->job == GREET ? greet(link) : move(link, until);
    hash_arrivals(link);
    if (link->moved >= link->wanted) return FINISHED;
    if (why == WANTS_WRITE && link->queue_bytes) tell_limit(link, link->queue_bytes / 2); /* for fewer, longer steps */
    if (why == WANTS_READ && link->is_open) {
        Py_ssize_t slack = is_secure(link) ? RECORD_BYTES : 0;
        wake_at(link, Py_MIN(link->wanted + slack, link->coming - slack) - link->moved);
    }
    return why;
}

/* After a job's last step. */
void link_rest(Link *link) {
    wake_at(link, 1), link->queue_bytes = 0;
    if (link->tls) ssl.set_mode(link->tls, SSL_MODE_RELEASE_BUFFERS);
    else if (link->records) records_rest(link->records);
}

static void say_goodbye(Link *link) {
    if (!is_secure(link) || !link->is_open || link->has_ended || link->unsent || link->words) return;
    char *batch = own_batch();
    if (!batch) return;
    if (!link->tls) return (void)send_answers(link, batch, records_alert(link->records, CLOSE_NOTIFY, (uint8_t *)batch));
    void *written = lend(link);
    if (written) ssl.shutdown(link->tls), send_answers(link, batch, ssl.read_bio(written, batch, BATCH_BYTES));
    take_back(link);
    ssl.clear_errors();
}

/* Says what the socket has room for, closes it, and frees the link. */
void link_close(Link *link) {
    if (link->is_open && !link->error) {
        link->is_last = true;
        say_words(link), say_goodbye(link);
        shutdown(link->fd, SHUT_WR);
        recv(link->fd, nowhere, sizeof nowhere, MSG_TRUNC); /* or closing would reset */
    }
    close(link->fd);
    link_free(link);
}

Py_ssize_t job_end(LinkObject *self) {
    Link *link = self->link;
    REQUIRE(link->place == IDLE);
    while (link->part_count) PyBuffer_Release(&link->parts[--link->part_count]);
    PyMem_Free(link->parts);
    PyMem_Free(link->origins), link->origins = NULL;
    link->parts = NULL, link->hash = NULL, self->is_busy = false;
    return link->moved;
}

/* The part keeps its `pages.MemoryFile` alive, and so the descriptor open. False with an exception. */
static bool find_origin(PyObject *part, Origin *origin) {
    PyObject *file = PyMemoryView_Check(part) ? PyMemoryView_GET_BASE(part) : NULL;
    if (!file || !PyObject_HasAttrString(file, "fileno")) return true;
    Py_buffer whole;
    if ((origin->fd = PyObject_AsFileDescriptor(file)) < 0 || PyObject_GetBuffer(file, &whole, PyBUF_SIMPLE)) return false;
    origin->start = whole.buf;
    PyBuffer_Release(&whole);
    return true;
}

bool job_begin(LinkObject *self, Job job, PyObject *what) {
    Link *link = self->link;
    if (self->is_busy) return PyErr_SetString(PyExc_RuntimeError, "the link is in use"), false;
    REQUIRE(link->place == IDLE && !link->parts);
    if (job == RECEIVE && link->job == SEND) forget_failed_send(link);
    link->job = job, link->part = link->offset = link->moved = link->wanted = 0;
    if (job == DISCARD) {
        link->wanted = PyLong_AsSsize_t(what);
    } else if ((what = PySequence_Tuple(what))) {
        Py_ssize_t count = PyTuple_GET_SIZE(what);
        int flags = job == SEND ? PyBUF_SIMPLE : PyBUF_WRITABLE;
        if (!(link->parts = PyMem_New(Py_buffer, count))) PyErr_NoMemory();
        if (job == SEND && link->is_from_plain_port) link->origins = PyMem_Calloc(count, sizeof(Origin));
        for (Py_ssize_t i = 0; link->parts && i < count; i++) {
            if (PyObject_GetBuffer(PyTuple_GET_ITEM(what, i), &link->parts[i], flags)) break;
            link->part_count++, link->wanted += link->parts[i].len;
            if (link->origins && !find_origin(PyTuple_GET_ITEM(what, i), &link->origins[i])) break;
        }
        Py_DECREF(what);
    }
    if (PyErr_Occurred()) return job_end(self), false;
    if (job == SEND && link->unsent && !link->words && link->wanted < link->unsent_plain_bytes) end(link, EINVAL);
    link->coming = link->wanted;
    return self->is_busy = true;
}

static void finish_in_this_thread(Link *link, double silence_s) {
    for (double deadline_s = 0;;) {
        Py_ssize_t before = link->moved;
        Progress why = link_step(link);
        if (why == YIELDED) deadline_s = 0;
        else if (why == FINISHED || silence_s <= 0) break;
        else {
            if (!deadline_s || link->moved > before) deadline_s = now_s() + silence_s;
            double left_ms = 1000 * (deadline_s - now_s());
            if (left_ms <= 0) break;
            /* After a wait that runs out, take whatever the kernel holds: a trickle is not silence. */
            struct pollfd ready = {link->fd, why == WANTS_READ ? POLLIN : POLLOUT};
            bool is_sure_to_hear = why == WANTS_READ && link->wake_bytes == 1;
            poll(&ready, 1, 1 + (int)Py_MIN(left_ms, is_sure_to_hear ? IDLE_MS : GATHER_MS));
        }
    }
    link_rest(link);
}

/* A call that cannot wait keeps the GIL: getting it back may take longer than the call. */
static PyObject *run(LinkObject *self, double silence_s) {
    link_go(self->link, CALLED);
    PyThreadState *saved = silence_s > 0 ? PyEval_SaveThread() : NULL;
    finish_in_this_thread(self->link, silence_s);
    if (saved) PyEval_RestoreThread(saved);
    link_go(self->link, IDLE);
    return PyLong_FromSsize_t(job_end(self));
}

static PyObject *Link_receive(LinkObject *self, PyObject *args) {
    PyObject *parts;
    Py_ssize_t least;
    double silence_s;
    unsigned long long update = 0, hash = 0;
    if (!PyArg_ParseTuple(args, "Ond|KK", &parts, &least, &silence_s, &update, &hash) || !job_begin(self, RECEIVE, parts)) return NULL;
    if (hash && self->link->part_count != 1) return job_end(self), PyErr_Format(PyExc_ValueError, "a hash needs one part");
    self->link->update_hash = (void *)(uintptr_t)update, self->link->hash = (void *)(uintptr_t)hash, self->link->hashed = 0;
    self->link->wanted = Py_MIN(self->link->wanted, least);
    self->link->coming = silence_s > 0 ? self->link->wanted : 0;
    return run(self, silence_s);
}

static PyObject *Link_send(LinkObject *self, PyObject *args) {
    PyObject *parts;
    double silence_s;
    if (!PyArg_ParseTuple(args, "Od", &parts, &silence_s) || !job_begin(self, SEND, parts)) return NULL;
    return run(self, silence_s);
}

static PyObject *Link_say(LinkObject *self, PyObject *text) {
    if (self->is_busy || !self->link->is_open || self->link->unsent_plain_bytes || !PyBytes_Check(text))
        return PyErr_Format(PyExc_RuntimeError, "this needs bytes, and an open link that is between two messages");
    link_say(self->link, PyBytes_AS_STRING(text), PyBytes_GET_SIZE(text));
    Py_RETURN_NONE;
}

static PyObject *Link_say_goodbye(LinkObject *self, PyObject *unused) {
    if (!self->is_busy) say_goodbye(self->link);
    Py_RETURN_NONE;
}

PyObject *link_wrap(Link *link) {
    LinkObject *self = PyObject_New(LinkObject, &LinkType);
    if (self) self->link = link, self->is_busy = false;
    else link_free(link);
    return (PyObject *)self;
}

static PyObject *Link_create(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    int fd, is_server;
    unsigned long long context;
    if (!PyArg_ParseTuple(args, "iKp", &fd, &context, &is_server)) return NULL;
    Link *link = link_new(fd);
    if (link && link_secure(link, (void *)(uintptr_t)context, is_server)) return link_wrap(link);
    if (link) link_free(link);
    return PyErr_NoMemory();
}

static void Link_dealloc(LinkObject *self) {
    link_free(self->link);
    PyObject_Free(self);
}

static PyObject *Link_fd(LinkObject *self, void *unused) { return PyLong_FromLong(self->link->fd); }
static PyObject *Link_tls(LinkObject *self, void *unused) { return PyLong_FromVoidPtr(self->link->tls); }
static PyObject *Link_alert(LinkObject *self, void *unused) { return PyLong_FromLong(self->link->alert); }
static PyObject *Link_has_peer_certificate(LinkObject *self, void *unused) {
    return PyBool_FromLong(self->link->has_peer_certificate);
}
static PyObject *Link_has_ended(LinkObject *self, void *unused) { return PyBool_FromLong(self->link->has_ended); }
static PyObject *Link_awaits_handshake(LinkObject *self, void *unused) {
    return PyBool_FromLong(!self->link->is_open && !self->link->unsent);
}
static PyObject *Link_error(LinkObject *self, void *unused) { return PyLong_FromLong(self->link->error); }
static PyObject *Link_is_from_plain_port(LinkObject *self, void *unused) { return PyBool_FromLong(self->link->is_from_plain_port); }
static PyObject *Link_tls_error(LinkObject *self, void *unused) { return PyLong_FromUnsignedLong(self->link->tls_error); }

PyTypeObject LinkType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "Link",
    .tp_basicsize = sizeof(LinkObject),
    .tp_new = Link_create,
    .tp_dealloc = (destructor)Link_dealloc,
    .tp_methods = (PyMethodDef[]){
        {"receive", (PyCFunction)Link_receive, METH_VARARGS},
        {"send", (PyCFunction)Link_send, METH_VARARGS},
        {"say", (PyCFunction)Link_say, METH_O},
        {"say_goodbye", (PyCFunction)Link_say_goodbye, METH_NOARGS},
        {NULL},
    },
    .tp_getset = (PyGetSetDef[]){
        {"fd", (getter)Link_fd},
        {"tls", (getter)Link_tls},
        {"alert", (getter)Link_alert},
        {"has_peer_certificate", (getter)Link_has_peer_certificate},
        {"has_ended", (getter)Link_has_ended},
        {"awaits_handshake", (getter)Link_awaits_handshake},
        {"error", (getter)Link_error},
        {"is_from_plain_port", (getter)Link_is_from_plain_port},
        {"tls_error", (getter)Link_tls_error},
        {NULL},
    },
};

/* False with an exception. */
static bool fill_table(void *table, Py_ssize_t size, PyObject *addresses) {
    if (PyBytes_Check(addresses) && PyBytes_GET_SIZE(addresses) == size) return memcpy(table, PyBytes_AS_STRING(addresses), size);
    return PyErr_Format(PyExc_ValueError, "expected %zd bytes of addresses", size);
}

static PyObject *use_openssl(PyObject *module, PyObject *addresses) {
    return fill_table(&ssl, sizeof ssl, addresses) ? Py_NewRef(Py_None) : NULL;
}

static PyObject *use_cipher(PyObject *module, PyObject *addresses) {
    Cipher cipher;
    if (!fill_table(&cipher, sizeof cipher, addresses)) return NULL;
    records_use(&cipher);
    Py_RETURN_NONE;
}

static PyObject *take_records_over(PyObject *module, PyObject *number) {
    uint64_t most = PyLong_AsUnsignedLongLong(number);
    if (PyErr_Occurred()) return NULL;
    records_a_key = most;
    Py_RETURN_NONE;
}

static PyObject *secrets_callback(PyObject *module, PyObject *unused) { return PyLong_FromVoidPtr(note_secret); }

static struct PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "_wire", NULL, -1,
    (PyMethodDef[]){
        {"use_openssl", use_openssl, METH_O},
        {"use_cipher", use_cipher, METH_O},
        {"take_records_over", take_records_over, METH_O},
        {"secrets_callback", secrets_callback, METH_NOARGS},
        {NULL},
    },
};

PyMODINIT_FUNC PyInit__wire(void) {
    if ((errno = pthread_key_create(&batches, free))) return PyErr_SetFromErrno(PyExc_OSError);
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddType(module, &LinkType) || PyModule_AddType(module, &LaneType))) Py_CLEAR(module);
    return module;
}
#else /* so that the client installs anywhere */
PyMODINIT_FUNC PyInit__wire(void) { return PyErr_Format(PyExc_ImportError, "Layerfold's servers need Linux"); }
#endif
