// Turns predictions into a score, by the rule of layerfold/client/training_scores.py.
#pragma once
#include "batch.h"
#include "head.h"

namespace layerfold {

class Tally {
  public:
    Tally(const lf_gaps&, size_t words);

    /// Sorted.
    const std::vector<int32_t>& unknown() const { return unknown_; }
    /// `predictions` has one for each of the batch's targets.
    void add(const Batch&, const Prediction* predictions);
    /// As a body's metadata has it. Its length is the same with and without a score.
    std::string text() const;
    static std::string no_score() { return std::string(29, '-'); }

  private:
    std::vector<int32_t> unknown_, spaces_;
    double dropped_per_token_, blind_nats_;
    double known_count_ = 0, unknown_count_ = 0, nats_ = 0, spared_nats_ = 0, top1_ = 0, top3_ = 0;
};

}  // namespace layerfold
