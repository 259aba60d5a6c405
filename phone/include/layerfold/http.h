/* The HTTP that an app supplies. tools/curl.cpp and java/.../OkHttp.java are two whole examples. */
#ifndef LAYERFOLD_HTTP_H
#define LAYERFOLD_HTTP_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct lf_exchange lf_exchange;

/* Its strings are ASCII. */
typedef struct {
    const char *method, *url;
    const char* const* headers; /* A name and then its value, `header_count` times. */
    size_t header_count;
    uint64_t body_bytes;
    int follows_redirects;
    /* In PEM: whom to trust for TLS besides the system. NULL is anyone, and is only for a keyring, which
     * proves itself. Such a connection must carry no other request. */
    const char* authorities;
} lf_request;

typedef enum { LF_LINK_DONE = 0, LF_LINK_BROKEN = 1, LF_LINK_UNKNOWN_CERTIFICATE = 2 } lf_link;

typedef struct {
    /* Makes the request once, with no time limit of its own, and returns when the answer has ended.
     * Keep an idle connection for about two minutes, or to the turn's end: the upload then needs no handshake. */
    lf_link (*exchange)(void* context, const lf_request* request, lf_exchange* exchange);
    void* context;
} lf_http;

/* Meanwhile it calls these, from any thread but one at a time. Once one gives 0, it drops the request. */

/* Copies the body from `offset`. With an Expect header, first wait for "100 Continue", for at most 2 s. */
int lf_exchange_read(lf_exchange* exchange, uint64_t offset, void* to, size_t size_bytes);
/* Each of the answer's headers, then its status, and then its body as it arrives. */
int lf_exchange_header(lf_exchange* exchange, const char* name, const char* value);
int lf_exchange_status(lf_exchange* exchange, int status);
int lf_exchange_write(lf_exchange* exchange, const void* from, size_t size_bytes);
/* At least once a second, with how much of what it has read the server may not have yet. An app that cannot
 * tell keeps the socket's send buffer to 64 KiB, and passes 0. */
int lf_exchange_poll(lf_exchange* exchange, uint64_t unacknowledged_bytes);
/* Why the link broke, for the result's message. */
void lf_exchange_explain(lf_exchange* exchange, const char* why);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif
