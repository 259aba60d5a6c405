#pragma once
#include "failure.h"

namespace layerfold {

/// All of `lf_train`. It throws `Failure`.
void train(const lf_task&, const OrtApiBase* runtime, const Cancellation&);

}  // namespace layerfold
