#include "tally.h"

#include <cmath>

namespace layerfold {
namespace {

constexpr double WORST_NATS = 1e6, MOST_LOSS = 30, NATS_A_PLACE = 2;
constexpr size_t PLACES = 3;

/// Nine characters. printf would write a comma in some languages.
std::string decimal(double value, double most = 1) {
    std::string digits =
        std::to_string(100'000'000 + std::lrint(1e6 * (value < most ? std::max(value, 0.0) : most)));
    return digits.substr(1, 2) + "." + digits.substr(3);
}

using Places = std::vector<size_t>;

/// Those of the strip's `places` that go to a token whose rivals lead it by so many nats.
Places won(const Places& places, const Prediction::Leads& leads, size_t claims, size_t rivals_claims) {
    Places own;
    for (size_t claim = 0; claim < claims; claim++) {
        size_t index = claim;
        for (double lead : leads)
            for (size_t n = 0; n < rivals_claims; n++) index += lead + claim * NATS_A_PLACE >= n * NATS_A_PLACE;
        if (index < places.size()) own.push_back(places[index]);
    }
    return own;
}

}  // namespace

void Tally::add(const Batch& batch, const Prediction* predictions) {
    knows_words_ |= !batch.word_lengths.empty();
    for (size_t first = 0; first < batch.targets.size(); first += batch.length) {
        add_tokens(&batch.targets[first], predictions + first, batch.length);
        if (!batch.word_lengths.empty())
            add_words(batch.tokens[batch.place(first)], &batch.targets[first], predictions + first,
                      &batch.word_lengths[first], batch.length);
    }
}

void Tally::add_tokens(const int32_t* targets, const Prediction* predictions, size_t count) {
    bool has_unknown =
        std::any_of(targets, targets + count, [&](int32_t token) { return is(token, LF_UNKNOWN); });
    for (size_t i = 0; i < count; i++) {
        bool is_before_one =
            vocabulary_.dropped_per_token > 0 || (i + 1 < count ? is(targets[i + 1], LF_UNKNOWN) : has_unknown);
        unknown_ += is(targets[i], LF_UNKNOWN) + vocabulary_.dropped_per_token;
        if (is(targets[i], LF_UNKNOWN) || (is_before_one && is(targets[i], LF_LONE_SPACE))) continue;
        const Prediction& prediction = predictions[i];
        bool is_finite = std::isfinite(prediction.nats);
        double spared = -std::log1p(-prediction.unknown_share);
        known_++, nats_ += is_finite ? prediction.nats : WORST_NATS,
            spared_nats_ += std::isnan(spared) ? 0 : spared;
        top1_ += is_finite && prediction.leads[0] < 0, top3_ += is_finite && prediction.leads[2] < 0;
    }
}

/// A word's place in a keyboard's strip, from 0, or PLACES if it has none.
size_t Tally::place_of(const int32_t* targets, const Prediction* predictions, size_t length) const {
    for (size_t i = 0; i < length; i++)
        if (!std::isfinite(predictions[i].nats)) return PLACES;
    bool has_a_first_letter = is(targets[0], LF_BEGINS_WORD) && !is(targets[0], NO_FIRST_LETTER);
    Places places = won({0, 1, 2}, predictions[0].word_leads, has_a_first_letter ? 1 : PLACES, 1);
    for (size_t i = 1; i < length + is(predictions[length].likeliest, LF_CONTINUES_WORD); i++)
        places = won(places, predictions[i].leads, PLACES, PLACES);
    return places.empty() ? PLACES : places[0];
}

void Tally::add_words(int32_t before, const int32_t* targets, const Prediction* predictions,
                      const uint8_t* lengths, size_t count) {
    auto may_go_on = [&](int32_t token) { return is(token, LF_CONTINUES_WORD) || is(token, JOINS_WORD); };
    for (size_t start = 0; start < count; start++) {
        words_ += vocabulary_.dropped_per_token;
        unspaced_ += is(targets[start], UNSPACED);
        if (!lengths[start]) continue;
        if (is(targets[start], LF_UNKNOWN)) {
            words_ += !is(start ? targets[start - 1] : before, UNSPACED);
            continue;
        }
        size_t end = start + lengths[start];
        if (end >= count || std::all_of(targets + end, targets + count, may_go_on))
            continue;  // Its end is out of sight.
        size_t place = place_of(targets + start, predictions + start, lengths[start]);
        words_++, word_top1_ += place < 1, word_top3_ += place < PLACES;
    }
}

Metadata Tally::metadata(const std::string& suffix, bool always_has_words) const {
    double count = std::max(1.0, known_ + unknown_);
    double each_unknown = std::max(std::log(vocabulary_.kinds.size()), nats_ / std::max(1.0, known_)) + 1;
    double nats = nats_ + each_unknown * unknown_ - std::min(spared_nats_, unknown_);
    std::string hits = decimal(top1_ / count) + " " + decimal(top3_ / count);
    std::string tokens = decimal(nats / count, MOST_LOSS) + " " + hits;
    std::string no_words = always_has_words && knows_words_ ? hits : std::string(hits.size(), '-');
    std::string words = decimal(word_top1_ / words_) + " " + decimal(word_top3_ / words_);
    return {{"score" + suffix, known_ + unknown_ ? tokens : std::string(tokens.size(), '-')},
            {"words" + suffix, words_ > unspaced_ ? words : no_words}};
}

}  // namespace layerfold
