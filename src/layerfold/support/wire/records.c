/* See records.h. A section's number is RFC 8446's. */
#define _GNU_SOURCE
#include "records.h"

#ifdef __linux__
#include <stdlib.h>
#include <string.h>

enum { HEAD_BYTES = 5, NONCE_BYTES = 12, TAG_BYTES = 16, SHA256_BYTES = 32, SHA384_BYTES = 48 };
enum { LONGEST_BYTES = HEAD_BYTES + PLAIN_BYTES + 1 + TAG_BYTES }; /* 5.4: padding counts toward PLAIN_BYTES */
enum { ALERT = 21, HANDSHAKE = 22, DATA = 23 };
enum { NEW_TICKET = 4, KEY_UPDATE = 24, MESSAGE_HEAD_BYTES = 4 };
enum { WARNING = 1, FATAL = 2 };
enum {
    UNEXPECTED_MESSAGE = 10,
    BAD_RECORD_MAC = 20,
    RECORD_OVERFLOW = 22,
    ILLEGAL_PARAMETER = 47,
    DECODE_ERROR = 50,
    INTERNAL_ERROR = 80,
    USER_CANCELED = 90,
};
enum { STRIP_BYTES = 1536, LINE_BYTES = 64 }; /* the cipher works on 768 bytes at a time */
enum { MOST_TICKETS = 8 }; /* that OpenSSL may have sent, each of which used up a number */

typedef struct {
    uint8_t secret[SHA384_BYTES], iv[NONCE_BYTES];
    int secret_bytes; /* which tells the suite: AES-128 goes with SHA-256, and AES-256 with SHA-384 */
    uint64_t number;  /* of the next record */
    void *state;
} Key;

struct Records {
    bool is_server;
    uint64_t records_a_key;

    Key own;
    int most_plain_bytes; /* 0 until `records_begin` */
    bool owes_update, has_alerted;

    Key peers;
    bool has_asked; /* for a new key, in place of this one */
    Opened last;    /* an alert, once there has been one */
    /* Either a record that is coming in pieces, or the data of one that did not fit. Never both. */
    uint8_t *held;
    int piece_bytes, data_at, data_bytes;
    /* A handshake message may span records. Only its head matters, and a key update's one byte. */
    uint8_t message[MESSAGE_HEAD_BYTES];
    int message_bytes; /* so far */

    _Alignas(max_align_t) uint8_t states[];
};

static Cipher cipher;
static int state_bytes;
static bool reads_near; /* on AMD, two strips ahead and into the first cache saves a tenth (journal/cost-above-the-floor.md) */

static size_t least(size_t one, size_t other) { return one < other ? one : other; }

/* Keys */

void records_use(const Cipher *given) {
    cipher = *given;
    REQUIRE(!cipher.size_of_state(&state_bytes));
    state_bytes += -state_bytes & (_Alignof(max_align_t) - 1);
    cipher.sha256(), cipher.sha384(); /* the first call fills in a table */
#ifdef __x86_64__
    reads_near = __builtin_cpu_is("amd");
#endif
}

Records *records_new(bool is_server, uint64_t records_a_key) {
    REQUIRE(state_bytes && records_a_key);
    Records *records = calloc(1, sizeof(Records) + 2 * state_bytes);
    if (!records) return NULL;
    records->is_server = is_server;
    records->records_a_key = records_a_key;
    records->own.state = records->states;
    records->peers.state = records->states + state_bytes;
    return records;
}

void records_free(Records *records) {
    if (!records) return;
    free(records->held);
    explicit_bzero(records, sizeof(Records) + 2 * state_bytes);
    free(records);
}

/* 7.1: HKDF-Expand-Label, with no context. */
static void derive(const Key *key, const char *label, uint8_t *into, int size) {
    uint8_t info[32] = {0, size, strlen(label)};
    memcpy(info + 3, label, info[2]);
    const void *hash = key->secret_bytes == SHA256_BYTES ? cipher.sha256() : cipher.sha384();
    REQUIRE(!cipher.expand(key->secret, key->secret_bytes, into, size, info, 3 + info[2] + 1, hash));
}

/* 7.3 */
static void use_secret(Key *key) {
    uint8_t bytes[32];
    int size = key->secret_bytes == SHA256_BYTES ? 16 : 32;
    derive(key, "tls13 key", bytes, size);
    derive(key, "tls13 iv", key->iv, NONCE_BYTES);
    REQUIRE(!cipher.set_key(bytes, size, key->state, state_bytes));
    explicit_bzero(bytes, sizeof bytes);
    key->number = 0;
}

