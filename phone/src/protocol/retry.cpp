#include "retry.h"

#include <algorithm>

namespace layerfold {
namespace {

constexpr double SILENCES_REMEMBERED_S = 300, FIRST_BACKOFF_S = 0.1, LONGEST_BACKOFF_S[] = {4, 60};
constexpr double PAUSE_SHARE = 1.0 / 20;
constexpr size_t SILENCES_REMEMBERED = 30, UPLOAD_PASSES = 4;

bool is_about_one_server(const std::string& reason) {
    for (const char* each : {"behind", "overloaded", "draining", "unavailable", "maker_full"})
        if (reason == each) return true;
    return false;
}

}  // namespace

void judge(int status, const std::optional<Problem>& problem) {
    if (!problem) {
        bool is_hopeless = status < 500 && status != 408 && status != 429;
        throw Setback("HTTP status " + std::to_string(status) + " without a reason, as from a proxy",
                      is_hopeless * Setback::hopeless);
    }
    std::string text = problem->reason + ": " + problem->message;
    if (!problem->retry_after_s) throw Verdict(LF_REFUSED, text, problem->reason);
    Setback setback(text, (problem->stay || !is_about_one_server(problem->reason)) * Setback::stay);
    setback.reason = problem->reason, setback.retry_after_s = *problem->retry_after_s;
    throw setback;
}

void Silences::add(double now_s) {
    times_s_.push_back(now_s);
    if (times_s_.size() > SILENCES_REMEMBERED) times_s_.pop_front();
}

int Silences::stretch(double now_s, size_t servers) const {
    auto is_recent = [&](double at_s) { return now_s - at_s < SILENCES_REMEMBERED_S; };
    // A dark site's servers say no more of this phone's link than one of them does.
    constexpr size_t LARGEST_SITE = 6;
    auto excused = static_cast<std::ptrdiff_t>(std::clamp<size_t>(servers / 3, 1, LARGEST_SITE)) - 1;
    auto recent = std::count_if(times_s_.begin(), times_s_.end(), is_recent);
    return 1 << std::max<std::ptrdiff_t>(0, recent - excused) / 3;
}

Gains::Gains(uint64_t size_bytes) : left_bytes_(UPLOAD_PASSES * size_bytes) {}

bool Gains::is_further(const std::string& url, uint64_t offset) {
    return left_bytes_ > 0 && offset >= offsets_[url] + PROGRESS_BYTES;
}

void Gains::sending_from(const std::string& url, uint64_t offset) {
    if (is_further(url, offset)) left_bytes_ -= int64_t(offset - offsets_[url]), count++;
    offsets_[url] = offset;
}

std::optional<Backoff::Step> Backoff::after(const Setback& setback, double now_s, double jitter) {
    if (!first_failure_s_ || setback.is(Setback::progressed))
        first_failure_s_ = now_s, failures_ = stays_ = wordless_ = 0;
    double longest_s =
        std::clamp((now_s - *first_failure_s_) / 4, LONGEST_BACKOFF_S[0], LONGEST_BACKOFF_S[1]);
    double backoff_s =
        std::min(longest_s, FIRST_BACKOFF_S * (1 << std::min<size_t>(16, failures_ / servers_)));
    double wait_s = setback.retry_after_s + backoff_s * jitter;
    wordless_ = setback.is(Setback::broken) && !setback.is(Setback::stay) ? wordless_ + 1 : 0;
    if (wordless_ > servers_ && (wordless_ - 1) % servers_ == 0)
        wait_s = std::max(wait_s, PAUSE_SHARE * std::min(patience_s_, LONGEST_BACKOFF_S[1]) * (1 + jitter));
    failures_++;
    hopeless_ = setback.is(Setback::hopeless) ? hopeless_ + 1 : 0;
    bool is_late = now_s + wait_s > *first_failure_s_ + patience_s_;
    if (setback.is(Setback::last) || hopeless_ > servers_ || (is_late && failures_ >= servers_)) return {};
    if (is_late) return Step{0, true};
    stays_ = setback.is(Setback::stay) ? (stays_ + 1) % 4 : 0;
    return Step{wait_s, stays_ == 0};
}

}  // namespace layerfold
