// The head, the softmax and the loss's gradient, in one pass over the words. No logits are kept.
#pragma once
#include "panels.h"
#include "plan.h"
#include "weights.h"

namespace layerfold {

/// How well one token was predicted.
struct Prediction {
    double nats;
    size_t rank;           ///< How many known words were at least as likely, up to 3.
    double unknown_share;  ///< The chance that was given to the unknown words.
};

struct HeadResult {
    std::vector<Prediction> predictions;
    Rows input_gradient, output_gradient;  ///< Of the mean loss.
};

enum class HeadGradients { none, input, both };

/// `inputs` has a row for each of `targets`. `unknown` is sorted. Only `both` takes memory for every word.
HeadResult run_head(const Head&, const Weights&, const Rows& inputs, const std::vector<int32_t>& targets,
                    const std::vector<int32_t>& unknown, HeadGradients);

}  // namespace layerfold
