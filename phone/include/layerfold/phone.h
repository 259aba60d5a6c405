/* Takes a phone's turns, and fetches releases. The app supplies HTTP and text: see docs/phone.md. */
#ifndef LAYERFOLD_PHONE_H
#define LAYERFOLD_PHONE_H

#include "http.h"
#include "trainer.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct lf_phone lf_phone;

typedef struct {
    const char *name, *key; /* A holder that is changing its key is listed twice. */
} lf_holder;

/* For masked rounds, as in docs/masks.md. With these, a round without masks or with unsafe terms is
 * LF_NOT_MASKED. */
typedef struct {
    const lf_holder* holders; /* Ship them with the app: never ask the operator. */
    size_t holder_count;
    const char* phone_key; /* 32 bytes in hex, drawn once from the system's secure source, and kept secret. */
    const char* voucher;   /* The maker's word for its lf_public_key. */
    int are_optional;      /* The operator can then switch them off, and read the update. */
    uint32_t least_holders, least_phones; /* By default all, and 10. */
} lf_masks;

lf_status lf_public_key(const char* phone_key, char public_key[65]);

/* It is copied. A field that is left 0 or NULL has its default, if it has one. */
typedef struct {
    const char* const* urls; /* The aggregators. */
    size_t url_count;
    int keeps_order;         /* Try them as listed. By default each phone draws its own order. */
    const char* root_key;    /* 64 hex digits. */
    const char* cluster;     /* Its id: 16 hex digits. */
    const char* folder;      /* The library's own. Keep it out of the phone's backups. */
    const char* app_version; /* For reports of how turns ended. With NULL, none is sent. */
    double max_epsilon;      /* Above 0, a round with a looser privacy budget or none is LF_NOT_PRIVATE. */
    double max_delta;        /* 1e-7 by default. */
    double patience_s;       /* How long a failing transfer is retried: 600. Other calls get a tenth. */
    lf_masks masks;
    lf_http http;
    const struct OrtApiBase* runtime; /* As for lf_trainer_new. */
} lf_config;

typedef struct {
    const char* name; /* "manifest", "frozen", "layers/0", "assets/config.json" and so on. */
    const char* path;
} lf_file;

/* It belongs to the phone, and lasts until the next call. */
typedef struct {
    lf_status status;
    const char* message;       /* For a developer. It may tell of the text, so it should stay on the phone. */
    const char* reason;        /* The server's, with LF_NOT_NOW or LF_REFUSED. It may be empty. */
    double next_turn_s;        /* After lf_turn, whatever its status: in how many seconds to call it again. */
    const char* receipt;       /* After lf_turn with LF_OK: the checked receipt, in JSON. */
    uint64_t release, version; /* After lf_fetch_release with LF_OK, as are the files. */
    const lf_file* files;
    size_t file_count;
    const char* model; /* Of the task that had the turn, or of the release. It may be empty. */
    uint64_t files_id; /* Of the files. It tells apart two precisions of one version. */
} lf_result;

/* NULL if there is no memory. A mistake in the config is the result of every call. */
lf_phone* lf_phone_new(const lf_config* config);
void lf_phone_free(lf_phone* phone);

/* Checks in if that is due, downloads, trains, uploads and checks the receipt. A turn that was cut short,
 * even by a kill, goes on first. The task's folder, kit, invitation and body_path are not read. This and the
 * next call block. One at a time may use a folder, and another gets LF_BUSY. */
const lf_result* lf_turn(lf_phone* phone, const char* token, const lf_task* task);
/* The same, with one check-in for up to 16 tasks of different models. One of them gets the turn. */
const lf_result* lf_turn_among(lf_phone* phone, const char* token, const lf_task* tasks, size_t count);

/* The version that the operator wants this phone to use. `precision` is NULL for the operator's choice of
 * "int8" or "average", or else one of those, "float32", "bfloat16" or "int6". The files stay until two other
 * releases have been fetched, or until lf_drop_releases_before. With no room, the call is LF_DISK.
 * "runnable" fetches no weights, and only the file "model.onnx" for keyboard.h. If the result lacks that file,
 * the release has none, and the app must go back to the model that it came with. */
const lf_result* lf_fetch_release(lf_phone* phone, const char* token, const char* precision);
const lf_result* lf_fetch_release_of(lf_phone* phone, const char* token, const char* model,
                                     const char* precision);
/* Says that the app now uses the files of the result that had this `files_id`, and none that was fetched
 * before them. Those are deleted, so that the next release fits where there is room for only two. It deletes
 * nothing unless these files are the last that were fetched. `model` may be NULL. */
const lf_result* lf_drop_releases_before(lf_phone* phone, const char* model, uint64_t files_id);

/* From any thread, or a signal handler. The running call, and every later one, ends with LF_CANCELLED. */
void lf_phone_cancel(lf_phone* phone);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif
