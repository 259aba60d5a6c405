/* Turns typed text into the likeliest next words, by a release's runnable model. It uses no network. */
#ifndef LAYERFOLD_KEYBOARD_H
#define LAYERFOLD_KEYBOARD_H

#include "trainer.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct lf_keyboard lf_keyboard;

enum { LF_MOST_SUGGESTIONS = 3 };

/* It belongs to the keyboard, and lasts until the next call. */
typedef struct {
    lf_status status;
    const char* message; /* For a developer. */
    size_t count;        /* Fewer than three if the model finds no more. */
    /* Whole words in UTF-8, the likeliest first. Each is to take the place of the begun word. */
    const char* words[LF_MOST_SUGGESTIONS];
    double chances[LF_MOST_SUGGESTIONS]; /* Of each coming next, by the text before the begun word. */
    size_t begun_bytes;                  /* How much of the text's end is the begun word. */
} lf_suggestions;

/* Loads the file "model.onnx" of a release or an export, which may then be deleted. That takes about a second, so
 * keep the keyboard. `runtime` is as for lf_trainer_new. NULL if there is no memory. A failure to load is the result
 * of every call. */
lf_keyboard* lf_keyboard_new(const struct OrtApiBase* runtime, const char* path);
void lf_keyboard_free(lf_keyboard* keyboard);

/* `typed` is the text before the cursor, in UTF-8. If it ends inside a word, the words complete that one. Give the
 * text anew after each key: what it shares with the last is not computed again. It works on the calling thread,
 * and one call at a time may use a keyboard. */
const lf_suggestions* lf_suggest(lf_keyboard* keyboard, const char* typed, size_t size_bytes);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif
