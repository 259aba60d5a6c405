#pragma once
#include <atomic>
#include <stdexcept>
#include <string>

#include "layerfold/trainer.h"

namespace layerfold {

struct Failure : std::runtime_error {
    lf_status status;
    Failure(lf_status status, const std::string& message) : std::runtime_error(message), status(status) {}
};

inline void require(bool holds, lf_status status, const std::string& otherwise) {
    if (!holds) throw Failure(status, otherwise);
}

class Cancellation {
  public:
    void ask() { is_asked_ = true; }
    void check() const {
        if (is_asked_) throw Failure(LF_CANCELLED, "cancelled");
    }

  private:
    std::atomic<bool> is_asked_{false};
};

}  // namespace layerfold
