/* Trains a few layers of a downloaded version, and writes the body to upload. It uses no network. */
#ifndef LAYERFOLD_TRAINER_H
#define LAYERFOLD_TRAINER_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

struct OrtApiBase;
typedef struct lf_trainer lf_trainer;

typedef enum {
    LF_OK = 0,
    LF_CANCELLED = 1,
    LF_BAD_ARGUMENT = 2, /* The app's mistake, or an invitation that cannot be followed. */
    LF_DAMAGED = 3,      /* A file is missing or is not what its name says. Download it again. */
    LF_UNUSABLE = 4,     /* A file is as its name says, and is malformed, too new, or for another model. */
    LF_DISK = 5,         /* The disk is full, or failed. */
    LF_NO_MEMORY = 6,
    LF_DIVERGED = 7, /* The loss or a gradient is not finite. */
    LF_RUNTIME = 8,  /* ONNX Runtime failed. */
    LF_NO_TEXT = 9,  /* There is too little to train on. */
    /* Only the calls in phone.h give the rest. */
    LF_NOT_NOW = 10,     /* The phone is not wanted yet. */
    LF_UNAVAILABLE = 11, /* No server served. An update may have been counted, and the next turn finds out. */
    LF_REFUSED = 12,     /* Asking again will not help. */
    LF_UNSOUND = 13,     /* No server's signatures hold, by this root key and cluster. */
    LF_NOT_PRIVATE = 14,
    LF_NO_KIT = 15,
    LF_BUSY = 16, /* Another call is using the folder. */
    LF_NOT_MASKED = 17,
    LF_TOO_COSTLY = 18 /* The task's battery or memory affords no layer. lf_train gives this too. */
} lf_status;

/* Such as "not_now". */
const char* lf_status_name(lf_status status);

/* What a token of the vocabulary is. Scores need these, and training does not. */
enum {
    LF_UNKNOWN = 1,       /* It stands for any word that the vocabulary lacks. */
    LF_LONE_SPACE = 2,    /* It is the space that such a word leaves behind. */
    LF_BEGINS_WORD = 4,   /* A space and a letter, and no other space. */
    LF_CONTINUES_WORD = 8 /* It starts with a letter, or with an apostrophe or a hyphen and a letter. */
};

/* The kit has the kinds and the start, unless the cluster's model lacks its tokenizer's files. */
typedef struct {
    const uint8_t* kinds; /* By token, a sum of the above. Tokens past `kind_count` have none. */
    size_t kind_count;
    double dropped_per_token; /* How many words the tokenizer left out, for each token that it gave. */
    const int32_t* start;     /* What the tokenizer puts before a text, if anything. */
    size_t start_count;
} lf_vocabulary;

/* A message or a document, followed by the end-of-text token. As it grows, it must keep its name and its
 * start. */
typedef struct {
    const char* name;
    const int32_t* tokens;
    size_t count;
    /* NULL, or for scores of whole words: for each token, how many tokens the word that begins there has, or
     * 0. A word follows a space of any kind, and includes an apostrophe or a hyphen between its letters. */
    const uint8_t* word_lengths;
} lf_text;

/* `sequences` runs of `length` tokens, end to end. Every token but a run's first is predicted. */
typedef struct {
    const int32_t* tokens;
    size_t sequences, length;
    const uint8_t* word_lengths; /* As in a text. */
} lf_batch;

/* A text as it was typed. The library tokenizes it with the kit's tokenizer, and finds its words. */
typedef struct {
    const char* name;
    const char* utf8; /* Bytes that are not UTF-8 are read as U+FFFD. */
    size_t size_bytes;
} lf_string;

/* What a task's `read` gives. Each field begins as the task's own field of that name, if it has one. */
typedef struct {
    const lf_text* texts;
    size_t text_count;
    const lf_batch *batches, *held_out;
    size_t batch_count, held_out_count;
    double dropped_per_token;
    const lf_string* strings; /* Beside `texts`, or in their place. */
    size_t string_count;
} lf_reading;

typedef struct {
    /* Holds the kit, the manifest and the version's files under their own names, which end in their hashes.
     * Every hash is checked. The caller has checked the manifest's signature. */
    const char* folder;
    const char* kit;                      /* The kit's name. */
    const char* invitation;               /* The JSON that the check-in gave. */
    uint32_t budget, reach, device_class; /* The most layers, the lowest layer, and the hardware tier. */
    lf_vocabulary vocabulary;
    /* About a tenth is scored, and is never trained on, in any round. Random windows of the rest are trained
     * on. */
    const lf_text* texts;
    size_t text_count;
    /* In place of texts, for an app that cuts its own: a batch for each step, and any to score. */
    const lf_batch *batches, *held_out;
    size_t batch_count, held_out_count;
    /* Where the body goes: whole and synced, or not at all. Scratch files go beside it, with no names. */
    const char* body_path;
    /* How much to spend on keeping deltas off the disk, and then on not computing blocks twice. The result is
     * the same for any value. The runtime and the work itself take about 60 MB more, so 56 MiB keeps a turn
     * near 120 MB. */
    size_t spare_memory_bytes;
    /* NULL, except to repeat a draw: a standard Gumbel number for each layer from `reach` up. */
    const double* luck;
    size_t luck_count;
    const char* model; /* For a turn: its name, or NULL for the cluster's first. */
    /* Loads the text. An app that did so before the call, and failed on some word, would show
     * that by staying away. The library calls this at most once, on the calling thread, when it is about to
     * train. It returns NULL, or else why it failed. A private or masked round then goes on with whatever
     * `reading` holds, and any other ends with LF_BAD_ARGUMENT. What it gives must last until the library's call
     * returns. It must not call the library, and should give only as much text as it can read in seconds. */
    const char* (*read)(void* read_context, lf_reading* reading);
    void* read_context;
    /* What the device may spend on one turn. The library then trains as deep as it can afford, and then as many
     * layers, within `budget` and `reach`. `flops_per_joule` is measured on the hardware, and with 0 the battery
     * sets no limit. `memory_bytes` is for the library's whole work, without the app's text. Unless it is 0, it
     * decides the spare memory too. */
    double battery_joules, flops_per_joule;
    size_t memory_bytes;
} lf_task;

/* `runtime` is what OrtGetApiBase() gives, of release 1.20 or later. The library links no runtime, so an app
 * can share its own. NULL if there is no memory. */
lf_trainer* lf_trainer_new(const struct OrtApiBase* runtime);
void lf_trainer_free(lf_trainer* trainer);

/* Scores, chooses layers, trains and packs, on the calling thread. One call at a time for a trainer. */
lf_status lf_train(lf_trainer* trainer, const lf_task* task);
/* For a developer: why the last lf_train failed, or in a private round wrote zeros or blank scores. It may tell
 * of the text, so it should stay on the phone. */
const char* lf_trainer_message(const lf_trainer* trainer);
/* From any thread, or a signal handler. The running lf_train, and every later one, ends with LF_CANCELLED. */
void lf_trainer_cancel(lf_trainer* trainer);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif
