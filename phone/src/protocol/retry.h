// What to do after an attempt fails. Its twin is layerfold/client/retry.py, which gives the reasons.
#pragma once
#include <deque>
#include <map>
#include <optional>

#include "failure.h"

namespace layerfold {

constexpr uint64_t PROGRESS_BYTES = 16 << 10;

struct Timeouts {
    double first_s = 4, answer_s = 10, idle_s = 30, receipt_s = 60, call_patience_s = 60,
           transfer_patience_s = 600;
};

/// What the servers said or failed to say ends a call. The phone's own failures are no `Verdict`.
struct Verdict : Failure {
    std::string reason;
    Verdict(lf_status status, const std::string& message, std::string reason = "")
        : Failure(status, message), reason(std::move(reason)) {}
};

/// An attempt failed, and another may succeed.
struct Setback : std::runtime_error {
    enum : unsigned {
        stay = 1,
        hopeless = 2,
        silent = 4,
        unsound = 8 | hopeless,
        last = 16,
        progressed = 32,
        broken = 64,
        unknown_certificate = 128 | broken | hopeless
    };
    unsigned marks;
    std::string reason;
    double retry_after_s = 0;
    /// Any server but those that the invitation named would only pass the request on to them.
    bool keeps_to_the_named = false;

    explicit Setback(const std::string& message, unsigned marks = 0)
        : std::runtime_error(message), marks(marks) {}
    bool is(unsigned mark) const { return (marks & mark) == mark; }
};

inline Setback silence() { return Setback("no answer in time", Setback::broken | Setback::silent); }

struct Problem {
    std::string reason, message;
    std::optional<double> retry_after_s;
    bool stay = false;
};

/// Throws what an answer that is no success stands for.
[[noreturn]] void judge(int status, const std::optional<Problem>&);

class Silences {
  public:
    void add(double now_s);
    int stretch(double now_s, size_t servers) const;

  private:
    std::deque<double> times_s_;
};

class Gains {
  public:
    explicit Gains(uint64_t size_bytes);
    bool is_further(const std::string& url, uint64_t offset);
    void sending_from(const std::string& url, uint64_t offset);
    size_t count = 0;

  private:
    std::map<std::string, uint64_t> offsets_;
    int64_t left_bytes_;
};

class Backoff {
  public:
    struct Step {
        double wait_s;
        bool moves;
    };
    Backoff(size_t servers, double patience_s) : servers_(servers), patience_s_(patience_s) {}
    /// None means that it is time to give up.
    std::optional<Step> after(const Setback&, double now_s, double jitter);

  private:
    size_t servers_, failures_ = 0, hopeless_ = 0, stays_ = 0, wordless_ = 0;
    double patience_s_;
    std::optional<double> first_failure_s_;
};

}  // namespace layerfold
