// The C interface. No exception passes it.
#include <new>

#include "training.h"

struct lf_trainer {
    const OrtApiBase* runtime;
    layerfold::Cancellation cancellation;
    char message[1024];

    /// Messages may quote a damaged file, and a Java string must be valid, so only plain characters are kept.
    lf_status ended(lf_status status, const char* text) {
        size_t i = 0;
        for (; text[i] && i + 1 < sizeof message; i++)
            message[i] = text[i] >= ' ' && text[i] <= '~' ? text[i] : '?';
        message[i] = 0;
        return status;
    }
};

lf_trainer* lf_trainer_new(const OrtApiBase* runtime) {
    return new (std::nothrow) lf_trainer{runtime, {}, {}};
}

void lf_trainer_free(lf_trainer* trainer) { delete trainer; }

lf_status lf_train(lf_trainer* trainer, const lf_task* task) {
    if (!trainer) return LF_BAD_ARGUMENT;
    if (!task) return trainer->ended(LF_BAD_ARGUMENT, "the task is NULL");
    try {
        layerfold::train(*task, trainer->runtime, trainer->cancellation);
        return trainer->ended(LF_OK, "");
    } catch (const layerfold::Failure& failure) {
        return trainer->ended(failure.status, failure.what());
    } catch (const std::bad_alloc&) {
        return trainer->ended(LF_NO_MEMORY, "there is not enough memory");
    } catch (const std::exception& failure) {
        return trainer->ended(LF_RUNTIME, failure.what());
    }
}

const char* lf_trainer_message(const lf_trainer* trainer) {
    return trainer ? trainer->message : "the trainer is NULL";
}

void lf_trainer_cancel(lf_trainer* trainer) {
    if (trainer) trainer->cancellation.ask();
}
