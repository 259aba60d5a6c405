#pragma once
#include <atomic>
#include <cerrno>
#include <functional>
#include <stdexcept>
#include <string>

#include "layerfold/trainer.h"

namespace layerfold {

struct Failure : std::runtime_error {
    lf_status status;
    int error = 0;  ///< The `errno`, if a call to the system failed.
    Failure(lf_status status, const std::string& message) : std::runtime_error(message), status(status) {}
};

inline void require(bool holds, lf_status status, const std::string& otherwise) {
    if (!holds) throw Failure(status, otherwise);
}

inline lf_status status_of(const std::exception& cause) {
    if (auto* failure = dynamic_cast<const Failure*>(&cause)) return failure->status;
    return dynamic_cast<const std::bad_alloc*>(&cause) ? LF_NO_MEMORY : LF_RUNTIME;
}

inline bool is_disk_full(const std::exception& cause) {
    auto* failure = dynamic_cast<const Failure*>(&cause);
    return failure && (failure->error == ENOSPC || failure->error == EDQUOT);
}

/// As against a failure that says nothing of the file, such as a lack of descriptors or a locked phone.
inline bool is_bad_block(const Failure& failure) { return failure.error == EIO || failure.error == EBADMSG; }

inline const char* words_of(const std::exception& cause) {
    return status_of(cause) == LF_NO_MEMORY ? "there is not enough memory" : cause.what();
}

/// A message may quote a damaged file or a server, and must be safe to print.
inline char plain(char c) { return c >= ' ' && c <= '~' ? c : '?'; }

/// It needs no memory, so it can tell that there is none.
struct Message {
    char text[1024] = "";

    const char* operator=(const char* given) {
        size_t i = 0;
        for (; given[i] && i + 1 < sizeof text; i++) text[i] = plain(given[i]);
        return text[i] = 0, text;
    }
};

class Cancellation {
  public:
    Cancellation() = default;
    /// `also` is part of every check, and may throw.
    explicit Cancellation(std::function<void()> also) : also_(std::move(also)) {}

    void ask() { is_asked_ = true; }
    void check() const {
        if (is_asked_) throw Failure(LF_CANCELLED, "cancelled");
        if (also_) also_();
    }

  private:
    std::atomic<bool> is_asked_{false};
    std::function<void()> also_;
};

}  // namespace layerfold
