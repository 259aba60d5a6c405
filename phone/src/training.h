#pragma once
#include "body.h"

namespace layerfold {

/// Scores another downloaded version on the held-out text.
using Scorer = std::function<void(const Manifest&, const Cancellation&)>;

struct TrainingHooks {
    /// Runs after training, if the invitation asks for a comparison.
    std::function<void(const Scorer&)> compare;
    /// In place of `write_body`.
    std::function<void(File&, const Model&, const Weights&, const Scales&, const Metadata&)> write;
};

void check_task(const lf_task*);
/// Scores, trains and writes the body. The task's folder and invitation are not read.
void train(const lf_task&, const Invitation&, Folder&, const OrtApiBase* runtime, const Cancellation&,
           const TrainingHooks& = {});

}  // namespace layerfold