/* 7.2 */
static void use_next_secret(Key *key) {
    uint8_t next[SHA384_BYTES];
    derive(key, "tls13 traffic upd", next, key->secret_bytes);
    memcpy(key->secret, next, key->secret_bytes);
    explicit_bzero(next, sizeof next);
    use_secret(key);
}

static int digit(char hex) { return (hex & 15) + 9 * (hex >> 6); }

/* A line is a name, the caller's 32 random bytes and the secret, the last two in hex. */
void records_note_secret(Records *records, const char *line) {
    static const char servers[] = "SERVER_TRAFFIC_SECRET_0 ", callers[] = "CLIENT_TRAFFIC_SECRET_0 ";
    size_t name_bytes = sizeof servers - 1, at = name_bytes + 64 + 1, size = strlen(line);
    bool is_servers = !strncmp(line, servers, name_bytes);
    if (!is_servers && strncmp(line, callers, name_bytes)) return;
    if (size != at + 2 * SHA256_BYTES && size != at + 2 * SHA384_BYTES) return;
    REQUIRE(!records->most_plain_bytes);
    Key *key = is_servers == records->is_server ? &records->own : &records->peers;
    key->secret_bytes = (size - at) / 2;
    for (int i = 0; i < key->secret_bytes; i++) key->secret[i] = digit(line[at + 2 * i]) << 4 | digit(line[at + 2 * i + 1]);
}

bool records_can_begin(const Records *records, const char *suite) {
    int size = records->own.secret_bytes;
    if (!size || size != records->peers.secret_bytes) return false;
    return !strcmp(suite, size == SHA256_BYTES ? "TLS_AES_128_GCM_SHA256" : "TLS_AES_256_GCM_SHA384");
}

/* One record */

/* 5.3. This is the one place that makes a nonce, and it uses the number up. */
static void start_record(Key *key, const uint8_t *head) {
    uint8_t nonce[NONCE_BYTES];
    memcpy(nonce, key->iv, NONCE_BYTES);
    for (int i = 0; i < 8; i++) nonce[NONCE_BYTES - 1 - i] ^= key->number >> 8 * i;
    REQUIRE(++key->number);
    REQUIRE(!cipher.start(nonce, NONCE_BYTES, head, HEAD_BYTES, key->state));
}

/* A model, or the room for a body, is not in the cache, and the cipher would stop to wait for each page of it. So
 * between short strips, `cold` is fetched a record ahead. A prefetch past its end does no harm. */
static void run_cipher(int (*run)(const uint8_t *, uint8_t *, int, void *), const Key *key, const uint8_t *from, uint8_t *into,
                       int size, const uint8_t *cold) {
    bool is_near = reads_near && cold == from;
    for (int at = 0; at < size; at += STRIP_BYTES) {
        for (int line = at; size > STRIP_BYTES && line < at + STRIP_BYTES && line < size; line += LINE_BYTES)
            if (is_near) __builtin_prefetch((const void *)((uintptr_t)cold + 2 * STRIP_BYTES + line), 0, 3);
            else __builtin_prefetch((const void *)((uintptr_t)cold + size + line), 0, 2);
        REQUIRE(!run(from + at, into + at, least(size - at, STRIP_BYTES), key->state));
    }
}

/* 5.2 */
static int seal(Key *key, uint8_t type, const uint8_t *plain, int size, uint8_t *into) {
    int length = size + 1 + TAG_BYTES;
    memcpy(into, (uint8_t[]){DATA, 3, 3, length >> 8, length}, HEAD_BYTES);
    start_record(key, into);
    run_cipher(cipher.encrypt, key, plain, into + HEAD_BYTES, size, plain);
    REQUIRE(!cipher.encrypt(&type, into + HEAD_BYTES + size, 1, key->state));
    REQUIRE(!cipher.tag(into + HEAD_BYTES + size + 1, TAG_BYTES, key->state));
    return HEAD_BYTES + length;
}

static int record_bytes(const uint8_t *head) { return HEAD_BYTES + (head[3] << 8 | head[4]); }

/* The most data that a record with a sound head can hold. */
static int most_data_bytes(const uint8_t *head) { return record_bytes(head) - HEAD_BYTES - 1 - TAG_BYTES; }

