#pragma once
#include "folder.h"
#include "messages.h"

namespace layerfold {

/// Scores another downloaded version on the held-out text.
using Scorer = std::function<void(const Manifest&, const Cancellation&)>;

void check_task(const lf_task*);
/// Scores, trains and writes the body. `compare` runs just before that, if the invitation asks for it.
void train(const lf_task&, Folder&, const OrtApiBase* runtime, const Cancellation&,
           const std::function<void(const Scorer&)>& compare);

}  // namespace layerfold
