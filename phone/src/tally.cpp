#include "tally.h"

#include <cmath>

namespace layerfold {
namespace {

constexpr double WORST_NATS = 1e6, MOST_LOSS = 30;

/// Nine characters. printf would write a comma in some languages.
std::string decimal(double value, double most = 1) {
    std::string digits =
        std::to_string(100'000'000 + std::lrint(1e6 * (value < most ? std::max(value, 0.0) : most)));
    return digits.substr(1, 2) + "." + digits.substr(3);
}

}  // namespace

Tally::Tally(const lf_vocabulary& vocabulary, size_t words)
    : kinds_(words), dropped_per_token_(vocabulary.dropped_per_token) {
    require(dropped_per_token_ >= 0 && std::isfinite(dropped_per_token_), LF_BAD_ARGUMENT,
            "dropped_per_token must be 0 or more");
    std::copy_n(vocabulary.kinds, std::min(words, vocabulary.kind_count), kinds_.begin());
}

void Tally::add(const Batch& batch, const Prediction* predictions) {
    for (size_t first = 0; first < batch.targets.size(); first += batch.length) {
        add_tokens(&batch.targets[first], predictions + first, batch.length);
        if (!batch.word_lengths.empty())
            add_words(&batch.targets[first], predictions + first, &batch.word_lengths[first], batch.length);
    }
}

void Tally::add_tokens(const int32_t* targets, const Prediction* predictions, size_t count) {
    bool has_unknown =
        std::any_of(targets, targets + count, [&](int32_t token) { return is(token, LF_UNKNOWN); });
    for (size_t i = 0; i < count; i++) {
        bool is_before_one =
            dropped_per_token_ > 0 || (i + 1 < count ? is(targets[i + 1], LF_UNKNOWN) : has_unknown);
        unknown_ += is(targets[i], LF_UNKNOWN) + dropped_per_token_;
        if (is(targets[i], LF_UNKNOWN) || (is_before_one && is(targets[i], LF_LONE_SPACE))) continue;
        const Prediction& prediction = predictions[i];
        bool is_finite = std::isfinite(prediction.nats);
        double spared = -std::log1p(-prediction.unknown_share);
        known_++, nats_ += is_finite ? prediction.nats : WORST_NATS,
            spared_nats_ += std::isnan(spared) ? 0 : spared;
        top1_ += is_finite && prediction.rank < 1, top3_ += is_finite && prediction.rank < 3;
    }
}

/// A keyboard's strip takes the likeliest tokens that begin a word, and finishes each with the likeliest
/// tokens.
void Tally::add_words(const int32_t* targets, const Prediction* predictions, const uint8_t* lengths,
                      size_t count) {
    auto goes_on = [&](int32_t token) { return is(token, LF_CONTINUES_WORD); };
    for (size_t start = 0; start < count; start++) {
        words_ += dropped_per_token_;
        if (!lengths[start]) continue;
        if (is(targets[start], LF_UNKNOWN)) {
            words_++;
            continue;
        }
        size_t end = start + lengths[start];
        if (end >= count || std::all_of(targets + end, targets + count, goes_on))
            continue;  // Its end is out of sight.
        bool is_shown = std::isfinite(predictions[start].nats) &&
                        (predictions[end].likeliest == targets[end] || !goes_on(predictions[end].likeliest));
        for (size_t i = start + 1; i < end; i++) is_shown &= predictions[i].likeliest == targets[i];
        words_++, word_top1_ += is_shown && predictions[start].word_rank < 1,
            word_top3_ += is_shown && predictions[start].word_rank < 3;
    }
}

Metadata Tally::metadata(const std::string& suffix) const {
    double count = std::max(1.0, known_ + unknown_);
    double each_unknown = std::max(std::log(kinds_.size()), nats_ / std::max(1.0, known_)) + 1;
    double nats = nats_ + each_unknown * unknown_ - std::min(spared_nats_, unknown_);
    std::string tokens =
        decimal(nats / count, MOST_LOSS) + " " + decimal(top1_ / count) + " " + decimal(top3_ / count);
    std::string words = decimal(word_top1_ / words_) + " " + decimal(word_top3_ / words_);
    return {{"score" + suffix, known_ + unknown_ ? tokens : std::string(tokens.size(), '-')},
            {"words" + suffix, words_ ? words : std::string(words.size(), '-')}};
}

}  // namespace layerfold