/* The alert that a head deserves, or 0. Its version is not looked at (5.1), but the tag covers it. */
static int fault_of(const uint8_t *head) {
    if (head[0] != DATA) return UNEXPECTED_MESSAGE;
    if (record_bytes(head) > LONGEST_BYTES) return RECORD_OVERFLOW;
    return most_data_bytes(head) < 0 ? BAD_RECORD_MAC : 0;
}

/* Decrypts all but the last byte to `into`, which may be where they lie, and that one to `last`. */
static bool unseal(Key *key, const uint8_t *record, uint8_t *into, uint8_t *last) {
    int size = most_data_bytes(record);
    const uint8_t *sealed = record + HEAD_BYTES;
    uint8_t tag[TAG_BYTES];
    start_record(key, record);
    run_cipher(cipher.decrypt, key, sealed, into, size, into);
    REQUIRE(!cipher.decrypt(sealed + size, last, 1, key->state));
    REQUIRE(!cipher.tag(tag, TAG_BYTES, key->state));
    volatile uint8_t difference = 0; /* so that the time taken does not tell how much of a tag was right */
    for (int i = 0; i < TAG_BYTES; i++) difference |= tag[i] ^ sealed[size + 1 + i];
    if (difference) memset(into, 0, size);
    return !difference;
}

bool records_begin(Records *records, uint8_t *sample, int size) {
    REQUIRE(!records->most_plain_bytes && records->own.secret_bytes && records->peers.secret_bytes);
    if (size < HEAD_BYTES || fault_of(sample) || record_bytes(sample) > size) return false;
    use_secret(&records->own), use_secret(&records->peers);
    uint8_t plain[PLAIN_BYTES], type;
    while (!unseal(&records->own, sample, plain, &type))
        if (records->own.number > MOST_TICKETS) return false;
    if (type != DATA || !most_data_bytes(sample)) return false;
    records->own.number--; /* the peer will never see the sample */
    records->most_plain_bytes = most_data_bytes(sample);
    return true;
}

/* Sending */

int records_seal(Records *records, const uint8_t *plain, int *size, uint8_t *into) {
    REQUIRE(records->most_plain_bytes && !records->has_alerted && *size > 0);
    int filled = 0;
    bool asks = records->peers.number >= records->records_a_key && !records->has_asked;
    /* 4.6.3 and 5.5. One update answers any number of requests, so a peer that does not read gets none. */
    if (asks || records->owes_update || records->own.number >= records->records_a_key) {
        filled = seal(&records->own, HANDSHAKE, (uint8_t[]){KEY_UPDATE, 0, 0, 1, asks}, MESSAGE_HEAD_BYTES + 1, into);
        use_next_secret(&records->own);
        records->owes_update = false;
        records->has_asked |= asks;
    }
    *size = least(*size, records->most_plain_bytes);
    return filled + seal(&records->own, DATA, plain, *size, into + filled);
}

int records_alert(Records *records, int alert, uint8_t *into) {
    REQUIRE(records->most_plain_bytes);
    if (records->has_alerted) return 0;
    records->has_alerted = true;
    return seal(&records->own, ALERT, (uint8_t[]){alert == CLOSE_NOTIFY ? WARNING : FATAL, alert}, 2, into);
}

bool records_have_alerted(const Records *records) { return records->has_alerted; }

/* Receiving */

static Opened stop(Records *records, Outcome outcome, int alert) { return records->last = (Opened){outcome, .alert = alert}; }

static bool has_held(Records *records) { return records->held || (records->held = malloc(LONGEST_BYTES)); }

/* 4.6. A caller has no use for tickets, and never offers to show a certificate later. Returns an alert, or 0. */
static int hear_messages(Records *records, const uint8_t *bytes, int size) {
    uint8_t *head = records->message;
    for (int at = 0; at < size; at++) {
        if (records->message_bytes < MESSAGE_HEAD_BYTES) head[records->message_bytes] = bytes[at];
        if (++records->message_bytes < MESSAGE_HEAD_BYTES) continue;
        int body_bytes = head[1] << 16 | head[2] << 8 | head[3];
        if (head[0] != KEY_UPDATE && (head[0] != NEW_TICKET || records->is_server)) return UNEXPECTED_MESSAGE;
        if (head[0] == KEY_UPDATE && body_bytes != 1) return DECODE_ERROR;
        if (records->message_bytes < MESSAGE_HEAD_BYTES + body_bytes) continue;
        records->message_bytes = 0;
        if (head[0] == NEW_TICKET) continue;
        if (at + 1 < size) return UNEXPECTED_MESSAGE; /* 5.1: what follows must be under the new key */
        if (bytes[at] > 1) return ILLEGAL_PARAMETER;
        records->owes_update |= bytes[at];
        records->has_asked = false;
        use_next_secret(&records->peers);
    }
    return 0;
}

