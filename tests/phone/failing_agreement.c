/* Preloaded, it fails one of libcrypto's key agreements, as a lack of memory would. */
#define _GNU_SOURCE
#include <dlfcn.h>

int EVP_PKEY_derive(void *context, void *secret, void *size) {
    static int calls;
    int (*real)(void *, void *, void *) = dlsym(RTLD_NEXT, "EVP_PKEY_derive");
    return ++calls == FAILING_CALL ? 0 : real(context, secret, size);
}
