// Turns predictions into scores, by the rules of layerfold/client/training_scores.py and training_words.py.
#pragma once
#include "batch.h"
#include "body.h"
#include "head.h"
#include "vocabulary.h"

namespace layerfold {

class Tally {
  public:
    explicit Tally(Vocabulary vocabulary = {}) : vocabulary_(std::move(vocabulary)) {}

    /// `predictions` has one for each of the batch's targets.
    void add(const Batch&, const Prediction* predictions);
    /// Each key ends in `suffix`. The values are as long with a score as without.
    /// With `always_has_words`, the tokens of a text with no whole word count as its words.
    Metadata metadata(const std::string& suffix, bool always_has_words = false) const;

  private:
    bool is(int32_t token, int kind) const { return vocabulary_.is(token, kind); }
    size_t place_of(const int32_t* targets, const Prediction*, size_t length) const;
    void add_tokens(const int32_t* targets, const Prediction*, size_t count);
    void add_words(int32_t before, const int32_t* targets, const Prediction*, const uint8_t* lengths,
                   size_t count);

    Vocabulary vocabulary_;
    double known_ = 0, unknown_ = 0, nats_ = 0, spared_nats_ = 0, top1_ = 0, top3_ = 0;
    double words_ = 0, word_top1_ = 0, word_top3_ = 0, unspaced_ = 0;
    bool knows_words_ = false;
};

}  // namespace layerfold
