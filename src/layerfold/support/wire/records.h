/* The records of an open TLS 1.3 connection under AES-GCM (RFC 8446, sections 4.6, 5, 6 and 7), from the caller's
 * memory to the caller's memory. It knows nothing of sockets or of Python. journal/own-records.md says why it exists.
 *
 * OpenSSL shakes hands and tells its secrets. `records_begin` then takes both directions over for good, and OpenSSL's
 * connection must be freed, so that nothing else can use a nonce of these keys. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* Always on. A server that stops is replaced and loses nothing, which is not true of one that goes on wrongly. */
#define REQUIRE(condition) ((condition) ? (void)0 : broken(#condition, __FILE__, __LINE__))
_Noreturn void broken(const char *condition, const char *file, int line);

enum {
    PLAIN_BYTES = 16 << 10, /* in a full record */
    SEALING_BYTES = 64,     /* more than `records_seal` adds to them, and than `records_alert` writes */
};
enum { CLOSE_NOTIFY = 0 };

/* Intel's Cryptography Primitives, in the order of FUNCTIONS in cipher.py. Each returns 0 unless it is misused. */
typedef struct {
    int (*size_of_state)(int *size);
    int (*set_key)(const uint8_t *key, int size, void *state, int state_bytes);
    int (*start)(const uint8_t *nonce, int size, const uint8_t *head, int head_bytes, void *state);
    int (*encrypt)(const uint8_t *from, uint8_t *into, int size, void *state);
    int (*decrypt)(const uint8_t *from, uint8_t *into, int size, void *state);
    int (*tag)(uint8_t *into, int size, const void *state);
    int (*expand)(const uint8_t *secret, int size, uint8_t *into, int wanted, const uint8_t *info, int info_bytes, const void *hash);
    const void *(*sha256)(void);
    const void *(*sha384)(void);
} Cipher;

/* Once, before any other call. */
void records_use(const Cipher *cipher);

typedef struct Records Records;

/* A key is replaced after `records_a_key`, and the peer is asked to do the same. NULL if there is no memory. */
Records *records_new(bool is_server, uint64_t records_a_key);
void records_free(Records *records);

/* `line` is one of OpenSSL's key log. */
void records_note_secret(Records *records, const char *line);
/* Whether these can take over from a handshake that chose the suite of this name. */
bool records_can_begin(const Records *records, const char *suite);
/* `sample` is the next record that OpenSSL makes when it is given PLAIN_BYTES, and is never sent. Opening it proves the
 * key and the next number, and shows how long a record the peer takes. After false, nothing may be sent at all. */
bool records_begin(Records *records, uint8_t *sample, int size);

/* Seals as many of `*size` bytes as one record holds, and sets `*size` to that. Returns the bytes written to `into`,
 * which must all be sent, in order. They begin with a key update if one is due. */
int records_seal(Records *records, const uint8_t *plain, int *size, uint8_t *into);
/* Nothing is sealed after an alert, so a second call returns 0. */
int records_alert(Records *records, int alert, uint8_t *into);

typedef enum {
    GAVE_DATA,  /* `plain_bytes` of it, which may be none */
    GAVE_OTHER, /* a record that held no data */
    NEEDS_MORE, /* all that came was taken */
    WAS_ALERTED,
    MUST_ALERT,
} Outcome;
typedef struct {
    Outcome outcome;
    int taken_bytes, plain_bytes, alert;
} Opened;

/* Takes at most one record from `from`, or none while `records_have_data`. It may write anywhere in the `room` at
 * `into`, but leaves nothing there that is not authentic. After an alert, either way, every call gives the same. */
Opened records_open(Records *records, const uint8_t *from, size_t size, uint8_t *into, size_t room);
/* Whether a record's data did not fit, and waits for the next call. */
bool records_have_data(const Records *records);
bool records_have_alerted(const Records *records);
/* Gives back the memory that is needed only in the middle of a record. */
void records_rest(Records *records);
