// The head, the softmax and the loss's gradient, in one pass over the words. No logits are kept.
#pragma once
#include <array>

#include "panels.h"
#include "plan.h"
#include "weights.h"

namespace layerfold {

/// How well one token was predicted.
struct Prediction {
    using Leads = std::array<double, 3>;
    double nats;
    double unknown_share;  ///< The chance that was given to unknown tokens.
    Leads leads;           ///< By how many nats the likeliest other known tokens lead it, falling.
    Leads word_leads;      ///< The same among those that begin a word.
    int32_t likeliest;     ///< Of the known tokens.
};

struct HeadResult {
    std::vector<Prediction> predictions;
    Rows input_gradient, output_gradient;  ///< Of the mean loss.
};

enum class HeadGradients { none, input, both };

/// `inputs` has a row for each of `targets`. Only the losses are given unless there are `kinds`, one for each
/// word. Only `both` takes memory for every word.
HeadResult run_head(const Head&, const Weights&, const Rows& inputs, const std::vector<int32_t>& targets,
                    const std::vector<uint8_t>& kinds, HeadGradients);

}  // namespace layerfold
