#pragma once
#include "body.h"
#include "costs.h"
#include "used_text.h"

namespace layerfold {

/// Scores another downloaded version on the held-out text.
using Scorer = std::function<void(const Manifest&, const Cancellation&)>;

struct TrainingHooks {
    /// Runs after training, if the invitation asks for a comparison.
    std::function<void(const Scorer&)> compare;
    /// In place of `write_body`.
    std::function<void(File&, const Model&, const Weights&, const Scales&, const Metadata&)> write;
    /// Runs once the kit and the model have proved usable, before any text is read.
    std::function<void()> before_reading{};
    /// It is saved before the body is written.
    UsedText used{};
    /// Gives up a private turn's comparison, whose files may have filled the disk.
    std::function<void()> make_room{};
    bool is_masked = false;
    /// Of memory, for `write`.
    uint64_t reserved_bytes = 0;
    /// Runs before the task is held against these costs.
    std::function<void(const Costs&)> note_costs{};
};

/// Of the fields that do not depend on the text.
void check_task(const lf_task*);
/// Scores, trains and writes the body. The task's folder and invitation are not read. In a private round, what
/// fails on the text is left blank, and the first such failure is returned. So it is in a masked round, as long
/// as some training is possible.
std::string train(const lf_task&, const Invitation&, Folder&, const OrtApiBase* runtime, const Cancellation&,
                  TrainingHooks = {});

}  // namespace layerfold