static Opened hear_other(Records *records, uint8_t type, const uint8_t *bytes, int size) {
    if (!size || (type != HANDSHAKE && type != ALERT)) return stop(records, MUST_ALERT, UNEXPECTED_MESSAGE);
    int fault = type == HANDSHAKE ? hear_messages(records, bytes, size) : size == 2 ? 0 : DECODE_ERROR;
    if (fault) return stop(records, MUST_ALERT, fault);
    /* 6. An alert's level means nothing. */
    if (type == ALERT && bytes[1] != USER_CANCELED) return stop(records, WAS_ALERTED, bytes[1]);
    return (Opened){GAVE_OTHER};
}

static Opened give_held_data(Records *records, uint8_t *into, size_t room) {
    int size = least(records->data_bytes, room);
    memcpy(into, records->held + records->data_at, size);
    records->data_at += size;
    records->data_bytes -= size;
    return (Opened){GAVE_DATA, .plain_bytes = size};
}

static Opened open_whole(Records *records, const uint8_t *record, uint8_t *into, size_t room) {
    int size = most_data_bytes(record);
    bool fits = (size_t)size <= room;
    if (!fits && !has_held(records)) return stop(records, MUST_ALERT, INTERNAL_ERROR);
    uint8_t type, *plain = fits ? into : records->held + HEAD_BYTES;
    if (!unseal(&records->peers, record, plain, &type)) return stop(records, MUST_ALERT, BAD_RECORD_MAC);
    while (!type && size) type = plain[--size]; /* 5.4: zeros are padding */
    if (records->message_bytes && type != HANDSHAKE) return stop(records, MUST_ALERT, UNEXPECTED_MESSAGE);
    if (type != DATA) return hear_other(records, type, plain, size);
    if (fits) return (Opened){GAVE_DATA, .plain_bytes = size};
    records->data_at = HEAD_BYTES;
    records->data_bytes = size;
    return give_held_data(records, into, room);
}

/* Adds to the held record until it has `wanted` bytes, or `from` is used up. Returns the bytes taken. */
static int gather(Records *records, int wanted, const uint8_t *from, size_t size) {
    int count = wanted > records->piece_bytes ? least(wanted - records->piece_bytes, size) : 0;
    memcpy(records->held + records->piece_bytes, from, count);
    records->piece_bytes += count;
    return count;
}

Opened records_open(Records *records, const uint8_t *from, size_t size, uint8_t *into, size_t room) {
    REQUIRE(records->most_plain_bytes && room);
    if (records->last.outcome >= WAS_ALERTED) return records->last;
    if (records->data_bytes) return give_held_data(records, into, room);
    if (!size) return (Opened){NEEDS_MORE};

    const uint8_t *record = from;
    int taken_bytes;
    if (!records->piece_bytes && size >= HEAD_BYTES && !fault_of(from) && size >= (size_t)record_bytes(from)) {
        taken_bytes = record_bytes(from);
    } else {
        if (!has_held(records)) return stop(records, MUST_ALERT, INTERNAL_ERROR);
        record = records->held;
        taken_bytes = gather(records, HEAD_BYTES, from, size);
        if (records->piece_bytes < HEAD_BYTES) return (Opened){NEEDS_MORE, taken_bytes};
        if (fault_of(record)) return stop(records, MUST_ALERT, fault_of(record));
        taken_bytes += gather(records, record_bytes(record), from + taken_bytes, size - taken_bytes);
        if (records->piece_bytes < record_bytes(record)) return (Opened){NEEDS_MORE, taken_bytes};
        records->piece_bytes = 0;
    }
    Opened opened = open_whole(records, record, into, room);
    opened.taken_bytes = taken_bytes;
    return opened;
}

bool records_have_data(const Records *records) { return records->data_bytes; }

void records_rest(Records *records) {
    if (!records->piece_bytes && !records->data_bytes) free(records->held), records->held = NULL;
}
#endif
