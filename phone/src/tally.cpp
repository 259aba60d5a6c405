#include "tally.h"

#include <cmath>

namespace layerfold {
namespace {

constexpr double WORST_NATS = 1e6, MOST_LOSS = 30;

std::vector<int32_t> sorted(const int32_t* tokens, size_t count) {
    require(tokens || !count, LF_BAD_ARGUMENT, "a list of gaps is NULL");
    std::vector<int32_t> all(tokens, tokens + count);
    std::sort(all.begin(), all.end());
    require(all.empty() || all[0] >= 0, LF_BAD_ARGUMENT, "a token among the gaps is below 0");
    return all;
}

bool has(const std::vector<int32_t>& tokens, int32_t token) {
    return std::binary_search(tokens.begin(), tokens.end(), token);
}

/// Nine characters. printf would write a comma in some languages.
std::string decimal(double value, double most) {
    std::string digits =
        std::to_string(100'000'000 + std::lrint(1e6 * (value < most ? std::max(value, 0.0) : most)));
    return digits.substr(1, 2) + "." + digits.substr(3);
}

}  // namespace

Tally::Tally(const lf_gaps& gaps, size_t words)
    : unknown_(sorted(gaps.unknown, gaps.unknown_count)),
      spaces_(sorted(gaps.spaces, gaps.space_count)),
      dropped_per_token_(gaps.dropped_per_token),
      blind_nats_(std::log(words)) {
    require(dropped_per_token_ >= 0 && std::isfinite(dropped_per_token_), LF_BAD_ARGUMENT,
            "dropped_per_token must be 0 or more");
}

void Tally::add(const Batch& batch, const Prediction* predictions) {
    auto is_unknown = [&](int32_t token) { return has(unknown_, token); };
    for (auto run = batch.targets.begin(); run != batch.targets.end(); run += batch.length) {
        for (size_t i = 0; i < batch.length; i++, predictions++) {
            bool is_before_one = dropped_per_token_ > 0 ||
                                 (i + 1 < batch.length ? is_unknown(run[i + 1])
                                                       : std::any_of(run, run + batch.length, is_unknown));
            unknown_count_ += is_unknown(run[i]) + dropped_per_token_;
            if (is_unknown(run[i]) || (is_before_one && has(spaces_, run[i]))) continue;
            bool is_finite = std::isfinite(predictions->nats);
            double spared = -std::log1p(-predictions->unknown_share);
            known_count_++, nats_ += is_finite ? predictions->nats : WORST_NATS,
                spared_nats_ += std::isnan(spared) ? 0 : spared;
            top1_ += is_finite && predictions->rank < 1, top3_ += is_finite && predictions->rank < 3;
        }
    }
}

std::string Tally::text() const {
    if (known_count_ + unknown_count_ == 0) return no_score();
    double count = std::max(1.0, known_count_ + unknown_count_);
    double each = std::max(blind_nats_, nats_ / std::max(1.0, known_count_)) + 1;
    double nats = nats_ + each * unknown_count_ - std::min(spared_nats_, unknown_count_);
    return decimal(nats / count, MOST_LOSS) + " " + decimal(top1_ / count, 1) + " " +
           decimal(top3_ / count, 1);
}

}  // namespace layerfold
