/* For libFuzzer. The input is a list of records, which are sealed soundly, spoilt or left bare. One reader gets them
 * all at once with room to spare, and another in pieces, each in memory of exactly its size. The two must agree, and
 * give only what was sealed as data. The cipher is a toy, so that the sanitizers see every byte that it touches. */
#include "records.c"

#include <stdio.h>

typedef struct { uint64_t key, stream, sum; } Toy;
static uint64_t mixed(uint64_t sum, const uint8_t *bytes, int size) {
    for (int i = 0; i < size; i++) sum = (sum ^ bytes[i]) * 0x9e3779b97f4a7c15 + 1, sum ^= sum >> 31;
    return sum;
}
static int toy_size(int *size) { return *size = sizeof(Toy), 0; }
static int toy_key(const uint8_t *key, int size, void *toy, int room) { return ((Toy *)toy)->key = mixed(0, key, size), 0; }
static int toy_start(const uint8_t *nonce, int size, const uint8_t *head, int head_bytes, void *state) {
    Toy *toy = state;
    return toy->stream = mixed(toy->key, nonce, size), toy->sum = mixed(toy->stream, head, head_bytes), 0;
}
static int toy_encrypt(const uint8_t *from, uint8_t *into, int size, void *state) {
    Toy *toy = state;
    for (int i = 0; i < size; i++) into[i] = from[i] ^ toy->stream;
    return toy->sum = mixed(toy->sum, into, size), 0;
}
static int toy_decrypt(const uint8_t *from, uint8_t *into, int size, void *state) {
    Toy *toy = state;
    toy->sum = mixed(toy->sum, from, size);
    for (int i = 0; i < size; i++) into[i] = from[i] ^ toy->stream;
    return 0;
}
static int toy_tag(uint8_t *into, int size, const void *toy) { return memcpy(memset(into, 0, size), &((Toy *)toy)->sum, 8), 0; }
static int toy_expand(const uint8_t *secret, int size, uint8_t *into, int wanted, const uint8_t *info, int info_bytes, const void *hash) {
    uint64_t sum = mixed(mixed(0, secret, size), info, info_bytes);
    for (int i = 0; i < wanted; i++) into[i] = sum = mixed(sum, info, 1);
    return 0;
}
static const void *toy_hash(void) { return NULL; }

void broken(const char *condition, const char *file, int line) { fprintf(stderr, "%s:%d: %s\n", file, line, condition), abort(); }

static Records *begun(bool is_server) {
    char line[200];
    uint8_t sample[64];
    Records *records = records_new(is_server, 3);
    for (int side = 0; side < 2; side++) {
        sprintf(line, "%s_TRAFFIC_SECRET_0 %064d %064d", side ? "SERVER" : "CLIENT", 0, side);
        records_note_secret(records, line);
    }
    use_secret(&records->own);
    REQUIRE(records_begin(records, sample, seal(&records->own, DATA, (const uint8_t *)"sample", 6, sample)));
    return records;
}

enum { MOST_BYTES = 100000 };
typedef struct { uint8_t bytes[MOST_BYTES + 2 * LONGEST_BYTES]; size_t size; Opened end; } Text;

static void read_all(bool is_server, const Text *stream, size_t piece_bytes, size_t room, Text *got) {
    Records *records = begun(is_server);
    uint8_t *into = malloc(room), answer[1 + SEALING_BYTES];
    got->size = 0, got->end = (Opened){NEEDS_MORE};
    for (size_t at = 0, size; at < stream->size && got->end.outcome == NEEDS_MORE; at += size) {
        size = least(piece_bytes, stream->size - at);
        uint8_t *piece = memcpy(malloc(size), stream->bytes + at, size);
        size_t taken = 0;
        do {
            got->end = records_open(records, piece + taken, size - taken, into, room);
            REQUIRE((taken += got->end.taken_bytes) <= size && (size_t)got->end.plain_bytes <= room);
            memcpy(got->bytes + got->size, into, got->end.plain_bytes), got->size += got->end.plain_bytes;
            if (room % 2) records_rest(records);
        } while (got->end.outcome < NEEDS_MORE);
        REQUIRE(taken == size || got->end.outcome != NEEDS_MORE);
        if (at % 16 == 0) records_seal(records, answer, &(int){1}, answer + 1);
        free(piece);
    }
    free(into), records_free(records);
}

int LLVMFuzzerTestOneInput(const uint8_t *input, size_t size) {
    static Text stream, data, whole, cut;
    static uint8_t plain[PLAIN_BYTES + 512];
    if (size < 3) return 0;
    records_use(&(Cipher){toy_size, toy_key, toy_start, toy_encrypt, toy_decrypt, toy_tag, toy_expand, toy_hash, toy_hash});
    bool is_server = input[0] & 1;
    Records *sender = begun(!is_server);
    stream.size = data.size = 0;
    for (size_t at = 3; at + 3 <= size && stream.size < MOST_BYTES;) {
        uint8_t how = input[at], type = input[at + 1], *record = stream.bytes + stream.size;
        int count = least(input[at + 2], size - at - 3), filler = how & 8 ? PLAIN_BYTES - 128 : 0;
        const uint8_t *given = input + at + 3;
        at += 3 + count;
        if (how == 255) {
            memcpy(record, given, count), stream.size += count;
            continue;
        }
        memset(plain, how & 1, filler + count), memcpy(plain + (how & 2 ? filler : 0), given, count), count += filler;
        int record_size = seal(&sender->own, type, plain, count, record);
        stream.size += record_size;
        if (how & 16) use_next_secret(&sender->own);
        if (how >> 5 == 7) record[input[1] % record_size] ^= 1 + input[2] % 255;
        while (!type && count) type = plain[--count];
        if (type == DATA) memcpy(data.bytes + data.size, plain, count), data.size += count;
    }
    records_free(sender);
    read_all(is_server, &stream, sizeof stream.bytes, 2 * PLAIN_BYTES, &whole);
    read_all(is_server, &stream, 1 + input[1] * input[1] + stream.size / 999, 1 + input[2] * input[2] + stream.size / 999, &cut);
    REQUIRE(whole.size == cut.size && whole.end.outcome == cut.end.outcome && whole.end.alert == cut.end.alert);
    REQUIRE(whole.size <= data.size && !memcmp(whole.bytes, data.bytes, whole.size) && !memcmp(cut.bytes, data.bytes, cut.size));
    return 0;
}
